package consensus

import (
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// An entry has committed once a quorum has synced it in its leader's term, whether or not the leader lives to hear so.
// Followers can find that out among themselves. They may count the leader too, if it synced the entry before it sent it.

// SaveLastFirst has a leader send its latest proposal to nobody until that is on its own disk.
func (g *Group) SaveLastFirst() {
	g.node.WithholdLast()
	g.host.syncUrgent = true
}

// Acknowledged returns the last entry that this replica has from the leader of its present term, or zero. It may not be synced yet.
func (g *Group) Acknowledged() replica.Position { return inTerm(g.node.Last(), g.standing.Term) }

// Acknowledged is Group.Acknowledged for the sender of a Supply, and is synced.
func (m *Message) Acknowledged() replica.Position { return inTerm(m.end, m.Term) }

func inTerm(at replica.Position, term uint64) replica.Position {
	if at.Term != term {
		return replica.Position{}
	}
	return at
}
