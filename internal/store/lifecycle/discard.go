package lifecycle

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// doomed is what a snapshot, a removal or a new leader's append would destroy.
type doomed struct {
	copies []state.Remnant
	// tails has the replicas that would lose the writes which they have logged and not applied.
	tails []*replicas.Replica
}

// successor is the history that goes on in its place.
type successor struct {
	desc  *ranges.Descriptor
	trace tracer
}

// A tracer says whether a successor has all the writes of a local state.
type tracer func(held *replica.State) replica.Descent

// byOwnLog is the tracer of what the replica has applied itself, and byNothing that of a bare descriptor.
func byOwnLog(*replica.State) replica.Descent  { return replica.Descends }
func byNothing(*replica.State) replica.Descent { return replica.Unrecorded }

// discard is the only way in which a copy's keys or logged writes are deleted or overwritten. It calls
// destroy, at once, only if each of them is proved to live on in next, or is in a file.
//
// Otherwise it starts to save one, and later calls retry with the outcome. Anything may have
// changed by then, so retry must make its checks again.
func (s *Service) discard(old doomed, next successor, retry func(error), destroy func()) {
	for _, m := range old.copies {
		if why := s.reasonToKeep(&m, next); why != "" && !s.saver.has(&m) {
			s.saveCopy(m, why, retry)
			return
		}
	}
	for _, r := range old.tails {
		if r.State.Desc.System() || !s.mayFork(&r.State) {
			continue
		}
		if o := r.Outlook(); o.Writes > 0 && o.State.Applied != r.SavedTail && next.trace(&o.State) != replica.Descends {
			s.saveTail(r, o.State.Applied, retry)
			return
		}
	}
	destroy()
}

// reasonToKeep returns "" if next is proved to have every acknowledged write of m.
func (s *Service) reasonToKeep(m *state.Remnant, next successor) Reason {
	if s.epochLacks(next.desc, m) {
		return OfAnOlderEpoch
	}
	switch descent := next.trace(&m.State); {
	case descent == replica.Diverges:
		return OfAnotherHistory
	case descent == replica.Descends, m.State.Desc.System(): // As in Lacks, the system's own records do not count.
		return ""
	case !s.mayFork(&m.State):
		return "" // There is only one history.
	case descent == replica.TooOld:
		return OfAForgottenLease
	}
	return OfAnUntracedHistory
}
