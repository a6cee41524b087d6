package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Propose appends data to the log, and returns where. It committed if an entry
// with that position is applied, and never will once another takes its index.
// The group must be leading, with no transfer under way.
func (g *Group) Propose(data []byte, priority Priority) replica.Position {
	return g.propose(pb.Entry{Data: data}, priority)
}

func (g *Group) propose(e pb.Entry, priority Priority) replica.Position {
	if !g.Leading() || g.transferring {
		panic(fmt.Sprintf("range %d: replica %d proposed with %+v, transferring %t", g.key.Range, g.key.Replica, g.standing, g.transferring))
	}
	g.last++
	e.Index, e.Term = g.last, g.standing.Term
	g.proposals = append(g.proposals, e)
	if priority == Announced {
		g.AnnounceLast()
	}
	g.touch(min(priority, Urgent))
	return replica.Position{Index: g.last, Term: g.standing.Term}
}

// AnnounceLast has followers told when the latest proposal commits, with no higher priority than it had.
func (g *Group) AnnounceLast() {
	g.leaveSteady()
	g.announce = g.last
}

// flushProposals runs before anything else is stepped, so Raft is still as
// propose found it.
func (g *Group) flushProposals() {
	if g.leaveSteady(); len(g.proposals) == 0 {
		return
	}
	entries := g.proposals
	g.proposals = nil
	if err := g.node.Step(pb.Message{Type: pb.MsgProp, From: uint64(g.key.Replica), Entries: entries}); err != nil {
		panic(fmt.Sprintf("range %d: leader dropped its own proposal: %v", g.key.Range, err))
	}
	for _, e := range entries {
		// Raft does not count these against a follower's window, so they are limited here.
		if g.earlyBytes += len(e.Data); g.storage.hard.Commit >= g.first || g.earlyBytes > maxMessageBytes || e.Type != pb.EntryNormal {
			g.earlyBytes = maxMessageBytes + 1
			break
		}
		g.early = append(g.early, e)
	}
}

// joinEarly adds a new leader's proposals to m, if that is the append of its first entry. Sent by themselves, they
// would be acknowledged by themselves, and Raft would send them once more on hearing that the first entry had arrived.
func (g *Group) joinEarly(m *pb.Message) {
	if len(g.early) == 0 || m.Type != pb.MsgApp || len(m.Entries) != 1 {
		return
	}
	if first, next := &m.Entries[0], &g.early[0]; first.Index != g.first || next.Index != g.first+1 || first.Term != next.Term {
		return
	}
	if g.opening == nil {
		g.opening = slices.Concat(m.Entries, g.early)
	}
	m.Entries = g.opening
}

// sendEarly sends a new leader's proposals to the followers that have yet to answer its first
// entry. Raft would wait a round trip for that answer, with every request waiting too. A follower
// that took the first entry takes these, and one that refused it refuses these as well.
func (g *Group) sendEarly() {
	entries := g.early[max(len(g.opening)-1, 0):]
	g.early, g.opening = nil, nil
	if len(entries) == 0 || !g.Leading() || entries[0].Term != g.standing.Term {
		return
	}
	for _, f := range g.Followers(nil) {
		if !f.Replicating && f.next == g.first {
			g.send(&pb.Message{
				Type: pb.MsgApp, From: uint64(g.key.Replica), To: uint64(f.Replica), Term: g.standing.Term,
				Index: entries[0].Index - 1, LogTerm: g.standing.Term, Entries: entries, Commit: g.storage.hard.Commit,
			}, Urgent)
		}
	}
}

// noteFirstEntry finds the empty entry that a new leader has just appended.
func (g *Group) noteFirstEntry(id uint64, _ raft.ProgressType, p tracker.Progress) {
	if id == uint64(g.key.Replica) {
		g.first, g.last, g.early, g.opening, g.earlyBytes = p.Match+1, p.Match+1, nil, nil, 0
	}
}

// Skipped reports whether an append for the follower has been dropped since it was last pinged.
func (g *Group) Skipped(follower ranges.ReplicaID) bool { return slices.Contains(g.skipped, follower) }

