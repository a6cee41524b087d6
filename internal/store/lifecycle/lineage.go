package lifecycle

import (
	"cmp"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// ApplyAcquisition follows the entry that has ended the lease of last, which was the replica's state.
// Only a range that could ever fork pays for a lineage. It keeps that for good, since the other history may return at any time.
func (s *Service) ApplyAcquisition(r *replicas.Replica, last replica.State) {
	if r.Lineage.Empty() && !s.mayFork(&last) {
		return
	}
	r.Lineage = r.Lineage.With(&last)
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
		return replica.Unrecorded // Lacks compares the copies of different epochs.
	case ours.Generation == theirs.Generation && held.Applied.Index > remote.State.Applied.Index:
		// A refill may be older than the replica, which then applies the rest of its log again.
		return lineage.Trace(held, &remote.State)
	}
	return remote.Lineage.Trace(&remote.State, held)
}

// trace is descent, and also knows the copy that a recovery was made from.
func (s *Service) trace(remote *state.Header, held *replica.State, lineage replica.Lineage) replica.Descent {
	// A recovery renumbers the leases and entries, and keeps the size and the time of the last write.
	if remote.State.Desc.Overrides(held.Desc) && held.LastWrite != 0 && held.LastWrite == remote.State.LastWrite && held.Size == remote.State.Size {
		return replica.Descends
	}
	return s.descent(remote, held, lineage)
}

// trace is the snapshot's tracer.
func (in *Incoming) trace(held *replica.State) replica.Descent {
	if !in.accepted && !in.FromOldFiles {
		return replica.Descends // A salvage or a recovery has made it from the very copy that it replaces.
	}
	var lineage replica.Lineage
	if r := in.service.replicas.Get(held.Desc.ID); r != nil {
		lineage = r.Lineage
	}
	return in.service.trace(&in.Header, held, lineage)
}

// tracerOfNotice returns that of a peer's notice of a removal, which has remote in it.
func (s *Service) tracerOfNotice(a *peer.OutOfBand, remote *state.Header) tracer {
	sender := lease.Holder{Replica: a.From()}
	if l := s.peers.Links.Find(a.Sender.Node); l != nil {
		sender.Process = l.Latest.Process
	}
	term := a.Sender.Envelope.Term
	return func(held *replica.State) replica.Descent {
		switch {
		// One process that leads one term writes only one log. So an ordinary move needs no lineage, which 0.2 does not send.
		case held.Desc.ID == remote.State.Desc.ID && held.Lease.Holder == sender && held.Lease.Term == term:
			return replica.Descends
		case remote.Lineage.Empty():
			return replica.Unrecorded
		}
		return s.trace(remote, held, replica.Lineage{})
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
