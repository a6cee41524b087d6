package consensus

import (
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Contradicts reports whether m is a leader's append that disagrees with an entry which this
// replica knows to be committed, or with any entry up to the index precious.
//
// Raft rules that out for committed entries, unless a voter has forgotten what it
// acknowledged. It would then answer as if the logs agreed, and never mend them.
func (g *Group) Contradicts(m *Message, precious uint64) bool {
	log := g.storage.log
	through := min(max(g.node.Commit(), precious), log.Last())
	if m.Kind != Append || m.index > through || m.Term < g.standing.Term {
		return false
	}
	differs := func(index, term uint64) bool {
		if ours, kept := log.Term(index); kept {
			return term != ours
		}
		return term > log.Base().Term // Terms never fall along a log.
	}
	for i := 0; i < len(m.entries) && m.entries[i].Index <= through; i++ {
		if differs(m.entries[i].Index, m.entries[i].Term) {
			return true
		}
	}
	return differs(m.index, m.logTerm)
}

// Inherited visits the commands that m, an append from a current leader, carries from
// earlier terms than that leader's, until visit returns false.
func (g *Group) Inherited(m *Message, visit func(term uint64, data []byte) bool) {
	for i := 0; i < len(m.entries) && m.entries[i].Term < m.Term && m.Term >= g.standing.Term; i++ {
		// Decode has checked that each entry holds a command.
		if data, _ := command(&m.entries[i]); !visit(m.entries[i].Term, data) {
			return
		}
	}
}

// Disown empties a log that no group has open, because its entries are of a history that has
// ended. It keeps the term and the vote, so that the replica never votes twice.
func (h *Host) Disown(key raftlog.Key) {
	log := h.log.Group(key)
	hard := log.HardState()
	hard.Commit = 0
	log.Append(hard, nil)
	log.Reset(replica.Position{})
}
