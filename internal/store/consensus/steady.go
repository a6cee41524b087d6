package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A group is steady while its term, leader and voters stay the same, and each entry simply follows
// the last. It then appends, acknowledges, commits and applies without the Raft library, whose
// structures are nearly always out of the processor's cache.
//
// The library only falls behind. Before it is given anything else, leaveSteady tells it all that has
// happened, as one large append. To the library that looks like a slow disk and a slow network.
// It must then arrive at the same commit index, so it checks every decision that is made here.
const (
	// The library is never further behind than this, so that catching it up takes a few
	// microseconds and fits in one of its messages.
	maxSteadyEntries = 128
	maxSteadyBytes   = maxMessageBytes / 2
	// maxSteadyFollowers suits a range of five replicas. One that is being moved has more, and is not steady.
	maxSteadyFollowers = 4
)

// steady is what the library does not know yet. It is zero while the group is not steady.
type steady struct {
	on bool
	// changed means that there is something to tell the library.
	changed bool
	// known is the last entry that the library has, and bytes is the size of those after it.
	known uint64
	bytes int
	// synced is the last entry that is on this node's disk.
	synced uint64
	// A leader has count followers.
	count     int
	followers [maxSteadyFollowers]steadyFollower
}

type steadyFollower struct {
	Follower
	// paused means that it gets no entries until it has answered, which is for the library to take.
	paused bool
}

// enterSteady makes the group steady if it can be.
func (g *Group) enterSteady() {
	s := &g.storage
	if g.holds > 0 || g.standing.Leader == 0 || g.transferring || g.gone != 0 || len(g.tally.acks) > 0 ||
		g.announce > s.applied || len(s.desc.Replicas) > maxSteadyFollowers+1 || s.desc.Joint() {
		return
	}
	// Every later entry is then of this term too, and commits as soon as a majority has it.
	if term, _ := s.log.Term(s.applied); term != g.standing.Term || g.node.HasReady() {
		return
	}
	last := s.log.Last()
	next := steady{on: true, known: last, synced: last}
	if g.Leading() {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			switch f := followerOf(id, &p); {
			case f.Replica == g.key.Replica:
			case p.IsLearner, !p.IsPaused() && (!f.Replicating || f.next <= last):
				next.on = false
			default:
				next.followers[next.count] = steadyFollower{f, p.IsPaused()}
				next.count++
			}
		})
	}
	if next.on {
		g.steady = next
	}
}

// receiveSteadily reports false, having changed nothing, if m is for the library.
func (g *Group) receiveSteadily(m *Message) bool {
	switch {
	case !g.steady.on || m.Term != g.standing.Term || m.reject:
		return false
	case g.Leading():
		return m.Kind == AppendReply && g.takeAck(m)
	default:
		return m.Kind == Append && m.From == g.standing.Leader && g.takeAppend(m)
	}
}

func (g *Group) takeAppend(m *Message) bool {
	s := &g.storage
	if len(m.entries) == 0 || m.index != s.log.Last() || m.logTerm != m.Term || !g.admitSteadily(m.entries) {
		return false
	}
	s.hard.Commit = max(s.hard.Commit, min(m.commit, m.index+uint64(len(m.entries))))
	s.appendEntries(m.entries)
	g.host.holdEntries(g, m.Priority)
	g.touchIfApplicable()
	return true
}

// admitSteadily counts the entries among those that the library lacks, unless it must take them itself.
func (g *Group) admitSteadily(entries []pb.Entry) bool {
	st, bytes := &g.steady, g.steady.bytes
	for i := range entries {
		e := &entries[i]
		if bytes += len(e.Data); e.Term != g.standing.Term || e.Type != pb.EntryNormal || e.Index > st.known+maxSteadyEntries || bytes > maxSteadyBytes {
			return false
		}
	}
	st.bytes, st.changed = bytes, true
	return true
}

func (g *Group) takeAck(m *Message) bool {
	st := &g.steady
	for i := range st.count {
		if f := &st.followers[i]; f.Replica == m.From && !f.paused && m.index < f.next && g.countsAtOnce(m.From, m.Claim, m.index) {
			f.Match, st.changed = max(f.Match, m.index), true
			g.commitSteadily(m.index)
			return true
		}
	}
	return false
}

// commitSteadily follows the news that one voter has synced the entries through index.
func (g *Group) commitSteadily(index uint64) {
	s, st := &g.storage, &g.steady
	if index <= s.hard.Commit {
		return
	}
	synced := [maxSteadyFollowers + 1]uint64{st.synced}
	for i := range st.count {
		synced[i+1] = st.followers[i].Match
	}
	voters := st.count + 1
	slices.Sort(synced[:voters])
	majority := voters/2 + 1
	s.hard.Commit = max(s.hard.Commit, synced[voters-majority])
	g.touchIfApplicable()
}

// applicable returns the last entry that a steady group may apply.
func (g *Group) applicable() uint64 { return min(g.storage.hard.Commit, g.steady.synced) }

func (g *Group) touchIfApplicable() {
	if g.storage.applied < g.applicable() {
		g.touch(Lazy)
	}
}

// processSteadily returns once there is nothing left to do, or the group is not steady.
func (g *Group) processSteadily() {
	for s := &g.storage; g.steady.on; {
		switch {
		case len(g.proposals) > 0:
			g.proposeSteadily()
		case s.applied < g.applicable():
			e, _ := s.cached(s.applied + 1)
			g.applying = e.Index
			if g.owner.Apply(s.entry(&e)); g.node != nil {
				s.release(e.Index)
			}
		default:
			return
		}
	}
}

