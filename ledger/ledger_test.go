package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	keyspace "tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

var shop = Merchant{Region: "east", Number: 42}

// anyDay is for comparing the entries of nth, which are effective on the day of the test.
var anyDay = cmpopts.IgnoreFields(Entry{}, "Effective")

// nth returns a post and, if it follows those before it, its entry.
func nth(n int64) (Posting, Entry) {
	// Every third post has an earlier time than the one before it.
	when := time.UnixMilli(1_800_000_000_000 + n - 2*(n%3)).UTC()
	p := Posting{ID: fmt.Sprintf("order } %d", n), Amount: n, Data: fmt.Appendf(nil, "%d items", n), Time: when}
	return p, Entry{Seq: n, ID: p.ID, Amount: n, Balance: n * (n + 1) / 2, Data: p.Data, Time: when}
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
	wantEntriesAfter(t, l, 0, count)
}

// wantEntriesAfter is wantEntries for a merchant whose first entries are of format 1.
func wantEntriesAfter(t *testing.T, l *Ledger, oldEntries, count int64) {
	t.Helper()
	var newestFirst []Entry
	for n := count; n > 0; n-- {
		p, want := nth(n)
		if n <= oldEntries {
			want.Time = time.Time{}
		}
		newestFirst = append(newestFirst, want)
		if got, err := l.Post(t.Context(), shop, p); err != nil || got != (Receipt{Seq: n, Balance: want.Balance, Repeat: true}) {
			t.Fatalf("repeating post %d: %+v, %v", n, got, err)
		}
		p.Amount++
		if _, err := l.Post(t.Context(), shop, p); !errors.Is(err, ErrConflict) {
			t.Fatalf("post %d with another amount: %v", n, err)
		}
		if got, err := l.Lookup(t.Context(), shop, p.ID); err != nil || !cmp.Equal(got, want, anyDay) {
			t.Fatalf("looking up post %d: %+v, %v", n, got, err)
		}
	}
	for _, limit := range []int{1, 7, MaxList} {
		got, err := l.List(t.Context(), shop, limit)
		check(t, err)
		if diff := cmp.Diff(newestFirst[:min(limit, len(newestFirst))], got, anyDay); diff != "" {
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

// wantLiveKeys checks that the group has only its head, the fence, any keys that account for refusals, for days or for the archive, and count entries with their IDs.
func wantLiveKeys(t *testing.T, kv *client.Client, count int) {
	t.Helper()
	page, err := kv.Scan(t.Context(), client.Prefix(shop.String()), client.ScanOptions{})
	page.KeyValues = slices.DeleteFunc(page.KeyValues, func(kv *client.KeyValue) bool {
		name := shop.keys().nameIn("", kv.Key)
		return slices.Contains([]string{refusedKey, listedKey, movedKey, todayKey}, name) || strings.HasPrefix(name, dayMarks) || strings.HasPrefix(name, account.DaySums) ||
			strings.HasPrefix(name, leftKeys)
	})
	if want := 2 + 2*count; err != nil || len(page.KeyValues) != want {
		t.Errorf("%d keys are left in the group, want %d: %v", len(page.KeyValues), want, err)
	}
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// postInOrder sends the first count posts, each until it is answered.
func postInOrder(ctx context.Context, l *Ledger, count int64) error {
	for n := int64(1); n <= count; {
		p, _ := nth(n)
		if _, err := l.Post(ctx, shop, p); err == nil {
			n++
		} else if !errors.Is(err, client.ErrOverloaded) { // these archives never pause
			return err
		}
	}
	return nil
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
		{"one below the floor", Posting{ID: "low", Amount: -101, Floor: zero}, Receipt{}, ErrDeclined},
		{"the decline is final under any floor", Posting{ID: "low", Amount: -101}, Receipt{}, ErrDeclined},
		{"and its ID is used", Posting{ID: "low", Amount: -100, Floor: zero}, Receipt{}, ErrConflict},
		{"the floor may be reached", Posting{ID: "b", Amount: -100, Floor: zero}, Receipt{Seq: 2}, nil},
		{"a repeat is not declined", Posting{ID: "b", Amount: -100, Floor: zero}, Receipt{Seq: 2, Repeat: true}, nil},
		{"a repeat has the balance of its time", Posting{ID: "a", Amount: 100, Data: []byte("x")}, Receipt{Seq: 1, Balance: 100, Repeat: true}, nil},
		{"other data", Posting{ID: "a", Amount: 100, Data: []byte("y")}, Receipt{}, ErrConflict},
		{"no floor", Posting{ID: "c", Amount: -5}, Receipt{Seq: 3, Balance: -5}, nil},
		{"an overflow", Posting{ID: "d", Amount: math.MinInt64}, Receipt{}, client.ErrOverflow},
		{"its repeat", Posting{ID: "d", Amount: math.MinInt64}, Receipt{}, client.ErrOverflow},
		{"a time before 1970", Posting{ID: "e", Time: time.UnixMilli(-1)}, Receipt{}, ErrInvalid},
		{"too much data", Posting{ID: "e", Data: make([]byte, 1<<20)}, Receipt{}, client.ErrInvalid},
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
	if _, err := l.Lookup(t.Context(), shop, "d"); !errors.Is(err, ErrNotFound) || !errors.Is(err, ErrDeclined) {
		t.Errorf("looking up a refused post: %v", err)
	}
	if e, err := l.Lookup(t.Context(), shop, "c"); err != nil || time.Since(e.Time).Abs() > time.Hour {
		t.Errorf("a post with no time of its own has %v: %v", e.Time, err)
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
		"a changed balance":   k.head().field(balanceField).Add(1),
		"a lost ID":           client.Delete(k.id(liveIDs, "order } 2")),
		"an ID of no entry":   client.Put(k.id(liveIDs, "z"), []byte("2 3 0123456789abcdef")),
		"a changed receipt":   client.Put(k.id(liveIDs, "order } 2"), []byte("2 4 0123456789abcdef")),
		"a declined entry":    client.Put(k.id(liveIDs, "order } 2"), declined.record(digest{})),
		"an ID used twice":    client.Put(k.entry(liveEntries, 2), []byte("v2 3 1799999999999 1 2 9 order } 1")),
		"a wrong latest time": client.Put(k.entry(liveEntries, 2), []byte("v2 3 1 1 2 9 order } 2")),
		"a lost entry":        client.Delete(k.entry(liveEntries, 2)),
		"a lost newest entry": client.Delete(k.entry(liveEntries, 3)),
		"an uncounted entry":  client.Put(k.entry(liveEntries, 4), []byte("6 0 1 z")),
		"a changed amount":    client.Put(k.entry(liveEntries, 2), []byte("3 5 1 z")),
		"not an entry":        client.Put(k.entry(liveEntries, 2), []byte("3 2 9 z")),
		"not a balance":       client.Put(k.of(headKey), []byte("lots")),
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
	const count = pageKeys + 60
	kv := newOneRange(t).kv
	l := New(kv)
	fill(t, l, count)
	for _, keep := range []int64{count + 1, count - 10, 3, 3} {
		if mark, err := New(kv).Archive(t.Context(), shop, keep); err != nil || mark != max(0, count-keep) {
			t.Fatalf("keeping %d: %d, %v", keep, mark, err)
		}
	}
	wantEntries(t, l, count) // l has not heard of the archive
	wantLiveKeys(t, kv, 3)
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
// the group when its batch runs. Only the round stops a second entry.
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
			for l := hasty(kv); posting.Err() == nil && err == nil; {
				err = call(l)
			}
			return err
		})
	}
	// Both post the same IDs.
	var posters errgroup.Group
	for range 2 {
		posters.Go(func() error { return postInOrder(t.Context(), New(kv), posts) })
	}
	err := posters.Wait()
	stop()
	check(t, errors.Join(err, others.Wait()))
	wantEntries(t, New(kv), posts)
}

// countingView is an empty key space but for one head.
type countingView struct {
	batch.View
	head    []byte
	lookups int
}

func (v *countingView) Get(key []byte) (batch.Record, error) {
	if v.lookups++; string(key) == string(shop.keys().head()) {
		return batch.Record{Value: v.head, CreateRevision: 1, ModRevision: 1, Version: 1}, nil
	}
	return batch.Record{}, nil
}

// Every replica stores each key that a post writes, and the holder may go to its disk for each lookup.
func TestAPostLooksUpAndWritesThreeKeys(t *testing.T) {
	s := newOneRange(t)
	var sent atomic.Pointer[api.Request]
	s.intercept.Store(new(func(req *api.Request) bool { sent.Store(proto.CloneOf(req)); return false }))
	_, err := New(s.kv).Post(t.Context(), shop, Posting{ID: strings.Repeat("i", 20), Amount: 12345})
	check(t, err)

	e := batch.Evaluator{UnixMilli: 1_800_000_000_000, Books: &account.Books{Closed: 20_800, Zone: "Europe/Berlin"}}
	view := &countingView{head: []byte("250000 700 1000000000020833 490000 0 0")} // It has had an entry that day.
	check(t, e.Run(sent.Load().Batch, view, keyspace.Span{}, 2, new(api.Response)))
	var writes int
	var written int64
	for key, r := range e.Writes() {
		writes, written = writes+1, written+r.Size(key)
	}
	t.Logf("a request of %d bytes writes %d", sent.Load().SizeVT(), written)
	if view.lookups != 3 || writes != 3 {
		t.Errorf("%d lookups and %d writes", view.lookups, writes)
	}
}

func TestReconcileFindsAlteredData(t *testing.T) {
	for _, place := range []string{liveEntries, archiveEntries} {
		kv := newOneRange(t).kv
		l := hasty(kv)
		fill(t, l, 3)
		key := shop.keys().entry(liveEntries, 2)
		stored, err := kv.Get(t.Context(), key)
		check(t, err)
		check(t, kv.Put(t.Context(), key, []byte(strings.Replace(string(stored.Value), "2 items", "9 items", 1))))
		if place == archiveEntries {
			archiveAll(t, l) // The fingerprint is then of the altered entry.
		}
		if _, err := l.Reconcile(t.Context(), shop); !isDamage(err) || !strings.Contains(err.Error(), "entry 2 ") {
			t.Errorf("with the entry in %s: %v", place, err)
		}
	}
}
