package state

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// A replica that cannot read what an entry of format 1 needs stops before that entry. Another that has
// stopped no later can lend it those records, as far as a dry run of the entries in between shows their values.

// Need is the records of the store from From up to To.
type Need struct{ From, To []byte }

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

// Lend returns the first of the needed records. The piece ends before any record that
// is damaged here or depends on one that is, and so may be empty.
func (d *DryRun) Lend(desc *ranges.Descriptor, need Need) (Piece, error) {
	wanted, some := extent{need.From, need.To}.within(partWith(desc, need.From))
	if !some || !bytes.Equal(wanted.lo, need.From) {
		return Piece{}, nil
	}
	return d.soundPart(desc, wanted.lo, func(p *Piece, c *cursor) error { return p.read(c, []extent{wanted}, wanted.hi) })
}

// Piece is Snapshot.Piece for a dry run that has brought its range to st.
func (d *DryRun) Piece(st *replica.State, from []byte) (Piece, error) {
	return d.soundPart(st.Desc, from, func(p *Piece, c *cursor) error { return p.readRange(c, st) })
}

// soundPart returns the piece that fill reads, up to the first record that may be wrong.
func (d *DryRun) soundPart(desc *ranges.Descriptor, from []byte, fill func(*Piece, *cursor) error) (Piece, error) {
	p, losses := Piece{From: from, Next: from}, d.engine.watchLosses()
	if err := withCursor(d.batch, func(c *cursor) error { return fill(&p, c) }); err != nil && !IsDamage(err) {
		return Piece{}, fmt.Errorf("lending records of range %d: %w", desc.ID, err)
	}
	if unknown, some := d.unknown.firstIn(extent{p.From, p.Next}); some {
		p = p.before(unknown.lo)
	}
	data := dataExtent(extent{}, desc.Space, desc.Span)
	p = p.shortOfLosses(losses, data)
	p.last, p.forgotten = bytes.Equal(p.Next, data.hi), d.engine.forgotten.Load()
	return p, nil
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
