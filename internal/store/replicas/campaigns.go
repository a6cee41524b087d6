package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// A failed node's ranges campaign without waiting for answers, since there are only as many as it had leases. Other
// campaigns can come from every replica of every node, as in a cold start. Those go through a window, so a node starts
// them only as fast as its peers answer, and the queue that they make is short however slow the machines are.
//
// The window narrows with each campaign that finds another leader, and widens with any other. So
// a node that has been away starts few, and one in a cluster that has no leaders doubles them in each round.
const leastCampaigns, firstCampaigns, mostCampaigns = 4, 16, 128

// failoversPerTurn lets the busiest ranges' requests for votes leave, and be answered, while the others are still starting.
const failoversPerTurn = 128

// campaignWindow has the campaigns that are under way.
type campaignWindow struct {
	places   int
	underWay []campaignPlace
	// failovers counts the campaigns for failed leaders in this turn.
	failovers int
}

// campaignPlace is taken until its replica knows a leader, or its voters have had time to answer.
type campaignPlace struct {
	replica *Replica
	until   clock.Mono
}

func (w *campaignWindow) room() int { return max(w.places-len(w.underWay), 0) }

// ended sizes the window by the outcome of self's campaign. leader is zero if it has yet to find one.
func (w *campaignWindow) ended(self, leader ranges.ReplicaID) {
	if leader == 0 || leader == self {
		w.places = min(w.places+1, mostCampaigns)
	} else {
		w.places = max(w.places-1, leastCampaigns)
	}
}

// releaseCampaigns frees the places of those that have ended, and has the keeper look at as many of those that wait.
func (s *Set) releaseCampaigns() {
	w := &s.campaigns
	w.failovers = 0
	s.refused.release(failoverCampaigns, failoversPerTurn)
	w.underWay = slices.DeleteFunc(w.underWay, func(p campaignPlace) bool {
		leader := p.replica.Group.Standing().Leader
		over := leader != 0 || s.Loop.Now.Mono >= p.until
		if over {
			w.ended(p.replica.Self, leader)
		}
		return over
	})
	released := s.refused.release(awaitedCampaigns, w.room())
	if released += s.refused.release(otherCampaigns, w.room()-released); released+len(w.underWay) == 0 {
		w.places = firstCampaigns
	}
}

// campaignsDue returns when to release more, if no answer or tick comes first.
func (s *Set) campaignsDue() clock.Mono {
	if len(s.refused[failoverCampaigns]) > 0 {
		return s.Loop.Now.Mono.Add(loop.MinRound)
	}
	return clock.Never
}

// admitCampaign reports whether the replica may campaign now. If not, it has joined a queue.
func (r *Election) admitCampaign(d keeper.Decision, awaited bool) bool {
	s, w, now := r.set, &r.set.campaigns, r.set.Loop.Now.Mono
	leader, q := s.Peers.Link(r.Leader().Node), otherCampaigns
	switch {
	case r.State.Desc.System(), len(r.parking.parked) > 0:
		return true
	case d.Reason == keeper.LeaderSilent && leader != nil && now.Sub(leader.Heard()) < 2*health.Silence:
		if w.failovers++; w.failovers <= failoversPerTurn {
			return true
		}
		q = failoverCampaigns
	case w.room() > 0:
		trip := r.farthestTrip() + s.Peers.Self.Lag.Latest
		w.underWay = append(w.underWay, campaignPlace{r.Replica, now.Add(2*trip + health.Tick)})
		return true
	case awaited && d.Rank == 0:
		q = awaitedCampaigns
	}
	s.refused.add(q, r.Replica)
	return false
}
