package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger/testdata/format1"
)

var oldShop = format1.Merchant(shop)

func oldPosting(p Posting) format1.Posting {
	return format1.Posting{ID: p.ID, Amount: p.Amount, Data: p.Data, Floor: p.Floor}
}

func fillFormat1(t *testing.T, old *format1.Ledger, count int64) {
	t.Helper()
	for n := range count {
		p, _ := nth(n + 1)
		_, err := old.Post(t.Context(), oldShop, oldPosting(p))
		check(t, err)
	}
}

// The old Archive is stopped at each of its writes in turn, and at last not at all.
func TestALedgerOfFormat1OpensWhole(t *testing.T) {
	for allowed := int64(0); ; allowed++ {
		s := newOneRange(t)
		old := format1.New(s.kv)
		fillFormat1(t, old, 5)
		var writes atomic.Int64
		s.intercept.Store(new(func(*api.Request) bool { return writes.Add(1) > allowed }))
		_, failed := old.Archive(t.Context(), oldShop, 2)
		s.intercept.Store(nil)

		l := New(s.kv)
		if got, err := l.Reconcile(t.Context(), shop); err != nil || got != (Statement{Entries: 5, Balance: 15}) {
			t.Fatalf("before any write: %+v, %v", got, err)
		}
		wantEntriesAfter(t, l, 5, 5)
		p, _ := nth(6)
		_, err := l.Post(t.Context(), shop, p)
		check(t, err)
		wantEntriesAfter(t, New(s.kv), 5, 6)
		_, err = l.Archive(t.Context(), shop, 1)
		check(t, err)
		wantEntriesAfter(t, New(s.kv), 5, 6)
		wantLiveKeys(t, s.kv, 1)
		if failed == nil {
			return
		}
	}
}

// wantRightOrError makes each call of the old package to a merchant that was filled.
func wantRightOrError(t *testing.T, old *format1.Ledger, count int64) {
	t.Helper()
	ctx, balance := t.Context(), count*(count+1)/2
	if got, err := old.Balance(ctx, oldShop); err == nil && got != balance {
		t.Errorf("its balance is %d", got)
	}
	if got, err := old.List(ctx, oldShop, format1.MaxList); err == nil && int64(len(got)) != count {
		t.Errorf("it lists %d entries", len(got))
	}
	if got, err := old.Reconcile(ctx, oldShop); err == nil && got != (format1.Statement{Entries: count, Balance: balance}) {
		t.Errorf("its statement is %+v", got)
	}
	if got, err := old.Archive(ctx, oldShop, 1); err == nil && got != count-1 {
		t.Errorf("it archived up to %d", got)
	}
	for n := int64(1); n <= count; n++ {
		p, want := nth(n)
		if got, err := old.Post(ctx, oldShop, oldPosting(p)); err == nil && got != (format1.Receipt{Seq: n, Balance: want.Balance, Repeat: true}) {
			t.Errorf("its repeat of post %d got %+v", n, got)
		}
		got, err := old.Lookup(ctx, oldShop, p.ID)
		if errors.Is(err, format1.ErrNotFound) || err == nil && (got.Seq != n || got.Amount != n || string(got.Data) != string(p.Data)) {
			t.Errorf("it looks up post %d as %+v, %v", n, got, err)
		}
	}
}

// postByTheOldDocs is the batch that the docs of format 1 showed, which knew nothing of the archive.
func postByTheOldDocs(ctx context.Context, kv *client.Client, p Posting) (client.Result, error) {
	m := shop.String() + "/"
	content := digestOf(p.Amount, p.Data)
	return kv.Do(ctx, client.Batch{
		If: []client.Condition{client.Missing(m + "id/" + p.ID)},
		Then: []client.Op{
			client.Add(m+"seq", 1),
			client.Add(m+"balance", p.Amount),
			client.Put(m+"e/", fmt.Appendf(nil, " %d %d %s%s", p.Amount, len(p.ID), p.ID, p.Data),
				client.InKey(0, len(m+"e/"), 12), client.InValue(1, 0, 0)),
			client.Put(m+"id/"+p.ID, append([]byte("  "), content[:]...), client.InValue(0, 0, 0), client.InValue(1, 1, 0)),
		},
	})
}