func (g *Group) proposeSteadily() {
	s, st, entries := &g.storage, &g.steady, g.proposals
	if !g.admitSteadily(entries) {
		g.leaveSteady()
		return
	}
	s.appendEntries(entries)
	g.host.holdEntries(g, g.priority)
	m := pb.Message{
		Type: pb.MsgApp, From: uint64(g.key.Replica), Term: g.standing.Term,
		Index: entries[0].Index - 1, LogTerm: g.standing.Term, Entries: entries, Commit: s.hard.Commit,
	}
	for i := range st.count {
		if f := &st.followers[i]; !f.paused {
			m.To, f.next = uint64(f.Replica), g.last+1
			g.send(&m, g.priority)
		}
	}
	clear(entries)
	g.proposals = entries[:0]
}

// syncedSteadily follows the log write for which holdEntries waited. The group may have left its
// steady state meanwhile. It then does what the library would have asked for with those entries.
func (g *Group) syncedSteadily(h *held) {
	if g.node == nil {
		return
	}
	self, leads := g.key.Replica, h.under.Leader == g.key.Replica
	ack := pb.Message{Type: pb.MsgAppResp, From: uint64(self), To: uint64(h.under.Leader), Term: h.under.Term, Index: h.through}
	if !g.steady.on || leads && !g.countsAtOnce(self, g.owner.Claim(), h.through) {
		g.synced([]pb.Message{ack, g.stableThrough(h.through, h.under.Term)}, h.priority)
		return
	}
	if g.steady.synced = h.through; leads {
		g.commitSteadily(h.through)
	} else {
		g.send(&ack, h.priority)
	}
	g.touchIfApplicable()
}

// stableThrough returns the message which tells the library that the disk has an entry of the given term.
func (g *Group) stableThrough(index, term uint64) pb.Message {
	return pb.Message{Type: pb.MsgStorageAppendResp, From: raft.LocalAppendThread, To: uint64(g.key.Replica), Term: term, Index: index, LogTerm: term}
}

// leaveSteady brings the library up to date, and must come before it is given anything. It may be called from inside Owner.Apply.
func (g *Group) leaveSteady() {
	if !g.steady.on {
		return
	}
	st := g.steady
	if g.steady = (steady{}); !st.changed {
		return
	}
	g.replay(&st)
	// All that the library now wants written or sent has been.
	for _, m := range g.node.Ready().Messages {
		if m.Type == pb.MsgStorageApply {
			g.overdue = new(m)
		}
	}
	g.touch(Lazy)
}

// replay steps the messages that take the library from where it stopped to the present.
func (g *Group) replay(st *steady) {
	s, self, term := &g.storage, uint64(g.key.Replica), g.standing.Term
	step := func(m pb.Message) {
		if err := g.node.Step(m); err != nil {
			panic(fmt.Sprintf("range %d: Raft refused a replayed %v: %v", g.key.Range, m.Type, err))
		}
	}
	entries := g.untold(st)
	s.shown.Index, s.shown.Term = st.known, term
	switch {
	case !g.Leading():
		step(pb.Message{Type: pb.MsgApp, From: uint64(g.standing.Leader), Term: term, Index: st.known, LogTerm: term, Entries: entries, Commit: s.hard.Commit})
	case len(entries) > 0:
		step(pb.Message{Type: pb.MsgProp, From: self, Entries: entries})
	}
	s.shown.Index, s.shown.Term = 0, 0
	clear(entries)
	if st.synced > st.known {
		step(g.stableThrough(st.synced, term))
	}
	if g.Leading() {
		step(pb.Message{Type: pb.MsgAppResp, From: self, Term: term, Index: st.synced})
	}
	for _, f := range st.followers[:st.count] {
		if !f.paused {
			step(pb.Message{Type: pb.MsgAppResp, From: uint64(f.Replica), Term: term, Index: f.Match})
		}
	}
	if commit := g.node.BasicStatus().Commit; commit != s.hard.Commit {
		panic(fmt.Sprintf("range %d: Raft has committed entry %d, and the steady group %d: %+v", g.key.Range, commit, s.hard.Commit, *st))
	}
	step(pb.Message{Type: pb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: append(entries[:0], pb.Entry{Index: max(s.applied, g.applying)})})
}

// padding stands in for the data of entries that have left memory. Nothing reads it.
var padding [maxSteadyBytes]byte

// untold returns the entries that the library lacks, in memory that the next call uses again. The library
// copies those that extend its log. It reads synced entries from storage, so here they need only their
// total size, which it counts against each follower's window.
func (g *Group) untold(st *steady) []pb.Entry {
	entries, syncedBytes := g.host.replayed[:0], st.bytes
	for index := st.known + 1; index <= g.storage.log.Last(); index++ {
		e := pb.Entry{Index: index, Term: g.standing.Term}
		if index > st.synced {
			e, _ = g.storage.cached(index)
		}
		entries, syncedBytes = append(entries, e), syncedBytes-len(e.Data)
	}
	if st.synced > st.known {
		entries[0].Data = padding[:syncedBytes]
	}
	g.host.replayed = entries
	return entries
}
