package consensus

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// ProposeMembership is Propose for a command that will give the range the
// descriptor next. Raft turns it into an empty entry unless the change before it
// has been applied.
func (g *Group) ProposeMembership(data []byte, next *ranges.Descriptor) (at replica.Position) {
	g.act(func(n *raft.Node) { at = n.ProposeChange(encodeChange(n.Membership(), next, data)) })
	return at
}

// SetMembership puts next in force. The owner calls it while it applies the entry
// that made the change.
func (g *Group) SetMembership(next *ranges.Descriptor) {
	g.act(func(n *raft.Node) { n.SetMembership(next) })
}

// noteGone lets the group do without an outgoing voter that has been destroyed.
//
// That shows that leaving the joint configuration has committed, which everyone
// else who knew may have lost or forgotten. Raft would go on needing a majority of
// the old voters, who are now one short for good. A majority of the new ones is
// all that safety needs, and Raft still requires that.
func (g *Group) noteGone(id ranges.ReplicaID) {
	switch member, _ := g.node.Membership().Replica(id); member.Role {
	case api.Role_ROLE_OUTGOING:
		g.gone = id
	case api.Role_ROLE_LEARNER:
		g.refused = id
	default:
	}
}

// Refused reports whether the replica is a learner whose node has a tombstone for its ID, and so will
// never take it. That happens if another history of a fork used the same range and replica IDs there.
func (g *Group) Refused(id ranges.ReplicaID) bool { return id == g.refused }

// answerForGone agrees to whatever m asks of that voter.
func (g *Group) answerForGone(m *raft.Message) {
	reply := raft.Message{Priority: Urgent, From: m.To, To: m.From, Term: m.Term}
	switch m.Kind {
	case raft.PreVote:
		reply.Kind = raft.PreVoteReply
	case raft.Vote:
		reply.Kind = raft.VoteReply
	case raft.Ping:
		reply.Kind = raft.PingReply
	case raft.Append:
		reply.Kind, reply.Index = raft.AppendReply, m.Index+uint64(len(m.Entries))
	default:
		return
	}
	// Raft is in the middle of sending, and can take the answer only later.
	g.host.hold(g, &reply)
	g.touch()
}

// Gone reports whether the replica is an outgoing voter that the group does without.
func (g *Group) Gone(id ranges.ReplicaID) bool { return id == g.gone }
