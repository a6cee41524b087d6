package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Notes are about this node's copies, and differ from one node to the next.
//
//	n b range           the births that its replica knows of
//	n r space start     a remnant
const (
	notePrefix  = 'n'
	birthsNote  = 'b'
	remnantNote = 'r'
	noteHeadLen = 2
)

// Births lists the ranges that were made by splits of one range and of its ancestors, merged ones included,
// oldest first. A range's ID is proposed only once, so each proves that the entry
// which names it has committed. A list that may lack some starts with a zero.
type Births []ranges.ID

// maxBirths bounds Births, which every split saves and every snapshot carries.
const maxBirths = 256

// With returns the list after one more split.
func (b Births) With(id ranges.ID) Births {
	if len(b) >= maxBirths {
		b = b[len(b)-maxBirths+2:].WithGap()
	}
	return append(slices.Clip(b), id)
}

// Join returns the list of a range that has merged another.
func (b Births) Join(other Births) Births {
	for _, id := range other {
		if id == 0 {
			b = b.WithGap()
		} else if !slices.Contains(b, id) {
			b = b.With(id)
		}
	}
	return b
}

// WithGap returns a list that proves the same splits, and says nothing of any other.
func (b Births) WithGap() Births {
	if b.HasGap() {
		return b
	}
	return append(Births{0}, b...)
}

// HasGap reports whether a split that is not listed may have committed all the same.
func (b Births) HasGap() bool { return len(b) > 0 && b[0] == 0 }

// Append encodes b.
func (b Births) Append(buf []byte) []byte {
	buf = wire.Append(buf, len(b))
	for _, id := range b {
		buf = wire.Append(buf, id)
	}
	return buf
}

// ReadBirths is the inverse of Births.Append.
func ReadBirths(r *wire.Reader) Births {
	b := make(Births, r.Count())
	for i := range b {
		wire.Read(r, &b[i])
	}
	return b
}

// Remnant is keys that a replica has left behind, because they have since been split off
// into a range of which this node has no copy yet.
type Remnant struct {
	// State is the replica as it last was. The keys are as of then.
	State replica.State
	// Span is the part of its keys that is still here.
	Span keys.Span
}

func birthsKey(id ranges.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{notePrefix, birthsNote}, uint64(id))
}

func (m *Remnant) key() []byte {
	return append([]byte{notePrefix, remnantNote, byte(m.State.Desc.Space)}, m.Span.Start...)
}

// SaveBirths saves those that a range's replica knows of.
func (w *Writer) SaveBirths(id ranges.ID, b Births) { w.set(birthsKey(id), b.Append(nil)) }

// SaveRemnant records m. It changes none of m's keys.
func (w *Writer) SaveRemnant(m Remnant) {
	value := wire.AppendBytes(wire.AppendBytes(nil, m.Span.End), replica.EncodeDescriptor(m.State.Desc))
	w.set(m.key(), m.State.AppendProgress(value))
}

// DeleteRemnant deletes the record of m, and none of its keys.
func (w *Writer) DeleteRemnant(m Remnant) { w.changes.delete(m.key()) }

// Notes is what LoadNotes found.
type Notes struct {
	Births   map[ranges.ID]Births
	Remnants []Remnant
	// Damaged means that some may be missing or out of date.
	Damaged bool
}

// LoadNotes returns as many as it could read, even with an error.
func (e *Engine) LoadNotes() (Notes, error) {
	notes := Notes{Births: make(map[ranges.ID]Births)}
	err := withCursor(e.db, func(c *cursor) error { return c.each(prefixExtent(notePrefix), notes.decode) })
	notes.Damaged = err != nil || e.intact(prefixExtent(notePrefix)) != nil
	if err != nil {
		err = fmt.Errorf("loading the notes on splits: %w", err)
	}
	return notes, err
}

func (n *Notes) decode(key, value []byte) error {
	r := wire.NewReader(value)
	var err error
	switch {
	case len(key) == len(birthsKey(0)) && key[1] == birthsNote:
		id := ranges.ID(binary.BigEndian.Uint64(key[noteHeadLen:]))
		n.Births[id] = ReadBirths(&r)
		r.Rest() // Releases 0.3 and 0.4 may go on with a list of leases.
	case len(key) > noteHeadLen && key[1] == remnantNote:
		m := Remnant{Span: keys.Span{Start: key[noteHeadLen+1:], End: r.Bytes()}.Clone()}
		m.State.Desc, err = replica.DecodeDescriptor(r.Bytes())
		if err = cmp.Or(err, m.State.DecodeProgress(r.Rest())); err == nil {
			n.Remnants = append(n.Remnants, m)
		}
	default:
		r.Fail()
	}
	if err = cmp.Or(err, r.Err()); err != nil {
		return fmt.Errorf("%w: note %q: %w", ErrCorrupt, key, err)
	}
	return nil
}
