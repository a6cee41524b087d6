package consensus

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// ProposeMembership is Propose for a command that will give the range the
// descriptor next. Raft turns it into an empty entry unless the change before it
// has been applied.
func (g *Group) ProposeMembership(data []byte, next *ranges.Descriptor) replica.Position {
	change := confChange(g.storage.desc, next)
	change.Context = data
	encoded, err := change.Marshal()
	if err != nil {
		panic(fmt.Sprintf("range %d: encoding %v: %v", g.key.Range, change, err))
	}
	return g.propose(pb.Entry{Type: pb.EntryConfChangeV2, Data: encoded}, Announced)
}

// SetMembership puts next in force. The owner calls it while it applies the entry
// that made the change.
func (g *Group) SetMembership(next *ranges.Descriptor) {
	g.flushProposals()
	got, want := g.node.ApplyConfChange(confChange(g.storage.desc, next)), confState(next)
	if err := got.Equivalent(want); err != nil {
		panic(fmt.Sprintf("range %d: Raft and the descriptor disagree: %v", g.key.Range, err))
	}
	g.storage.desc = next
	g.Reweigh()
	// A follower that is sent the next change must be told that this one committed.
	g.announce = max(g.announce, g.storage.hard.Commit)
}

// noteGone lets the group do without an outgoing voter that has been destroyed.
//
// That shows that leaving the joint configuration has committed, which everyone
// else who knew may have lost or forgotten. Raft would go on needing a majority of
// the old voters, who are now one short for good. A majority of the new ones is
// all that safety needs, and Raft still requires that.
func (g *Group) noteGone(id ranges.ReplicaID) {
	switch member, _ := g.storage.desc.Replica(id); member.Role {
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
func (g *Group) answerForGone(m *pb.Message) {
	reply := pb.Message{From: m.To, To: m.From, Term: m.Term}
	switch m.Type {
	case pb.MsgPreVote:
		reply.Type = pb.MsgPreVoteResp
	case pb.MsgVote:
		reply.Type = pb.MsgVoteResp
	case pb.MsgHeartbeat:
		reply.Type, g.repairing = pb.MsgHeartbeatResp, true
	case pb.MsgApp:
		reply.Type, reply.Index = pb.MsgAppResp, m.Index+uint64(len(m.Entries))
	default:
		return
	}
	g.count(reply, proof.Claim{Trusted: true}, Urgent)
}

// Gone reports whether the replica is an outgoing voter that the group does without.
func (g *Group) Gone(id ranges.ReplicaID) bool { return id == g.gone }

// confChange returns the one step from old to next. The transition is explicit
// because leaving a joint configuration is a step that only a holder may take.
func confChange(old, next *ranges.Descriptor) (change pb.ConfChangeV2) {
	if old.Joint() {
		return change
	}
	add := func(kind pb.ConfChangeType, r ranges.Replica) {
		change.Changes = append(change.Changes, pb.ConfChangeSingle{Type: kind, NodeID: uint64(r.ID)})
	}
	for _, r := range next.Replicas {
		switch {
		case r.Role == api.Role_ROLE_INCOMING:
			add(pb.ConfChangeAddNode, r)
		case r.Role == api.Role_ROLE_OUTGOING:
			add(pb.ConfChangeRemoveNode, r)
		case r.ID >= old.NextReplica:
			add(pb.ConfChangeAddLearnerNode, r)
		}
	}
	for _, r := range old.Replicas {
		if next.Removed(r.ID) {
			add(pb.ConfChangeRemoveNode, r)
		}
	}
	if next.Joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit
	}
	return change
}

func confState(desc *ranges.Descriptor) (state pb.ConfState) {
	joint := desc.Joint()
	for _, r := range desc.Replicas {
		id := uint64(r.ID)
		if !r.Votes() {
			state.Learners = append(state.Learners, id)
			continue
		}
		if r.Role != api.Role_ROLE_OUTGOING {
			state.Voters = append(state.Voters, id)
		}
		if joint && r.Role != api.Role_ROLE_INCOMING {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return state
}

// command returns the owner's data in e.
func command(e *pb.Entry) ([]byte, error) {
	if e.Type != pb.EntryConfChangeV2 {
		return e.Data, nil
	}
	var change pb.ConfChangeV2
	err := change.Unmarshal(e.Data)
	return change.Context, err
}
