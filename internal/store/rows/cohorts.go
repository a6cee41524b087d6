package rows

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// Cohort is the ranges of one key space whose members have the same nodes and roles, and whose leases
// prefer those nodes alike. A node has a few hundred, however many ranges it has.
//
// The leader is a column of its own, so that an election moves no row between cohorts. Only those of a
// cohort's ranges that this node leads share a decision.
type Cohort struct {
	keeper.Cohort

	key  string
	rows int
	// verdict is for the pass of the keeper's whose number is decidedIn.
	verdict   keeper.Verdict
	decidedIn Pass
}

// Pass numbers, from 1, the spells in which nothing that a verdict depends on changes.
type Pass uint64

// Verdict returns keeper.DecideCohort's, which it asks for once in each pass.
func (c *Cohort) Verdict(pass Pass, nodes keeper.Nodes, now clock.Mono) *keeper.Verdict {
	if c.decidedIn != pass {
		c.verdict, c.decidedIn = keeper.DecideCohort(&c.Cohort, nodes, now), pass
	}
	return &c.verdict
}

// cohortID is an index of cohorts.all.
type cohortID uint32

// cohorts has those that some row belongs to.
type cohorts struct {
	node ranges.NodeID
	// all is nil at the places that free lists.
	all   []*Cohort
	free  []cohortID
	byKey map[string]cohortID
}

// join counts one more row in the range's cohort, which it makes if there is none.
func (cs *cohorts) join(desc *ranges.Descriptor, preferred []string) cohortID {
	key := keyOf(desc, preferred)
	id, known := cs.byKey[key]
	if !known {
		if len(cs.free) == 0 {
			cs.free, cs.all = append(cs.free, cohortID(len(cs.all))), append(cs.all, nil)
		}
		id, cs.free = cs.free[len(cs.free)-1], cs.free[:len(cs.free)-1]
		self, _ := desc.On(cs.node)
		members := &ranges.Descriptor{Space: desc.Space, Replicas: slices.Clone(desc.Replicas)}
		cs.all[id], cs.byKey[key] = &Cohort{Cohort: keeper.Cohort{Desc: members, Self: self, Preferred: preferred}, key: key}, id
	}
	cs.all[id].rows++
	return id
}

func (cs *cohorts) leave(id cohortID) {
	c := cs.all[id]
	if c.rows--; c.rows == 0 {
		delete(cs.byKey, c.key)
		cs.all[id], cs.free = nil, append(cs.free, id)
	}
}

// keyOf leaves out the replicas' IDs and their order, which differ between ranges that have the same nodes.
func keyOf(desc *ranges.Descriptor, preferred []string) string {
	members := append(make([]ranges.Replica, 0, 8), desc.Replicas...)
	slices.SortFunc(members, func(a, b ranges.Replica) int { return cmp.Compare(a.Node, b.Node) })
	key := append(make([]byte, 0, 64), byte(desc.Space))
	for _, member := range members {
		key = binary.AppendUvarint(append(key, byte(member.Role)), uint64(member.Node))
		key = binary.AppendUvarint(key, uint64(keeper.Preference(preferred, member.Region)))
	}
	return string(key)
}

// HasAny reports whether the cohort has a replica on any of the nodes.
func (c *Cohort) HasAny(nodes []ranges.NodeID) bool {
	return slices.ContainsFunc(c.Desc.Replicas, func(member ranges.Replica) bool { return slices.Contains(nodes, member.Node) })
}
