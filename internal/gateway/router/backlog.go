package router

import (
	"container/heap"
	"container/list"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

const (
	// A request that gets its turn with less than tooLate left would probably be answered after
	// its caller had gone. If every turn went to such a one, the node would work for nobody.
	tooLate = 3 * admission.WindowTime
	// maxFlow leaves half of the router's calls to the other flows.
	maxFlow = maxCalls / 2
)

// backlog has the attempts that wait for room in one window. Their flows take turns, so a
// key group that gets more requests than its holder can serve delays no other.
type backlog struct {
	// flows has those that are not empty, and turns has the same ones, with the next first.
	flows map[flowKey]*flow
	turns list.List
	// late has the attempts that have been passed over. They go only if nothing else waits.
	late flow
}

// flowKey names a key group's reads, or its writes. Keys that are groups by themselves
// count by their range, or a caller that reads many would have as many turns.
type flowKey struct {
	group  uint64
	hint   *routes.Hint
	writes bool
}

func flowOf(a *attempt) flowKey {
	key := flowKey{writes: a.call.shape.Writes}
	if group := keys.Group(a.call.shape.Key); keys.IsShared(group) {
		key.group = xxhash.Sum64(group)
	} else {
		key.hint = a.hint
	}
	return key
}

// flow is a heap of attempts with the oldest call first, so that a retry keeps its place.
type flow struct {
	attempts []queued
	key      flowKey
	// turn is its place in the backlog's turns. The late ones have none, and their youngest call
	// is first, since that has the most time left.
	turn *list.Element
	// taken counts the turns that it has had.
	taken int
	// resting means that some of its calls may be.
	resting bool
}

// queued is an attempt in a flow. It repeats its call's start, so that ordering a long flow reads no calls.
type queued struct {
	*attempt
	started clock.Mono
}

// place is where a held attempt waits.
type place struct {
	flow  *flow
	index int
	// taken is the flow's when the attempt joined it.
	taken int
}

func (b *backlog) empty() bool { return len(b.flows)+b.late.Len() == 0 }

func (b *backlog) add(a *attempt) {
	key := flowOf(a)
	f := b.flows[key]
	if f == nil {
		if b.flows == nil {
			b.flows = map[flowKey]*flow{}
		}
		f = &flow{key: key}
		f.turn, b.flows[key] = b.turns.PushBack(f), f
	}
	heap.Push(f, a)
}

func (b *backlog) remove(a *attempt) {
	f := a.flow
	if heap.Remove(f, a.index); f.Len() == 0 && f.turn != nil {
		b.turns.Remove(f.turn)
		delete(b.flows, f.key)
	}
}

// next returns the attempt whose turn it is, which the caller must remove. The backlog must not be empty.
func (b *backlog) next(now clock.Mono) *attempt {
	needed := tooLate
	if b.late.Len() > 0 {
		// Some requests will fail in any case. Those that go should then have time to spare, since
		// on a full node a write can take longer than tooLate.
		needed = 2 * tooLate
	}
	for b.turns.Len() > 0 {
		f := b.turns.Front().Value.(*flow)
		a := f.attempts[0].attempt
		if !a.call.late(needed, now) {
			f.taken++
			b.turns.MoveToBack(f.turn)
			return a
		}
		b.remove(a)
		heap.Push(&b.late, a)
	}
	return b.late.attempts[0].attempt
}

// hopeless reports whether a new call's attempt should be refused, since its flow is full or would not
// reach it in time. The flow's pace counts only once it has been watched for half of the time that the
// call has. A failover stops it altogether, and yet ends long before that.
func (b *backlog) hopeless(a *attempt) bool {
	if len(b.flows) == 0 {
		return false
	}
	f := b.flows[flowOf(a)]
	if f == nil {
		return false
	}
	first := f.attempts[0]
	watched, left := a.at.Sub(first.at), a.call.timeLeft(a.at)
	reached := float64(f.taken-first.taken) * left.Seconds() / watched.Seconds()
	return f.Len() >= maxFlow || watched > left/2 && reached < float64(f.Len())
}

// late reports whether c has too little time left to be worth a turn that another could use.
// A call with a short timeout is late only once half of it has passed. One that younger calls have joined never is.
func (c *call) late(needed time.Duration, now clock.Mono) bool {
	return len(c.joiners) == 0 && c.timeLeft(now) < min(needed, now.Sub(c.started))
}

func (c *call) timeLeft(now clock.Mono) time.Duration { return c.deadline.Sub(now) }

func (f *flow) Len() int { return len(f.attempts) }

func (f *flow) Less(i, j int) bool {
	if f.turn == nil {
		i, j = j, i
	}
	return f.attempts[i].started < f.attempts[j].started
}

func (f *flow) Swap(i, j int) {
	f.attempts[i], f.attempts[j] = f.attempts[j], f.attempts[i]
	f.attempts[i].index, f.attempts[j].index = i, j
}

func (f *flow) Push(x any) {
	a := x.(*attempt)
	a.place, f.attempts = place{f, len(f.attempts), f.taken}, append(f.attempts, queued{a, a.call.started})
}

func (f *flow) Pop() any {
	last := len(f.attempts) - 1
	a := f.attempts[last].attempt
	f.attempts[last], f.attempts, a.place = queued{}, f.attempts[:last], place{}
	return a
}
