package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

var shop = Merchant{Region: "east", Number: 42}

// nth returns a post and, if it follows those before it, its entry.
func nth(n int64) (Posting, Entry) {
	p := Posting{ID: fmt.Sprintf("order } %d", n), Amount: n, Data: fmt.Appendf(nil, "%d items", n)}
	return p, Entry{Seq: n, ID: p.ID, Amount: n, Balance: n * (n + 1) / 2, Data: p.Data}
}

func fill(t *testing.T, l *Ledger, count int64) {
	t.Helper()
	for n := range count {
		p, _ := nth(n + 1)
		_, err := l.Post(t.Context(), shop, p)
		check(t, err)
	}
}

// wantEntries checks every call's answer for a merchant that was filled.
func wantEntries(t *testing.T, l *Ledger, count int64) {
	t.Helper()
	var newestFirst []Entry
	for n := count; n > 0; n-- {
		p, want := nth(n)
		newestFirst = append(newestFirst, want)
		if got, err := l.Post(t.Context(), shop, p); err != nil || got != (Receipt{Seq: n, Balance: want.Balance, Repeat: true}) {
			t.Fatalf("repeating post %d: %+v, %v", n, got, err)
		}
		p.Amount++
		if _, err := l.Post(t.Context(), shop, p); !errors.Is(err, ErrConflict) {
			t.Fatalf("post %d with another amount: %v", n, err)
		}
		if got, err := l.Lookup(t.Context(), shop, p.ID); err != nil || !cmp.Equal(got, want) {
			t.Fatalf("looking up post %d: %+v, %v", n, got, err)
		}
	}
	for _, limit := range []int{1, 7, MaxList} {
		got, err := l.List(t.Context(), shop, limit)
		check(t, err)
		if diff := cmp.Diff(newestFirst[:min(limit, len(newestFirst))], got); diff != "" {
			t.Fatalf("list of %d: %s", limit, diff)
		}
	}
	want := Statement{Entries: count, Balance: count * (count + 1) / 2}
	if got, err := l.Reconcile(t.Context(), shop); err != nil || got != want {
		t.Fatalf("reconciling: %+v, %v", got, err)
	}
	if got, err := l.Balance(t.Context(), shop); err != nil || got != want.Balance {
		t.Fatalf("balance: %d, %v", got, err)
	}
}

func TestPost(t *testing.T) {
	l, zero := New(newOneRange(t).kv), new(int64(0))
	wantEntries(t, l, 0)
	for _, step := range []struct {
		name string
		post Posting
		want Receipt
		err  error
	}{
		{"a first post", Posting{ID: "a", Amount: 100, Data: []byte("x")}, Receipt{Seq: 1, Balance: 100}, nil},
		{"one below the floor", Posting{ID: "b", Amount: -101, Floor: zero}, Receipt{}, ErrDeclined},
		{"its ID is unused, and the floor may be reached", Posting{ID: "b", Amount: -100, Floor: zero}, Receipt{Seq: 2}, nil},
		{"a repeat is not declined", Posting{ID: "b", Amount: -100, Floor: zero}, Receipt{Seq: 2, Repeat: true}, nil},
		{"a repeat has the balance of its time", Posting{ID: "a", Amount: 100, Data: []byte("x")}, Receipt{Seq: 1, Balance: 100, Repeat: true}, nil},
		{"other data", Posting{ID: "a", Amount: 100, Data: []byte("y")}, Receipt{}, ErrConflict},
		{"no floor", Posting{ID: "c", Amount: -5}, Receipt{Seq: 3, Balance: -5}, nil},
		{"an overflow", Posting{ID: "d", Amount: math.MinInt64}, Receipt{}, client.ErrOverflow},
		{"too much data", Posting{ID: "d", Data: make([]byte, 1<<20)}, Receipt{}, client.ErrInvalid},
		{"no ID", Posting{Amount: 1}, Receipt{}, ErrInvalid},
		{"a long ID", Posting{ID: strings.Repeat("i", MaxIDBytes+1)}, Receipt{}, ErrInvalid},
	} {
		if got, err := l.Post(t.Context(), shop, step.post); got != step.want || !errors.Is(err, step.err) {
			t.Fatalf("%s: got %+v, %v; want %+v, %v", step.name, got, err, step.want, step.err)
		}
	}
	if got, err := l.Reconcile(t.Context(), shop); err != nil || got != (Statement{Entries: 3, Balance: -5}) {
		t.Errorf("reconciling: %+v, %v", got, err)
	}
	if _, err := l.Lookup(t.Context(), shop, "d"); !errors.Is(err, ErrNotFound) {
		t.Errorf("looking up a refused post: %v", err)
	}
	if kv, err := l.kv.Get(t.Context(), "east/{00000042}/balance"); err != nil || string(kv.Value) != "-5" {
		t.Errorf("the balance's key: %v, %v", kv, err)
	}
	for _, m := range []Merchant{{}, {Region: "e}"}, {Region: "east", Number: MaxMerchant + 1}} {
		if _, err := l.Balance(t.Context(), m); !errors.Is(err, ErrInvalid) {
			t.Errorf("merchant %v: %v", m, err)
		}
	}
}

