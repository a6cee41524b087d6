package consensus

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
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
}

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
func command(e *pb.Entry) []byte {
	if e.Type != pb.EntryConfChangeV2 {
		return e.Data
	}
	var change pb.ConfChangeV2
	if err := change.Unmarshal(e.Data); err != nil {
		panic(fmt.Sprintf("entry %d is not a membership change: %v", e.Index, err))
	}
	return change.Context
}
