package proofmodel

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Flaw is one change to the product's rules. Each one must lead to a counterexample.
type Flaw uint8

const (
	NoFlaw Flaw = iota
	// TrustDisks counts every incarnation, as release 0.2 did.
	TrustDisks
	// FourAreEnough accepts four unproved voters in place of all five.
	FourAreEnough
	CountUnprovedVotes
	CountUnprovedAcks
	// CountUncommittedNames proves a replica as soon as the counter's log names it.
	CountUncommittedNames
	// RepeatVotes lets a voter back the same candidate twice in a term, as Raft does.
	RepeatVotes
	// CountPredecessors goes on counting an incarnation until its successor's name has committed.
	CountPredecessors
	// ConfirmUnseenCopies lets a confirmed copy take part while two of its peers have not seen it.
	ConfirmUnseenCopies
)

const sets = 1 << processes

// verdicts has the answers of package proof for every input that a search can give it. Asking
// in each state would make a search many times slower.
type verdicts struct {
	// proved is indexed by the processes that have rebooted, by those that the counter has applied
	// a name for, and by those that the rest of its log names.
	proved [sets][sets][sets]set
	// quorum is indexed by the voters that have answered, and by the proved ones among them.
	quorum [after + 1][sets][sets]bool
}

func (m *Model) consultProduct() {
	m.verdicts = new(verdicts)
	for applied := range set(sets) {
		roll := proof.Roll{Strict: true}.With(m.names(applied), descriptor(joint))
		for pending := range set(sets) {
			for i := range processes {
				m.weigh(i, roll, applied, pending)
			}
		}
	}
	for s := range after + 1 {
		desc := descriptor(s)
		for all := range set(sets) {
			for proved := range set(sets) {
				m.verdicts.quorum[s][all][proved] = proof.Quorum(desc, tally{all, proved}.weight) || m.Flaw == FourAreEnough && all.size() >= 4
			}
		}
	}
}

// weigh fills in whether process i counts, before and after it has rebooted.
func (m *Model) weigh(i int, roll proof.Roll, applied, pending set) {
	later := m.names(pending)
	if m.Flaw == CountPredecessors {
		later = nil
	}
	counts := func(first bool) bool {
		return roll.Weigh(m.replica(i), proof.Claim{Incarnation: incarnation(i, first), Trusted: m.Flaw == TrustDisks}, later) == proof.Proved
	}
	before, since := counts(true), counts(false)
	for rebooted := range set(sets) {
		if rebooted.has(i) && since || !rebooted.has(i) && before {
			m.verdicts.proved[rebooted][applied][pending] |= only(i)
		}
	}
}

// incarnation need not tell one reboot from the next, since a reboot erases the process's names.
func incarnation(i int, first bool) proof.Incarnation {
	return proof.NewIncarnation(uint64(i)<<8, first)
}

func (m *Model) replica(i int) ranges.ReplicaID {
	if m.Copy && i == extra {
		return 1
	}
	return ranges.ReplicaID(i + 1)
}

func (m *Model) names(of set) (names []proof.Name) {
	for i := range processes {
		if of.has(i) {
			names = append(names, proof.Name{Replica: m.replica(i), Incarnation: incarnation(i, false)})
		}
	}
	return names
}

func descriptor(s stage) *ranges.Descriptor {
	desc := new(ranges.Descriptor)
	for i := range processes {
		member := ranges.Replica{ID: ranges.ReplicaID(i + 1), Role: api.Role_ROLE_VOTER}
		switch {
		case i == extra && s == before, i == 0 && s == after:
			member.Role = api.Role_ROLE_LEARNER
		case i == extra && s == joint:
			member.Role = api.Role_ROLE_INCOMING
		case i == 0 && s == joint:
			member.Role = api.Role_ROLE_OUTGOING
		}
		desc.Replicas = append(desc.Replicas, member)
	}
	return desc
}

func (t tally) weight(member ranges.Replica) proof.Weight {
	switch i := int(member.ID - 1); {
	case t.proved.has(i):
		return proof.Proved
	case t.all.has(i):
		return proof.Unproved
	default:
		return proof.Absent
	}
}

// counts reports whether counter may take process i for proved. It may have applied all of its log
// that is committed, or none of it.
func (m *Model) counts(w *world, counter *process, i int) bool {
	known := counter.log.shared(w.committed)
	if m.Flaw == CountUncommittedNames {
		known = counter.log.length
	}
	logged, applied, proved := counter.log.names(), counter.log.prefix(known).names(), &m.verdicts.proved[w.rebooted]
	return (proved[applied][logged&^applied] | proved[0][logged] | w.confirmed).has(i)
}

// quorum decides both elections and commits, as counter sees them.
func (m *Model) quorum(counter *process, t tally) bool {
	if m.Copy {
		t = tally{t.all&oldVoters | t.all>>extra, t.proved&oldVoters | t.proved>>extra}
	}
	return m.verdicts.quorum[counter.applied][t.all][t.proved]
}