func TestAClientOfFormat1GetsTheRightAnswerOrAnError(t *testing.T) {
	for _, oldEntries := range []int64{0, 3} {
		for _, archived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d old entries, archived %t", oldEntries, archived), func(t *testing.T) {
				kv := newOneRange(t).kv
				l, old := New(kv), format1.New(kv)
				fillFormat1(t, old, oldEntries)
				fill(t, l, 5)
				payout := Posting{ID: "payout", Amount: -500, Floor: new(int64(0))}
				_, err := l.Post(t.Context(), shop, payout)
				wantError(t, err, ErrDeclined)
				if archived {
					_, err = l.Archive(t.Context(), shop, 1)
					check(t, err)
				}

				wantRightOrError(t, old, 5)
				payout.Floor = nil
				first, _ := nth(1)
				for _, p := range []Posting{payout, {ID: "new", Amount: 1}} {
					if got, err := old.Post(t.Context(), oldShop, oldPosting(p)); err == nil {
						t.Errorf("its post %q got %+v", p.ID, got)
					}
				}
				for _, p := range []Posting{payout, first} {
					if got, err := postByTheOldDocs(t.Context(), kv, p); err == nil && got.Succeeded {
						t.Errorf("post %q applied by the old docs", p.ID)
					}
				}
				wantEntriesAfter(t, l, oldEntries, 5)
			})
		}
	}
}

// Both packages post the same IDs and archive. The new one joins in part way.
func TestBothFormatsOnOneMerchantAtOnce(t *testing.T) {
	const posts = 40
	for join := int64(1); join < posts; join += 3 {
		kv := newOneRange(t).kv
		old, joined := format1.New(kv), make(chan struct{})
		posting, stop := context.WithCancel(t.Context())
		var archivers, posters errgroup.Group
		archivers.Go(func() error {
			for posting.Err() == nil {
				_, _ = old.Archive(t.Context(), oldShop, 2) // It fails once the merchant is upgraded.
			}
			return nil
		})
		archivers.Go(func() (err error) {
			for <-joined; posting.Err() == nil && err == nil; {
				_, err = hasty(kv).Archive(t.Context(), shop, 3)
			}
			return err
		})
		posters.Go(func() error {
			for n := int64(1); n <= posts; n++ {
				if n == join {
					close(joined)
				}
				p, want := nth(n)
				got, err := old.Post(t.Context(), oldShop, oldPosting(p))
				for errors.Is(err, client.ErrOverloaded) {
					got, err = old.Post(t.Context(), oldShop, oldPosting(p))
				}
				if err != nil && n >= join {
					return nil
				} else if err != nil || got.Seq != n || got.Balance != want.Balance {
					return fmt.Errorf("old post %d: %+v, %w", n, got, err)
				}
			}
			return nil
		})
		posters.Go(func() error {
			<-joined
			return postInOrder(t.Context(), New(kv), posts)
		})
		err := posters.Wait()
		stop()
		check(t, errors.Join(err, archivers.Wait()))
		if got, err := New(kv).Reconcile(t.Context(), shop); err != nil || got != (Statement{posts, posts * (posts + 1) / 2}) {
			t.Fatalf("joining at post %d: %+v, %v", join, got, err)
		}
		wantRightOrError(t, old, posts)
	}
}

func TestReconcileFindsAnIDThatFormat1UsedTwice(t *testing.T) {
	for _, archivedAgain := range []bool{false, true} {
		kv := newOneRange(t).kv
		old := format1.New(kv)
		fillFormat1(t, old, 3)
		_, err := old.Archive(t.Context(), oldShop, 1)
		check(t, err)
		first, _ := nth(1)
		for _, p := range []Posting{first, {ID: "newest"}} {
			_, err = postByTheOldDocs(t.Context(), kv, p)
			check(t, err)
		}
		if archivedAgain {
			_, err = old.Archive(t.Context(), oldShop, 1)
			check(t, err)
		}
		if _, err := New(kv).Reconcile(t.Context(), shop); err == nil || !strings.Contains(err.Error(), "used twice: for entries 1 and 4") {
			t.Errorf("archived again %t: got %v", archivedAgain, err)
		}
	}
}
