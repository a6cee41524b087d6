package raft

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// leadership is the part of a row that is zero unless the replica leads.
type leadership struct {
	// first is the index of the term's first entry.
	first uint64
	// lastChange is the last entry that may be a change of membership.
	lastChange uint64
	// announced is the latest entry whose commit followers must hear of at once.
	announced uint64
	// withheld has the entries that may not be sent until they are synced here. It is zero if there are none.
	withheld struct{ from, through uint64 }
	// heir is the target of a transfer, or zero. callsHeir means that it may be time to tell it to stand.
	heir      ranges.ReplicaID
	callsHeir bool
	// priority is the highest of the entries that have yet to be sent.
	priority Priority
	// holdsAcks means that some member may have acknowledged more than has been counted.
	holdsAcks bool
	// fenced means that nothing commits for now, whoever has acknowledged it.
	fenced bool
}

// lead begins a term with an empty entry, since the entries of earlier terms commit only along with one of this term.
func (n *Node) lead() {
	n.role, n.leader = Leader, n.self
	n.leadership = leadership{first: n.last.Index + 1, lastChange: n.last.Index}
	for i := range n.members {
		m := &n.members[i]
		m.progress = progress{next: n.first, mode: opening}
		// A voter that is behind would refuse that guess, which costs a round trip. A majority may well need it.
		if m.shares != 0 && m.shares < n.last.Index {
			m.progress = progress{match: m.shares, next: m.shares + 1, mode: streaming, priority: Urgent}
		}
	}
	n.propose(raftlog.Entry{}, Urgent)
	if n.desc.Joint() {
		n.AnnounceLast() // That entry may commit this leader's own removal, and be its last.
	}
}

// LeadOn makes the replica the leader of the term in which its range was split off, unless the range has moved on.
// The caller must have led the parent since it proposed the split. Nobody else can lead that term, since every
// replica starts in it and stands only for later ones, and the caller comes here once.
func (n *Node) LeadOn(split replica.Position) {
	if n.role == Follower && n.last == split && n.hard.Term == split.Term && n.eligible() {
		n.lead()
	}
}

// Propose appends data to the log, and returns where. The replica must lead, with no transfer under way.
func (n *Node) Propose(data []byte, priority Priority) replica.Position {
	return n.propose(raftlog.Entry{Data: data}, priority)
}

// ProposeChange is Propose for a change of membership. It appends an empty entry instead
// if an earlier change may have yet to apply, since only neighbouring configurations share their quorums.
func (n *Node) ProposeChange(data []byte) replica.Position {
	if n.lastChange > n.applied {
		return n.propose(raftlog.Entry{}, Announced)
	}
	n.lastChange = n.last.Index + 1
	return n.propose(raftlog.Entry{Conf: true, Data: data}, Announced)
}

func (n *Node) propose(e raftlog.Entry, priority Priority) replica.Position {
	if n.role != Leader || n.heir != 0 {
		panic(fmt.Sprintf("range %d: replica %d proposed in term %d, with leader %d and heir %d", n.desc.ID, n.self, n.hard.Term, n.leader, n.heir))
	}
	e.Index, e.Term = n.last.Index+1, n.hard.Term
	n.append([]raftlog.Entry{e})
	if priority == Announced {
		n.AnnounceLast()
		priority = Urgent
	}
	n.priority = max(n.priority, priority)
	n.host.Hold(Message{Kind: AppendReply, Priority: priority, From: n.self, To: n.self, Term: e.Term, Index: e.Index})
	return n.last
}

// AnnounceLast has a leader tell its followers when its latest entry commits.
func (n *Node) AnnounceLast() { n.announced = n.last.Index }

// WithholdLast has a leader send its latest entry to nobody until that is on its own disk. It must come before the next Flush.
func (n *Node) WithholdLast() {
	if n.withheld.through = n.last.Index; n.withheld.from == 0 {
		n.withheld.from = n.last.Index
	}
}

// sendable returns the last entry that followers may hear of.
func (n *Node) sendable() uint64 {
	if n.withheld.from != 0 {
		return n.withheld.from - 1
	}
	return n.last.Index
}

// noteSynced follows a leader's acknowledgement of its own entries.
func (n *Node) noteSynced(ack *Message) {
	if w := &n.withheld; w.from != 0 && ack.Index >= w.from {
		n.priority = max(n.priority, ack.Priority)
		if w.from = ack.Index + 1; w.from > w.through {
			w.from, w.through = 0, 0
		}
	}
}

// StepDown makes a leader a follower in the same term, unless it is a majority by itself.
func (n *Node) StepDown() {
	if n.role == Leader && !n.majority(func(m *member) bool { return m.id == n.self }) {
		n.follow(n.hard.Term, 0)
	}
}

// Transfer hands leadership to heir once that has the whole log. Until that
// happens, or Transfer names this replica, nothing may be proposed.
func (n *Node) Transfer(heir ranges.ReplicaID) {
	switch {
	case n.role != Leader:
	case heir == n.self:
		n.heir, n.callsHeir = 0, false
	default:
		n.heir, n.callsHeir, n.priority = heir, true, Urgent
		if m := n.member(heir); m != nil && m.match < n.last.Index {
			m.asked = true
		}
	}
}

// callHeir tells the heir to stand as soon as the whole log is on its way there. Nobody serves
// meanwhile, so it does not wait to hear that the log has arrived: the heir checks that for itself.
func (n *Node) callHeir() {
	n.callsHeir = false
	call := Message{Kind: TakeOver, Priority: Urgent, From: n.self, To: n.heir, Term: n.hard.Term}
	switch m := n.member(n.heir); {
	case m == nil || !m.votes():
	case m.match == n.last.Index:
		n.host.Send(call)
	case m.mode == streaming && m.next > n.last.Index:
		call.Index = n.last.Index
		n.host.Send(call)
	}
}
