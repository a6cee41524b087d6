package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// AnyRange implements peer.Replicas.
func (s *Set) AnyRange(test func(*ranges.Descriptor) bool) bool {
	return slices.ContainsFunc(s.Index.all(), func(e Entry) bool { return test(e.Desc) })
}

// Region implements peer.Replicas.
func (s *Set) Region() string {
	if len(s.Index.Current) == 0 {
		return ""
	}
	r := s.Index.Current[0].Replica
	return r.Member(r.Self).Region
}

// Vetted implements peer.Replicas.
func (s *Set) Vetted() {
	for _, e := range s.Index.Current {
		// Most ranges have a leader, which pings us as soon as it hears a heartbeat.
		e.Replica.election.HoldBack()
	}
}

// hear has the keeper look again, if a change could alter its last decision.
func (r *keeping) hear(changes []peer.Change) {
	for _, c := range changes {
		member, shared := r.State.Desc.On(c.Node)
		switch {
		case !shared && r.stranger.Node != c.Node:
		case r.Holding() && !r.set.Peers.Reaches(c.Node) && !c.Returned && r.Serving() && r.HearsQuorum():
			// It can do without that peer, and the peer's own ranges are waiting for this turn to end.
		case r.leadership != nil:
			r.remind()
			if shared && c.Returned {
				r.leadership.Followers.repair(member.ID)
			}
		case !c.Turned || r.awaitsCampaign():
		case r.reason != keeper.Following || r.Leader().Node == c.Node:
			r.election.forgetCandidate(c.Node)
			r.fetching.forgetLevels()
			r.Poke()
		}
	}
}

// PeerRestarted makes followers forget leaders that a new process knows nothing of.
func (s *Set) PeerRestarted(node ranges.NodeID) {
	for _, e := range s.Index.Current {
		if e.Replica.Leader().Node == node {
			e.Replica.Group.ForgetLeader()
		}
		if _, shared := e.Desc.On(node); shared {
			e.Replica.fetching.forgetLevels()
		}
	}
}

// ClaimChanged implements peer.Replicas.
func (s *Set) ClaimChanged(node ranges.NodeID, succeeded bool) {
	for _, e := range s.Index.Current {
		if member, shared := e.Desc.On(node); shared {
			if succeeded {
				e.Replica.takeover.Inquiry.Forget(member.ID)
			}
			e.Replica.proving.reweigh()
		}
	}
}

// Settled implements peer.Replicas.
func (s *Set) Settled(q support.Question) {
	if r := s.Get(q.Range); r != nil {
		r.takeover.answer(q, s.Loop.Now.Mono, support.Date{})
	}
}

// Excepted implements peer.Replicas.
func (s *Set) Excepted(node ranges.NodeID, id ranges.ID, term uint64) {
	if r := s.Get(id); r != nil {
		r.takeover.hearName(node, term)
	}
}

// StreakChanged implements peer.Replicas.
func (s *Set) StreakChanged() {
	s.schedule.streakAt = s.Loop.Now.Mono
	for r := range s.rows.LedBy(s.Loop.Node) {
		if r.Holding() {
			r.keeping.remind()
		}
	}
}

// PieceSent implements peer.Replicas.
func (s *Set) PieceSent(id ranges.ID) {
	if r := s.Get(id); r != nil && r.leadership != nil {
		r.keeping.pieceAt = s.Loop.Now.Mono
	}
}

// PieceReceived implements peer.Replicas.
func (s *Set) PieceReceived(id ranges.ID, from ranges.NodeID) {
	if r := s.Get(id); r != nil && r.Leader().Node == from {
		r.keeping.pieceAt = s.Loop.Now.Mono
	}
}

// carriedUntil returns how long the range does not count as stuck, because its renewals wait
// behind a multipart message that is moving. A new leader would only begin to send it again. The lease
// itself still runs out, so this has no bearing on who may serve.
func (r *keeping) carriedUntil() clock.Mono {
	if r.pieceAt == 0 {
		return 0
	}
	return r.pieceAt.Add(keeper.TimingOf(r.State.Desc).Lease)
}
