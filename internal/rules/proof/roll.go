package proof

import (
	"encoding/binary"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Name says in which incarnation a replica counts.
type Name struct {
	Replica     ranges.ReplicaID
	Incarnation Incarnation
}

// Roll has the latest name that a range has committed for each of its replicas. It is part of
// the range's replicated state, and can be copied and compared. A replica without a name
// counts only in its node's first incarnation.
type Roll struct {
	// Strict is false in a range from release 0.2, which names even its first voters' first incarnations.
	Strict bool
	// names is a list of encoded names. It is a string so that copies of a Roll can share it.
	names string
}

// An encoded name is a replica ID of four bytes, and then an incarnation of eight.
const nameBytes = 4 + 8

// AppendNames encodes names at the end of buf.
func AppendNames(buf []byte, names []Name) []byte {
	for _, n := range names {
		buf = binary.LittleEndian.AppendUint32(buf, uint32(n.Replica))
		buf = binary.LittleEndian.AppendUint64(buf, uint64(n.Incarnation))
	}
	return buf
}

// DecodeNames is the inverse of AppendNames.
func DecodeNames(data []byte) (names []Name, _ error) {
	for ; len(data) >= nameBytes; data = data[nameBytes:] {
		n := decodeName(data)
		if n.Replica == 0 || n.Incarnation == 0 {
			return nil, wire.ErrMalformed
		}
		names = append(names, n)
	}
	if len(data) > 0 {
		return nil, wire.ErrMalformed
	}
	return names, nil
}

func decodeName(data []byte) Name {
	return Name{ranges.ReplicaID(binary.LittleEndian.Uint32(data)), Incarnation(binary.LittleEndian.Uint64(data[4:]))}
}

// Append encodes r at the end of buf.
func (r Roll) Append(buf []byte) []byte { return append(wire.AppendBool(buf, r.Strict), r.names...) }

// EncodedLen returns how many bytes Append adds.
func (r Roll) EncodedLen() int { return 1 + len(r.names) }

// DecodeRoll is the inverse of Roll.Append.
func DecodeRoll(data []byte) (Roll, error) {
	r := wire.NewReader(data)
	strict, names := r.Bool(), r.Rest()
	if _, err := DecodeNames(names); err != nil {
		return Roll{}, err
	}
	return Roll{strict, string(names)}, r.Err()
}

// Equal reports whether the two rolls are the same.
func (r Roll) Equal(other Roll) bool { return r == other }

// Of returns the incarnation that r names for the replica, or zero.
func (r Roll) Of(id ranges.ReplicaID) Incarnation {
	for rest := r.names; len(rest) > 0; rest = rest[nameBytes:] {
		if n := decodeName([]byte(rest[:nameBytes])); n.Replica == id {
			return n.Incarnation
		}
	}
	return 0
}

// With returns the roll that follows an entry with the given names. It leaves out the
// replicas that are not members of desc.
func (r Roll) With(names []Name, desc *ranges.Descriptor) Roll {
	var all []Name
	for _, member := range desc.Replicas {
		if i := r.latest(member.ID, names); i != 0 {
			all = append(all, Name{member.ID, i})
		}
	}
	return Roll{r.Strict, string(AppendNames(nil, all))}
}

// Carry returns the roll of a range that is rebuilt as next, from a copy of the range old. An incarnation that
// was named there began before any replica of next existed, and so has forgotten nothing of it.
//
// The zero Roll has nothing to carry, and may have no old range.
func (r Roll) Carry(old, next *ranges.Descriptor) Roll {
	if r == (Roll{}) {
		return r
	}
	var names []Name
	for _, member := range next.Replicas {
		if was, ok := old.On(member.Node); ok {
			names = append(names, Name{member.ID, r.Of(was.ID)})
		}
	}
	return Roll{Strict: true}.With(names, next)
}

// latest is Of, once the pending names have been applied in order.
func (r Roll) latest(id ranges.ReplicaID, pending []Name) Incarnation {
	for _, n := range slices.Backward(pending) {
		if n.Replica == id {
			return n.Incarnation
		}
	}
	return r.Of(id)
}

// Lacks reports whether the range has yet to log a name for a replica in the given
// incarnation. pending has the names that are in the log and have not been applied.
//
// A range's first voters need none in their first incarnations. A learner does, since its node may have joined
// later, and two histories of the list of nodes can give one ID to two new directories.
func (r Roll) Lacks(member ranges.Replica, i Incarnation, pending []Name) bool {
	named := r.latest(member.ID, pending)
	return i != 0 && i != named && (named != 0 || !r.Strict || !i.First() || !member.Votes())
}

// Weigh says what a replica's word is worth, when its node makes the given claim.
//
// r must be the roll that the one who counts has applied, and pending the names in the rest of
// its log. The replica itself need not have the entry that names it. Whatever it forgot came
// before that entry, so the one who counts has it all.
//
// An incarnation stops counting as soon as the log has a successor's name, even if that is not
// known to be committed. The successor may be a copy that other voters count already.
func (r Roll) Weigh(id ranges.ReplicaID, c Claim, pending []Name) Weight {
	named := r.Of(id)
	current := named != 0 && named == c.Incarnation || named == 0 && c.Incarnation.First()
	succeeded := slices.ContainsFunc(pending, func(n Name) bool { return n.Replica == id && n.Incarnation != c.Incarnation })
	switch {
	case c.Trusted, current && !succeeded:
		return Proved
	case c.Copy:
		return Copied
	default:
		return Unproved
	}
}
