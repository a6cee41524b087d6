package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// awaited returns what a started call tells its callback.
func awaited[T any](start func(done func(T, error))) (answer T, err error) {
	ended := make(chan struct{})
	start(func(a T, e error) {
		answer, err = a, e
		close(ended)
	})
	<-ended
	return answer, err
}

func TestStartedCallsAnswerAndStoreAsWaitingOnesDo(t *testing.T) {
	for _, support := range []api.LedgerSupport{general, typed, whole} {
		waits, starts := newTwin(t, support), newTwin(t, support)
		for seed := range uint32(12) {
			r, ctx, m, other := rand.New(rand.NewPCG(uint64(seed), 0)), t.Context(), Merchant{"east", seed}, Merchant{"west", seed}
			for step := range 120 {
				var want, got string
				switch kind := r.IntN(12); {
				case kind < 5:
					p := Posting{ID: fmt.Sprint("id", r.IntN(40)), Amount: r.Int64N(3) - 1}
					if r.IntN(20) == 0 {
						p.ID = ""
					}
					if step%8 == 0 {
						p.Effective = []Date{-1, 20_000, LastDate + 1}[step/8%3]
					}
					if r.IntN(3) == 0 {
						p.Floor = new(int64(0))
					}
					want = show(waits.books.Post(ctx, m, p))
					got = show(awaited(func(done func(Receipt, error)) { starts.books.StartPost(ctx, m, p, done) }))
				case kind < 7:
					limit := r.IntN(12)
					want = show(waits.books.List(ctx, m, limit))
					got = show(awaited(func(done func([]Entry, error)) { starts.books.StartList(ctx, m, limit, done) }))
				case kind < 8:
					want = show(waits.books.Balance(ctx, m))
					got = show(awaited(func(done func(int64, error)) { starts.books.StartBalance(ctx, m, done) }))
				case kind < 9:
					// Another client archives, so that the next post is turned away.
					want, got = show(waits.server.l.Archive(ctx, m, 1)), show(starts.server.l.Archive(ctx, m, 1))
				default:
					call := randomCall(r, m, other)
					want, got = call(ctx, waits), call(ctx, starts)
				}
				if want != got {
					t.Fatalf("%v, seed %d, call %d: got %q, want %q", support, seed, step, got, want)
				}
				check(t, errors.Join(waits.books.Wait(ctx), starts.books.Wait(ctx)))
			}
			if want, got := waits.dump(t, m), starts.dump(t, m); !slices.Equal(want, got) {
				t.Fatalf("%v, seed %d: only started calls have stored %v, and only waiting ones %v", support, seed, without(got, want), without(want, got))
			}
		}
	}
}

// slowHolder answers each list as of its arrival, after a delay for which it needs no goroutine.
type slowHolder struct {
	client.Requester
	delay         time.Duration
	newest, reads atomic.Int64
}

func (*slowHolder) LedgerSupport() api.LedgerSupport { return typed }

func (h *slowHolder) Start(ctx context.Context, _ client.Batch, done func(client.Result, error)) {
	h.reads.Add(1)
	found := new(api.OpResult)
	for seq := h.newest.Load(); len(found.Kvs) < 50; seq-- {
		key := shop.keys().entry(liveEntries, seq)
		found.Kvs = append(found.Kvs, &api.KeyValue{Key: []byte(key), Value: fmt.Appendf(nil, "v2 %d 1 1 1 2 iddata", seq), ModRevision: seq})
	}
	stop := context.AfterFunc(ctx, func() { done(client.Result{}, ctx.Err()) })
	time.AfterFunc(h.delay, func() {
		if stop() {
			done(client.Result{Ops: []*api.OpResult{found}}, nil)
		}
	})
}

func (h *slowHolder) Do(ctx context.Context, b client.Batch) (client.Result, error) {
	return awaited(func(done func(client.Result, error)) { h.Start(ctx, b, done) })
}

func newSlowHolder(delay time.Duration) (*slowHolder, *Ledger) {
	h := &slowHolder{delay: delay}
	h.newest.Store(100)
	return h, New(h)
}

func TestStartedListsShareReadsAndMissNoPost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, gap, delay = 500, 100 * time.Microsecond, 20 * time.Millisecond
		h, l := newSlowHolder(delay)
		var lists sync.WaitGroup
		for n := range count {
			posted, limit, began := h.newest.Add(1), 1+n%50, time.Now()
			judge := func(entries []Entry, err error) {
				defer lists.Done()
				changed := slices.ContainsFunc(entries, func(e Entry) bool { return string(e.Data) != "data" })
				if err != nil || len(entries) != limit || entries[0].Seq < posted || changed || time.Since(began) > gatherFor+delay {
					t.Errorf("a list of %d after post %d took %v: %+v, %v", limit, posted, time.Since(began), entries, err)
				}
			}
			if lists.Add(1); n%7 > 0 {
				l.StartList(t.Context(), shop, limit, judge)
			} else {
				go func() {
					entries, err := l.List(t.Context(), shop, limit)
					judge(entries, err)
					for _, e := range entries {
						clear(e.Data) // A caller of List may.
					}
				}()
			}
			time.Sleep(gap)
		}
		if lists.Wait(); h.reads.Load() > int64(count*gap/gatherFor+2) {
			t.Errorf("%d lists took %d reads", count, h.reads.Load())
		}
	})
}

func TestAStartedListEndsByItsOwnContext(t *testing.T) {
	const delay, short = time.Second, 100 * time.Millisecond
	for name, c := range map[string]struct {
		sender, joiner, took time.Duration
		err                  error
	}{
		"the sender gives up": {short, time.Hour, short + delay, nil},
		"the joiner gives up": {time.Hour, short, short, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, l := newSlowHolder(delay)
				start := func(timeout time.Duration, done func([]Entry, error)) {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					t.Cleanup(cancel)
					l.StartList(ctx, shop, 5, done)
				}
				start(time.Hour, func([]Entry, error) {})
				start(c.sender, func([]Entry, error) {})
				began := time.Now()
				_, err := awaited(func(done func([]Entry, error)) { start(c.joiner, done) })
				if !errors.Is(err, c.err) || time.Since(began) != c.took {
					t.Errorf("got %v after %v", err, time.Since(began))
				}
				time.Sleep(2 * delay) // A second call of done would panic.
			})
		})
	}
}

// silentHolder never answers.
type silentHolder struct{ slowHolder }

func (*silentHolder) Start(context.Context, client.Batch, func(client.Result, error)) {}

func TestStartedCallsWaitWithoutGoroutines(t *testing.T) {
	const count = 3000
	l, before := New(new(silentHolder)), runtime.NumGoroutine()
	l.rounds.set(Merchant{"east", 0}, 1)
	for n := range count {
		m := Merchant{"east", uint32(n % 100)}
		l.StartBalance(context.Background(), m, func(int64, error) {})
		l.StartPost(context.Background(), m, Posting{ID: fmt.Sprint(n)}, func(Receipt, error) {})
		l.StartList(context.Background(), m, 10, func([]Entry, error) {})
	}
	if added := runtime.NumGoroutine() - before; added > count/10 {
		t.Errorf("%d waiting calls have %d goroutines", 3*count, added)
	}
}
