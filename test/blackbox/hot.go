package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

const (
	// hotMerchant is the last of its range, so a split below it always moves it to a new range.
	hotMerchant   = 374
	steadyWriters = 6
	burstWriters  = 120
)

// hotGroup is a few small keys that many writers overwrite and delete at once.
// Each write also adds 1 to a counter. The sums give the order, so the model can
// replay the writes, and say what the group held after each.
type hotGroup struct {
	group    string
	bursting atomic.Bool
	refused  atomic.Int64 // Writes that got DISK_FULL.
	splits   int          // Owned by the goroutine that injects faults.
	states   []store      // After each write. Set by check, once the traffic has ended.

	mu        sync.Mutex
	begun     int64 // No state has a higher number.
	shown     int64 // The highest number in any answer so far.
	exchanges []exchange
	writes    []hotCall
	reads     []hotCall
}

// hotCall is a request, and the numbers of the first and last states that it can have met.
type hotCall struct {
	batch          *api.Batch
	result         *api.BatchResult
	floor, ceiling int64
	at             time.Duration
	node           uint32
}

func (c hotCall) String() string {
	return fmt.Sprintf("at %v, node %d, between states %d and %d: %v gave %v", c.at, c.node, c.floor, c.ceiling, c.batch, c.result)
}

func hotKeys(ctx context.Context, r *run) func(context.Context) {
	var running sync.WaitGroup
	for region, h := range r.hot {
		for writer := range steadyWriters + burstWriters {
			random := r.random(1000*(region+1) + writer)
			running.Go(func() {
				for ctx.Err() == nil {
					if writer >= steadyWriters && !h.bursting.Load() {
						sleep(ctx, 100*time.Millisecond)
						continue
					}
					if h.write(ctx, r, random); random.IntN(5) == 0 {
						h.repeat(ctx, r, random)
					}
				}
			})
		}
		random := r.random(700 + region)
		running.Go(func() {
			for sleep(ctx, 4*time.Millisecond) {
				n, via, req := anyNode(), route(random.IntN(int(routes))), h.question(random)
				running.Go(func() {
					h.read(req, func() *api.Response { return r.client.attempt(ctx, n, via, req, 8*time.Second) })
				})
			}
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		for region, h := range r.hot {
			random := r.random(710 + region)
			running.Go(func() {
				for range 30 {
					h.repeat(ctx, r, random)
					req := h.question(random)
					h.read(req, func() *api.Response { return r.client.settle(ctx, req) })
				}
				h.check(r.promises)
			})
		}
		running.Wait()
		for _, b := range r.backups {
			if err := r.restore(ctx, b); !r.backedUp.check(err == nil, func() string { return err.Error() }) {
				continue
			}
			for i, h := range r.hot {
				h.checkRead(r.backedUp, b.reads[i])
			}
			r.probeSpoiled(b.dir)
		}
	}
}

func (h *hotGroup) counter() string { return h.group + "n" }

// key names a key that holds text, or one that holds a sum.
func (h *hotGroup) key(random *rand.Rand) string {
	return h.group + pick(random, "a", "b", "c", "d", "a+", "c+")
}

func (h *hotGroup) change(random *rand.Rand) *api.Op {
	key := h.key(random)
	switch kind := random.IntN(10); {
	case kind == 0:
		return deleteRange(min(key, h.key(random)), h.group+pick(random, "b", "d", "e"))
	case kind == 1:
		return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(key), ReturnPrevious: random.IntN(2) == 0}}}
	case strings.HasSuffix(key, "+"):
		return add(key, random.Int64N(100))
	}
	// A key that grows past whatever counts as small must not leave its old value in a cache.
	size := pick(random, 0, 8, 8, 8, random.IntN(80), random.IntN(300), random.IntN(1200))
	op := put(key, strings.Repeat(fmt.Sprintf("%08x", random.Uint32()), 150)[:size])
	op.GetPut().ReturnPrevious = random.IntN(3) == 0
	if random.IntN(5) > 0 {
		return op
	}
	missing := &api.Condition{Key: []byte(h.key(random))}
	return nest(&api.Batch{Conditions: []*api.Condition{missing}, ThenOps: []*api.Op{op}, ElseOps: []*api.Op{get(key)}})
}

