package consensus

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// A leader that fails has usually sent its last entries to some followers and not to others. A
// candidate that lacks them loses its election, and one that has them spends a round trip on finding
// out who does not. So followers relay those entries to each other while they wait for the leader to time out.
//
// To Raft, a relay is an append from that leader which was slow to arrive. But it has no commit index, so it
// stops short of any change of membership: a log that has two must know that the first has committed.

// beforeChange returns the entries up to the first change of membership.
func beforeChange(entries []raftlog.Entry) []raftlog.Entry {
	if i := slices.IndexFunc(entries, func(e raftlog.Entry) bool { return e.Conf }); i >= 0 {
		return entries[:i]
	}
	return entries
}

// Relay sends the other followers the leader's entries that have not applied here, if the last of
// them was appended after the given time.
func (g *Group) Relay(after clock.Mono) {
	s, leader := &g.storage, g.standing.Leader
	if leader == 0 || g.Leading() || s.applied == s.log.Last() || len(s.stamps) == 0 || s.stamps[len(s.stamps)-1].at <= after {
		return
	}
	// Terms never fall along a log, so all the entries after one of the leader's are its own too.
	if term, _ := s.log.Term(s.applied); term != g.standing.Term {
		return
	}
	entries := beforeChange(g.entriesFrom(s.applied + 1))
	if len(entries) == 0 {
		return
	}
	for _, member := range g.node.Membership().Replicas {
		if member.Votes() && member.ID != leader && member.ID != g.key.Replica {
			g.host.outgoing = Message{
				Range: g.key.Range, Kind: Relay, From: g.key.Replica, To: member.ID, Term: g.standing.Term, Priority: Urgent,
				index: s.applied, entries: entries,
			}
			g.owner.Send(&g.host.outgoing)
		}
	}
}

// TakeRelay appends what the log lacks of a Relay, if the group follows the given leader in the
// relay's term. genuine must accept each of its commands. A relay never replaces an entry.
func (g *Group) TakeRelay(m *Message, leader ranges.ReplicaID, genuine func(command []byte) bool) {
	if g.closed || leader == 0 || g.Leading() || g.standing != (Standing{m.Term, leader}) {
		return
	}
	last := g.storage.log.Last()
	if term, _ := g.storage.log.Term(last); term != m.Term || last < m.index || last-m.index >= uint64(len(m.entries)) {
		return
	}
	lacked := beforeChange(m.entries[last-m.index:])
	if len(lacked) == 0 || slices.ContainsFunc(lacked, func(e raftlog.Entry) bool {
		data, _ := command(&e) // Decode has checked that each entry holds a command.
		return e.Term != m.Term || !genuine(data)
	}) {
		return
	}
	g.step(&raft.Message{Kind: raft.Append, Priority: Urgent, From: leader, Term: m.Term, Index: last, LogTerm: m.Term, Entries: lacked}, proof.Claim{})
}
