package replicas

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// Route decides, on the loop, what becomes of a request.
func (s *Set) Route(q serve.Request) {
	if refused := s.Lifecycle.HeedCallersEpoch(&q); refused != nil {
		q.Done(refused)
		return
	}
	e, ok := s.Index.Current.Find(q.GetSpace(), q.Shape.Key, q.Shape.Before)
	if !ok {
		q.Done(serve.Refusal(api.Code_CODE_WRONG_RANGE, nil, fmt.Sprintf("node %d has no replica for key %q", s.Loop.Node, q.Shape.Key)))
		return
	}
	r := e.Replica
	g := r.Shared.Grant.Load()
	serving := g.Valid(s.Loop.Now) && q.Shape.In(g.Desc.Span)
	if serving && !q.Shape.Writes {
		s.readAgain(q)
		return
	}
	// The log decides a write, so it can follow the acquisition there and share its round
	// trip. From a leader that is cut off, that would only make its outcome unknown. A range
	// takes writes with no grant from then until the engine has the writes that it inherited.
	if p := r.Shared.Pipeline.Load(); p != nil && q.Shape.Writes && q.Shape.In(p.Desc.Span) &&
		(serving || g == nil && r.leadership.supportedThrough(s.Peers.Epoch)) {
		r.leadership.write(p, q)
		return
	}

	// The leader is the holder or soon will be, so a request waits best there.
	if leader, ok := r.parking.holderElsewhere(); ok {
		resp := serve.Refusal(api.Code_CODE_NOT_HOLDER, e.Desc, fmt.Sprintf("range %d is served by node %d: retry there", e.Desc.ID, leader.Node))
		resp.Error.Holder, resp.Error.Moving = uint32(leader.Node), serving
		q.Done(resp)
		return
	}
	r.parking.park(q)
}

// holderElsewhere returns the other replica at which a request waits best: the leader if it is
// heard, or else the one that is expected to lead next.
func (r *parking) holderElsewhere() (ranges.Replica, bool) {
	if leader, ok := r.LeaderElsewhere(); ok {
		return leader, true
	}
	next := r.Member(r.election.firstInLine)
	return next, r.hearsOther(next)
}

// LeaderElsewhere returns the leader, if it is another replica and is heard.
func (r *Replica) LeaderElsewhere() (ranges.Replica, bool) {
	leader := r.Leader()
	return leader, r.hearsOther(leader)
}

func (r *Replica) hearsOther(member ranges.Replica) bool {
	return member.ID != 0 && member.ID != r.Self && r.set.Peers.QuietOf(member.Node) < peer.RedirectQuiet
}
