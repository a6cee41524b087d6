package store

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// leftovers owns the keys and logs on this disk that no replica does.
//
// Keys go only when a snapshot replaces them, or when the range that now has them is proved
// to have removed this node. A log goes only when its own range is, or is proved not to exist. A proof is a descriptor
// that the range has committed, and says nothing of keys outside its span: after a split,
// each half decides for itself. Keys with writes that a later recovery epoch lacks are saved first.
type leftovers struct {
	// remnants overlap neither each other nor any replica.
	remnants []state.Remnant
	// logs has the last entry of each that can be truncated. They keep their terms and
	// votes for the snapshot that brings their replica back.
	logs map[raftlog.Key]uint64
	// undecided has the replicas that cannot be replaced or removed until the directory shows
	// what became of a split in their logs.
	undecided []*localReplica
}

// count first lets go of the replicas that are no longer undecided.
func (l *leftovers) count() int {
	l.undecided = slices.DeleteFunc(l.undecided, func(r *localReplica) bool { return r.closed || len(r.loggedSplits()) == 0 })
	return len(l.remnants) + len(l.logs) + len(l.undecided)
}

// logsOf returns a range's, in order.
func (l *leftovers) logsOf(id ranges.ID) (found []raftlog.Key) {
	for key := range l.logs {
		if key.Range == id {
			found = append(found, key)
		}
	}
	slices.SortFunc(found, func(a, b raftlog.Key) int { return cmp.Compare(a.Replica, b.Replica) })
	return found
}

func remnantOverlaps(m *state.Remnant, desc *ranges.Descriptor) bool {
	return m.State.Desc.Space == desc.Space && m.Span.Overlaps(desc.Span)
}

// loadNotes does without those that are damaged. Keys that have lost their note stay on
// the disk until a snapshot replaces them.
func loadNotes(cfg *Config) state.Notes {
	notes, err := cfg.Engine.LoadNotes()
	if err != nil {
		cfg.Logger.Error("some notes on splits are lost", "error", err)
	}
	return notes
}

// adoptLeftovers runs once, when every stored replica has been opened.
func (s *Store) adoptLeftovers(notes state.Notes) {
	s.leftovers = leftovers{remnants: notes.Remnants, logs: make(map[raftlog.Key]uint64)}
	for _, key := range s.log.Keys() {
		switch r := s.replicas[key.Range]; {
		// A node gets a new replica only after its old one has left.
		case key.Replica <= s.tombstones[key.Range], r != nil && r.self > key.Replica:
			s.checkpoints.buried = append(s.checkpoints.buried, key)
		case r == nil:
			s.leftovers.logs[key] = 0
		}
	}
	for _, e := range s.index.all() {
		births := notes.Births[e.desc.ID]
		// Format 1 kept no births.
		if notes.Damaged || e.replica.state.Format1 {
			births = births.WithGap()
			s.edit(e.desc, func(w *state.Writer) { w.SaveBirths(e.desc.ID, births) })
		}
		e.replica.upkeep.births = births
		e.replica.queueSealing()
		e.replica.claimLeftovers()
	}
}

// edit has the applier make a change that saves no replica's progress.
func (s *Store) edit(desc *ranges.Descriptor, change func(*state.Writer)) {
	s.applier.add(task{state: replica.State{Desc: desc}, run: change})
}

// retire closes a replica for good, and deletes nothing: its keys and log become leftovers.
func (s *Store) retire(r *localReplica) {
	s.close(r)
	desc := r.state.Desc
	s.keepRemnant(r.state)
	s.leftovers.logs[r.group.Key()] = r.durable
	s.edit(desc, func(w *state.Writer) { w.DeleteReplica(desc.ID) })
}

// keepRemnant notes all the keys of a closed replica as a remnant. If a crash leaves both
// the replica and the note, the replica counts.
func (s *Store) keepRemnant(st replica.State) {
	remnant := state.Remnant{State: st, Span: st.Desc.Span}
	s.leftovers.remnants = append(s.leftovers.remnants, remnant)
	s.edit(st.Desc, func(w *state.Writer) { w.SaveRemnant(remnant) })
}

// adopt opens a replica that takes over any leftovers of its keys and log. It returns nil
// if it has had to stop the store.
func (s *Store) adopt(st replica.State, births state.Births) *localReplica {
	r, err := s.open(st)
	if err != nil {
		s.fail(err)
		return nil
	}
	r.upkeep.births = births
	r.claimLeftovers()
	return r
}