func TestReconcileFindsDamage(t *testing.T) {
	k := shop.keys()
	for name, damage := range map[string]client.Op{
		"a changed balance":   client.Add(k.of(balanceKey), 1),
		"a lost entry":        client.Delete(k.entry(liveEntries, 2)),
		"a lost newest entry": client.Delete(k.entry(liveEntries, 3)),
		"an uncounted entry":  client.Put(k.entry(liveEntries, 4), []byte("6 0 1 z")),
		"a changed amount":    client.Put(k.entry(liveEntries, 2), []byte("3 5 1 z")),
		"not an entry":        client.Put(k.entry(liveEntries, 2), []byte("3 2 9 z")),
		"not a balance":       client.Put(k.of(balanceKey), []byte("lots")),
	} {
		l := New(newOneRange(t).kv)
		fill(t, l, 3)
		_, err := l.kv.Do(t.Context(), client.Batch{Then: []client.Op{damage}})
		check(t, err)
		if _, err := l.Reconcile(t.Context(), shop); !errors.As(err, new(*DamageError)) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestArchiveEmptiesTheGroupAndChangesNoAnswer(t *testing.T) {
	const count = pageEntries + 60
	kv := newOneRange(t).kv
	l := New(kv)
	fill(t, l, count)
	for _, keep := range []int64{count + 1, count - 10, 3, 3} {
		if mark, err := New(kv).Archive(t.Context(), shop, keep); err != nil || mark != max(0, count-keep) {
			t.Fatalf("keeping %d: %d, %v", keep, mark, err)
		}
	}
	wantEntries(t, l, count) // l has not heard of the archive
	page, err := kv.Scan(t.Context(), client.Prefix(shop.String()), client.ScanOptions{})
	if want := 3 + 2*3; err != nil || len(page.KeyValues) != want {
		t.Errorf("%d keys are left in the group, want %d: %v", len(page.KeyValues), want, err)
	}
}

func TestArchiveMayFailAtAnyWrite(t *testing.T) {
	for allowed := int64(0); ; allowed++ {
		s := newOneRange(t)
		l := New(s.kv)
		fill(t, l, 5)
		var writes atomic.Int64
		s.intercept.Store(new(func(*api.Request) bool { return writes.Add(1) > allowed }))
		_, failed := l.Archive(t.Context(), shop, 2)
		s.intercept.Store(nil)
		wantEntries(t, New(s.kv), 5)

		_, err := l.Archive(t.Context(), shop, 2)
		check(t, err)
		wantEntries(t, New(s.kv), 5)
		if page, err := s.kv.Scan(t.Context(), client.Prefix(shop.keys().of(liveIDs)), client.ScanOptions{}); err != nil || len(page.KeyValues) != 2 {
			t.Fatalf("after a failure at write %d, %d IDs are left: %v", allowed, len(page.KeyValues), err)
		}
		if failed == nil {
			return
		}
	}
}

// The ID is not in the archive when the repeat looks there, and no longer in
// the group when its batch runs. Only the mark stops a second entry.
func TestARepeatThatArchiveOvertakes(t *testing.T) {
	s := newOneRange(t)
	l := New(s.kv)
	fill(t, l, 5)
	_, err := l.Archive(t.Context(), shop, 4)
	check(t, err)
	s.intercept.Store(new(func(*api.Request) bool {
		s.intercept.Store(nil)
		_, err := New(s.kv).Archive(t.Context(), shop, 1)
		return err != nil
	}))
	p, e := nth(3)
	if got, err := l.Post(t.Context(), shop, p); err != nil || got != (Receipt{Seq: 3, Balance: e.Balance, Repeat: true}) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestReadsAndArchivesWhilePostsContinue(t *testing.T) {
	const posts = 400
	kv := newOneRange(t).kv
	posting, stop := context.WithCancel(t.Context())
	var others errgroup.Group
	for _, call := range []func(*Ledger) error{
		func(l *Ledger) error { _, err := l.Reconcile(t.Context(), shop); return err },
		func(l *Ledger) error { _, err := l.List(t.Context(), shop, 50); return err },
		func(l *Ledger) error { _, err := l.Archive(t.Context(), shop, 20); return err },
		func(l *Ledger) error { _, err := l.Archive(t.Context(), shop, 40); return err },
	} {
		others.Go(func() (err error) {
			for l := New(kv); posting.Err() == nil && err == nil; {
				err = call(l)
			}
			return err
		})
	}
	// Both post the same IDs.
	var posters errgroup.Group
	for range 2 {
		posters.Go(func() error {
			l := New(kv)
			for n := int64(1); n <= posts; {
				p, _ := nth(n)
				if _, err := l.Post(t.Context(), shop, p); err == nil {
					n++
				} else if !errors.Is(err, client.ErrOverloaded) { // these archives never pause
					return err
				}
			}
			return nil
		})
	}
	err := posters.Wait()
	stop()
	check(t, errors.Join(err, others.Wait()))
	wantEntries(t, New(kv), posts)
}

func TestBytesOfAPost(t *testing.T) {
	const most = 360
	s := newOneRange(t)
	var size atomic.Int64
	s.intercept.Store(new(func(req *api.Request) bool { size.Store(int64(req.SizeVT())); return false }))
	_, err := New(s.kv).Post(t.Context(), shop, Posting{ID: strings.Repeat("i", 20), Amount: 12345})
	check(t, err)
	if t.Logf("%d bytes", size.Load()); size.Load() > most {
		t.Errorf("a post with no data puts %d bytes in the log, want at most %d", size.Load(), most)
	}
}
