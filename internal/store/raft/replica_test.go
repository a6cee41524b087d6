package raft

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	gocmp "github.com/google/go-cmp/cmp"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	etcd "go.etcd.io/raft/v3"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// state is a state machine.
type state struct {
	applied replica.Position
	desc    *ranges.Descriptor
}

// process is one start of one replica, on a real log. It runs our Node, or the library, or both with the library as the oracle.
type process struct {
	*world
	id   ranges.ReplicaID
	ours *Node
	lib  *library

	fs    *vfs.MemFS
	disk  *raftlog.Log
	log   *raftlog.Group
	write *raftlog.Write
	// A crash takes the state back to saved.
	state, saved state
	claim        proof.Claim

	// unsynced waits for the next write, and syncing for the one under way. fresh is the part of unsynced that has yet to be compared.
	unsynced, syncing, fresh []Message
	// heir is the target of a transfer in the present term.
	heir ranges.ReplicaID
	// withheld has the entries that must be synced before they are sent.
	withheld map[replica.Position]bool
	// answers has the grants and acknowledgements that it has been given in its present term.
	answers []answer
	// was is the view at the last check.
	was view
}

type answer struct {
	Message
	claim proof.Claim
}

var logOptions = raftlog.Options{SegmentBytes: 16 << 10}

// start replaces the replica's process by one with the given disk and state.
func (w *world) start(id ranges.ReplicaID, fs *vfs.MemFS, at state) {
	disk, err := raftlog.Open(fs, "log", func(raftlog.Key) uint64 { return at.applied.Index }, logOptions)
	must(err)
	w.starts++
	p := &process{
		world: w, id: id, fs: fs, disk: disk, log: disk.Group(raftlog.Key{Range: 1, Replica: id}), state: at, saved: at,
		claim: proof.Claim{Incarnation: w.starts}, withheld: map[replica.Position]bool{},
	}
	if term, _ := p.log.Term(at.applied.Index); term != at.applied.Term {
		p.log.Reset(at.applied)
	}
	if w.kind != mixed || w.random.IntN(2) == 0 {
		p.ours = new(Node)
		p.ours.Start(p, p.log, id, at.desc, at.applied)
	}
	if w.kind != rebooting {
		p.lib = newLibrary(id, at, p.log.HardState(), p.log.Base(), p.entriesBetween(p.log.Base().Index+1, p.log.Last()))
	}
	if p.ours == nil {
		p.lib.write = func(hard raftlog.HardState, entries []raftlog.Entry) {
			p.log.Append(hard, entries)
			w.remember(entries)
		}
	}
	w.processes[id], p.was = p, p.view()
	p.check()
}

func (p *process) view() view {
	if p.ours == nil {
		return p.lib.view()
	}
	return view{hard: p.ours.HardState(), role: p.ours.Role(), leader: p.ours.Leader(), last: p.ours.Last()}
}

func (p *process) position(index uint64) replica.Position {
	term, _ := p.log.Term(index)
	return replica.Position{Index: index, Term: term}
}

func (p *process) entriesBetween(first, last uint64) (entries []raftlog.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, p.entries[p.position(index)])
	}
	return entries
}

// Send implements Host, as do the next five.
func (p *process) Send(m Message) bool {
	p.checkSent(&m)
	if !p.calm && p.random.IntN(30) == 0 {
		return false
	}
	m.Entries = slices.Clone(m.Entries)
	p.post(m, p.claim)
	return true
}

func (p *process) Hold(m Message) { p.fresh = append(p.fresh, m) }

func (p *process) Appended(index uint64) {
	for ; index <= p.log.Last(); index++ {
		e, _ := p.log.Cached(index)
		p.remember([]raftlog.Entry{e})
	}
}

// Entries often stops short, and sometimes says that the entries are only on the disk.
func (p *process) Entries(index uint64) []raftlog.Entry {
	if !p.calm && p.random.IntN(20) == 0 {
		return nil
	}
	return p.entriesBetween(index, min(p.log.Last(), index+uint64(p.random.IntN(4))))
}

func (p *process) Lacks(ranges.ReplicaID) { p.seen["entries on the disk"]++ }

func (p *process) Weigh(_ ranges.ReplicaID, claim proof.Claim) proof.Weight {
	if p.kind == rebooting && !p.proved[claim.Incarnation] {
		return proof.Unproved
	}
	return proof.Proved
}

