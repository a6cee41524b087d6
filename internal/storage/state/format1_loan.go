package state

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// A replica that cannot read what an entry of format 1 needs stops before that entry. Another that has
// stopped no later can lend it those records, as far as none of the entries in between can change them.

// Need is the records of the store from From up to To.
type Need struct{ From, To []byte }

// KeysFrom returns the rest of the range's keys, from the given record of the store on. It is zero
// if that is before the first of them, as request IDs are.
func KeysFrom(desc *ranges.Descriptor, from []byte) Need {
	if data := dataExtent(extent{}, desc.Space, desc.Span); data.contains(from) {
		return Need{from, data.hi}
	}
	return Need{}
}

// UnreadableError means that Replay has changed nothing, because the entry depends on damaged records.
type UnreadableError struct {
	// Need begins with the first of them. It is zero while the engine has yet to find out what the damage covers.
	Need  Need
	cause error
}

func (e *UnreadableError) Error() string { return e.cause.Error() }

func (e *UnreadableError) Unwrap() error { return e.cause }

// unreadable returns the error of an entry of the given range that has met damage.
func (e *Engine) unreadable(desc *ranges.Descriptor, damage error) *UnreadableError {
	stopped := &UnreadableError{cause: e.noteBadRecord(desc.Space, damage)}
	if lost, listed := errors.AsType[lostRecordsError](damage); listed {
		if x, some := lost.within(partWith(desc, lost.lo)); some {
			stopped.Need = Need{bytes.Clone(x.lo), bytes.Clone(x.hi)}
		}
	}
	return stopped
}

// partWith returns the range's request IDs in the bucket of the store's given key, or else the range's keys.
func partWith(desc *ranges.Descriptor, key []byte) extent {
	if b, isID := bucketOfKey(key); isID {
		return b.extent(desc.Space, desc.Span)
	}
	return dataExtent(extent{}, desc.Space, desc.Span)
}

// Lend returns the first of the needed records of a range that has stopped, as they would be after the
// given requests, which follow the entry at which it stands. The piece ends before any record that those
// can change or that is damaged here, and so may be empty. Lend first commits.
func (w *Writer) Lend(desc *ranges.Descriptor, need Need, between [][]byte) (Piece, error) {
	if err := w.Commit(); err != nil {
		return Piece{}, err
	}
	wanted, some := extent{need.From, need.To}.within(partWith(desc, need.From))
	if !some || !bytes.Equal(wanted.lo, need.From) {
		return Piece{}, nil
	}
	for _, request := range between {
		changed, err := changedBy(request)
		if err != nil {
			return Piece{}, fmt.Errorf("lending records of range %d: %w", desc.ID, err)
		}
		for _, x := range changed {
			if x.overlaps(wanted) {
				wanted.hi = x.lo
			}
		}
		if bytes.Compare(wanted.lo, wanted.hi) >= 0 {
			return Piece{}, nil
		}
	}
	snap := w.engine.Snapshot(replica.State{Desc: desc}, 0)
	defer snap.Close()
	p := Piece{From: wanted.lo, Next: wanted.lo}
	err := withCursor(snap.view, func(c *cursor) error { return p.read(c, []extent{wanted}, wanted.hi) })
	if err != nil && !IsDamage(err) {
		return Piece{}, fmt.Errorf("lending records of range %d: %w", desc.ID, err)
	}
	data := dataExtent(extent{}, desc.Space, desc.Span)
	p = p.shortOfLosses(snap.losses, data)
	p.last = bytes.Equal(p.Next, data.hi)
	return p, nil
}

// changedBy returns every record that a logged request can change, whatever it reads.
func changedBy(request []byte) (changed []extent, _ error) {
	req := new(api.Request)
	if err := req.UnmarshalVTUnsafe(request); err != nil {
		return nil, fmt.Errorf("a logged request: %w", err)
	}
	shape, refusal := batch.Format1.Check(req)
	if refusal != nil {
		return nil, nil //nolint:nilerr // A request that is refused changes nothing.
	}
	if imported := batch.Imported(req.Batch); imported != nil {
		last := imported.Kvs[len(imported.Kvs)-1].Key
		return []extent{dataExtent(extent{}, req.Space, keys.Span{Start: shape.Key, End: keys.Next(last)})}, nil
	}
	for _, span := range batch.Targets(req.Batch) {
		if span.Contains(span.Start) {
			changed = append(changed, dataExtent(extent{}, req.Space, span))
		}
	}
	if req.Id != nil {
		id := idKey(nil, req.Space, keys.Group(shape.Key), req.Id)
		changed = append(changed, extent{id, keys.Next(id)})
	}
	return changed, nil
}

// Borrow replaces damaged records with a piece that Lend gave for the entry before which their range has
// stopped. It commits, and waits for the disk. It reports false, and changes nothing, if the piece is
// not the start of what was needed or the disk has no room.
func (w *Writer) Borrow(need Need, p Piece) (bool, error) {
	lent := extent{p.From, p.Next}
	effects, fits := Effects(nil).add(clearEffect, lent.lo, lent.hi), true
	wellFormed := eachRecord(p.records, func(key, value []byte) error {
		effects, fits = effects.add(setEffect, key, value), fits && lent.contains(key)
		return nil
	}) == nil
	wanted := !p.Empty() && bytes.Equal(p.From, need.From) && bytes.Compare(p.Next, need.To) <= 0
	if room := w.engine.CheckRoomToFlush() == nil; !wellFormed || !fits || !wanted || !room {
		return false, nil
	}
	mend := w.engine.losses.mending(lent, func(l loss) bool { return !l.forIDs })
	w.Store(effects)
	// The records must be durable before they stop counting as lost.
	if err := w.Commit(); err != nil {
		return false, err
	}
	if err := w.engine.Flush(); err != nil {
		return false, err
	}
	return true, mend()
}
