package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// flood sends at a set rate whatever the answers: reads of a merchant's sum, and
// writes that add 1 to it. It never retries, so every refusal can be held to its word.
type flood struct {
	*run
	rate     atomic.Int64
	tills    []till
	outboxes []chan []*api.Request
	waiting  sync.Map // A tag, to its *shot.

	mu      sync.Mutex
	tallies map[int]*tally // By the tenth of a second in which requests were due.
}

// till is one merchant. The flood's mu guards all but key and holder.
type till struct {
	key    string
	holder *atomic.Int64 // Shared by a range's merchants, so that one redirect serves for all.
	// The sum must end between acknowledged and possible, which leaves out refused writes.
	shown, acknowledged, possible int64
}

type shot struct {
	till  *till
	write bool
	due   time.Duration
	floor int64
}

// tally is what became of some requests. The rest were never answered.
type tally struct {
	offered, prompt, late, overloaded, retryable, final, unsent int
	written                                                     int // The writes among prompt and late.
}

const (
	tallyEvery = 100 * time.Millisecond
	promptly   = time.Second
)

func (t tally) promptShare() float64 { return float64(t.prompt) / float64(max(1, t.offered)) }

func newFlood(r *run) *flood {
	f := &flood{run: r, tills: make([]till, 75*labRanges), tallies: map[int]*tally{}}
	holders, perRegion := make([]atomic.Int64, labRanges), len(f.tills)/len(regions)
	for i := range f.tills {
		t := &f.tills[i]
		t.key, t.holder = merchant(i/perRegion, i%perRegion)+"sum", &holders[i/75]
		t.holder.Store(int64(r.leases.holderOf(t.key)))
	}
	for range labNodes {
		f.outboxes = append(f.outboxes, make(chan []*api.Request, 500))
	}
	return f
}

// tallyAt needs mu.
func (f *flood) tallyAt(due time.Duration) *tally {
	slot := int(due / tallyEvery)
	if f.tallies[slot] == nil {
		f.tallies[slot] = &tally{}
	}
	return f.tallies[slot]
}

func (f *flood) between(from, to time.Duration) (sum tally) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := from; at < to; at += tallyEvery {
		t := f.tallyAt(at)
		sum = tally{sum.offered + t.offered, sum.prompt + t.prompt, sum.late + t.late, sum.overloaded + t.overloaded,
			sum.retryable + t.retryable, sum.final + t.final, sum.unsent + t.unsent, sum.written + t.written}
	}
	return sum
}

func (f *flood) pour(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, n := range f.lab.nodes {
		running.Go(func() {
			for sleep(ctx, 50*time.Millisecond) {
				f.stream(ctx, n.ID)
			}
		})
	}
	random, entry := f.random(900), strings.Repeat("e", 200)
	var tag uint64
	var owed float64
	for last := now(); sleep(ctx, 2*time.Millisecond); {
		due := now()
		owed, last = owed+float64(f.rate.Load())*(due-last).Seconds(), due
		frames := make([][]*api.Request, labNodes)
		for ; owed >= 1; owed-- {
			s := &shot{till: &f.tills[random.IntN(len(f.tills))], write: random.IntN(100) < f.writes, due: due}
			req := &api.Request{Batch: batch(get(s.till.key))}
			if tag++; s.write {
				req = f.client.write(batch(add(s.till.key, 1), put(fmt.Sprint(s.till.key, "/", tag), entry)))
			}
			req.Tag = tag
			f.load(tag, s)
			n := labNode(s.till.holder.Load())
			if n == 0 || f.leases.isFailed(n) {
				n = anyNode()
			}
			frames[n-1] = append(frames[n-1], req)
		}
		for i, frame := range frames {
			f.post(f.outboxes[i], frame)
		}
	}
}

func (f *flood) load(tag uint64, s *shot) {
	f.mu.Lock()
	f.tallyAt(s.due).offered++
	if s.floor = s.till.shown; s.write {
		s.till.possible++
	}
	f.mu.Unlock()
	f.waiting.Store(tag, s)
}

// post drops a frame if a second's worth already waits for the node to read them.
func (f *flood) post(outbox chan []*api.Request, frame []*api.Request) {
	if len(frame) == 0 {
		return
	}
	select {
	case outbox <- frame:
	default:
		for _, req := range frame {
			f.land(req.Tag, nil)
		}
	}
}

// stream carries frames to a node until the call breaks.
func (f *flood) stream(ctx context.Context, n labNode) {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	call, err := f.client.at(n).kv.Stream(ctx)
	if err != nil {
		return
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case frame := <-f.outboxes[n-1]:
				if call.Send(&api.Requests{Requests: frame}) != nil {
					return
				}
			}
		}
	}()
	for {
		frame, err := call.Recv()
		if err != nil {
			return
		}
		for _, resp := range frame.Responses {
			if resp.Result != nil {
				f.client.ids.LoadOrStore(resp.NodeId, n)
			}
			if f.lie && rand.IntN(5000) == 0 {
				resp = &api.Response{Tag: resp.Tag, Error: &api.Error{Code: api.Code_CODE_INVALID}}
			}
			f.land(resp.Tag, resp)
		}
	}
}

// land records a request's answer, or with nil that it was never sent.
func (f *flood) land(tag uint64, resp *api.Response) {
	found, ok := f.waiting.LoadAndDelete(tag)
	if !ok {
		f.floodExact.check(false, func() string { return fmt.Sprint("an answer to no request: ", resp) })
		return
	}
	s := found.(*shot)
	f.mu.Lock()
	defer f.mu.Unlock()
	t, code := f.tallyAt(s.due), resp.GetError().GetCode()
	if s.write && resp.GetResult() == nil && code != api.Code_CODE_OUTCOME_UNKNOWN {
		s.till.possible--
	}
	switch {
	case resp == nil:
		t.unsent++
	case resp.Result != nil:
		if s.write {
			t.written++
		}
		if s.served(f.floodExact, resp); now()-s.due <= promptly {
			t.prompt++
		} else {
			t.late++
		}
	case code == api.Code_CODE_OVERLOADED:
		t.overloaded++
	case final(resp):
		t.final++
	default:
		t.retryable++
		next := anyNode()
		if holder, ok := f.client.ids.Load(resp.Error.Holder); ok {
			next = holder.(labNode)
		}
		s.till.holder.Store(int64(next))
	}
}

func (s *shot) served(p *promise, resp *api.Response) {
	sum, least := sumOf(resp), s.floor
	if s.write {
		sum, least = resp.Result.Results[0].Number, least+1
		s.till.acknowledged++
	}
	p.check(least <= sum && sum <= s.till.possible, func() string {
		return fmt.Sprintf("%s must be from %d to %d: %v", s.till.key, least, s.till.possible, resp)
	})
	s.till.shown = max(s.till.shown, sum)
}

func sumOf(resp *api.Response) (sum int64) {
	for _, value := range valuesOf(resp) {
		sum, _ = strconv.ParseInt(value, 10, 64)
	}
	return sum
}

func (t *till) check(p *promise, sum int64) {
	least := max(t.acknowledged, t.shown)
	p.check(least <= sum && sum <= t.possible, func() string { return fmt.Sprintf("%s ended at %d, not from %d to %d", t.key, sum, least, t.possible) })
}