// do has each implementation take the same step, and checks the outcome.
func (p *process) do(ours func(*Node), theirs func(*library)) {
	if p.ours != nil {
		ours(p.ours)
	}
	if p.lib != nil {
		theirs(p.lib)
	}
	p.check()
}

func (p *process) receive(m Message, claim proof.Claim) {
	if m.Kind.isReply() && !m.Reject {
		p.answers = append(p.answers, answer{m, claim})
	}
	if m.Kind == Ping && m.Commit > p.log.Last() && m.Term >= p.view().hard.Term {
		p.fail("replica %d lacks the entries that %+v says it has", p.id, m)
	}
	p.do(func(n *Node) { n.Step(&m, claim) }, func(l *library) {
		l.receive(&m)
		if p.ours != nil && m.Priority == Announced && m.Term == l.view().hard.Term {
			l.held = slices.DeleteFunc(l.held, func(reply Message) bool { return !reply.Reject }) // A notice is not acknowledged.
		}
	})
}

func (p *process) propose(data []byte, conf bool, priority Priority) {
	p.do(func(n *Node) {
		if conf {
			n.ProposeChange(data)
		} else if at := n.Propose(data, priority); p.random.IntN(8) == 0 {
			n.WithholdLast()
			p.withheld[at] = true
		}
	}, func(l *library) {
		l.step(pb.Message{Type: pb.MsgProp, From: uint64(p.id), Entries: toLibrary([]raftlog.Entry{{Conf: conf, Data: data}})})
	})
}

func (p *process) campaign() { p.do((*Node).Campaign, func(l *library) { l.local(pb.MsgHup) }) }

func (p *process) transfer(heir ranges.ReplicaID) {
	if p.heir = heir; heir == p.id {
		p.heir = 0
	}
	p.do(func(n *Node) { n.Transfer(heir) }, func(l *library) { l.step(pb.Message{Type: pb.MsgTransferLeader, From: uint64(heir)}) })
}

func (p *process) ping(follower ranges.ReplicaID) {
	p.do(func(n *Node) { n.Ping(follower) }, func(l *library) {
		l.node.WithProgress(func(id uint64, _ etcd.ProgressType, progress tracker.Progress) {
			if hard := l.view().hard; id == uint64(follower) && follower != p.id {
				l.prompt = append(l.prompt, Message{Kind: Ping, Priority: Urgent, From: p.id, To: follower, Term: hard.Term, Commit: min(progress.Match, hard.Commit)})
			}
		})
	})
}

func (p *process) commitThrough(at replica.Position) {
	p.do(func(n *Node) { n.CommitThrough(at) }, func(l *library) {
		if v := l.view(); at.Index > v.hard.Commit && l.position(at.Index) == at && v.role != Leader {
			l.hearsay(pb.MsgHeartbeat, v.leader, 0, at.Index)
		}
	})
}

func (p *process) needsSnapshot(follower ranges.ReplicaID) bool {
	if p.ours == nil {
		return p.lib.node.Status().Progress[uint64(follower)].Next <= p.log.Base().Index
	}
	return slices.ContainsFunc(p.ours.Followers(nil), func(f Progress) bool { return f.Replica == follower && f.NeedsSnapshot })
}

func (p *process) flush() {
	if p.ours != nil {
		p.ours.Flush()
	}
}

// moveDisk starts a write, or finishes the one that is under way.
func (p *process) moveDisk() {
	if p.write == nil {
		p.write, p.syncing, p.unsynced = p.disk.StartWrite(), p.unsynced, nil
		return
	}
	must(p.write.Run())
	p.disk.FinishWrite(p.write)
	p.write = nil
	for _, m := range p.syncing {
		if m.To == p.id {
			p.receive(m, p.claim)
		} else {
			p.post(m, p.claim)
		}
	}
}

func (p *process) sync() {
	if p.write != nil {
		p.moveDisk()
	}
	p.moveDisk()
	p.moveDisk()
}

