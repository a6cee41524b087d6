package ledger

import (
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func liveKeys(t *testing.T, kv *client.Client) int {
	t.Helper()
	page, err := kv.Scan(t.Context(), client.Prefix(shop.String()), client.ScanOptions{KeysOnly: true})
	check(t, err)
	return len(page.KeyValues)
}

func TestHistoryLeavesByItselfEvenIfASweeperDies(t *testing.T) {
	const count, postsPerStep = 1400, 200
	s := newOneRange(t)
	// The first sweeper takes its claim, and neither copies anything nor gives the claim up.
	var died atomic.Bool
	s.intercept.Store(new(func(req *api.Request) bool {
		op := req.Batch.ThenOps[0]
		return op.GetPutMany() != nil && !died.Load() || op.GetDelete() != nil && !died.Swap(true)
	}))
	most := 0
	for n, p := range firstPosts(count) {
		l := New(s.kv) // Each post comes from a new client.
		l.sweeps.step = postsPerStep * 190
		_, err := l.Post(t.Context(), shop, p)
		check(t, err)
		check(t, l.Wait(t.Context()))
		if n%50 == 0 {
			most = max(most, liveKeys(t, s.kv)/2)
		}
	}
	if left := liveKeys(t, s.kv) / 2; !died.Load() || most < firstSweep*postsPerStep || most > (firstSweep+2)*postsPerStep || left > keepEntries+postsPerStep {
		t.Errorf("the group had up to %d entries, and has %d; a sweeper died: %v", most, left, died.Load())
	}
	wantEntries(t, New(s.kv), count)
}

func TestOnlyALargeLedgerOfFormat1IsSweptWhenItIsUpgraded(t *testing.T) {
	for count, want := range map[int64]int{500: 501, largeUpgrade: keepEntries} {
		s := newOneRange(t)
		fillFormat1(t, s.kv, count)
		l := New(s.kv)
		p, e := nth(count + 1)
		_, err := l.Post(t.Context(), shop, p)
		check(t, err)
		check(t, l.Wait(t.Context()))
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			// The sweep starts beside the post, and may have chosen its entries before that one was made.
			_, oldest, err := l.oldestLive(t.Context(), shop)
			if check(t, err); oldest == count-keepEntries+1 {
				want++
			}
			wantLiveKeys(t, s.kv, want)
		})
		if got, err := l.Reconcile(t.Context(), shop); err != nil || got != (Statement{Entries: e.Seq, Balance: e.Balance}) {
			t.Errorf("reconciling: %+v, %v", got, err)
		}
	}
}

func TestEveryCallThatUpgradesALargeLedgerStartsItsArchiving(t *testing.T) {
	const count = largeUpgrade + 10
	first, _ := nth(1)
	for name, call := range map[string]func(*Ledger) error{
		"a repeat":                func(l *Ledger) error { _, err := l.Post(t.Context(), shop, first); return err },
		"an import":               func(l *Ledger) error { _, err := l.PostAll(t.Context(), shop, []Posting{first}); return err },
		"an Archive of one entry": func(l *Ledger) error { _, err := l.Archive(t.Context(), shop, count-4); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kv := newOneRange(t).kv
			putKeys(t, kv, format1Keys(count, 3))
			l := hasty(kv)
			check(t, call(l))
			check(t, l.Wait(t.Context()))
			wantLiveKeys(t, kv, keepEntries)
		})
	}
}
