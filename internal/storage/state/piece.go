package state

import (
	"bytes"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// pieceBytes is where a piece is cut, after the record that passes it.
const pieceBytes = 256 << 10

// Piece is all the records that a snapshot has from one of the store's keys up to
// another. Pieces from different replicas with the same data add up to a snapshot.
// The zero Piece is empty.
type Piece struct {
	From, Next []byte
	last       bool
	records    []byte
	// forgotten has every bucket of request IDs that the records may lack.
	forgotten bucketSet
}

// Empty reports whether p gets no further than where it starts.
func (p *Piece) Empty() bool { return bytes.Compare(p.Next, p.From) <= 0 }

// Last reports whether p reaches the end of its range.
func (p *Piece) Last() bool { return p.last }

// Piece reads from the given key, which is nil or an earlier piece's Next. It stops
// short of any damage, which is no error. A piece has request IDs or keys, never both.
func (s *Snapshot) Piece(from []byte) (Piece, error) {
	desc := s.State.Desc
	p, data := Piece{From: from, Next: from}, dataExtent(extent{}, desc.Space, desc.Span)
	err := withCursor(s.view, func(c *cursor) error { return p.readRange(c, &s.State) })
	if err != nil && !IsDamage(err) {
		return Piece{}, fmt.Errorf("reading a piece of range %d: %w", desc.ID, err)
	}
	if s.Intact() != nil {
		p = p.shortOfLosses(s.losses, data)
	}
	p.last, p.forgotten = bytes.Equal(p.Next, data.hi), s.engine.forgotten.Load()
	return p, nil
}

// readRange adds the range's request IDs from p.From on, or its keys if p.From is past the IDs.
func (p *Piece) readRange(c *cursor, st *replica.State) error {
	data := dataExtent(extent{}, st.Desc.Space, st.Desc.Span)
	if bytes.Compare(p.From, data.lo) >= 0 {
		return p.read(c, []extent{data}, data.hi)
	}
	extents, err := c.extents(st.Desc.Space, st.Desc.Span, firstBucket(st.Mark))
	if err != nil {
		return err
	}
	return p.read(c, extents[:len(extents)-1], data.lo)
}

// shortOfLosses returns the part of p before any loss since l was the latest list.
func (p Piece) shortOfLosses(l *lossList, data extent) Piece {
	if l.condemns(data) {
		return Piece{} // The replica is wrong as a whole, and so may lack request IDs too.
	}
	// A loss of request IDs stays listed for good, but counts only until their groups' keys
	// have been refilled.
	parts := []extent{data}
	for version := l; version != nil && len(parts) == 1; version = version.next.Load() {
		if slices.ContainsFunc(version.lost, func(lost loss) bool { return lost.forIDs && lost.overlaps(data) }) {
			parts = append(parts, prefixExtent(idPrefix))
		}
	}
	for lost := range l.ofContent() {
		for _, part := range parts {
			if x, some := lost.within(part); some && x.overlaps(extent{p.From, p.Next}) {
				p = p.before(x.lo)
			}
		}
	}
	return p
}

// read adds the records of extents from p.Next on. If it reads them all, p reaches end.
func (p *Piece) read(c *cursor, extents []extent, end []byte) error {
	for _, x := range extents {
		x, some := x.within(extent{p.Next, end})
		if !some {
			continue
		}
		err := c.walk(x, false, func(key, value []byte) (bool, error) {
			p.Next = bytes.Clone(key)
			if err := checkRecord(key, value); err != nil {
				return false, err
			}
			p.records, p.Next = wire.AppendBytes(wire.AppendBytes(p.records, key), checksummed(key, value)), keys.Next(p.Next)
			return len(p.records) < pieceBytes, nil
		})
		if err != nil || len(p.records) >= pieceBytes {
			return err
		}
	}
	p.Next = end
	return nil
}

// checkRecord verifies the checksum that a user's key is stored with.
func checkRecord(key, value []byte) (err error) {
	if key[0] == dataPrefix {
		_, err = decodeRecord(key[dataPrefixLen:], value)
	}
	return err
}

// before returns the part of p that is before the given key.
func (p Piece) before(key []byte) Piece {
	if bytes.Compare(key, p.Next) >= 0 {
		return p
	}
	kept := 0
	for r := wire.NewReader(p.records); r.More() && bytes.Compare(r.Bytes(), key) < 0; {
		r.Bytes()
		rest := r
		kept = len(p.records) - len(rest.Rest())
	}
	p.records, p.Next, p.last = p.records[:kept], key, false
	return p
}

// ChoosePiece takes other replicas' pieces from one key. It returns what two of them agree
// on, or the only one that is not empty. It reports false if there is neither.
func ChoosePiece(pieces []Piece) (Piece, bool) {
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(p Piece) bool { return p.Empty() })
	slices.SortStableFunc(pieces, func(a, b Piece) int { return bytes.Compare(b.Next, a.Next) })
	// Nodes forget request IDs at different moments, so those cannot be compared.
	if len(pieces) == 1 || len(pieces) > 1 && bytes.Compare(pieces[0].From, []byte{dataPrefix}) < 0 {
		return pieces[0], true
	}
	for i, shorter := range pieces {
		for _, longer := range pieces[:i] {
			if bytes.Equal(longer.before(shorter.Next).records, shorter.records) {
				return shorter, true
			}
		}
	}
	return Piece{}, false
}

// Encode returns what DecodePiece reads.
func (p *Piece) Encode() []byte {
	buf := wire.AppendBool(wire.AppendBytes(wire.AppendBytes(nil, p.From), p.Next), p.last)
	return wire.AppendBytes(wire.AppendBytes(buf, p.forgotten.encode()), p.records)
}

// DecodePiece consumes a piece, which shares no memory with r.
func DecodePiece(r *wire.Reader) Piece {
	p := Piece{From: bytes.Clone(r.Bytes()), Next: bytes.Clone(r.Bytes()), last: r.Bool()}
	var err error
	if p.forgotten, err = decodeBucketSet(r.Bytes()); err != nil {
		r.Fail()
	}
	p.records = bytes.Clone(r.Bytes())
	return p
}

// Assemble starts a snapshot that is given in pieces, by Add in place of Stage.
func (e *Engine) Assemble(st replica.State, to ranges.ReplicaID) *Incoming {
	return &Incoming{Header: Header{State: st, To: to}, engine: e}
}

// Add stages the piece that follows the last. After the range's last piece, the
// snapshot can be installed.
func (in *Incoming) Add(p Piece) error {
	err := in.engine.noteForgotten(p.forgotten...)
	if err == nil {
		err = in.stageRecords(p.records)
	}
	if err == nil && p.last {
		err = in.finishStaging()
	}
	if err != nil {
		return fmt.Errorf("assembling a copy of range %d: %w", in.State.Desc.ID, err)
	}
	return nil
}
