package lifecycle

import (
	"cmp"
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Leftovers owns the keys and logs on this disk that no replica does.
//
// Keys go only when a snapshot replaces them, or when the range that now has them is proved
// to have removed this node. A log goes only when its own range is, or is proved not to exist. A proof is a descriptor
// that the range has committed, and says nothing of keys outside its span: after a split,
// each half decides for itself.
type Leftovers struct {
	// Remnants overlap neither each other nor any replica.
	Remnants []state.Remnant
	// logs has the last entry of each that can be truncated. They keep their terms and
	// votes for the snapshot that brings their replica back.
	logs map[raftlog.Key]uint64
	// undecided has the replicas that cannot be replaced or removed until the directory shows
	// what became of a split in their logs.
	undecided []*replicas.Replica
}

// Count first lets go of the replicas that are no longer undecided.
func (l *Leftovers) Count() int {
	l.undecided = slices.DeleteFunc(l.undecided, func(r *replicas.Replica) bool { return r.Closed || len(r.LoggedSplits()) == 0 })
	return len(l.Remnants) + len(l.logs) + len(l.undecided)
}

// logsOf returns a range's, in order.
func (l *Leftovers) logsOf(id ranges.ID) (found []raftlog.Key) {
	for key := range l.logs {
		if key.Range == id {
			found = append(found, key)
		}
	}
	slices.SortFunc(found, func(a, b raftlog.Key) int { return cmp.Compare(a.Replica, b.Replica) })
	return found
}

// RemnantOverlaps reports whether m has any of desc's keys.
func RemnantOverlaps(m *state.Remnant, desc *ranges.Descriptor) bool {
	return m.State.Desc.Space == desc.Space && m.Span.Overlaps(desc.Span)
}

// loadNotes does without those that are damaged. Keys that have lost their note stay on
// the disk until a snapshot replaces them.
func loadNotes(cfg *loop.Config) state.Notes {
	notes, err := cfg.Engine.LoadNotes()
	if err != nil {
		cfg.Logger.Error("some notes on splits are lost", "error", err)
	}
	return notes
}

// adoptLeftovers runs once, when every stored replica has been opened.
func (s *Service) adoptLeftovers(notes state.Notes) {
	s.Leftovers = Leftovers{Remnants: notes.Remnants, logs: make(map[raftlog.Key]uint64)}
	for _, key := range s.loop.Log.Keys() {
		switch r := s.replicas.Get(key.Range); {
		// A node gets a new replica only after its old one has left.
		case key.Replica <= s.Tombstones[key.Range], r != nil && r.Self > key.Replica:
			s.garbage = append(s.garbage, key)
		case r == nil:
			s.Leftovers.logs[key] = 0
		}
	}
	for _, e := range s.replicas.All() {
		births := notes.Births[e.Desc.ID]
		// Format 1 kept no births.
		if notes.Damaged || e.Replica.State.Format1 {
			births = births.WithGap()
			s.applier.Edit(e.Desc, func(w *state.Writer) { w.SaveBirths(e.Desc.ID, births) })
		}
		e.Replica.Births = births
		s.claimLeftovers(e.Replica)
	}
}

// retire closes a replica for good, and deletes nothing: its keys and log become leftovers.
func (s *Service) retire(r *replicas.Replica) {
	s.replicas.Close(r)
	desc := r.State.Desc
	s.keepRemnant(r.State)
	s.Leftovers.logs[r.Group.Key()] = r.Durable
	s.applier.Edit(desc, func(w *state.Writer) { w.DeleteReplica(desc.ID) })
}

// ApplyRemoval follows the entry that has made desc, in which r has no place.
func (s *Service) ApplyRemoval(r *replicas.Replica, desc *ranges.Descriptor) {
	s.retire(r)
	s.collectGarbage(desc)
}

// keepRemnant notes all the keys of a closed replica as a remnant. If a crash leaves both
// the replica and the note, the replica counts.
func (s *Service) keepRemnant(st replica.State) {
	remnant := state.Remnant{State: st, Span: st.Desc.Span}
	s.Leftovers.Remnants = append(s.Leftovers.Remnants, remnant)
	s.applier.Edit(st.Desc, func(w *state.Writer) { w.SaveRemnant(remnant) })
}

// adopt opens a replica that takes over any leftovers of its keys and log. It returns nil
// if it has had to stop the store.
func (s *Service) adopt(st replica.State, births state.Births) *replicas.Replica {
	r, err := s.replicas.Open(st)
	if err != nil {
		s.loop.Fail(err)
		return nil
	}
	r.Births = births
	s.claimLeftovers(r)
	return r
}

func (s *Service) claimLeftovers(r *replicas.Replica) {
	delete(s.Leftovers.logs, r.Group.Key())
	if len(r.LoggedMerges()) > 0 {
		s.noteMerging(r)
	}
	s.takeRemnants(r.State.Desc, func(*state.Remnant) bool { return true })
	// A commit index is not saved until the next entry, so after a crash the only sign that
	// a split was applied may be the log of its right half.
	if len(s.Leftovers.logs) > 0 {
		commitSplits(r, func(id ranges.ID) bool { return len(s.Leftovers.logsOf(id)) > 0 })
	}
}

// logStart returns the entry just before the first that a log has, or zero if there is no such log.
func (s *Service) logStart(key raftlog.Key) uint64 {
	_, leftover := s.Leftovers.logs[key]
	if r := s.replicas.Get(key.Range); !leftover && (r == nil || r.Self != key.Replica) {
		return 0
	}
	return s.loop.Log.Group(key).Base().Index
}

// takeRemnants cuts desc's keys out of the remnants that wanted accepts. It leaves the keys themselves.
func (s *Service) takeRemnants(desc *ranges.Descriptor, wanted func(*state.Remnant) bool) {
	var gone, made []state.Remnant
	s.Leftovers.Remnants = slices.DeleteFunc(s.Leftovers.Remnants, func(m state.Remnant) bool {
		if !RemnantOverlaps(&m, desc) || !wanted(&m) {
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
	s.Leftovers.Remnants = append(s.Leftovers.Remnants, made...)
	for _, m := range gone {
		// A range keeps its first key, and an ancestor that still has it is of an earlier generation. So this one
		// has been merged away, or was split off only in an older epoch, or only in a fenced replica's log, and no proof will ever name it.
		was := m.State.Desc
		later := desc.RecoveryEpoch() > was.RecoveryEpoch() || desc.Generation >= was.Generation && !stopped(&m)
		if was.ID != desc.ID && later && desc.Span.Contains(was.Span.Start) {
			s.collectLogs(desc, s.Leftovers.logsOf(was.ID))
		}
	}
	s.applier.Edit(desc, func(w *state.Writer) {
		for _, m := range gone {
			w.DeleteRemnant(m)
		}
		for _, m := range made {
			w.SaveRemnant(m)
		}
	})
}

// release deletes whatever proof shows to have been removed. births are those of proof's range.
func (s *Service) release(proof *ranges.Descriptor, births state.Births) {
	if !s.applySplits(proof, births) {
		return // Whoever gave the proof will give it again.
	}
	if r := s.replicas.Get(proof.ID); r != nil && proof.Removed(r.Self) {
		s.retire(r)
	}
	for _, e := range s.absorbed(proof) {
		s.dissolve(e.Replica, proof)
	}
	s.collectGarbage(proof)
}

// ifStillAdmitted returns a retry for discard. After a failure, the directory gives the proof again.
func (s *Service) ifStillAdmitted(proof *ranges.Descriptor, again func()) func(error) {
	return func(err error) {
		if err == nil && s.admit(proof, nil) == nil && !s.stopRemoved(proof) {
			again()
		}
	}
}

// collectGarbage deletes the leftovers that proof shows to have been removed. It is the only way
// that keys are deleted without being replaced.
func (s *Service) collectGarbage(proof *ranges.Descriptor) {
	if s.InstallingOver(proof) || s.awaitsOverride(proof) || s.keepLaterWrites(proof) {
		return
	}
	removed := func(m *state.Remnant) bool {
		if _, member := proof.On(s.loop.Node); member && stopped(m) {
			return false // The range has not removed this node, and will send it a snapshot.
		} else if !ranges.Related(proof, m.State.Desc) {
			return proof.Generation > m.State.Desc.Generation && !member
		}
		// Both halves of a split inherit the parent's replica IDs.
		self, _ := m.State.Desc.On(s.loop.Node)
		return proof.Generation > m.State.Desc.Generation && proof.Removed(self.ID)
	}
	var old []state.Remnant
	for _, m := range s.Leftovers.Remnants {
		if RemnantOverlaps(&m, proof) && removed(&m) {
			old = append(old, m)
		}
	}
	s.discard(old, proof, s.ifStillAdmitted(proof, func() { s.collectGarbage(proof) }), func() {
		var spans []keys.Span
		for _, m := range old {
			inside, _ := m.Span.Cut(proof.Span)
			spans = append(spans, inside)
		}
		logs := slices.DeleteFunc(s.Leftovers.logsOf(proof.ID), func(key raftlog.Key) bool { return !proof.Removed(key.Replica) })
		if len(logs) > 0 && !s.Owns(proof) {
			// A replica whose descriptor was lost to damage has left its keys with no note.
			spans = append(spans, proof.Span)
		}
		// The keys go before their note, so that a crash leaves none without an owner.
		for _, span := range spans {
			s.applier.Edit(proof, func(w *state.Writer) { w.Clear(proof.Space, span) })
		}
		s.takeRemnants(proof, removed)
		s.collectLogs(proof, logs)
	})
}

func (s *Service) collectLogs(proof *ranges.Descriptor, logs []raftlog.Key) {
	for _, key := range logs {
		// The tombstone keeps a late snapshot from bringing the replica back without its votes.
		through := max(key.Replica, s.Tombstones[key.Range])
		s.Tombstones[key.Range] = through
		s.applier.Edit(proof, func(w *state.Writer) { w.SaveTombstone(key.Range, through) })
		delete(s.Leftovers.logs, key)
		s.garbage = append(s.garbage, key)
	}
}

// Owns reports whether a replica or a remnant has any of desc's keys.
func (s *Service) Owns(desc *ranges.Descriptor) bool {
	return len(s.replicas.Overlapping(desc)) > 0 ||
		slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool { return RemnantOverlaps(&m, desc) })
}

// TellRemoved gives a replica that has left the range the proof of that.
func (s *Service) TellRemoved(r *replicas.Replica, gone ranges.Replica) {
	s.sendProof(r, gone, r.State.Desc)
}

func (s *Service) sendProof(r *replicas.Replica, to ranges.Replica, proof *ranges.Descriptor) {
	body := r.Births.Append(wire.AppendBytes(nil, replica.EncodeDescriptor(proof)))
	r.Correspondent(to).Send(peer.RemovedTopic, 0, wire.AppendBool(body, false)) // Release 0.4 expects a flag, which it ignores.
}

// HearRemoved takes a peer's proof that a range has removed its replica on this node, or has been merged away.
func (s *Service) HearRemoved(a *peer.OutOfBand) {
	proof, err := replica.DecodeDescriptor(a.Body.Bytes())
	births := state.ReadBirths(&a.Body)
	a.Body.Rest() // Release 0.4 goes on with a flag and a list of nodes.
	if err != nil || proof.ID != a.Sender.Envelope.Range && proof.Merged == 0 {
		a.Body.Fail()
	}
	if err == nil && proof.ID != a.Sender.Envelope.Range {
		births = births.WithGap() // They are those of only one of the ranges that have been merged.
	}
	if !a.Malformed() && s.admit(proof, births) == nil && !s.stopRemoved(proof) {
		s.release(proof, births)
	}
}

// Forget deletes the replicas and leftovers that proofs show to have been removed. Each
// must be a descriptor that its range has had. A replica that was away may have nobody
// left to tell it so. One with a split in its log stays until proofs settle that split's
// fate, so the caller should give a descriptor for each of the replica's keys.
func (s *Service) Forget(proofs ...*ranges.Descriptor) {
	s.loop.Post(func() {
		if !s.peers.Self.Vetted {
			return
		}
		proofs = slices.DeleteFunc(slices.Clone(proofs), func(proof *ranges.Descriptor) bool { return s.admit(proof, nil) != nil })
		for _, proof := range proofs {
			s.applySplits(proof, nil)
			for _, e := range s.replicas.Overlapping(proof) {
				voidSplits(e.Replica, proof)
			}
		}
		for _, proof := range proofs {
			undecided := func(e replicas.Entry) bool { return len(e.Replica.LoggedSplits()) > 0 }
			if r := s.replicas.Get(proof.ID); !s.stopRemoved(proof) && (r == nil || len(r.LoggedSplits()) == 0) && !slices.ContainsFunc(s.absorbed(proof), undecided) {
				s.release(proof, nil)
			}
		}
	}, nil)
}

// ListLeftovers says which ranges' descriptors Forget could use, besides those of replicas.
func (s *Service) ListLeftovers(done func(stats.Leftovers)) {
	s.loop.Post(func() {
		var all stats.Leftovers
		for _, m := range s.Leftovers.Remnants {
			space := m.State.Desc.Space
			all.Spans[space] = append(all.Spans[space], m.Span)
		}
		for _, r := range s.Leftovers.undecided {
			desc := r.State.Desc
			all.Spans[desc.Space] = append(all.Spans[desc.Space], desc.Span)
		}
		for key := range s.Leftovers.logs {
			all.Logs = append(all.Logs, key.Range)
		}
		slices.Sort(all.Logs)
		done(all)
	}, func() { done(stats.Leftovers{}) })
}

// Durable returns the last entry of a log that is no longer needed to rebuild the engine.
func (s *Service) Durable(key raftlog.Key) uint64 {
	through := s.Leftovers.logs[key]
	if r := s.replicas.Get(key.Range); r != nil && r.Self == key.Replica {
		through = r.Durable
	}
	for _, in := range s.incoming {
		// A refill may be older than the replica, which then applies the rest of its log again.
		if in.accepted && in.State.Desc.ID == key.Range {
			through = min(through, in.State.Applied.Index)
		}
	}
	return through
}

// SaveRemovals saves again, from memory, every record of a replica that has left.
func (s *Service) SaveRemovals() {
	tombstones := maps.Clone(s.Tombstones)
	gone := slices.Collect(maps.Keys(tombstones))
	for key := range s.Leftovers.logs {
		gone = append(gone, key.Range)
	}
	gone = slices.DeleteFunc(gone, func(id ranges.ID) bool { return s.replicas.Get(id) != nil })
	// The system space's tasks go first, so no later change to any of these ranges overtakes this.
	s.applier.Edit(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, func(w *state.Writer) {
		for id, through := range tombstones {
			w.SaveTombstone(id, through)
		}
		for _, id := range gone {
			w.DeleteReplica(id) // A lost deletion may have uncovered it.
		}
	})
	s.saveGCCount()
}
