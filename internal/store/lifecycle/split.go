package lifecycle

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// ApplySplit follows the entry that has split right off r, and opens the new half.
func (s *Service) ApplySplit(r *replicas.Replica, right *replica.State) {
	left := r.State.Desc
	births := r.Births.With(right.Desc.ID)
	r.Births = births
	// If an old snapshot of its parent has brought this node to the split again, the right
	// half may have been here and gone, or have a log that no longer reaches back to it.
	key := raftlog.Key{Range: right.Desc.ID, Replica: r.Self}
	gone := r.Self <= s.Tombstones[key.Range] || s.logStart(key) > right.Applied.Index
	remnant := state.Remnant{State: *right, Span: right.Desc.Span}
	r.Enqueue(apply.Task{Run: func(w *state.Writer) {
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
	r.DescriptorChanged()
	if gone {
		s.Leftovers.Remnants = append(s.Leftovers.Remnants, remnant)
		return
	}
	born := s.adopt(*right, births)
	if born == nil {
		return
	}
	// It must not serve before its parent's writes have reached the engine.
	born.Cursor.Ticket = r.Cursor.Ticket
	born.NoteCopied(r.Progress().Copied)
	born.NoteSplitOff()
	s.passLeaving(r, born)
	if r.Damaged() {
		born.Upkeep.MarkDamaged()
	}
}

// commitSplits commits the log through each split whose right half is known to exist, and
// reports whether there was any.
//
// A node that has acknowledged a split is one of the three that are sure to have the right
// half's data, even if it never hears of the commit. That data is its parent's keys and log
// together. So it must apply the split before anything replaces or removes the parent.
func commitSplits(r *replicas.Replica, exists func(ranges.ID) bool) (some bool) {
	for _, split := range r.LoggedSplits() {
		if !exists(split.Right) {
			continue
		}
		if some = true; r.Leadership() != nil && r.Group.Committed().Index < split.At.Index {
			r.Resign() // A leader takes nobody's word for a commit.
		}
		r.Group.CommitThrough(split.At)
	}
	return some
}

// applySplits has the local replicas with any of desc's keys apply the logged splits that
// births proves. It reports false if one has yet to, because its log is not synced, or if
// one must first learn the fate of a split that births may have left out.
func (s *Service) applySplits(desc *ranges.Descriptor, births state.Births) bool {
	exists := func(id ranges.ID) bool { return id == desc.ID || slices.Contains(births, id) }
	commit := func() (some bool) {
		for _, e := range s.replicas.Overlapping(desc) {
			some = commitSplits(e.Replica, exists) || some
		}
		return some
	}
	s.loop.Host.Process()
	if commit() {
		if s.loop.Host.Process(); commit() {
			return false
		}
	}
	settled := true
	for _, e := range s.replicas.Overlapping(desc) {
		if births.HasGap() && desc.Generation > e.Desc.Generation && maySplitOutside(e.Replica, desc) {
			if settled = false; !slices.Contains(s.Leftovers.undecided, e.Replica) {
				s.Leftovers.undecided = append(s.Leftovers.undecided, e.Replica)
			}
		}
	}
	return settled
}

// maySplitOutside reports whether the log has a split of which desc may be a later left half,
// or a later part of the right one. Nothing that replaces the replica would then have its key.
func maySplitOutside(r *replicas.Replica, desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(r.LoggedSplits(), func(split replicas.LoggedSplit) bool {
		return r.State.Desc.Span.Contains(split.Key) && !desc.Span.Contains(split.Key)
	})
}

// voidSplits notes the logged splits that proof, which has some of the replica's keys, shows
// never to have happened. If one had, its right half would have had its key ever since.
func voidSplits(r *replicas.Replica, proof *ranges.Descriptor) {
	desc := r.State.Desc
	for _, split := range r.LoggedSplits() {
		if proof.Span.Contains(split.Key) && proof.Generation > desc.Generation &&
			proof.ID != split.Right && (proof.ID != desc.ID || proof.Removed(r.Self)) {
			r.Void = append(r.Void, split.Right)
		}
	}
}