// Ping asks a follower where it stands, and repairs it if it is behind. Without Raft's
// own ticks nothing else retries a lost append. Such a tick would ping every follower.
func (g *Group) Ping(follower ranges.ReplicaID) {
	if !g.Leading() {
		return
	}
	if i := slices.Index(g.skipped, follower); i >= 0 {
		// Raft goes back to what the follower has acknowledged. Otherwise it would learn of the gap
		// only from a refusal, which waits for the follower's next sync.
		g.skipped = slices.Delete(g.skipped, i, i+1)
		g.reportUnreachable(follower)
	}
	var scratch [8]Follower
	for _, f := range g.Followers(scratch[:0]) {
		if f.Replica == follower {
			// A follower takes a ping's commit index on trust, so it must have that entry.
			// Raft ignores the index, which tells it how far the commit really is.
			commit := g.storage.hard.Commit
			g.send(&pb.Message{
				Type: pb.MsgHeartbeat, From: uint64(g.key.Replica), To: uint64(follower), Term: g.standing.Term,
				Commit: min(f.Match, commit), Index: commit,
			}, Urgent)
		}
	}
}

func (g *Group) reportUnreachable(follower ranges.ReplicaID) {
	g.leaveSteady()
	g.node.ReportUnreachable(uint64(follower))
}

// Transfer hands leadership to target once it has the whole log. Until that
// happens, or Transfer names this replica, nothing may be proposed.
func (g *Group) Transfer(target ranges.ReplicaID) {
	g.repairing = true
	g.step(pb.Message{Type: pb.MsgTransferLeader, From: uint64(target)}, Urgent)
	g.transferring, g.heir = target != g.key.Replica, target
}

// hurryHeir tells the target of a transfer to campaign as soon as the whole log is on
// its way there. Raft would first wait a round trip to hear that it had arrived, while
// nobody serves. The target checks for itself that it has the last entry.
func (g *Group) hurryHeir() {
	heir := g.heir
	g.heir = 0
	if !g.transferring {
		return
	}
	for _, f := range g.Followers(nil) {
		if f.Replica == heir && f.Replicating && f.Match < g.last && g.last < f.next {
			g.send(&pb.Message{Type: pb.MsgTimeoutNow, From: uint64(g.key.Replica), To: uint64(heir), Term: g.standing.Term, Index: g.last}, Urgent)
		}
	}
}

// Installed tells a leader that follower has durably installed a snapshot taken
// at index. That entry is committed, so it is in the log of every leader.
func (g *Group) Installed(follower ranges.ReplicaID, index uint64) {
	g.hearsay(pb.MsgAppResp, follower, index)
	g.hearsay(pb.MsgHeartbeatResp, follower, 0)
}

// hearsay steps a reply that the follower would give if it were asked.
func (g *Group) hearsay(kind pb.MessageType, follower ranges.ReplicaID, index uint64) {
	g.repairing = true
	g.step(pb.Message{Type: kind, From: uint64(follower), To: uint64(g.key.Replica), Term: g.standing.Term, Index: index}, Urgent)
}

// Follower is what a leader knows of another replica's log.
type Follower struct {
	Replica ranges.ReplicaID
	// Match is the last entry that it is known to have synced.
	Match uint64
	// Replicating means that entries stream to it as they are appended.
	Replicating bool
	// NeedsSnapshot means that the entries it lacks have been truncated here.
	NeedsSnapshot bool

	next uint64
}

// Last returns the index of a leader's latest entry.
func (g *Group) Last() uint64 { return g.last }

// Followers appends a leader's view of each other replica to buf.
func (g *Group) Followers(buf []Follower) []Follower {
	before := len(buf)
	if st := &g.steady; st.on {
		for i := range st.count {
			buf = append(buf, st.followers[i].Follower)
		}
	} else {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id != uint64(g.key.Replica) {
				buf = append(buf, followerOf(id, &p))
			}
		})
	}
	for i := before; i < len(buf); i++ {
		buf[i].NeedsSnapshot = buf[i].next <= g.storage.log.Base().Index
	}
	return buf
}

func followerOf(id uint64, p *tracker.Progress) Follower {
	return Follower{Replica: ranges.ReplicaID(id), Match: p.Match, next: p.Next, Replicating: p.State == tracker.StateReplicate}
}
