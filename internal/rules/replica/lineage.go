package replica

import (
	"hash/crc32"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// Lineage lists the latest leases that have ended in one history of a range and of its ancestors.
// It proves that a state of that history has all the writes of an earlier state, or that it does not.
//
// Terms and indexes cannot do that once a trusted disk has gone back in time, since two histories may
// then use the same ones. But one process that leads one term writes only one log. So two states
// that are under the same lease agree up to the earlier of their last writes.
//
// The zero Lineage lists nothing. Copies share their memory, which is never changed.
type Lineage struct {
	// first is the sequence of ended[0]. The others follow it with no gap.
	first lease.Sequence
	ended []tenure
}

// MaxLineage is the most leases that a Lineage lists. Each takes about 8 bytes on disk.
const MaxLineage = 128

// tenure is how far a range's writes went under one lease.
type tenure struct {
	// holder is a checksum of the lease's term, replica and process.
	holder uint32
	// head is the index of State.Head.
	head uint64
}

func tenureOf(s *State) tenure {
	return tenure{crc32.ChecksumIEEE(wire.Append(appendHolder(nil, s.Lease.Holder), s.Lease.Term)), s.Head.Index}
}

// Empty reports whether l lists no lease.
func (l Lineage) Empty() bool { return len(l.ended) == 0 }

// With returns the lineage after an acquisition, given the state just before it.
func (l Lineage) With(last *State) Lineage {
	kept := l.ended[max(len(l.ended)+1-MaxLineage, 0):]
	if last.Lease.Sequence != l.first+lease.Sequence(len(l.ended)) {
		kept = nil // A recovery has raised the sequence, or release 0.2 has applied the leases in between.
	}
	return Lineage{last.Lease.Sequence - lease.Sequence(len(kept)), slices.Concat(kept, []tenure{tenureOf(last)})}
}

// Descent is what a lineage shows of two states.
type Descent int

const (
	// Descends means that the later state's history has every write that the earlier one has applied.
	Descends Descent = iota
	// Diverges means that the states are of two histories.
	Diverges
	// TooOld means that the earlier state's lease is from before a lineage that is full.
	TooOld
	// Unrecorded means that the lineage was not being kept when the earlier state's lease ended.
	Unrecorded
)

// Trace compares later, whose lineage l is, with a state of the same keys that it should follow from.
func (l Lineage) Trace(later, earlier *State) Descent {
	var reached tenure
	switch seq := earlier.Lease.Sequence; {
	case seq > later.Lease.Sequence:
		return Diverges
	case seq == later.Lease.Sequence:
		reached = tenureOf(later)
	case seq >= l.first && seq-l.first < lease.Sequence(len(l.ended)):
		reached = l.ended[seq-l.first]
	case earlier.Head == Position{}, earlier.Head == later.Head && earlier.Revision == later.Revision && earlier.LastWrite == later.LastWrite:
		return Descends // An idle range's lease may move any number of times.
	case seq < l.first && len(l.ended) == MaxLineage:
		return TooOld
	default:
		return Unrecorded
	}
	if had := tenureOf(earlier); had.holder != reached.holder || had.head > reached.head {
		return Diverges
	}
	return Descends
}

// Append encodes l at the end of a record. It adds nothing if l is empty.
func (l Lineage) Append(buf []byte) []byte {
	if l.Empty() {
		return buf
	}
	buf = wire.Append(wire.Append(buf, l.first), len(l.ended))
	for _, t := range l.ended {
		buf = wire.Append(wire.Append(buf, t.holder), t.head)
	}
	return buf
}

// ReadLineage is the inverse of Lineage.Append.
func ReadLineage(r *wire.Reader) (l Lineage) {
	if !r.More() {
		return l
	}
	wire.Read(r, &l.first)
	count := r.Count()
	if count == 0 || count > MaxLineage {
		r.Fail()
		return Lineage{}
	}
	l.ended = make([]tenure, count)
	for i := range l.ended {
		wire.Read(r, &l.ended[i].holder)
		wire.Read(r, &l.ended[i].head)
	}
	return l
}
