// Package replica is the part of a range's state machine that needs no disk: its
// descriptor and its lease, and the commands that change them. Applying a
// command is a pure function, so a node learns who holds a lease, and whether a
// write counts, without waiting for storage.
package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Position names an entry of a range's log. No two entries ever have the same one.
type Position struct {
	Index, Term uint64
}

// Before reports whether p is earlier than other in any one log. Terms never fall along a log.
func (p Position) Before(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Origin is where a new cluster's logs begin.
var Origin = Position{Index: 1, Term: 1}

// State is the same on every replica that has applied the same entries.
type State struct {
	Desc *ranges.Descriptor
	// Applied is the last entry to be applied. The right half of a split starts at
	// its parent's position.
	Applied Position
	// Head is the last Write, Split or Merge that took effect. The next must have been
	// evaluated over it, or it would store what was computed from other data.
	Head Position
	// Born is the split that made the range its right half, or zero if that is not known.
	Born  Position
	Lease lease.Lease
	// Redated is when the lease was last extended, if its expiration or length, which never fall, are not that extension's.
	Redated clock.Wall
	// Roll says in which incarnation of its node each replica counts. Both halves of a split inherit it.
	Roll proof.Roll
	// Revision is at least that of every write to the range's keys, and never falls.
	Revision int64
	// Size is the bytes of the range's keys and values. Each write changes it exactly.
	Size int64
	// Unmeasured means that Size is off by an unknown amount, as it is after a split or in a
	// range of format 1, until a Resize corrects it.
	Unmeasured bool
	Epoch      Epoch
	// Importing is set on a restored range until its first other write. An import
	// that was held up must not undo that write, whichever node proposes it.
	Importing bool
	// Lost has the keys that a recovery or a partial restore could not bring back. Nothing shows
	// whether they existed, so a request that depends on one fails. They are all in Desc.Span.
	Lost *keys.Set
	// Books is what the range has been told of the ledger's books, or nil. Both halves of a split inherit it.
	Books *account.Books
	// Time is the highest timestamp of any entry so far, and LastWrite is that of the latest write.
	// Both halves of a split inherit them, so timestamps rise along the history of each key.
	Time, LastWrite clock.Timestamp
	// Closed is the closed timestamp. Every change to the range's keys that commits by then has been
	// applied, and any read that starts now sees it. It stays below the oldest open part of a
	// transaction, which commits no earlier than it was prepared. So it falls if a merge brings one in.
	Closed clock.Timestamp
	// Parts is at least the number of transactions' records that the range stores. While it is
	// zero, a new holder need not look for any. Both halves of a split inherit it, and each
	// write makes it exact.
	Parts int

	// Format1 is set until the range applies its first command of a later format. In
	// format 1 the revision was the log index, and replicas saved theirs at different
	// entries. So Revision follows the index until then, to end up equal on all of them.
	Format1 bool
	// Mark is the time before which request IDs may be missing, because format 1 forgot
	// them, a recovery could not read them, or the keys are from a backup.
	Mark clock.Wall
}

// Initial returns the state of a range in a new cluster. If the cluster is restored
// from a backup, revision is the highest in it.
func Initial(desc *ranges.Descriptor, revision int64) State {
	return State{Desc: desc, Applied: Origin, Revision: max(revision, 1)}
}

// ExtendedAt returns when the lease was last acquired or extended, or zero if there has been none.
func (s *State) ExtendedAt() clock.Wall {
	if s.Lease.Expires == 0 {
		return 0
	}
	return cmp.Or(s.Redated, s.Lease.Expires.Add(-s.Lease.Length))
}

// progressFormat2 opens the progress. In format 1 it opened with an index, which is never zero.
const progressFormat2 = 0

// AppendProgress encodes all of s but its descriptor, which seldom changes.
func (s *State) AppendProgress(buf []byte) []byte {
	buf = appendPosition(append(buf, progressFormat2), s.Applied)
	buf = wire.Append(appendLease(buf, s.Lease), s.Mark)
	buf = wire.Append(appendPosition(buf, s.Head), s.Revision)
	buf = wire.Append(wire.AppendSigned(buf, s.Size), s.Epoch)
	buf = appendPosition(wire.AppendBool(wire.AppendBool(buf, s.Importing), s.Format1), s.Born)
	// With none of the optional parts, the record is just as release 0.2 wrote it.
	plain := len(buf)
	buf = wire.AppendBool(buf, s.Unmeasured)
	if s.Roll != (proof.Roll{}) {
		buf = s.Roll.Append(wire.Append(wire.Append(buf, rollPart), s.Roll.EncodedLen()))
	}
	if s.Lost != nil {
		buf = wire.AppendBytes(wire.Append(buf, lostPart), s.Lost.Append(nil))
	}
	if s.Time != 0 {
		var room [4 * binary.MaxVarintLen64]byte
		times := wire.Append(wire.Append(room[:0], s.Time), s.Parts)
		times = wire.Append(wire.Append(times, s.Time-s.LastWrite), s.Time-s.Closed)
		buf = wire.AppendBytes(wire.Append(buf, timePart), times)
	}
	if s.Redated != 0 {
		buf = wire.AppendBytes(wire.Append(buf, redatedPart), wire.Append(nil, s.Redated))
	}
	if s.Books != nil {
		buf = s.Books.Append(wire.Append(wire.Append(buf, booksPart), s.Books.EncodedLen()))
	}
	if len(buf) == plain+1 && !s.Unmeasured {
		return buf[:plain]
	}
	return buf
}

// part tags an optional part at the end of the progress. Its length and its bytes follow.
type part uint8

const (
	rollPart    part = 1
	lostPart    part = 3
	timePart    part = 4
	redatedPart part = 7
	booksPart   part = 8
)

// decodePart takes one optional part.
func (s *State) decodePart(tag part, data []byte) (err error) {
	switch tag {
	case rollPart:
		s.Roll, err = proof.DecodeRoll(data)
	case lostPart:
		r := wire.NewReader(data)
		s.Lost = keys.ReadSet(&r)
		err = r.Err()
	case booksPart:
		s.Books, err = account.DecodeBooks(data)
	case redatedPart:
		r := wire.NewReader(data)
		wire.Read(&r, &s.Redated)
		err = r.Err()
	case timePart:
		r := wire.NewReader(data)
		wire.Read(&r, &s.Time)
		wire.Read(&r, &s.Parts)
		var idle, lag clock.Timestamp
		wire.Read(&r, &idle)
		wire.Read(&r, &lag)
		s.LastWrite, s.Closed = s.Time-idle, s.Time-lag
		err = r.Err()
	default:
		err = wire.ErrMalformed
	}
	return err
}

// DecodeProgress is the inverse of AppendProgress, and also reads format 1. It leaves
// s.Desc alone.
func (s *State) DecodeProgress(data []byte) error {
	data, current := bytes.CutPrefix(data, []byte{progressFormat2})
	r := wire.NewReader(data)
	*s = State{Desc: s.Desc, Applied: readPosition(&r)}
	s.Lease = readLease(&r)
	wire.Read(&r, &s.Mark)
	if !current {
		s.Importing, s.Format1, s.Revision = r.More(), true, int64(s.Applied.Index)
		s.Unmeasured = true
		return r.Err()
	}
	s.Head = readPosition(&r)
	wire.Read(&r, &s.Revision)
	s.Size = r.Signed()
	wire.Read(&r, &s.Epoch)
	s.Importing, s.Format1 = r.Bool(), r.Bool()
	s.Born = readPosition(&r)
	s.Unmeasured = r.More() && r.Bool()
	for r.More() {
		var tag part
		if wire.Read(&r, &tag); s.decodePart(tag, r.Bytes()) != nil {
			r.Fail()
		}
	}
	return r.Err()
}

func appendPosition(buf []byte, p Position) []byte {
	return wire.Append(wire.Append(buf, p.Index), p.Term)
}

func readPosition(r *wire.Reader) (p Position) {
	wire.Read(r, &p.Index)
	wire.Read(r, &p.Term)
	return p
}

// EncodeDescriptor returns d as it is stored and sent.
func EncodeDescriptor(d *ranges.Descriptor) []byte {
	data, err := d.Proto().MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("range %d: encoding its descriptor: %v", d.ID, err))
	}
	return data
}

