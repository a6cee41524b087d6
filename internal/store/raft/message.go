package raft

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Kind says what a message asks or answers. The numbers are the wire format.
type Kind uint8

const (
	// Append carries the Entries that follow the one at Index and LogTerm, and the leader's Commit.
	Append Kind = iota + 1
	// AppendReply says that the sender has synced the leader's log through Index. A refusal has the append's
	// Index instead. Its Hint and LogTerm name the last entry on which the logs could agree, and
	// its Commit is the sender's, or zero from release 0.4.
	AppendReply
	// Ping has a Commit that the follower is known to have reached, and the leader's own in Index.
	Ping
	PingReply
	// PreVote and Vote have the end of the candidate's log in Index and LogTerm. A PreVote and its
	// grant bear the term that the candidate would stand in.
	PreVote
	PreVoteReply
	Vote
	VoteReply
	// TakeOver tells the heir to stand. If it has an Index, the heir must have that entry of the leader's.
	TakeOver
)

func (k Kind) isReply() bool {
	return k == AppendReply || k == PingReply || k == PreVoteReply || k == VoteReply
}

// Priority says who waits for an entry or a message. The syncs and replies that it
// causes inherit it. The numbers are the wire format.
type Priority uint8

const (
	// Lazy ones ride in the frames and syncs that heartbeats need anyway.
	Lazy Priority = iota
	// Soon is for a write, which waits for some of its followers only. The owner
	// may give each of its appends another Priority.
	Soon
	Urgent
	// An Announced entry is Urgent, and so is the notice of its commit, which followers otherwise
	// get with the next entry. That notice is the only Announced message, and is not acknowledged.
	Announced
)

// Message goes from one replica of a range to another, or to itself by way of its disk.
type Message struct {
	Kind     Kind
	Priority Priority
	Reject   bool
	From, To ranges.ReplicaID
	Term     uint64

	Index, LogTerm, Commit, Hint uint64
	Entries                      []raftlog.Entry
}

// MaxMessageBytes bounds the entries of one append, unless it has only one.
const MaxMessageBytes = 256 << 10

// EntryOverhead is added to the size of each entry's data, so that limits in bytes also bound the number of entries.
const EntryOverhead = 16
