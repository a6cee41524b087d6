package lifecycle

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// mayFork reports whether a disk that had gone back in time could count in the range.
func (s *Service) mayFork(st *replica.State) bool {
	return s.someDiskIsTrusted() || st.Roll.TrustsAny(st.Desc)
}

// ApplyAcquisition follows the entry that has ended the lease of last, which was the replica's state.
// Only a range that may fork pays for a lineage.
func (s *Service) ApplyAcquisition(r *replicas.Replica, last replica.State) {
	switch {
	case s.mayFork(&last):
		r.Lineage = r.Lineage.With(&last)
	case r.Lineage.Empty():
		return
	default:
		r.Lineage = replica.Lineage{}
	}
	id, births, lineage := last.Desc.ID, r.Births, r.Lineage
	r.Enqueue(apply.Task{Run: func(w *state.Writer) { w.SaveAncestry(id, births, lineage) }})
}

// descent compares another node's replica with a local copy of some of its keys, which has the given lineage.
func (s *Service) descent(remote *state.Header, held *replica.State, lineage replica.Lineage) replica.Descent {
	ours, theirs := held.Desc, remote.State.Desc
	switch {
	case remote.Lineage.Empty() && !s.mayFork(held):
		return replica.Descends // There is only one history.
	case ours.RecoveryEpoch() != theirs.RecoveryEpoch():
		return replica.Unrecorded // keepLaterWrites compares the copies of different epochs.
	case ours.Generation == theirs.Generation && held.Applied.Index > remote.State.Applied.Index:
		// A refill may be older than the replica, which then applies the rest of its log again.
		return lineage.Trace(held, &remote.State)
	}
	return remote.Lineage.Trace(&remote.State, held)
}

// reasonToKeep says why a local copy must be saved before the snapshot replaces it, or returns "".
func (in *Incoming) reasonToKeep(m *state.Remnant, lineage replica.Lineage) string {
	switch descent := in.service.descent(&in.Header, &m.State, lineage); {
	case in.service.kept.has(m):
	case descent == replica.Diverges:
		return OfAnotherHistory
	case descent == replica.TooOld && !m.State.Desc.System(): // As in Lacks, the system's own records do not count.
		return ofAnUnknownHistory
	}
	return ""
}

// keepUntraced starts to save each local copy whose writes the snapshot may lack, and reports whether
// there is any. A replica that is too old to trace is most likely only behind, so it does not stop.
func (in *Incoming) keepUntraced() (some bool) {
	s, desc := in.service, in.State.Desc
	for _, e := range s.replicas.Overlapping(desc) {
		whole := state.Remnant{State: e.Replica.State, Span: e.Desc.Span}
		if why := in.reasonToKeep(&whole, e.Replica.Lineage); why != "" {
			e.Replica.Cursor.ApplyDeferred()
			s.saveRemnant(whole, why)
			some = true
		}
	}
	for _, m := range s.Leftovers.Remnants {
		if !RemnantOverlaps(&m, desc) {
			continue
		}
		if why := in.reasonToKeep(&m, replica.Lineage{}); why != "" {
			s.saveRemnant(m, why)
			some = true
		}
	}
	return some
}

// traces reports whether remote's history is known to have every write of held, which has the given lineage.
func (s *Service) traces(remote *state.Header, held *replica.State, lineage replica.Lineage) bool {
	// A recovery renumbers the leases and entries, and keeps the size and the time of the last write.
	recoveredFrom := remote.State.Desc.Overrides(held.Desc) && held.LastWrite != 0 &&
		held.LastWrite == remote.State.LastWrite && held.Size == remote.State.Size
	return recoveredFrom || s.descent(remote, held, lineage) == replica.Descends
}

// traces is the snapshot's tracer.
func (in *Incoming) traces(held *replica.State) bool {
	var lineage replica.Lineage
	if r := in.service.replicas.Get(held.Desc.ID); r != nil {
		lineage = r.Lineage
	}
	return in.service.traces(&in.Header, held, lineage)
}

// awaitUntraced reports whether some local copy must be saved first. If so, it starts the install again afterwards.
func (in *Incoming) awaitUntraced() bool {
	s, desc := in.service, in.State.Desc
	copies := slices.DeleteFunc(slices.Clone(s.Leftovers.Remnants), func(m state.Remnant) bool { return !RemnantOverlaps(&m, desc) })
	for _, e := range s.replicas.Overlapping(desc) {
		copies = append(copies, state.Remnant{State: e.Replica.State, Span: e.Desc.Span})
	}
	i := slices.IndexFunc(copies, func(m state.Remnant) bool { return s.mustSaveUntraced(&m, in.traces) })
	if i < 0 {
		return false
	}
	if r := s.replicas.Get(copies[i].State.Desc.ID); r != nil {
		r.Cursor.ApplyDeferred()
	}
	s.saveUntraced(copies[i], func(err error) {
		if err != nil {
			in.Finish(err)
			return
		}
		in.StartInstall()
	})
	return true
}

// tracerOfNotice returns that of a peer's notice of a removal, which has remote in it.
func (s *Service) tracerOfNotice(a *peer.OutOfBand, remote *state.Header) tracer {
	sender := lease.Holder{Replica: a.From()}
	if l := s.peers.Links.Find(a.Sender.Node); l != nil {
		sender.Process = l.Latest.Process
	}
	term := a.Sender.Envelope.Term
	return func(held *replica.State) bool {
		// One process that leads one term writes only one log. So an ordinary move needs no lineage, which 0.2 does not send.
		ownHolder := held.Desc.ID == remote.State.Desc.ID && held.Lease.Holder == sender && held.Lease.Term == term
		return ownHolder || !remote.Lineage.Empty() && s.traces(remote, held, replica.Lineage{})
	}
}

// encodeHistory returns what a removed replica needs to tell whether r is of its own history, or nil if r keeps no lineage.
func encodeHistory(r *replicas.Replica) []byte {
	if r.Lineage.Empty() {
		return nil
	}
	return r.Lineage.Append(wire.AppendBytes(nil, r.State.AppendProgress(nil)))
}

// decodeHistory is the inverse of encodeHistory, for a replica with the given descriptor.
func decodeHistory(desc *ranges.Descriptor, r *wire.Reader) (state.Header, error) {
	remote := state.Header{State: replica.State{Desc: desc}}
	if !r.More() {
		return remote, nil
	}
	err := remote.State.DecodeProgress(r.Bytes())
	remote.Lineage = replica.ReadLineage(r)
	return remote, cmp.Or(err, r.Err())
}

// stopDiverged stops the replica that remote has removed, if they are of two histories, and reports whether they are.
func (s *Service) stopDiverged(remote *state.Header) bool {
	proof := remote.State.Desc
	r := s.replicas.Get(proof.ID)
	diverged := r != nil && !remote.Lineage.Empty() && proof.Removed(r.Self) && proof.Generation > r.State.Desc.Generation &&
		s.descent(remote, &r.State, r.Lineage) == replica.Diverges
	if diverged {
		s.StopForked(r)
	}
	return diverged
}
