package state

import (
	"bytes"

	"github.com/tidwall/btree"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// pending holds the changes of the writes that a holder has evaluated and the store does
// not have yet. Evaluating over them lets writes to one key share a round trip.
type pending struct {
	// latest has the last change to each of the store's keys.
	latest *btree.BTreeG[pendingChange]
	// changes has them all, oldest first.
	changes []pendingChange
}

type pendingChange struct {
	// value is empty for a deletion.
	key, value []byte
	// write numbers the evaluation that made the change.
	write uint64
}

func newPending() pending {
	less := func(a, b pendingChange) bool { return bytes.Compare(a.key, b.key) < 0 }
	return pending{latest: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func (p *pending) add(c pendingChange) {
	p.latest.Set(c)
	p.changes = append(p.changes, c)
}

func (p *pending) get(key []byte) (value []byte, changed bool) {
	c, changed := p.latest.Get(pendingChange{key: key})
	return c.value, changed
}

// forget drops the changes of the writes up to and including through.
func (p *pending) forget(through uint64) {
	for len(p.changes) > 0 && p.changes[0].write <= through {
		if last, _ := p.latest.Get(p.changes[0]); last.write <= through {
			p.latest.Delete(p.changes[0])
		}
		p.changes[0], p.changes = pendingChange{}, p.changes[1:]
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
	it := v.pending.latest.Iter()
	defer it.Release()
	advance, sign := it.Next, 1
	var valid bool
	if reverse {
		advance, sign = it.Prev, -1
		if it.Seek(pendingChange{key: x.hi}) {
			valid = it.Prev()
		} else {
			valid = it.Last()
		}
	} else {
		valid = it.Seek(pendingChange{key: x.lo})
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
		for ; more && valid && x.contains(it.Item().key); valid = advance() {
			c := it.Item()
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
