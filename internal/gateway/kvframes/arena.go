package kvframes

import (
	"sync"

	"tallybrook.example/leasekeeper/api"
)

// smallRequest parts reads from writes, whose arenas are kept apart so that a read touches little memory.
const smallRequest = 256

var spareArenas struct{ small, large sync.Pool }

// arena holds the messages of one request, and then of another once that has been answered. The
// generated decoder makes over seventy allocations for a post, and each costs cache misses and then
// a share of a garbage collection.
//
// Keys and values are not in the arena, and are never overwritten. So whoever serves the request
// may keep those, or put them in its response, and must give up only the messages.
type arena struct {
	home *sync.Pool
	// failed means that the request needs the generated decoder.
	failed bool

	request api.Request
	batch   api.Batch
	id      api.RequestID
	stamp   api.Stamp
	sample  api.ClockSample

	ops        parts[api.Op]
	gets       parts[choice[api.Op_Get, api.Get]]
	scans      parts[choice[api.Op_Scan, api.Scan]]
	puts       parts[choice[api.Op_Put, api.Put]]
	adds       parts[choice[api.Op_Add, api.Add]]
	batches    parts[choice[api.Op_Batch, api.Batch]]
	ledgers    parts[choice[api.Op_Ledger, api.LedgerOp]]
	conditions parts[api.Condition]
	splices    parts[api.Splice]
	numbers    parts[int64]
}

// choice is a message, and the wrapper that puts it in an Op.
type choice[Wrapper, Message any] struct {
	wrapper Wrapper
	message Message
}

// newArena returns an empty arena for a request of the given size.
func newArena(size int) *arena {
	home := &spareArenas.small
	if size > smallRequest {
		home = &spareArenas.large
	}
	if a, ok := home.Get().(*arena); ok {
		return a
	}
	return &arena{home: home}
}

// Free implements session.Memory. It clears every message at once, so that they keep no keys
// alive, and so that the race detector reports whoever still uses one.
func (a *arena) Free() {
	a.request, a.batch, a.id, a.stamp, a.sample = api.Request{}, api.Batch{}, api.RequestID{}, api.Stamp{}, api.ClockSample{}
	a.failed = false
	used := a.ops.clear() + a.gets.clear() + a.scans.clear() + a.puts.clear() + a.adds.clear() + a.batches.clear() +
		a.ledgers.clear() + a.conditions.clear() + a.splices.clear() + a.numbers.clear()
	if used <= maxKeptParts {
		a.home.Put(a)
	}
}

const (
	// maxKeptParts is several times a post's. An arena that a request has grown past it is left to the collector.
	maxKeptParts = 128
	// listRoom is the capacity that each list starts with. A longer list moves to the heap.
	listRoom = 6
)

// parts gives out messages of one type, and lists of them.
type parts[T any] struct {
	items []T
	lists []*T
}

// one returns a zero item.
func (p *parts[T]) one() *T {
	if len(p.items) == cap(p.items) {
		// Earlier items stay where they are, since the request points to them.
		p.items = make([]T, 0, 2*cap(p.items)+1)
	}
	p.items = p.items[:len(p.items)+1]
	return &p.items[len(p.items)-1]
}

// addTo appends a zero item to a list, and returns it.
func (p *parts[T]) addTo(list *[]*T) *T {
	if *list == nil {
		if cap(p.lists)-len(p.lists) < listRoom {
			p.lists = make([]*T, 0, 2*cap(p.lists)+listRoom)
		}
		start := len(p.lists)
		p.lists = p.lists[:start+listRoom]
		*list = p.lists[start:start:len(p.lists)]
	}
	item := p.one()
	*list = append(*list, item)
	return item
}

// clear returns how many items were in use.
func (p *parts[T]) clear() int {
	used := len(p.items)
	clear(p.items)
	clear(p.lists)
	p.items, p.lists = p.items[:0], p.lists[:0]
	return used
}
