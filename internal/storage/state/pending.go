package state

import (
	"bytes"
	"slices"
	"unsafe"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// pending holds the changes of the writes that a holder has evaluated and the store does
// not have yet. Evaluating over them lets writes to one key share a round trip.
type pending struct {
	// changes has them all, oldest first, and forgotten counts those that came before.
	changes   []pendingChange
	forgotten int
	// room is all the memory that changes is a part of.
	room []pendingChange
	// latest has the position of the last change to each of the store's keys, counting the forgotten
	// ones. It is not ordered, since every write looks keys up and few scan.
	latest map[string]int
}

type pendingChange struct {
	// value is empty for a deletion.
	key, value []byte
	// write numbers the evaluation that made the change.
	write uint64
}

// smallPending is the most changes whose memory a range keeps while it has none in flight.
const smallPending = 8

// name returns the key as a string without copying it. The effects that it is a part of never change.
func (c pendingChange) name() string { return unsafe.String(unsafe.SliceData(c.key), len(c.key)) }

func (p *pending) add(c pendingChange) {
	if p.latest == nil {
		p.latest = map[string]int{}
	}
	p.latest[c.name()] = p.forgotten + len(p.changes)
	if n := len(p.changes); n == cap(p.changes) {
		if 2*n >= len(p.room) {
			p.room = make([]pendingChange, max(3*n, smallPending))
		}
		// In the same room, the two do not overlap.
		moved := p.room[:copy(p.room, p.changes)]
		clear(p.changes)
		p.changes = moved
	}
	p.changes = append(p.changes, c)
}

func (p *pending) get(key []byte) (value []byte, changed bool) {
	at, changed := p.latest[string(key)]
	if !changed {
		return nil, false
	}
	return p.changes[at-p.forgotten].value, true
}

// sorted returns the last change to each key of x, in key order.
func (p *pending) sorted(x extent) (found []pendingChange) {
	for i, c := range p.changes {
		if x.contains(c.key) && p.latest[c.name()] == p.forgotten+i {
			found = append(found, c)
		}
	}
	slices.SortFunc(found, func(a, b pendingChange) int { return bytes.Compare(a.key, b.key) })
	return found
}

// forget drops the changes of the writes up to and including through.
func (p *pending) forget(through uint64) {
	for ; len(p.changes) > 0 && p.changes[0].write <= through; p.forgotten++ {
		if name := p.changes[0].name(); p.latest[name] == p.forgotten {
			delete(p.latest, name)
		}
		p.changes[0], p.changes = pendingChange{}, p.changes[1:]
	}
	if len(p.changes) == 0 {
		if p.forgotten > smallPending {
			p.latest, p.room = nil, nil // A map never shrinks.
		}
		p.changes, p.forgotten = p.room[:0], 0
	}
}

// pendingView is a batch.View of the store with the pending changes on top.
//
// It need not read the store at one instant. The only keys of the range that can change
// meanwhile are those of pending writes, and it does not ask the store for those.
type pendingView struct {
	stored  *view
	pending *pending
}

func (v pendingView) Get(key []byte) (batch.Record, error) {
	v.stored.buf.lo = dataKey(v.stored.buf.lo[:0], v.stored.space, key)
	switch data, changed := v.pending.get(v.stored.buf.lo); {
	case !changed:
		return v.stored.Get(key)
	case len(data) == 0:
		return batch.Record{}, nil
	default:
		return decodeRecord(key, data)
	}
}

func (v pendingView) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	x := dataExtent(extent{}, v.stored.space, span)
	changes, sign := v.pending.sorted(x), 1
	if reverse {
		slices.Reverse(changes)
		sign = -1
	}

	more := true
	var failure error
	show := func(key, data []byte) {
		if len(data) > 0 {
			var r batch.Record
			r, failure = decodeRecord(key[dataPrefixLen:], data)
			more = failure == nil && visit(key[dataPrefixLen:], r)
		}
	}
	// showPending shows the changes up to and including key, or all of them if key is nil.
	showPending := func(key []byte) (shadowed bool) {
		for ; more && len(changes) > 0; changes = changes[1:] {
			c := changes[0]
			if key != nil && sign*bytes.Compare(c.key, key) > 0 {
				break
			}
			shadowed = bytes.Equal(c.key, key)
			show(c.key, c.value)
		}
		return shadowed
	}
	err := v.stored.spent.withCursor(v.stored.latest, func(c *cursor) error {
		return c.walk(x, reverse, func(key, data []byte) (bool, error) {
			if !showPending(key) && more {
				show(key, data)
			}
			return more, failure
		})
	})
	if err != nil {
		return err
	}
	showPending(nil)
	return failure
}
