package raft

import (
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// heed takes m's sender for the leader of the present term. It reports false if this replica leads
// that term itself, which happens only in a range with two histories.
func (n *Node) heed(m *Message) bool {
	if n.role == Leader {
		return false
	}
	n.follow(m.Term, m.From)
	return true
}

func (n *Node) takePing(m *Message) {
	if n.heed(m) {
		n.hard.Commit, n.pinger = max(n.hard.Commit, m.Commit), m.From
	}
}

func (n *Node) takeAppend(m *Message) {
	if !n.heed(m) {
		return
	}
	agreed := m.Index + uint64(len(m.Entries))
	switch {
	case m.Index < n.hard.Commit:
		agreed = n.hard.Commit // The entry before these may have been truncated, and needs no check.
	case m.Index > n.last.Index || n.Position(m.Index).Term != m.LogTerm:
		n.refuse(m)
		return
	default:
		// What the log has beyond this append may be another leader's. The commit index shares the entries'
		// record, so that no crash leaves two changes of membership with neither known to have committed.
		n.hard.Commit = max(n.hard.Commit, min(m.Commit, agreed))
		// An append that was delayed must not cut off later entries, which may have been acknowledged.
		fresh := m.Entries
		for len(fresh) > 0 && fresh[0].Index <= n.last.Index && n.Position(fresh[0].Index).Term == fresh[0].Term {
			fresh = fresh[1:]
		}
		if len(fresh) > 0 {
			n.append(fresh)
		}
	}
	if m.Priority != Announced || len(m.Entries) > 0 {
		n.reply(m, Message{Kind: AppendReply, Term: m.Term, Index: agreed})
	}
}

// refuse answers an append that does not fit the log, and says where the leader should try next.
func (n *Node) refuse(m *Message) {
	hint := n.lastUpTo(min(m.Index, n.last.Index), m.LogTerm)
	n.reply(m, Message{Kind: AppendReply, Term: m.Term, Reject: true, Index: m.Index, Hint: hint.Index, LogTerm: hint.Term, Commit: n.hard.Commit})
}

// lastUpTo returns the last entry whose index and term are no higher than those given. Terms never fall
// along a log, so no later entry can be shared with a log that has the given term at the given index.
func (n *Node) lastUpTo(index, term uint64) replica.Position {
	at := n.Position(index)
	for at.Term > term {
		at = n.Position(at.Index - 1)
	}
	return at
}

// CommitThrough takes word from outside Raft that the entry at the given position has committed, and
// ends any campaign if that is news. It reports whether the replica will apply that entry, or has. It will
// not if its log lacks the entry, or if it leads and has not found so for itself.
func (n *Node) CommitThrough(at replica.Position) bool {
	if at.Index <= n.hard.Commit {
		return true
	}
	if at.Index > n.last.Index || n.Position(at.Index) != at || n.role == Leader {
		return false
	}
	n.follow(n.hard.Term, n.leader)
	n.hard.Commit = at.Index
	return true
}

// ForgetLeader makes a follower stop naming a leader that has gone.
func (n *Node) ForgetLeader() {
	if n.role == Follower {
		n.leader = 0
	}
}
