package proof

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Weight is what one voter adds to a quorum.
type Weight uint8

const (
	// Absent is the weight of a voter that has not answered.
	Absent Weight = iota
	// Copied is that of an unproved voter whose directory is known to be a copy.
	Copied
	// Unproved voters count only if every voter answers.
	Unproved
	Proved
)

// Quorum reports whether the voters that have answered make a quorum, in each half of the
// configuration if it is joint.
func Quorum(desc *ranges.Descriptor, weigh func(ranges.Replica) Weight) bool {
	var before, after tally
	for _, member := range desc.Replicas {
		if !member.Votes() {
			continue
		}
		w := weigh(member)
		if member.Role != api.Role_ROLE_INCOMING {
			before[w]++
		}
		if member.Role != api.Role_ROLE_OUTGOING {
			after[w]++
		}
	}
	return before.quorum() && after.quorum()
}

// tally counts the voters of one half by their weights.
type tally [Proved + 1]int

// quorum does not accept unanimity among a majority of copies. Their originals could have
// committed writes that no other voter saw.
func (t *tally) quorum() bool {
	voters := t[Absent] + t[Copied] + t[Unproved] + t[Proved]
	return 2*t[Proved] > voters || voters > 0 && t[Absent] == 0 && 2*t[Copied] <= voters
}

// Doubts lists the voters of a range that are not proved. It is usually empty.
type Doubts []Doubt

// Doubt is the weight of one such voter.
type Doubt struct {
	Replica ranges.ReplicaID
	Weight  Weight
}

// Quorum reports whether the voters for which answered is true make a quorum.
func (d Doubts) Quorum(desc *ranges.Descriptor, answered func(ranges.Replica) bool) bool {
	if len(d) == 0 {
		return desc.Majority(answered)
	}
	return Quorum(desc, func(member ranges.Replica) Weight {
		if !answered(member) {
			return Absent
		}
		return d.Of(member.ID)
	})
}

// Of returns the weight of a voter that answers.
func (d Doubts) Of(id ranges.ReplicaID) Weight {
	for _, doubt := range d {
		if doubt.Replica == id {
			return doubt.Weight
		}
	}
	return Proved
}
