package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

func (r *localReplica) applySplit(right *replica.State) {
	s, left := r.store, r.state.Desc
	births := r.upkeep.births.With(right.Desc.ID)
	r.upkeep.births = births
	// If an old snapshot of its parent has brought this node to the split again, the right
	// half may have been here and gone, or have a log that no longer reaches back to it.
	key := raftlog.Key{Range: right.Desc.ID, Replica: r.self}
	gone := r.self <= s.tombstones[key.Range] || s.logStart(key) > right.Applied.Index
	remnant := state.Remnant{State: *right, Span: right.Desc.Span}
	r.enqueue(task{run: func(w *state.Writer) {
		w.SaveDescriptor(left)
		w.SaveBirths(left.ID, births)
		if gone {
			w.SaveRemnant(remnant)
			return
		}
		w.SaveDescriptor(right.Desc)
		w.SaveProgress(right)
		w.SaveBirths(right.Desc.ID, births)
	}})
	r.descriptorChanged()
	if gone {
		s.leftovers.remnants = append(s.leftovers.remnants, remnant)
		return
	}
	born := s.adopt(*right, births)
	if born == nil {
		return
	}
	// It must not serve before its parent's writes have reached the engine.
	born.ticket = r.ticket
	born.cause = causeSplit
	r.passLeaving(born)
	if r.damaged() {
		born.markDamaged()
	}
}

// loggedSplit is one that is in a replica's log, has not been applied, and may yet be.
type loggedSplit struct {
	at    replica.Position
	key   []byte
	right ranges.ID
}

func (r *localReplica) loggedSplits() (splits []loggedSplit) {
	r.group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.Split && !slices.Contains(r.upkeep.void, c.Right) {
			splits = append(splits, loggedSplit{e.Position, c.Data, c.Right})
		}
		return true
	})
	return splits
}

// commitSplits commits the log through each split whose right half is known to exist, and
// reports whether there was any.
//
// A node that has acknowledged a split is one of the three that are sure to have the right
// half's data, even if it never hears of the commit. That data is its parent's keys and log
// together. So it must apply the split before anything replaces or removes the parent.
func (r *localReplica) commitSplits(exists func(ranges.ID) bool) (some bool) {
	for _, split := range r.loggedSplits() {
		if !exists(split.right) {
			continue
		}
		if some = true; r.tenure != nil && r.group.Committed().Index < split.at.Index {
			r.resign() // A leader takes nobody's word for a commit.
		}
		r.group.CommitThrough(split.at)
	}
	return some
}

// applySplits has the local replicas with any of desc's keys apply the logged splits that
// births proves. It reports false if one has yet to, because its log is not synced, or if
// one must first learn the fate of a split that births may have left out.
func (s *Store) applySplits(desc *ranges.Descriptor, births state.Births) bool {
	exists := func(id ranges.ID) bool { return id == desc.ID || slices.Contains(births, id) }
	commit := func() (some bool) {
		for _, e := range s.index.current.overlapping(desc) {
			some = e.replica.commitSplits(exists) || some
		}
		return some
	}
	s.host.Process()
	if commit() {
		if s.host.Process(); commit() {
			return false
		}
	}
	settled := true
	for _, e := range s.index.current.overlapping(desc) {
		if births.HasGap() && desc.Generation > e.desc.Generation && e.replica.maySplitOutside(desc) {
			if settled = false; !slices.Contains(s.leftovers.undecided, e.replica) {
				s.leftovers.undecided = append(s.leftovers.undecided, e.replica)
			}
		}
	}
	return settled
}

// maySplitOutside reports whether the log has a split of which desc may be a later left half,
// or a later part of the right one. Nothing that replaces the replica would then have its key.
func (r *localReplica) maySplitOutside(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(r.loggedSplits(), func(split loggedSplit) bool {
		return r.state.Desc.Span.Contains(split.key) && !desc.Span.Contains(split.key)
	})
}

// voidSplits notes the logged splits that proof, which has some of the replica's keys, shows
// never to have happened. If one had, its right half would have had its key ever since.
func (r *localReplica) voidSplits(proof *ranges.Descriptor) {
	desc := r.state.Desc
	for _, split := range r.loggedSplits() {
		if proof.Span.Contains(split.key) && proof.Generation > desc.Generation &&
			proof.ID != split.right && (proof.ID != desc.ID || proof.Removed(r.self)) {
			r.upkeep.void = append(r.upkeep.void, split.right)
		}
	}
}
