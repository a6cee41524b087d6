package store

import (
	"bytes"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// forks deals with a range that has two histories in one recovery epoch. That takes a voter whose
// disk went back in time and was trusted all the same, and which then formed a majority with
// replicas that had missed the same writes.
//
// Nothing here chooses between the two. A replica that meets the other history saves its keys in
// a file and stops, and takes no snapshot until an operator has overridden the range.
type forks struct {
	// leaving has the replicas that heed no message, because they are about to stop or be fenced.
	// Each has the method that it is leaving by.
	leaving map[*localReplica]func(*localReplica)
	// oldDisks has the peers that are known to have been trusted after losing writes.
	oldDisks []ranges.NodeID
}

// Doubt says that a peer has taken part under its ID after losing what it acknowledged.
func (s *Store) Doubt(peer ranges.NodeID) { s.inbox.post(func() { s.doubt(peer) }, nil) }

func (s *Store) doubt(peer ranges.NodeID) {
	// Where a restarted disk has to be proved current, an old one cannot have counted.
	trusted := s.cfg.TrustDisk || !s.cfg.Version.Allows(version.IncarnationProofs)
	if trusted && !slices.Contains(s.forks.oldDisks, peer) {
		s.forks.oldDisks = append(s.forks.oldDisks, peer)
	}
}

// doubted reports whether the range may have gone on elsewhere with a disk that had lost writes.
// Whatever would overwrite the replica then counts as another history, since neither a snapshot nor
// a removal shows that it is not. Once the range has removed that disk, a majority without it has agreed.
func (r *localReplica) doubted() bool {
	return slices.ContainsFunc(r.store.forks.oldDisks, func(old ranges.NodeID) bool {
		_, member := r.state.Desc.On(old)
		return member
	})
}

// sendsDoubted reports whether the replica's snapshots may be of another history than what they would replace.
// If a replica on this node has stopped, this one may have been split from it after the fork.
func (r *localReplica) sendsDoubted() bool {
	return r.doubted() || slices.ContainsFunc(r.store.leftovers.remnants, func(m state.Remnant) bool {
		return stopped(&m) && !r.state.Desc.Overrides(m.State.Desc)
	})
}

// forked stops the replica if m is of another history, and reports whether m must be ignored.
func (r *localReplica) forked(m *consensus.Message) bool {
	held := r.state.Lease
	// Only a term's leader acquires in it, so this is a second leader of that term.
	rival := (m.Kind == consensus.Append || m.Kind == consensus.Ping) && m.Term == held.Term && m.From != held.Holder.Replica &&
		m.Term >= r.group.Standing().Term
	// A write may have been acknowledged although its commit is not known here. A leader that
	// is starting a recovery epoch may lack it, unless its log was as late before the override.
	var lastWrite uint64
	if m.Kind == consensus.Append && (r.doubted() || m.Overrides.Index != 0) {
		if last := r.outlook().state.Applied; r.doubted() || m.Overrides.Before(last) {
			lastWrite = last.Index
		}
	}
	if rival || r.group.Contradicts(m, lastWrite) || r.bringsForeignEntries(m) {
		r.stopForked()
	}
	return r.leaving()
}

func (r *localReplica) signature() replica.Signature {
	return replica.SignatureOf(lease.Holder{Replica: r.self, Process: r.store.cfg.Process})
}

// bringsForeignEntries reports whether m would extend the log with entries that another holder
// proposed in the term of its last lease, or with the acquisition that followed them. They must never
// get into it: they would be applied over this history's keys, which are about to be kept, or
// overwrite acknowledged writes whose commit is not known here.
func (r *localReplica) bringsForeignEntries(m *consensus.Message) (foreign bool) {
	var held *lease.Lease
	r.group.Inherited(m, func(term uint64, data []byte) bool {
		if held == nil {
			held = new(r.outlook().final.Lease)
		}
		if term < held.Term {
			return true
		}
		c, _ := replica.DecodeCommand(data)
		if term == held.Term {
			foreign = c.Signature != 0 && c.Signature != replica.SignatureOf(held.Holder)
			return !foreign
		}
		foreign = c.Kind == replica.Acquire && !c.Format1 && rivals(c.Seen, *held)
		return c.Kind != replica.Acquire
	})
	return foreign
}

// rivals reports whether two leases are of different histories. Those often use the same
// term, and their logs then seem to agree. But one term never has two holders.
func rivals(a, b lease.Lease) bool { return a.Term == b.Term && a.Holder != b.Holder }

// checkSuccession looks at the lease that a new holder saw.
func (r *localReplica) checkSuccession(seen, held lease.Lease) {
	if rivals(seen, held) {
		r.stopForked()
	}
}

// checkForks stops each local replica that the snapshot shows to be of another history, and
// says why the snapshot must be refused if any has stopped.
func (in *incoming) checkForks() error {
	s, desc := in.store, in.State.Desc
	forked := s.awaitsOverride(desc)
	for _, e := range s.index.current.overlapping(desc) {
		// A recovery's own copy is never accepted, and replaces what the operator has chosen to.
		if in.accepted && in.conflictsWith(e.replica) {
			e.replica.stopForked()
			forked = true
		}
		// Splits raise terms, so another history's parent looks like one that is behind. Only its followers can tell a leader which it is.
		if r := e.replica; e.desc.ID != desc.ID && e.desc.Generation < desc.Generation && r.group.Leading() && r.hearsQuorum() {
			return fmt.Errorf("range %d has gone on here without the split that made range %d", e.desc.ID, desc.ID)
		}
	}
	if forked {
		return fmt.Errorf("range %d has another history on node %d, which waits for 'leasekeeper recover'", desc.ID, s.cfg.Node)
	}
	return nil
}

// conflictsWith reports whether the snapshot cannot, or may not, follow from a replica whose generation is no higher.
func (in *incoming) conflictsWith(r *localReplica) bool {
	ours, theirs, born := r.state.Desc, in.State.Desc, in.State.Born
	switch {
	case r.doubted(), in.Doubted, ranges.Diverged(ours, theirs):
		return true
	case !ours.Span.Covers(theirs.Span):
		return true // Ranges never merge.
	case ours.ID == theirs.ID:
		return rivals(in.State.Lease, r.state.Lease)
	}
	// The snapshot is of a half of the replica's range. One history does not split twice at a key, or go past a split without it.
	return born.Term != 0 && (ours.Generation == theirs.Generation || !r.state.Applied.Before(born) || bytes.Equal(ours.Span.Start, theirs.Span.Start))
}

// stopRemoved stops the replicas that proof would remove, if it is or may be of another
// history, and reports whether there are any. No append or snapshot would ever show that conflict.
func (s *Store) stopRemoved(proof *ranges.Descriptor) (some bool) {
	for _, e := range s.index.current.overlapping(proof) {
		// Ranges never merge, so one that a later range covers was split off in another history.
		meant := e.desc.ID == proof.ID || proof.Generation > e.desc.Generation && proof.Span.Covers(e.desc.Span)
		if r := e.replica; meant && proof.Removed(r.self) && (ranges.Diverged(proof, e.desc) || r.doubted()) {
			r.stopForked()
			some = true
		}
	}
	return some
}

// stopForked takes effect in a later turn, since the caller may be in the middle of applying entries.
func (r *localReplica) stopForked() {
	s := r.store
	if r.leaving() {
		return
	}
	r.startLeaving((*localReplica).stopForked)
	s.inbox.post(func() {
		r.afterWholeLog(func() {
			desc := r.state.Desc
			s.close(r)
			s.snapshots.installs = append(s.snapshots.installs, desc)
			s.applier.afterAll(func() {
				// The keys are pinned by the worker, which is the one that is sure to let go of them.
				s.work(ChoreLane, func() error { return s.keepHistory(r.state, desc.Span, ofAnotherHistory) }, r.disown)
			})
		})
	}, nil)
}

func (r *localReplica) leaving() bool { return r.store.forks.leaving[r] != nil }

func (r *localReplica) startLeaving(by func(*localReplica)) {
	f := &r.store.forks
	if f.leaving == nil {
		f.leaving = map[*localReplica]func(*localReplica){}
	}
	f.leaving[r] = by
}

// passLeaving follows a split. A replica that is leaving applies splits that may never have
// committed, so their halves must leave too, before they take any part.
func (r *localReplica) passLeaving(half *localReplica) {
	if leave := r.store.forks.leaving[r]; leave != nil {
		leave(half)
	}
}

// afterWholeLog has a replica that is leaving give up its lease and apply every write in its log.
// It then calls then, at once if the log is synced, unless the replica has been closed meanwhile.
func (r *localReplica) afterWholeLog(then func()) {
	s := r.store
	if !r.closed && r.tenure != nil {
		r.resign()
	}
	if !r.closed && !r.applyLog() && !r.closed {
		s.host.WhenSynced(func() { s.inbox.post(func() { r.afterWholeLog(then) }, nil) })
		return
	}
	delete(s.forks.leaving, r)
	if !r.closed {
		r.enqueue(task{})
		then()
	}
}

// disown turns a closed replica, whose keys have been saved, into a stopped remnant. It empties
// the log before the replica goes from the engine. A crash in between leaves its old keys, whose
// conflict is found again.
func (r *localReplica) disown() {
	s, desc := r.store, r.state.Desc
	s.host.Disown(r.group.Key())
	s.host.WhenSynced(func() {
		left := r.state
		left.Desc = new(*desc)
		left.Desc.Replicas = nil
		s.keepRemnant(left)
		s.edit(desc, func(w *state.Writer) { w.DeleteReplica(desc.ID) })
		s.leftovers.logs[r.group.Key()] = 0
		s.snapshots.installs = slices.DeleteFunc(s.snapshots.installs, func(d *ranges.Descriptor) bool { return d == desc })
		s.applier.afterAll(func() { s.work(ChoreLane, s.cfg.Engine.Flush, func() {}) })
	})
}

// stopped reports whether a remnant is of a replica that met another history. Its descriptor has
// no members, since it is not known which history's those would be.
func stopped(m *state.Remnant) bool { return len(m.State.Desc.Replicas) == 0 }

// awaitsOverride reports whether some of desc's keys have stopped here, and desc is from before any override of that.
func (s *Store) awaitsOverride(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(s.leftovers.remnants, func(m state.Remnant) bool {
		return stopped(&m) && remnantOverlaps(&m, desc) && !desc.Overrides(m.State.Desc)
	})
}

// Choose takes an operator's word that, of the histories of its keys, the one with the given
// descriptor is to go on. Local replicas of any other stop. If holder is set, this node must
// hold the range, and overrides it so that its stopped replicas can be replaced.
func (s *Store) Choose(chosen *ranges.Descriptor, holder bool, done func(error)) {
	if !holder {
		s.inbox.post(func() {
			for _, e := range s.index.current.overlapping(chosen) {
				if ranges.Apart(chosen, e.desc) && !e.desc.Overrides(chosen) {
					e.replica.stopForked()
				}
			}
			done(nil)
		}, func() { done(ErrStopped) })
		return
	}
	s.asHolder(chosen.ID, done, func(r *localReplica) error {
		switch {
		case r.state.Desc.Generation != chosen.Generation:
			return fmt.Errorf("%w: the range has changed since it was chosen", ranges.ErrBadChange)
		case s.cfg.Version.Allows(version.RecoveryEpochs):
			r.proposeEpoch(true, done)
		default:
			// A leap in the generation is all that 0.2 knows of an override.
			r.tenure.changingRange = true
			c := replica.Command{Kind: replica.Outbid, Generation: chosen.Generation + ranges.GenerationLeap}
			r.propose(&c, consensus.Announced, proposal{done: done})
		}
		return nil
	})
}
