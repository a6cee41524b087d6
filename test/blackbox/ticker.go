package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	goclient "tallybrook.example/leasekeeper/client"
)

// ticker is a counter whose callers never wait for one another. A failover may be over in a
// quarter of a second, and callers that took turns would all be stuck at the old holder for
// the whole time in which it could give a stale answer.
type ticker struct {
	key string
	// suspect is the holder that a fault is aimed at, or 0. Traffic is dense while it is set.
	suspect atomic.Int64

	mu sync.Mutex
	// possible counts the writes that were not refused, and shown is the highest sum in any answer.
	possible, shown int64
	sums            map[int64]bool // From acknowledged writes.
	server          uint32         // The node that acknowledged the latest of them.
	// telling counts the reads that a suspect was sent after its successor had acknowledged a write.
	telling int
}

func newTicker(region int) *ticker {
	return &ticker{key: merchant(region, 10*tickerMerchant) + "ticks", sums: map[int64]bool{}}
}

func tickers(ctx context.Context, r *run) func(context.Context) {
	// Readers have a client of their own, so that they learn nothing from the writers' redirects.
	writer, err := r.dialGo(ctx)
	reader, err2 := r.dialGo(ctx)
	if err := errors.Join(err, err2); !r.tickReads.check(err == nil, func() string { return err.Error() }) {
		return func(context.Context) {}
	}
	var running sync.WaitGroup
	for _, t := range r.tickers {
		every := func(dense time.Duration, call func()) {
			running.Go(func() {
				for i := 0; sleep(ctx, dense); i++ {
					if i%10 == 0 || t.suspect.Load() != 0 {
						running.Go(call)
					}
				}
			})
		}
		every(8*time.Millisecond, func() { t.addThrough(ctx, r, writer) })
		every(8*time.Millisecond, func() { t.addRaw(ctx, r) })
		every(4*time.Millisecond, func() { t.readThrough(ctx, r, reader) })
		every(2*time.Millisecond, func() { t.readRaw(ctx, r) })
	}
	running.Wait()
	return func(ctx context.Context) {
		telling := 0
		for _, t := range r.tickers {
			floor := t.floor()
			t.sawSum(r.tickWrites, floor, sumOf(r.client.settle(ctx, read(get(t.key)))), "the last read")
			telling += t.telling
		}
		r.tickReads.note(fmt.Sprintf("%d reads went to an old holder after its successor's first write", telling))
		r.tickReads.note(fmt.Sprintf("%d of %d brief faults moved the lease", r.deposals, r.strikes))
		writer.Close()
		reader.Close()
	}
}

func (r *run) dialGo(ctx context.Context) (*goclient.Client, error) {
	var addrs []string
	for _, n := range r.lab.nodes {
		addrs = append(addrs, n.Addr)
	}
	return goclient.Dial(ctx, addrs, goclient.Options{Cluster: r.client.cluster})
}

func (t *ticker) addThrough(ctx context.Context, r *run, kv *goclient.Client) {
	floor := t.beginAdd()
	result, err := kv.Do(context.WithoutCancel(ctx), goclient.Batch{Then: []goclient.Op{goclient.Add(t.key, 1)}})
	switch {
	case err == nil:
		t.added(r.tickWrites, floor, result.Ops[0].Number, result.Node)
	case !errors.Is(err, goclient.ErrOutcomeUnknown):
		t.refused()
	}
}

// addRaw sends one ID to the suspect and elsewhere at once, so that two holders would both apply it.
func (t *ticker) addRaw(ctx context.Context, r *run) {
	floor, req := t.beginAdd(), r.client.write(batch(add(t.key, 1)))
	var atSuspect *api.Response
	var racing sync.WaitGroup
	if n := labNode(t.suspect.Load()); n != 0 {
		racing.Go(func() { atSuspect = r.client.attempt(ctx, n, direct, req, 8*time.Second) })
	}
	resp := r.client.settle(ctx, req)
	if resp.Result != nil {
		t.added(r.tickWrites, floor, resp.Result.Results[0].Number, resp.NodeId)
	}
	racing.Wait()
	if atSuspect.GetResult() != nil && resp.Result != nil {
		r.tickWrites.check(atSuspect.Result.Results[0].Number == resp.Result.Results[0].Number,
			func() string { return fmt.Sprintf("one ID got %v and %v", atSuspect, resp) })
	}
}

func (t *ticker) readThrough(ctx context.Context, r *run, kv *goclient.Client) {
	floor := t.floor()
	result, err := kv.Do(ctx, goclient.Batch{Then: []goclient.Op{goclient.Get(t.key)}})
	if err != nil {
		return
	}
	var sum int64
	for _, found := range result.Ops[0].Kvs {
		sum, _ = strconv.ParseInt(string(found.Value), 10, 64)
	}
	t.sawSum(r.tickReads, floor, sum, fmt.Sprintf("the Go client, from node %d under lease %d", result.Node, result.LeaseSequence))
}

func (t *ticker) readRaw(ctx context.Context, r *run) {
	n, via := labNode(t.suspect.Load()), route(rand.IntN(int(routes)))
	if n == 0 {
		n = anyNode()
	} else if holder, known := r.client.ids.Load(t.latestServer()); known && holder != n {
		t.mu.Lock()
		t.telling++
		t.mu.Unlock()
	}
	floor := t.floor()
	if resp := r.client.attempt(ctx, n, via, read(get(t.key)), 8*time.Second); resp.Result != nil {
		t.sawSum(r.tickReads, floor, sumOf(resp), fmt.Sprintf("n%d by route %d, from node %d under lease %d", n, via, resp.NodeId, resp.LeaseSequence))
	}
}

func (t *ticker) floor() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shown
}

func (t *ticker) latestServer() uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.server
}

func (t *ticker) beginAdd() (floor int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.possible++
	return t.shown
}

func (t *ticker) refused() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.possible--
}

func (t *ticker) added(p *promise, floor, sum int64, node uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.check(floor < sum && sum <= t.possible && !t.sums[sum], func() string {
		return fmt.Sprintf("at %v node %d made %s %d, which must be new, above %d and at most %d", now(), node, t.key, sum, floor, t.possible)
	})
	if t.sums[sum] = true; sum >= t.shown {
		t.shown, t.server = sum, node
	}
}

func (t *ticker) sawSum(p *promise, floor, sum int64, source string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.check(floor <= sum && sum <= t.possible, func() string {
		return fmt.Sprintf("at %v %s was %d, not from %d to %d: %s", now(), t.key, sum, floor, t.possible, source)
	})
	t.shown = max(t.shown, sum)
}
