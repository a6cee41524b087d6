package raft

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// window bounds the bytes that are on their way to one follower. It allows 5,000 posts a second to one range, for a round trip of 200 ms.
const window = 4 << 20

// mode says how a leader sends entries to one follower.
type mode uint8

const (
	// A new leader is opening until the follower first answers. It guesses that their logs agree, and
	// sends on until its first entry commits, so that the requests which waited for it wait no further round trip.
	opening mode = iota
	// A probing leader does not know where the logs agree. It has sent one append, or is about to.
	probing
	// A streaming leader sends each entry once, without waiting for answers.
	streaming
)

// progress is what a leader knows of one replica's log.
type progress struct {
	// match is the last entry that it is counted as having synced, and next is the first to send it.
	match, next uint64
	// inFlight is the size of the entries before next that have been sent and not counted. It is zero while probing.
	inFlight uint32
	mode     mode
	// probed means that a probe with entries awaits its answer.
	probed bool
	// asked means that the next Flush should get an answer from it, with an empty append if need be.
	asked bool
	// owedNotice means that it has not been told that an announced entry has committed.
	owedNotice bool
	// skipped means that an append for it has been dropped since it was last pinged.
	skipped bool
	// priority is that of whatever has let it be sent more since the last Flush.
	priority Priority

	heldWeight proof.Weight // good only within Reweigh
	held       heldAck
}

// probe goes back to sending one append at a time, from next.
func (p *progress) probe(next uint64) { p.mode, p.next, p.inFlight, p.probed = probing, next, 0, false }

// takesEntries reports whether flow control lets the follower be sent more.
func (n *Node) takesEntries(p *progress) bool {
	switch p.mode {
	case opening:
		return n.hard.Commit < n.first && p.inFlight < MaxMessageBytes
	case probing:
		return !p.probed
	default:
		return p.inFlight < window
	}
}

// replicate sends each follower what it can take.
func (n *Node) replicate() {
	through := n.sendable()
	var entries []raftlog.Entry // Most followers need the same.
	for i := range n.members {
		m := &n.members[i]
		if m.id == n.self || m.next <= n.log.Base().Index {
			continue // The caller sends snapshots.
		}
		for m.next <= through && n.takesEntries(&m.progress) {
			if len(entries) == 0 || entries[0].Index != m.next {
				entries = n.host.Entries(m.next)
			}
			if len(entries) == 0 {
				m.asked = false
				n.host.Lacks(m.id)
				break
			}
			n.sendAppend(m, entries[:min(uint64(len(entries)), through+1-m.next)], max(n.priority, m.priority))
		}
		switch {
		case m.asked && (m.mode == streaming || n.takesEntries(&m.progress)):
			n.sendAppend(m, nil, Urgent)
		case m.owedNotice && m.mode == streaming && m.next > n.hard.Commit:
			n.sendAppend(m, nil, Announced)
		}
		m.asked, m.priority = false, Lazy
	}
	if n.priority = Lazy; n.callsHeir {
		n.callHeir()
	}
}

func (n *Node) sendAppend(m *member, entries []raftlog.Entry, priority Priority) {
	after := n.Position(m.next - 1)
	if m.owedNotice && after.Index+uint64(len(entries)) >= n.hard.Commit {
		m.owedNotice, priority = false, max(priority, Urgent)
	}
	if m.asked = false; m.mode == probing {
		m.probed = len(entries) > 0
	} else {
		m.next += uint64(len(entries))
		for i := range entries {
			m.inFlight += uint32(len(entries[i].Data) + EntryOverhead)
		}
	}
	if !n.host.Send(Message{
		Kind: Append, Priority: priority, From: n.self, To: m.id, Term: n.hard.Term,
		Index: after.Index, LogTerm: after.Term, Entries: entries, Commit: n.hard.Commit,
	}) {
		m.skipped = true
	}
}

// takeReply takes an answer of the present term to a leader.
func (n *Node) takeReply(from *member, m *Message, claim proof.Claim) {
	switch {
	case m.Kind == PingReply:
		n.retry(from)
	case m.Reject:
		n.backUp(from, m)
	case m.Index == 0 || m.Index > n.last.Index:
		// The first answers a message of an earlier term. The second comes from another history of the range.
	case from.id == n.self:
		n.noteSynced(m)
		n.takeAck(from, m.Index, claim)
	default:
		if from.mode != streaming || from.inFlight >= window {
			// Unless a lease waits for it, catching up is no more urgent than a write.
			if from.priority = max(from.priority, min(m.Priority, Soon)); n.heir != 0 || n.announced > n.hard.Commit {
				from.priority = max(from.priority, m.Priority)
			}
		}
		n.takeAck(from, m.Index, claim)
	}
}

// advance frees the window of a follower that has the log through index.
func (n *Node) advance(m *member, index uint64) {
	switch {
	case index < m.match:
		return
	case index+1 >= m.next, m.mode == probing, m.mode == opening && index+1 < n.first:
		m.next, m.inFlight = index+1, 0
	default:
		counted := m.match
		if m.mode == opening {
			counted = n.first - 1
		}
		// Entries that have been truncated stay in the sum until all are acknowledged.
		bytes, entries := n.log.SizeBetween(counted, index)
		m.inFlight -= uint32(bytes + entries*EntryOverhead)
	}
	m.match, m.mode, m.probed = index, streaming, false
}