// DecodeDescriptor is the inverse of EncodeDescriptor.
func DecodeDescriptor(data []byte) (*ranges.Descriptor, error) {
	var p api.Range
	if err := p.UnmarshalVTUnsafe(data); err != nil {
		return nil, fmt.Errorf("range descriptor: %w", err)
	}
	return ranges.FromProto(&p), nil
}

// DecodeBounds reads only the space and the keys of an encoded descriptor. They share data's memory.
func DecodeBounds(data []byte) (api.Space, keys.Span, error) {
	// Fields are written in order, and the members are the sixth.
	const membersField = 6
	length := 0
	for length < len(data) {
		field, _, size := protowire.ConsumeField(data[length:])
		if size < 0 {
			return 0, keys.Span{}, fmt.Errorf("range descriptor: %w", protowire.ParseError(size))
		}
		if field >= membersField {
			break
		}
		length += size
	}
	var p api.Range
	err := p.UnmarshalVTUnsafe(data[:length])
	return p.Space, keys.Span{Start: p.Start, End: p.End}, err
}

func appendLease(buf []byte, l lease.Lease) []byte {
	buf = appendHolder(buf, l.Holder)
	buf = wire.Append(wire.Append(buf, l.Term), l.Sequence)
	buf = appendPeriod(buf, l.Period)
	if !l.Released {
		return append(buf, 0)
	}
	return wire.Append(append(buf, 1), l.Target)
}

func readLease(r *wire.Reader) (l lease.Lease) {
	l.Holder = readHolder(r)
	wire.Read(r, &l.Term)
	wire.Read(r, &l.Sequence)
	l.Period = readPeriod(r)
	var released uint8
	wire.Read(r, &released)
	if released != 0 {
		l.Released = true
		wire.Read(r, &l.Target)
	}
	return l
}

func appendHolder(buf []byte, h lease.Holder) []byte {
	return wire.Append(wire.Append(buf, h.Replica), h.Process)
}

func readHolder(r *wire.Reader) (h lease.Holder) {
	wire.Read(r, &h.Replica)
	wire.Read(r, &h.Process)
	return h
}

func appendPeriod(buf []byte, p lease.Period) []byte {
	return wire.Append(wire.Append(buf, p.Expires), p.Length)
}

func readPeriod(r *wire.Reader) (p lease.Period) {
	wire.Read(r, &p.Expires)
	wire.Read(r, &p.Length)
	return p
}
