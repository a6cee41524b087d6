// Package raft is one replica's part in the Raft protocol, with pre-votes, transfers of leadership,
// learners and joint configurations. Its quorums are those of package proof, which are stricter than majorities.
//
// A Node has no clock: the caller decides when it campaigns, steps down or pings, and moves snapshots itself.
// It changes its log at once, and gives the caller every message that rests on the disk to hold until the next sync.
// All other messages leave in Flush, so whatever happened since the last one shares them. Only a change of membership allocates.
//
// Release 0.4 runs etcd's Raft library, and its nodes are our peers during an upgrade. So the rules for terms,
// votes and changes of membership must stay that library's, and the tests compare the two after every step.
package raft

import (
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Host is what a Node needs of its surroundings. Its methods must not change the Node.
type Host interface {
	// Send passes m on, and reports false if it had to drop it. It does not keep m's entries.
	Send(m Message) bool
	// Hold keeps m until all that the log has now is durable. It then sends it, or steps it if it is for this replica.
	Hold(m Message)
	// Appended says that the log has new entries from index on.
	Appended(index uint64)
	// Entries returns those from index on, as far as they are in memory and fit in one message. They are good until the next call.
	Entries(index uint64) []raftlog.Entry
	// Lacks says that follower could be sent more if Entries had them. It is repeated for as long as that is so.
	Lacks(follower ranges.ReplicaID)
	// Weigh says what a replica's vote or acknowledgement is worth, given its node's claim.
	Weigh(ranges.ReplicaID, proof.Claim) proof.Weight
}

// Role is what a replica does in its term.
type Role uint8

const (
	Follower Role = iota
	// A PreCandidate asks whether it could win the next term, and has not entered it.
	PreCandidate
	Candidate
	Leader
)

// Node is one replica. It must not be copied once it has started.
type Node struct {
	host Host
	log  *raftlog.Group
	// desc has the membership that is in force, which is that of the applied entries.
	desc *ranges.Descriptor
	// members is in the order of desc.Replicas, and has no pointers. A follower never reads it.
	members []member
	row
	// few holds the members of a range that has no more than usual.
	few [5]member
}

// row is what a replica knows of itself. It has no pointers.
type row struct {
	// hard.Commit may be ahead of the log's copy, since a new commit index alone is not worth a record.
	hard raftlog.HardState
	// last is where the log ends.
	last    replica.Position
	applied uint64

	self ranges.ReplicaID
	// leader is zero when none is known.
	leader ranges.ReplicaID
	// pinger is owed a PingReply, unless it is zero.
	pinger ranges.ReplicaID
	role   Role
	// canvassing means that the pre-votes have yet to be sent.
	canvassing bool

	leadership
}

// Start makes n a follower whose state machine has applied the given entry and has the membership desc.
// The log must be durable, and must have that entry or begin just after it.
func (n *Node) Start(host Host, log *raftlog.Group, self ranges.ReplicaID, desc *ranges.Descriptor, applied replica.Position) {
	hard := log.HardState()
	if hard.Term < applied.Term {
		hard = raftlog.HardState{Term: applied.Term} // The state is from a snapshot or a split.
	}
	hard.Commit = max(hard.Commit, applied.Index)
	*n = Node{host: host, log: log, row: row{hard: hard, applied: applied.Index, self: self}}
	n.last = n.Position(log.Last())
	n.SetMembership(desc)
}

// Prefetch fetches what a follower reads.
func (n *Node) Prefetch() { prefetch.Between(n, &n.few) }

// PrefetchMembers fetches what a leader or a candidate reads beyond that.
func (n *Node) PrefetchMembers() {
	if n.role != Follower {
		prefetch.Slice(n.members)
	}
}

// HardState returns the term, the vote and the commit index.
func (n *Node) HardState() raftlog.HardState { return n.hard }

// Term returns the present term.
func (n *Node) Term() uint64 { return n.hard.Term }

// Commit returns the index of the last entry that is known to be committed.
func (n *Node) Commit() uint64 { return n.hard.Commit }

// Role returns what the replica does in its term.
func (n *Node) Role() Role { return n.role }

// Leader returns zero when none is known.
func (n *Node) Leader() ranges.ReplicaID { return n.leader }

// Last returns where the log ends.
func (n *Node) Last() replica.Position { return n.last }

// Position returns that of the entry at index. Its term is zero if the log does not reach there.
func (n *Node) Position(index uint64) replica.Position {
	if index == n.last.Index {
		return n.last
	}
	term, _ := n.log.Term(index)
	return replica.Position{Index: index, Term: term}
}

// MoreRecent compares the ends of two logs as an election does.
func MoreRecent(a, b replica.Position) bool {
	return a.Term > b.Term || a.Term == b.Term && a.Index > b.Index
}

// Step takes a message from a replica, which may be this one, whose node makes the given claim.
// The log keeps the data of m's entries. The Commit of a Ping must not be past the end of the log.
func (n *Node) Step(m *Message, claim proof.Claim) {
	var from *member
	if m.Kind.isReply() {
		if from = n.member(m.From); from == nil {
			return // It has left the range.
		}
	}
	switch {
	case m.Kind == TakeOver && m.Index != 0 && n.Position(m.Index).Term != m.Term:
		return // The leader's last entries did not arrive, so a campaign would fail.
	case m.Term < n.hard.Term:
		n.answerStale(m)
		return
	case m.Term > n.hard.Term && m.entersTerm():
		n.follow(m.Term, 0)
	}
	switch m.Kind {
	case Append:
		n.takeAppend(m)
	case Ping:
		n.takePing(m)
	case PreVote, Vote:
		n.answerCandidate(m)
	case PreVoteReply, VoteReply:
		n.countVote(from, m, claim)
	case TakeOver:
		n.Stand()
	case AppendReply, PingReply:
		if n.role == Leader {
			n.takeReply(from, m, claim)
		}
	}
	n.saveVote()
}

// entersTerm reports whether a replica in an earlier term should move to m's. A pre-vote disturbs
// nobody, and a grant only repeats the term that was asked for.
func (m *Message) entersTerm() bool {
	return m.Kind != PreVote && (m.Reject || m.Kind != PreVoteReply && m.Kind != VoteReply)
}

// answerStale tells a leader or a pre-candidate of a later term. With pre-votes, nothing else would.
func (n *Node) answerStale(m *Message) {
	switch m.Kind {
	case Append, Ping:
		n.reply(m, Message{Kind: AppendReply, Term: n.hard.Term})
	case PreVote:
		n.reply(m, Message{Kind: PreVoteReply, Term: n.hard.Term, Reject: true})
	default:
	}
}

// reply sends the answer to m once the disk bears it out.
func (n *Node) reply(m *Message, answer Message) {
	answer.From, answer.To, answer.Priority = n.self, m.From, min(m.Priority, Urgent)
	n.host.Hold(answer)
}

// follow makes the replica a follower, in its present term or a later one.
func (n *Node) follow(term uint64, leader ranges.ReplicaID) {
	if n.role == Leader {
		n.Flush() // Its last entries and notices save its successor a round trip.
		n.leadership = leadership{}
	}
	if term > n.hard.Term {
		n.hard.Term, n.hard.Vote, n.pinger = term, 0, 0
	}
	n.role, n.leader, n.canvassing = Follower, leader, false
}

// saveVote logs the term and the vote, unless they went with some entries.
func (n *Node) saveVote() {
	if saved := n.log.HardState(); saved.Term != n.hard.Term || saved.Vote != n.hard.Vote {
		n.log.Append(n.hard, nil)
	}
}

// SaveCommit logs the commit index, which otherwise waits for the next entry.
func (n *Node) SaveCommit() { n.log.Append(n.hard, nil) }

// append puts entries in the log, in place of any at their indexes or later.
func (n *Node) append(entries []raftlog.Entry) {
	n.log.Append(n.hard, entries)
	last := &entries[len(entries)-1]
	n.last = replica.Position{Index: last.Index, Term: last.Term}
	n.host.Appended(entries[0].Index)
}

// Flush sends what need not wait for the disk. The caller must first have acted on any new term or leader.
// It should flush before it applies entries, since those then leave memory.
func (n *Node) Flush() {
	if n.pinger != 0 {
		n.host.Send(Message{Kind: PingReply, Priority: Urgent, From: n.self, To: n.pinger, Term: n.hard.Term})
		n.pinger = 0
	}
	if n.canvassing {
		n.sendPreVotes()
	}
	if n.role == Leader {
		n.replicate()
	}
}

// Applicable returns the entry to apply next, if it has committed and is on this replica's disk.
func (n *Node) Applicable() (raftlog.Entry, bool) {
	if n.applied == n.hard.Commit || !n.log.Synced(n.applied+1) {
		return raftlog.Entry{}, false
	}
	return n.log.Cached(n.applied + 1)
}

// Advance says that the entry which Applicable returned has been applied. The log may then release it.
func (n *Node) Advance() { n.applied++ }
