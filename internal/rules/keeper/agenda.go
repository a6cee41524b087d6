package keeper

import (
	"cmp"
	"container/heap"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Agenda orders replicas by when they next need a decision, so that the keeper
// never scans those that do not.
type Agenda[T Scheduled] struct {
	items items[T]
}

// Scheduled is anything with a Slot of its own.
type Scheduled interface {
	Slot() *Slot
}

// Slot is one replica's place on an Agenda.
type Slot struct {
	// place is one more than the index in the heap, and zero when not on it.
	place int
}

// Set moves item to the given time. clock.Never takes it off the agenda.
func (a *Agenda[T]) Set(item T, due clock.Mono) {
	switch slot := item.Slot(); {
	case slot.place == 0 && due == clock.Never:
	case slot.place == 0:
		a.items = append(a.items, appointment[T]{due, slot, item})
		slot.place = len(a.items)
		heap.Fix(&a.items, slot.place-1)
	case due == clock.Never:
		heap.Remove(&a.items, slot.place-1)
	default:
		a.items[slot.place-1].due = due
		heap.Fix(&a.items, slot.place-1)
	}
}

// Hasten is Set, unless item is due sooner already. One that is overdue keeps its place in line.
func (a *Agenda[T]) Hasten(item T, due clock.Mono) {
	if place := item.Slot().place; place == 0 || due < a.items[place-1].due {
		a.Set(item, due)
	}
}

// Next returns when the first item is due.
func (a *Agenda[T]) Next() clock.Mono {
	if len(a.items) == 0 {
		return clock.Never
	}
	return a.items[0].due
}

// Take removes and returns the first item, which must exist.
func (a *Agenda[T]) Take() T {
	first := a.items[0].item
	heap.Remove(&a.items, 0)
	return first
}

// AppendDue appends the items that are due by now, in no order, until list is at its capacity.
// They stay on the agenda.
func (a *Agenda[T]) AppendDue(list []T, now clock.Mono) []T { return a.items.appendDue(list, 0, now) }

// appointment keeps the time in the heap itself. Reading it from each item on the way
// would be a cache miss at every step.
type appointment[T any] struct {
	due  clock.Mono
	slot *Slot
	item T
}

// items is a heap. Push and Pop pass nothing, since that would allocate.
type items[T any] []appointment[T]

func (h items[T]) Len() int           { return len(h) }
func (h items[T]) Less(i, j int) bool { return h[i].due < h[j].due }

func (h items[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot.place, h[j].slot.place = i+1, j+1
}

// appendDue searches the part of the heap that is under i.
func (h items[T]) appendDue(list []T, i int, now clock.Mono) []T {
	if i >= len(h) || h[i].due > now || len(list) == cap(list) {
		return list
	}
	list = h.appendDue(append(list, h[i].item), 2*i+1, now)
	return h.appendDue(list, 2*i+2, now)
}

func (h *items[T]) Push(any) { panic("keeper: Set adds to the agenda by itself") }

func (h *items[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last].slot.place = 0
	(*h)[last], *h = appointment[T]{}, (*h)[:last]
	return nil
}

// Urgency places a decision among those that are due at once.
type Urgency struct {
	System bool
	Action Action
	// Lapses is when the lease to be renewed runs out.
	Lapses clock.Mono
	// Rank is as in Decision.
	Rank int
	// Awaited is Range.HasCallers.
	Awaited bool
	Load    int
}

// Compare puts system ranges first. Then come renewals, those about to lapse
// first; then missing leases, those that are this node's to take first, then those
// with callers and then the busiest; then moves.
func (u Urgency) Compare(other Urgency) int {
	return cmp.Or(
		compareBool(other.System, u.System),
		cmp.Compare(u.Action, other.Action),
		cmp.Compare(u.Lapses, other.Lapses),
		cmp.Compare(u.Rank, other.Rank),
		compareBool(other.Awaited, u.Awaited),
		cmp.Compare(other.Load, u.Load),
	)
}

// Budget limits how much the keeper starts at once. What it refuses is asked
// again at the next tick. Elections are the caller's to allow, and to queue.
type Budget struct {
	Renewals, Elections, Moves, Balances int
}

// Refill starts a tick for a node that holds the given number of leases. elapsed is the time since
// the last one. A node that is short of CPU has fewer ticks, and its leases run out no later for that.
func (b *Budget) Refill(leases int, elapsed time.Duration) {
	// Three times the steady rate, so that renewals which a pause has bunched are
	// all done within a third of the interval, and stay spread out afterwards.
	// Each tick that was missed adds its share of the steady rate.
	missed := max(min(elapsed, userTiming.Renew)/health.Tick-1, 0)
	b.Renewals = 32 + (3+int(missed))*leases/int(userTiming.Renew/health.Tick)
	// 1,333 leases leave a draining node within three seconds.
	b.Moves = 48 + leases/100
	// Several nodes may balance towards one, by counts that are a few ticks old.
	b.Balances = 1 + leases/150
}

// Allows reports whether d may be carried out now. System ranges never wait.
func (b *Budget) Allows(d Decision, system bool) bool {
	left := b.account(d, system)
	return left == nil || *left > 0
}

// Spend is Allows, and also counts d as carried out.
func (b *Budget) Spend(d Decision, system bool) bool {
	allowed := b.Allows(d, system)
	if left := b.account(d, system); left != nil {
		*left--
	}
	return allowed
}

// account returns the allowance that d draws on, or nil.
func (b *Budget) account(d Decision, system bool) *int {
	switch {
	case system:
		return nil
	case d.Action == Renew:
		return &b.Renewals
	case d.Action == Campaign:
		return &b.Elections
	case d.Action == Move && d.Reason == Balancing:
		return &b.Balances
	case d.Action == Move:
		return &b.Moves
	default:
		return nil
	}
}