func (h *hotGroup) write(ctx context.Context, r *run, random *rand.Rand) {
	b := batch(add(h.counter(), 1), get(h.counter()))
	for range 1 + random.IntN(3) {
		b.ThenOps = append(b.ThenOps, h.change(random))
	}
	h.mu.Lock()
	h.begun++
	c := hotCall{batch: b, floor: h.shown, at: now()}
	h.mu.Unlock()
	req := r.client.write(b)
	resp := r.client.insist(ctx, req)
	if isDiskFull(resp) {
		// It stays out of the record, so it leaves a gap in the numbers if it did apply.
		h.refused.Add(1)
		sleep(ctx, 50*time.Millisecond)
		return
	}
	c.result, c.node = resp.Result, resp.NodeId
	number, _ := h.stamp(c)

	h.mu.Lock()
	defer h.mu.Unlock()
	h.shown = max(h.shown, number)
	h.writes, h.exchanges = append(h.writes, c), append(h.exchanges, exchange{c.at, req, resp})
}

// repeat favours the last few seconds' writes, which a new holder may only just have applied.
func (h *hotGroup) repeat(ctx context.Context, r *run, random *rand.Rand) {
	h.mu.Lock()
	past := h.exchanges
	h.mu.Unlock()
	r.repeatOne(ctx, random, past[max(0, len(past)-pick(random, 50, 1000, len(past))):])
}

// question is a lone get, or every key by gets, or every key by a scan. They may be served from different places.
func (h *hotGroup) question(random *rand.Rand) *api.Request {
	b := batch(get(h.key(random)))
	switch random.IntN(4) {
	case 0:
		b = batch(get(h.counter()), get(h.group+"a"), get(h.group+"a+"), get(h.group+"b"), get(h.group+"c"), get(h.group+"c+"), get(h.group+"d"))
	case 1:
		b = batch(get(h.counter()), scan(h.group, after(h.group), random.IntN(2) == 0, 0))
	}
	return &api.Request{Batch: b, WantRevision: random.IntN(2) == 0}
}

func (h *hotGroup) begin(b *api.Batch) hotCall {
	h.mu.Lock()
	defer h.mu.Unlock()
	return hotCall{batch: b, floor: h.shown, at: now()}
}

func (h *hotGroup) read(req *api.Request, send func() *api.Response) {
	c := h.begin(req.Batch)
	resp := send()
	if resp.Result == nil {
		return
	}
	c.result, c.node = resp.Result, resp.NodeId
	number, _ := h.stamp(c)

	h.mu.Lock()
	defer h.mu.Unlock()
	c.ceiling, h.shown = h.begun, max(h.shown, number)
	h.reads = append(h.reads, c)
}

// stamp returns the counter and its revision as a call saw them, or zeros.
func (h *hotGroup) stamp(c hotCall) (number, revision int64) {
	for _, result := range c.result.GetResults() {
		if len(result.Kvs) == 1 && string(result.Kvs[0].Key) == h.counter() {
			number, _ = strconv.ParseInt(string(result.Kvs[0].Value), 10, 64)
			return number, result.Kvs[0].ModRevision
		}
	}
	return 0, 0
}

func (h *hotGroup) check(p *promises) {
	h.states = h.replay(p.hotWrites)
	if refused := h.refused.Load(); refused > 0 {
		p.hotWrites.note(fmt.Sprint(refused, " more to ", h.group, " got DISK_FULL"))
	}
	for _, c := range h.reads {
		h.checkRead(p.hotReads, c)
	}
}

func (h *hotGroup) checkRead(p *promise, c hotCall) {
	from, to := c.floor, min(c.ceiling, int64(len(h.states)-1))
	if number, _ := h.stamp(c); number > 0 {
		from, to = max(from, number), min(to, number)
	}
	p.check(from <= to && slices.ContainsFunc(h.states[from:to+1], func(s store) bool {
		want, _ := execution{now: s}.batch(c.batch)
		return proto.Equal(want, c.result)
	}), c.String)
}

// replay returns the group after each write. Every write on record was retried until it
// was answered, so their numbers must be 1, 2, 3 and so on.
func (h *hotGroup) replay(p *promise) []store {
	byNumber := map[int64]hotCall{}
	for _, c := range h.writes {
		number, _ := h.stamp(c)
		if rival, taken := byNumber[number]; taken || number < 1 || number > int64(len(h.writes)) {
			p.check(false, func() string { return fmt.Sprintf("number %d of %d: %v\nand %v", number, len(h.writes), c, rival) })
			continue
		}
		byNumber[number] = c
	}
	states, previous := []store{{}}, int64(0)
	for number := int64(1); ; number++ {
		c, ok := byNumber[number]
		if !ok {
			return states
		}
		_, revision := h.stamp(c)
		next, want, _ := states[number-1].apply(c.batch, revision)
		p.check(number > c.floor && revision > previous && proto.Equal(want, c.result), func() string { return fmt.Sprintf("%v\nwant %v", c, want) })
		states, previous = append(states, next), revision
	}
}