// apply applies one entry, and reports false if none is ready.
func (p *process) apply() bool {
	index := p.state.applied.Index + 1
	ready := index <= p.view().hard.Commit && p.log.Synced(index)
	if p.ours != nil {
		if e, offered := p.ours.Applicable(); offered != ready || offered && e.Index != index {
			p.fail("replica %d offers entry %d to apply, and entry %d is ready: %t", p.id, e.Index, index, ready)
		}
	}
	if !ready {
		return false
	}
	p.state.applied = p.position(index)
	if e := p.entries[p.state.applied]; e.Conf {
		var change pb.ConfChangeV2
		must(change.Unmarshal(e.Data))
		made := p.changes[string(change.Context)]
		if made.old.Generation != p.state.desc.Generation {
			p.fail("entry %d changes generation %d of the membership, and finds %d", index, made.old.Generation, p.state.desc.Generation)
		}
		if p.state.desc = made.next; made.next.Joint() {
			p.seen["joint configurations"]++
		}
		p.do(func(n *Node) { n.SetMembership(made.next) }, func(l *library) { l.node.ApplyConfChange(change) })
	}
	p.do((*Node).Advance, func(l *library) { l.applied(index) })
	return true
}

// checkpoint makes the state durable, and truncates the log.
func (p *process) checkpoint() {
	p.saved = p.state
	p.log.Release(p.saved.applied.Index)
	if p.log.Forget(p.saved.applied.Index) && p.lib != nil {
		must(p.lib.storage.Compact(p.saved.applied.Index))
	}
}

// sendSnapshot gives a member the leader's state, if it is missing or behind.
func (p *process) sendSnapshot(to ranges.ReplicaID) {
	switch other := p.processes[to]; {
	case other == nil:
		p.start(to, vfs.NewCrashableMem(), p.state)
	case other.state.applied.Index < p.state.applied.Index:
		other.sync()
		p.start(to, other.fs.CrashClone(vfs.CrashCloneCfg{}), p.state)
		p.seen["snapshots"]++
	}
	p.processes[to].saved = p.processes[to].state
	p.processes[to].sync()
	index := p.state.applied.Index
	p.do(func(n *Node) { n.Installed(to, index) }, func(l *library) {
		l.hearsay(pb.MsgAppResp, to, index, 0)
		l.hearsay(pb.MsgHeartbeatResp, to, 0, 0)
	})
}

// check follows every step.
func (p *process) check() {
	now := p.view()
	switch {
	case p.ours == nil:
		for _, m := range p.lib.prompt {
			p.post(m, p.claim)
		}
		p.fresh = p.lib.held
	case p.lib != nil:
		p.compare(now)
	}
	if p.lib != nil {
		p.lib.prompt, p.lib.held = nil, nil
	}
	if saved := p.log.HardState(); len(p.fresh) > 0 && now.hard.Term > p.saved.applied.Term && (saved.Term != now.hard.Term || saved.Vote != now.hard.Vote) {
		p.fail("replica %d answers with %+v, and has logged %+v", p.id, now.hard, saved)
	}
	if now.last != p.was.last && p.log.HardState().Commit != now.hard.Commit {
		p.fail("replica %d has logged entries without their commit index %d", p.id, now.hard.Commit)
	}
	p.unsynced, p.fresh = append(p.unsynced, p.fresh...), nil
	p.checkSafety(now)
	if now.hard.Term != p.was.hard.Term || now.role != Leader {
		p.heir = 0
	}
	if now.hard.Term != p.was.hard.Term {
		p.answers = slices.DeleteFunc(p.answers, func(a answer) bool { return a.Term < now.hard.Term })
	}
	p.was = now
}

// compare holds our Node to the library's state, and to the messages that wait for its disk.
func (p *process) compare(ours view) {
	if theirs := p.lib.view(); ours != theirs {
		p.fail("replica %d has %+v, and the library %+v", p.id, ours, theirs)
	}
	if last := ours.last.Index; ours.last != p.was.last {
		theirs, err := p.lib.storage.Entries(last, last+1, MaxMessageBytes)
		if must(err); (theirs[0].Type == pb.EntryConfChangeV2) != p.entries[ours.last].Conf {
			p.fail("replica %d has appended %+v, and the library %+v", p.id, p.entries[ours.last], theirs[0])
		}
	}
	type reply struct {
		Kind                       Kind
		To                         ranges.ReplicaID
		Reject                     bool
		Term, Index, LogTerm, Hint uint64
	}
	replies := func(held []Message) (all []reply) {
		for _, m := range held {
			if m.Kind == VoteReply && m.LogTerm != 0 && (replica.Position{Index: m.Index, Term: m.LogTerm}) == ours.last {
				m.Index, m.LogTerm = 0, 0 // The library's votes do not say where the log ends.
			}
			all = append(all, reply{m.Kind, m.To, m.Reject, m.Term, m.Index, m.LogTerm, m.Hint})
		}
		slices.SortFunc(all, func(a, b reply) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.To, b.To)) })
		return all
	}
	if got, want := replies(p.fresh), replies(p.lib.held); !slices.Equal(got, want) {
		p.fail("replica %d holds other messages than the library (-ours +theirs):\n%s", p.id, gocmp.Diff(got, want))
	}
}