func (r *localReplica) claimLeftovers() {
	s := r.store
	delete(s.leftovers.logs, r.group.Key())
	s.takeRemnants(r.state.Desc, func(*state.Remnant) bool { return true })
	// A commit index is not saved until the next entry, so after a crash the only sign that
	// a split was applied may be the log of its right half.
	if len(s.leftovers.logs) > 0 {
		r.commitSplits(func(id ranges.ID) bool { return len(s.leftovers.logsOf(id)) > 0 })
	}
}

// logStart returns the entry just before the first that a log has, or zero if there is no such log.
func (s *Store) logStart(key raftlog.Key) uint64 {
	_, leftover := s.leftovers.logs[key]
	if r := s.replicas[key.Range]; !leftover && (r == nil || r.self != key.Replica) {
		return 0
	}
	return s.log.Group(key).Base().Index
}

// takeRemnants cuts desc's keys out of the remnants that wanted accepts. It leaves the keys themselves.
func (s *Store) takeRemnants(desc *ranges.Descriptor, wanted func(*state.Remnant) bool) {
	var gone, made []state.Remnant
	s.leftovers.remnants = slices.DeleteFunc(s.leftovers.remnants, func(m state.Remnant) bool {
		if !remnantOverlaps(&m, desc) || !wanted(&m) {
			return false
		}
		_, outside := m.Span.Cut(desc.Span)
		gone = append(gone, m)
		for _, span := range outside {
			made = append(made, state.Remnant{State: m.State, Span: span})
		}
		return true
	})
	if len(gone) == 0 {
		return
	}
	s.leftovers.remnants = append(s.leftovers.remnants, made...)
	for _, m := range gone {
		// A range keeps its first key. So this one was split off in an older epoch alone, and no proof will ever name it.
		if was := m.State.Desc; was.ID != desc.ID && was.RecoveryEpoch() < desc.RecoveryEpoch() && desc.Span.Contains(was.Span.Start) {
			s.buryLogs(desc, s.leftovers.logsOf(was.ID))
		}
	}
	s.edit(desc, func(w *state.Writer) {
		for _, m := range gone {
			w.DeleteRemnant(m)
		}
		for _, m := range made {
			w.SaveRemnant(m)
		}
	})
}

// release deletes whatever proof shows to have been removed. births are those of proof's range.
func (s *Store) release(proof *ranges.Descriptor, births state.Births) {
	if !s.applySplits(proof, births) {
		return // Whoever gave the proof will give it again.
	}
	if r := s.replicas[proof.ID]; r != nil && proof.Removed(r.self) {
		s.retire(r)
	}
	s.bury(proof)
}

// bury deletes the leftovers that proof shows to have been removed. It is the only way
// that keys are deleted without being replaced.
func (s *Store) bury(proof *ranges.Descriptor) {
	if s.snapshots.installingOver(proof) || s.awaitsOverride(proof) || s.keepLaterWrites(proof) {
		return
	}
	removed := func(m *state.Remnant) bool {
		// Both halves of a split inherit the parent's replica IDs.
		self, _ := m.State.Desc.On(s.cfg.Node)
		return proof.Generation > m.State.Desc.Generation && proof.Removed(self.ID)
	}
	var doomed []keys.Span
	for _, m := range s.leftovers.remnants {
		if remnantOverlaps(&m, proof) && removed(&m) {
			inside, _ := m.Span.Cut(proof.Span)
			doomed = append(doomed, inside)
		}
	}
	logs := slices.DeleteFunc(s.leftovers.logsOf(proof.ID), func(key raftlog.Key) bool { return !proof.Removed(key.Replica) })
	if len(logs) > 0 && !s.owns(proof) {
		// A replica whose descriptor was lost to damage has left its keys with no note.
		doomed = append(doomed, proof.Span)
	}
	// The keys go before their note, so that a crash leaves none without an owner.
	for _, span := range doomed {
		s.edit(proof, func(w *state.Writer) { w.Clear(proof.Space, span) })
	}
	s.takeRemnants(proof, removed)
	s.buryLogs(proof, logs)
}

func (s *Store) buryLogs(proof *ranges.Descriptor, logs []raftlog.Key) {
	for _, key := range logs {
		// The tombstone keeps a late snapshot from bringing the replica back without its votes.
		through := max(key.Replica, s.tombstones[key.Range])
		s.tombstones[key.Range] = through
		s.edit(proof, func(w *state.Writer) { w.SaveTombstone(key.Range, through) })
		delete(s.leftovers.logs, key)
		s.checkpoints.buried = append(s.checkpoints.buried, key)
	}
}

