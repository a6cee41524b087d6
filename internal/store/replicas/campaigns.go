package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A failed node's ranges all campaign at once, since there are only as many as it had leases. Other campaigns can
// come from every replica of every node, as in a cold start. Those go through a window, so a node starts
// them only as fast as its peers answer, and the queue that they make is short however slow the machines are.
const (
	campaignPlaces = 128
	// Nearly all the campaigns of a node that awaits its leaders' pings are needless.
	returnedPlaces = 4
)

// campaignWindow has the campaigns that are under way.
type campaignWindow struct {
	places   int
	underWay []campaignPlace
}

// campaignPlace is taken until its replica knows a leader, or for the time of one election.
type campaignPlace struct {
	replica *Replica
	until   clock.Mono
}

func (w *campaignWindow) room() int { return max(w.places-len(w.underWay), 0) }

// sizeCampaignWindow runs on each tick, and when peers change.
func (s *Set) sizeCampaignWindow() {
	if s.campaigns.places = campaignPlaces; s.Peers.AwaitsPings() {
		s.campaigns.places = returnedPlaces
	}
}

// releaseCampaigns frees the places of those that have ended, and has the keeper look at as many of those that wait.
func (s *Set) releaseCampaigns() {
	w := &s.campaigns
	w.underWay = slices.DeleteFunc(w.underWay, func(p campaignPlace) bool {
		return s.Loop.Now.Mono >= p.until || p.replica.Group.Standing().Leader != 0
	})
	awaited := s.refused.release(awaitedCampaigns, w.room())
	s.refused.release(otherCampaigns, w.room()-awaited)
}

// admitCampaign reports whether the replica may campaign now, and gives it a place if it needs one.
func (r *Election) admitCampaign(reason keeper.Reason) bool {
	s, w, now := r.set, &r.set.campaigns, r.set.Loop.Now.Mono
	leader := s.Peers.Link(r.Leader().Node)
	switch failover := reason == keeper.LeaderSilent && leader != nil && now.Sub(leader.Heard()) < 2*health.Silence; {
	case failover, r.State.Desc.System(), len(r.parking.parked) > 0:
	case w.room() == 0:
		return false
	default:
		w.underWay = append(w.underWay, campaignPlace{r.Replica, now.Add(keeper.ElectionTime + s.Peers.Self.Lag.TimeoutExtension())})
	}
	return true
}

// findsLeader reports whether m shows a follower that has none a leader that was there all along, and not one that it has just elected.
func (r *Election) findsLeader(m *consensus.Message) bool {
	elected := r.keeping.reason == keeper.NoLeader && m.From == r.candidate
	return (m.Kind == consensus.Ping || m.Kind == consensus.Append) && !elected
}
