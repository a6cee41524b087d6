package consensus

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

// In Raft only a leader sends entries, and only a replica with a recent log can become one. When links are
// cut, the only replica that reaches a majority may have an older log than theirs, and nobody is ever elected.
// So a replica that has no leader fetches entries from any voter whose log is more recent.
//
// That voter's log is a prefix of the log that the leader of its last term had. To Raft, a supply is therefore
// an append from that leader which was slow to arrive, and whose acknowledgement is lost.

// Fetch asks a voter for the entries that this log lacks, and for how far they have committed.
func (g *Group) Fetch(from ranges.ReplicaID) { g.fetchAfter(from, 0) }

// fetchAfter is Fetch, where the two logs are known to agree through the given index.
func (g *Group) fetchAfter(from ranges.ReplicaID, agreed uint64) {
	end := g.node.Last()
	g.owner.Send(&Message{
		Range: g.key.Range, Kind: Fetch, From: g.key.Replica, To: from, Term: g.standing.Term, Priority: Urgent,
		index: end.Index, logTerm: end.Term, commit: max(agreed, g.node.Commit()),
	})
}

// End returns the position of the log's last entry.
func (g *Group) End() replica.Position { return g.node.Last() }

// Level reports whether m is a Fetch or a Supply which shows that its sender's log ends where this
// one does, and has committed as far. Neither then has anything to give the other.
func (g *Group) Level(m *Message) bool {
	return (m.Kind == Fetch && m.position() == g.End() || m.Kind == Supply && m.end == g.End()) && m.commit == g.node.Commit()
}

// AnswerFetch supplies what it can from memory. Otherwise it returns a load, which the caller runs on
// another goroutine before it calls Supply, or it reports that only a snapshot would do.
func (g *Group) AnswerFetch(m *Message) (_ *Load, needsSnapshot bool) {
	theirs, agreed := m.position(), min(m.commit, g.storage.log.Last())
	if g.node.Position(m.index) == theirs {
		agreed = m.index
	}
	if raft.MoreRecent(theirs, g.node.Last()) {
		g.Fetch(m.From)
	}
	switch {
	case !raft.MoreRecent(g.node.Last(), theirs):
		g.supply(m.From, g.node.Commit(), nil)
	case agreed < g.storage.log.Base().Index:
		return nil, true
	case agreed < g.storage.applied:
		return g.loadFrom(agreed+1, m.From), false
	default:
		g.supplyAfter(m.From, agreed)
	}
	return nil, false
}

// Supply sends the entries of a load that AnswerFetch returned.
func (l *Load) Supply() {
	if g := l.group; !g.closed && len(l.entries) > 0 && l.entries[0].Index > g.storage.log.Base().Index {
		g.storage.loaded = l.entries
		g.supplyAfter(l.follower, l.entries[0].Index-1)
		g.storage.loaded = nil
	}
}

func (g *Group) supplyAfter(to ranges.ReplicaID, index uint64) {
	if entries := g.storage.appendEntries(nil, index+1, raft.MaxMessageBytes); len(entries) > 0 {
		g.supply(to, index, entries)
	}
}

// supply waits for the disk, since the end of the log that it reports is as good as an acknowledgement.
func (g *Group) supply(to ranges.ReplicaID, after uint64, entries []raftlog.Entry) {
	m := &Message{
		Range: g.key.Range, Kind: Supply, From: g.key.Replica, To: to, Term: g.standing.Term, Priority: Urgent,
		index: after, logTerm: g.node.Position(after).Term, entries: entries, commit: g.node.Commit(), end: g.node.Last(),
	}
	g.host.WhenSynced(func() {
		if !g.closed && g.node.Last() == m.end {
			g.owner.Send(m)
		}
	})
}

// AsAppend returns the append by which a later leader would bring the entries of m, a Supply, so
// that the owner can check them as it does any others. It reports false if they are of no use.
func (g *Group) AsAppend(m *Message) (Message, bool) {
	as := *m
	as.Kind, as.Term = Append, max(g.standing.Term, m.Term)+1
	return as, g.gainsFrom(m)
}

// LacksOnlyEntries reports whether m asks for a vote from a log that is the start of this one, and ends in the same term.
// AnswerFetch then takes m for a Fetch.
func (g *Group) LacksOnlyEntries(m *Message) bool {
	last := g.node.Last()
	return m.Kind == Vote && m.logTerm == last.Term && m.index < last.Index && g.node.Position(m.index) == m.position()
}

// VotedAgainst reports whether a voter has refused the replica's latest campaign.
func (g *Group) VotedAgainst(voter ranges.ReplicaID) bool { return g.node.VotedAgainst(voter) }

// Concede makes a candidate a follower in the same term.
func (g *Group) Concede() { g.act((*raft.Node).Concede) }

// gainsFrom spares a candidate that a majority has backed already, since new entries would end its campaign.
func (g *Group) gainsFrom(m *Message) bool {
	return len(m.entries) > 0 && raft.MoreRecent(m.end, g.node.Last()) && !g.Leading() && g.node.Role() != raft.Candidate
}

// TakeSupply takes what is new in m, and asks its sender for the rest. It reports whether that has
// brought the log level with the sender's.
func (g *Group) TakeSupply(m *Message) (caughtUp bool) {
	after, entries, committed := m.position(), m.entries, g.node.Commit()
	for ; len(entries) > 0 && g.node.Position(entries[0].Index).Term == entries[0].Term; entries = entries[1:] {
		after = g.node.Position(entries[0].Index)
	}
	if g.node.Position(after.Index) != after {
		return false
	}
	replaces := after.Index < g.storage.log.Last()
	if !g.gainsFrom(m) || len(entries) == 0 || after.Index < committed {
		// If the log ends just there, another voter has supplied the same, and has been asked for more.
		if g.gainsFrom(m) && len(entries) == 0 && replaces {
			g.fetchAfter(m.From, after.Index)
		}
		g.CommitThrough(g.node.Position(min(m.commit, after.Index)))
		return false
	}
	term := max(g.standing.Term, m.end.Term)
	if replaces && term > m.end.Term {
		// A leader of the present term may have been told of the entries that go, and would have them committed.
		term++
	}
	g.step(&raft.Message{Kind: raft.Append, Priority: Urgent, Term: term, Index: after.Index, LogTerm: after.Term, Entries: entries, Commit: m.commit}, proof.Claim{})
	if g.process(); g.closed {
		return false
	}
	if g.node.Last() != m.end {
		g.fetchAfter(m.From, g.node.Last().Index)
	}
	return g.node.Last() == m.end
}