// owns reports whether a replica or a remnant has any of desc's keys.
func (s *Store) owns(desc *ranges.Descriptor) bool {
	return len(s.index.current.overlapping(desc)) > 0 ||
		slices.ContainsFunc(s.leftovers.remnants, func(m state.Remnant) bool { return remnantOverlaps(&m, desc) })
}

// tellRemoved gives a replica that has left the range the proof of that. In case that one is of
// another history, it also says whether this one has a leader, and which disks are known to have gone back.
func (r *localReplica) tellRemoved(gone ranges.Replica) {
	body := r.upkeep.births.Append(wire.AppendBytes(nil, replica.EncodeDescriptor(r.state.Desc)))
	_, follows := r.leaderElsewhere()
	body = wire.AppendBool(body, follows || r.group.Leading() && r.hearsQuorum())
	for _, peer := range r.store.forks.oldDisks {
		body = wire.Append(body, peer)
	}
	r.correspondent(gone).send(removedTopic, 0, body)
}

func (s *Store) hearRemoved(a *aside) {
	proof, err := replica.DecodeDescriptor(a.body.Bytes())
	births := state.ReadBirths(&a.body)
	a.body.Bool() // Only 0.2 heeds whether the sender has a leader.
	for a.body.More() {
		var peer ranges.NodeID
		if wire.Read(&a.body, &peer); a.body.Err() == nil {
			s.doubt(peer)
		}
	}
	if err != nil || proof.ID != a.sender.envelope.Range {
		a.body.Fail()
	}
	if !a.malformed() && s.admit(proof, births) == nil && !s.stopRemoved(proof) {
		s.release(proof, births)
	}
}

// Forget deletes the replicas and leftovers that proofs show to have been removed. Each
// must be a descriptor that its range has had. A replica that was away may have nobody
// left to tell it so. One with a split in its log stays until proofs settle that split's
// fate, so the caller should give a descriptor for each of the replica's keys.
func (s *Store) Forget(proofs ...*ranges.Descriptor) {
	s.inbox.post(func() {
		if !s.self.vetted {
			return
		}
		proofs = slices.DeleteFunc(slices.Clone(proofs), func(proof *ranges.Descriptor) bool { return s.admit(proof, nil) != nil })
		for _, proof := range proofs {
			s.applySplits(proof, nil)
			for _, e := range s.index.current.overlapping(proof) {
				e.replica.voidSplits(proof)
			}
		}
		for _, proof := range proofs {
			if r := s.replicas[proof.ID]; !s.stopRemoved(proof) && (r == nil || len(r.loggedSplits()) == 0) {
				s.release(proof, nil)
			}
		}
	}, nil)
}

// Leftovers is what a node keeps for ranges of which it has no replica, or may be owed one.
type Leftovers struct {
	// Spans is by key space.
	Spans [2][]keys.Span
	// Logs names the ranges that have a log here. Which keys those have may be unknown.
	Logs []ranges.ID
}

// Leftovers says which ranges' descriptors Forget could use, besides those of replicas.
func (s *Store) Leftovers(done func(Leftovers)) {
	s.inbox.post(func() {
		var all Leftovers
		for _, m := range s.leftovers.remnants {
			space := m.State.Desc.Space
			all.Spans[space] = append(all.Spans[space], m.Span)
		}
		for _, r := range s.leftovers.undecided {
			desc := r.state.Desc
			all.Spans[desc.Space] = append(all.Spans[desc.Space], desc.Span)
		}
		for key := range s.leftovers.logs {
			all.Logs = append(all.Logs, key.Range)
		}
		slices.Sort(all.Logs)
		done(all)
	}, func() { done(Leftovers{}) })
}

// durable returns the last entry of a log that is no longer needed to rebuild the engine.
func (s *Store) durable(key raftlog.Key) uint64 {
	through := s.leftovers.logs[key]
	if r := s.replicas[key.Range]; r != nil && r.self == key.Replica {
		through = r.durable
	}
	for _, in := range s.snapshots.incoming {
		// A refill may be older than the replica, which then applies the rest of its log again.
		if in.accepted && in.State.Desc.ID == key.Range {
			through = min(through, in.State.Applied.Index)
		}
	}
	return through
}
