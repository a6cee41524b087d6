package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Committed returns the last entry that is known here to be committed. No message that
// the group has sent tells of a later one.
func (g *Group) Committed() replica.Position {
	term, _ := g.storage.log.Term(g.storage.hard.Commit)
	return replica.Position{Index: g.storage.hard.Commit, Term: term}
}

// SaveCommit makes the commit index durable with the log's next write. Otherwise it waits
// for the group's next entry.
func (g *Group) SaveCommit() {
	if s := &g.storage; s.log.HardState() != s.hard {
		s.log.Append(s.hard, nil)
	}
}

// CommitThrough takes word from outside Raft that the entry at the given position has
// committed. It reports whether the group will apply that entry, or has. It will not if
// its log lacks the entry, or if it leads and has not found so for itself.
func (g *Group) CommitThrough(at replica.Position) bool {
	if at.Index <= g.storage.hard.Commit {
		return true
	}
	if term, ok := g.storage.log.Term(at.Index); !ok || term != at.Term || g.Leading() || g.node == nil {
		return false
	}
	// A heartbeat in the present term, from the present leader if any, changes nothing else.
	g.step(pb.Message{Type: pb.MsgHeartbeat, From: uint64(g.standing.Leader), Term: g.standing.Term, Commit: at.Index}, Urgent)
	return true
}