// checkSafety holds any replica to what Raft promises, and to package proof's quorums.
func (p *process) checkSafety(now view) {
	answered := func(kind Kind, index uint64) bool {
		return proof.Quorum(p.state.desc, func(r ranges.Replica) (best proof.Weight) {
			for _, a := range p.answers {
				if a.From == r.ID && a.Kind == kind && a.Term == now.hard.Term && a.Index >= index {
					best = max(best, p.Weigh(r.ID, a.claim))
				}
			}
			return best
		})
	}
	if now.role == Leader && p.was.role != Leader {
		if p.leaders[now.hard.Term] != 0 || !answered(VoteReply, 0) {
			p.fail("replica %d has won term %d, whose leader was %d, with %+v", p.id, now.hard.Term, p.leaders[now.hard.Term], p.answers)
		}
		if last := p.committed[len(p.committed)-1]; now.hard.Term > p.committedIn && last.Index > p.log.Base().Index && p.position(last.Index) != last {
			p.fail("replica %d has won term %d without the committed entry %+v", p.id, now.hard.Term, last)
		}
		p.leaders[now.hard.Term] = p.id
		p.seen["elections"]++
	}
	if commit := now.hard.Commit; now.role == Leader && commit > p.was.hard.Commit && (p.position(commit).Term != now.hard.Term || !answered(AppendReply, commit)) {
		p.fail("replica %d has committed %+v in term %d, with %+v", p.id, p.position(commit), now.hard.Term, p.answers)
	}
	if now.hard.Commit < p.was.hard.Commit || now.hard.Commit > now.last.Index {
		p.fail("replica %d has gone from %+v to %+v", p.id, p.was, now)
	}
	for index := max(p.was.hard.Commit, p.log.Base().Index); index <= now.hard.Commit; index++ {
		switch at := p.position(index); {
		case index == uint64(len(p.committed)) && now.role == Leader:
			p.committed, p.committedIn = append(p.committed, at), now.hard.Term
		case index >= uint64(len(p.committed)) || p.committed[index] != at:
			p.fail("replica %d takes %+v for committed, and no leader has committed it", p.id, at)
		}
	}
}

// checkSent checks what our Node sends without waiting for its disk. The library sends other appends, so it is no oracle for those.
func (p *process) checkSent(m *Message) {
	v := p.view()
	sound := m.Term == v.hard.Term
	switch m.Kind {
	case Append:
		sound = sound && v.role == Leader && m.Commit == v.hard.Commit && p.position(m.Index).Term == m.LogTerm && (len(m.Entries) == 0 || m.Entries[0].Index == m.Index+1)
		maps.DeleteFunc(p.withheld, func(at replica.Position, _ bool) bool { return at.Term != m.Term || at.Index <= p.state.applied.Index })
		for at := range p.withheld {
			sound = sound && (at.Index > m.Index+uint64(len(m.Entries)) || p.log.Synced(at.Index))
		}
	case Ping:
		sound = sound && v.role == Leader
	case PreVote:
		sound = m.Term == v.hard.Term+1 && v.role == PreCandidate && v.last == replica.Position{Index: m.Index, Term: m.LogTerm}
	case TakeOver:
		acknowledged := slices.ContainsFunc(p.answers, func(a answer) bool { return a.From == m.To && a.Index == v.last.Index })
		sound = sound && m.To == p.heir && (m.Index == v.last.Index || acknowledged || p.state.applied == v.last)
		p.seen["transfers"]++
	case PingReply:
	default:
		sound = false
	}
	if !sound {
		p.fail("replica %d sent %+v with %+v", p.id, *m, v)
	}
}