// backUp follows a refusal. The next probe fits, unless the follower needs a snapshot or is of release 0.4.
func (n *Node) backUp(m *member, refusal *Message) {
	if refusal.Index <= m.match || refusal.Index >= m.next || m.mode == probing && refusal.Index != m.next-1 {
		return // It answers an append from before the last change of course.
	}
	at := n.lastUpTo(min(refusal.Hint, refusal.Index-1), refusal.LogTerm)
	if at.Term != refusal.LogTerm && refusal.Commit >= max(n.log.Base().Index, 1) {
		at.Index = min(at.Index, refusal.Commit) // The logs differ somewhere before that, but not in what has committed.
	}
	m.probe(max(at.Index, m.match) + 1)
	m.asked, m.priority = true, max(m.priority, refusal.Priority)
}

// retry has the next Flush find out whether a follower that is behind has lost an append.
func (n *Node) retry(m *member) {
	if m.mode == opening {
		m.probe(n.first)
	}
	m.probed = false
	if m.match < n.last.Index || m.mode == probing {
		m.asked, m.priority = true, Urgent
	}
}

// follower returns nil unless this replica leads, and the other is a member.
func (n *Node) follower(id ranges.ReplicaID) *member {
	if n.role != Leader || id == n.self {
		return nil
	}
	return n.member(id)
}

// Ping asks a follower where it stands, and repairs it if it is behind. Nothing else retries a lost append of an idle range.
func (n *Node) Ping(id ranges.ReplicaID) {
	m := n.follower(id)
	if m == nil {
		return
	}
	if m.skipped && m.mode == streaming {
		// The leader would otherwise learn of the gap from a refusal, which waits for the follower's next sync.
		m.probe(m.match + 1)
		m.probed = true // It waits for the answer to this ping.
	}
	m.skipped = false
	// A follower takes a ping's commit index on trust, so it must have that entry.
	n.host.Send(Message{Kind: Ping, Priority: Urgent, From: n.self, To: id, Term: n.hard.Term, Commit: min(m.match, n.hard.Commit), Index: n.hard.Commit})
}

// Resume does without a ping, if appends for the follower have been dropped and the entries that it probably lacks
// are small. The next Flush then probes with those. It reports false if it has changed nothing.
func (n *Node) Resume(id ranges.ReplicaID, maxBytes int) bool {
	m := n.follower(id)
	if m == nil || !m.skipped || m.mode == probing {
		return false
	}
	has := m.match
	if m.mode == opening {
		has = n.first - 1
	}
	if has < n.log.Base().Index || n.last.Index-has > uint64(maxBytes/EntryOverhead) {
		return false
	}
	if bytes, entries := n.log.SizeBetween(has, n.last.Index); bytes+entries*EntryOverhead > maxBytes {
		return false
	}
	m.probe(has + 1)
	m.skipped = false
	n.retry(m)
	return true
}

// Retry does what the follower's answer to a ping would.
func (n *Node) Retry(id ranges.ReplicaID) {
	if m := n.follower(id); m != nil {
		n.retry(m)
	}
}

// Installed tells a leader that a follower has durably installed a snapshot taken
// at index. That entry is committed, so it is in the log of every leader.
func (n *Node) Installed(id ranges.ReplicaID, index uint64) {
	m := n.follower(id)
	if m == nil || index > n.last.Index {
		return
	}
	if index >= m.match {
		m.probe(index + 1) // What was sent meanwhile had nowhere to go.
		n.count(m, index)
	}
	n.retry(m)
}

// Skipped reports whether an append for the follower has been dropped since it was last pinged.
func (n *Node) Skipped(id ranges.ReplicaID) bool {
	m := n.follower(id)
	return m != nil && m.skipped
}

// AllAnswered reports whether a leader streams to every follower, and each has acknowledged its whole log. It leaves out those that are Skipped.
func (n *Node) AllAnswered() bool {
	for i := range n.members {
		if m := &n.members[i]; m.id != n.self && !m.skipped && (m.mode != streaming || m.match < n.last.Index) {
			return false
		}
	}
	return true
}

// Progress is what a leader knows of another replica's log.
type Progress struct {
	Replica ranges.ReplicaID
	// Match is the last entry that it is known to have synced, and Next is the first that it has yet to be sent.
	Match, Next uint64
	// Replicating means that entries stream to it as they are appended.
	Replicating bool
	// NeedsSnapshot means that the entries it lacks have been truncated here.
	NeedsSnapshot bool
}

// Followers appends the progress of each other replica to buf. A replica that does not lead knows only their IDs.
func (n *Node) Followers(buf []Progress) []Progress {
	for i := range n.members {
		switch m := &n.members[i]; {
		case m.id == n.self:
		case n.role != Leader:
			buf = append(buf, Progress{Replica: m.id, Next: n.last.Index + 1})
		default:
			next := m.next
			if m.mode == opening {
				next = n.first // It may have taken none of them.
			}
			buf = append(buf, Progress{Replica: m.id, Match: m.match, Next: next, Replicating: m.mode == streaming, NeedsSnapshot: next <= n.log.Base().Index})
		}
	}
	return buf
}
