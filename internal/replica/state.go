// Package replica is the part of a range's state machine that needs no disk: its
// descriptor and its lease, and the commands that change them. Applying a
// command is a pure function, so a node learns who holds a lease, and whether a
// write counts, without waiting for storage.
package replica

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Position names an entry of a range's log.
type Position struct {
	Index, Term uint64
}

// Origin is where a new cluster's logs begin, unless it is restored from a backup.
var Origin = Position{Index: 1, Term: 1}

// State is the same on every replica that has applied the same entries.
type State struct {
	Desc *ranges.Descriptor
	// Applied.Index is also the revision of the writes in that entry. The right
	// half of a split starts at its parent's position, so a key group's
	// revisions never go back.
	Applied Position
	Lease   lease.Lease
	// Mark only rises. Request IDs from before it are refused and may be forgotten.
	Mark clock.Wall
	// Importing is set on a restored range until its first other write. An import
	// that was held up must not undo that write, whichever node proposes it.
	Importing bool
}

// AppendProgress encodes all of s but its descriptor, which seldom changes.
func (s *State) AppendProgress(buf []byte) []byte {
	buf = wire.Append(wire.Append(buf, s.Applied.Index), s.Applied.Term)
	buf = wire.Append(appendLease(buf, s.Lease), s.Mark)
	if s.Importing {
		buf = append(buf, 1)
	}
	return buf
}

// DecodeProgress is the inverse of AppendProgress. It leaves s.Desc alone.
func (s *State) DecodeProgress(data []byte) error {
	r := wire.NewReader(data)
	wire.Read(&r, &s.Applied.Index)
	wire.Read(&r, &s.Applied.Term)
	s.Lease = readLease(&r)
	wire.Read(&r, &s.Mark)
	s.Importing = r.More()
	return r.Err()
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
