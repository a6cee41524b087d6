package lifecycle

import (
	"bytes"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A range has two histories in one recovery epoch only if a voter went back in time unnoticed, as when
// a machine's memory is restored with its disk, and then formed a majority with replicas that had
// missed the same writes. A migrated directory may also bring such a fork from an earlier release.
//
// Nothing here chooses between the two. A replica whose log the other history contradicts saves its
// keys in a file and stops, and takes no snapshot until an operator has overridden the range.

// Forked stops the replica if m is of another history, and reports whether m must be ignored.
func (s *Service) Forked(r *replicas.Replica, m *consensus.Message) bool {
	held := r.State.Lease
	// Only a term's leader acquires in it, so this is a second leader of that term.
	rival := (m.Kind == consensus.Append || m.Kind == consensus.Ping) && m.Term == held.Term && m.From != held.Holder.Replica &&
		m.Term >= r.Group.Standing().Term
	if rival || r.Group.Contradicts(m, 0) || bringsForeignEntries(r, m) {
		s.StopForked(r)
	}
	return s.leaving(r) || s.resistsOverride(r, m)
}

// bringsForeignEntries reports whether m would extend the log with entries that another holder
// proposed in the term of its last lease, or with the acquisition that followed them. They must never
// get into it: they would be applied over this history's keys, which are about to be kept, or
// overwrite acknowledged writes whose commit is not known here.
func bringsForeignEntries(r *replicas.Replica, m *consensus.Message) (foreign bool) {
	var held *lease.Lease
	r.Group.Inherited(m, func(term uint64, data []byte) bool {
		if held == nil {
			held = new(r.Outlook().Final.Lease)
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

// CheckSuccession looks at the lease that a new holder saw.
func (s *Service) CheckSuccession(r *replicas.Replica, seen, held lease.Lease) {
	if rivals(seen, held) {
		s.StopForked(r)
	}
}

// checkForks stops each local replica that the snapshot shows to be of another history, and
// says why the snapshot must be refused if any has stopped.
func (in *Incoming) checkForks() error {
	s, desc := in.service, in.State.Desc
	forked := s.awaitsOverride(desc)
	for _, e := range s.replicas.Overlapping(desc) {
		if desc.Absorbs(e.Desc) {
			continue // Its replicas and its log have other numbers, and it may well go on leading.
		}
		// Splits raise terms, so another history's parent looks like one that is behind. Only its followers can tell a leader which it is.
		r := e.Replica
		goesOn := e.Desc.ID != desc.ID && e.Desc.Generation < desc.Generation && r.Group.Leading() && r.HearsQuorum()
		// A recovery's own copy is never accepted, and replaces what the operator has chosen to.
		// A leader accepts no half, and must stop all the same, since a later half would not show the conflict.
		if (in.accepted || goesOn) && in.conflictsWith(r) {
			s.StopForked(r)
			forked = true
		} else if goesOn {
			return fmt.Errorf("range %d has gone on here without the split that made range %d", e.Desc.ID, desc.ID)
		}
	}
	if forked {
		return fmt.Errorf("range %d has another history on node %d, which waits for 'leasekeeper recover'", desc.ID, s.loop.Node)
	}
	return nil
}

// conflictsWith reports whether the snapshot cannot follow from a replica whose generation is no higher.
func (in *Incoming) conflictsWith(r *replicas.Replica) bool {
	ours, theirs, born := r.State.Desc, in.State.Desc, in.State.Born
	switch {
	case ranges.Diverged(ours, theirs):
		return true
	case theirs.Merged <= ours.Generation && (theirs.Merged != ours.Merged || !ours.Span.Covers(theirs.Span)):
		return true // Only a merge gives a range more keys, and there has been none since.
	case ours.ID == theirs.ID:
		return rivals(in.State.Lease, r.State.Lease)
	case !ranges.Related(ours, theirs):
		return false
	}
	// The snapshot is of a half of the replica's range. One history does not split twice at a key, or go past a split without it.
	return born.Term != 0 && (ours.Generation == theirs.Generation || !r.State.Applied.Before(born) || bytes.Equal(ours.Span.Start, theirs.Span.Start))
}

// stopRemoved stops the replicas that proof would remove, if it is of another
// history, and reports whether there are any. No append or snapshot would ever show that conflict.
func (s *Service) stopRemoved(proof *ranges.Descriptor) (some bool) {
	for _, e := range s.replicas.Overlapping(proof) {
		// Unless it has been merged away, one that a later range covers was split off in another history.
		meant := e.Desc.ID == proof.ID || proof.Generation > e.Desc.Generation && proof.Span.Covers(e.Desc.Span)
		if r := e.Replica; meant && proof.Removed(r.Self) && ranges.Diverged(proof, e.Desc) {
			s.StopForked(r)
			some = true
		}
	}
	return some
}

// StopForked takes effect in a later turn, since the caller may be in the middle of applying entries.
func (s *Service) StopForked(r *replicas.Replica) {
	if s.leaving(r) {
		return
	}
	s.startLeaving(r, s.StopForked)
	s.loop.Post(func() { s.saveForked(r) }, nil)
}

// saveForked closes a replica that is leaving, and saves its keys.
func (s *Service) saveForked(r *replicas.Replica) {
	s.afterWholeLog(r, func() {
		desc := r.State.Desc
		s.noteStop(r)
		s.replicas.Close(r)
		s.Installs = append(s.Installs, desc)
		whole := Keep{Remnant: state.Remnant{State: r.State, Span: desc.Span}, Why: OfAnotherHistory}
		s.enqueueSave(&saveJob{copy: whole, saved: func() { s.disown(r) }})
	})
}

func (s *Service) leaving(r *replicas.Replica) bool { return s.leavers[r] != nil }

func (s *Service) startLeaving(r *replicas.Replica, by func(*replicas.Replica)) { s.leavers[r] = by }

// passLeaving follows a split. A replica that is leaving applies splits that may never have
// committed, so their halves must leave too, before they take any part.
func (s *Service) passLeaving(r *replicas.Replica, half *replicas.Replica) {
	if leave := s.leavers[r]; leave != nil {
		leave(half)
	}
}

// afterWholeLog has a replica that is leaving give up its lease and apply every write in its log.
// It then calls then, at once if the log is synced, unless the replica has been closed meanwhile.
func (s *Service) afterWholeLog(r *replicas.Replica, then func()) {
	if !r.Closed && r.Leadership() != nil {
		r.Resign()
	}
	if !r.Closed && !r.ApplyLog() && !r.Closed {
		s.loop.Host.WhenSynced(func() { s.loop.Post(func() { s.afterWholeLog(r, then) }, nil) })
		return
	}
	delete(s.leavers, r)
	if !r.Closed {
		r.Enqueue(apply.Task{})
		then()
	}
}

// disown turns a closed replica, whose keys have been saved, into a stopped remnant. It empties
// the log before the replica goes from the engine. A crash in between leaves its old keys, and
// resumeStops stops them again.
func (s *Service) disown(r *replicas.Replica) {
	desc := r.State.Desc
	s.loop.Host.Disown(r.Group.Key())
	s.loop.Host.WhenSynced(func() {
		left := r.State
		left.Desc = new(*desc)
		left.Desc.Replicas = nil
		left.Roll.Strict = true // Release 0.4 would otherwise doubt every snapshot that this node sends.
		s.keepRemnant(left)
		s.applier.Edit(desc, func(w *state.Writer) { w.DeleteReplica(desc.ID) })
		s.Leftovers.logs[r.Group.Key()] = 0
		s.Installs = slices.DeleteFunc(s.Installs, func(d *ranges.Descriptor) bool { return d == desc })
		s.applier.AfterAll(func() { s.loop.Work(loop.ChoreLane, s.loop.Engine.Flush, func() {}) })
	})
}

// stopped reports whether a remnant is of a replica that met another history. Its descriptor has
// no members, since it is not known which history's those would be.
func stopped(m *state.Remnant) bool { return len(m.State.Desc.Replicas) == 0 }

// awaitsOverride reports whether some of desc's keys have stopped here, and desc is from before any override of that.
func (s *Service) awaitsOverride(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool {
		return stopped(&m) && RemnantOverlaps(&m, desc) && !desc.Overrides(m.State.Desc)
	})
}

// Choose takes an operator's word that, of the histories of its keys, the one with the given
// descriptor is to go on. Local replicas of any other stop. If holder is set, this node must
// hold the range, and overrides it so that its stopped replicas can be replaced.
func (s *Service) Choose(chosen *ranges.Descriptor, holder bool, done func(error)) {
	if !holder {
		s.loop.Post(func() {
			for _, e := range s.replicas.Overlapping(chosen) {
				if ranges.Apart(chosen, e.Desc) && !e.Desc.Overrides(chosen) {
					s.StopForked(e.Replica)
				}
			}
			done(nil)
		}, func() { done(loop.ErrStopped) })
		return
	}
	s.replicas.AsHolder(chosen.ID, done, func(r *replicas.Replica) error {
		if r.State.Desc.Generation != chosen.Generation {
			return fmt.Errorf("%w: the range has changed since it was chosen", ranges.ErrBadChange)
		}
		r.Leadership().ProposeEpoch(true, done)
		return nil
	})
}
