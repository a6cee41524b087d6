package keeper

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func TestAStarvedLeaderWaitsLongerUnlessItHasARival(t *testing.T) {
	for why, hinder := range map[Reason]func(s *scene, longer time.Duration){
		DiskStalled: func(s *scene, longer time.Duration) { s.quiet(resignAfter+longer, 1) },
		NoMajority:  func(s *scene, longer time.Duration) { s.quiet(resignAfter+longer, 2, 3, 4) },
		Stuck: func(s *scene, longer time.Duration) {
			s.Lapses, s.RenewAt = now.Add(-userTiming.Grace-longer), now.Add(-userTiming.Renew)
		},
	} {
		for _, c := range []struct {
			name      string
			change    func(*scene)
			stepsDown bool
		}{
			{"nearly all of its patience", func(s *scene) { hinder(s, starvedPatience-1) }, false},
			{"all of its patience", func(s *scene) { hinder(s, starvedPatience) }, true},
			{"with a rival", func(s *scene) { s.DoubtedAt = now }, true},
			{"on a node that is leaving", func(s *scene) { s.nodes[1].Leaving = true }, true},
			{"of a system range", func(s *scene) { s.Desc.Space = api.Space_SPACE_SYSTEM }, true},
		} {
			s := newScene(1, 1)
			s.nodes[1].Starved = true
			hinder(s, 0)
			c.change(s)
			switch d := s.decide(now); {
			case c.stepsDown && (d.Action != StepDown || d.Reason != why):
				t.Errorf("%s, %s: got %+v", why, c.name, d)
			case !c.stepsDown && (d.Action == StepDown || d.Next <= now || d.Next > now.Add(retryEvery)):
				t.Errorf("%s, %s: does not wait and look again: %+v", why, c.name, d)
			}
		}
	}
}

func TestAStarvedFollowerWaitsLongerForALeaderThatItHears(t *testing.T) {
	late := func(by time.Duration) func(*scene) {
		return func(s *scene) {
			s.nodes[2].Starved, s.Promised = true, now.Add(-userTiming.Grace-by)
		}
	}
	checkDecisions(t, 2, 1, []decisionCase{
		{"its renewal is late", late(starvedPatience - 1), Wait, Following, 0},
		{"it is too late", late(starvedPatience), Campaign, Stuck, 0},
		{"its node is silent", func(s *scene) { late(0)(s); s.quiet(time.Second, 1) }, Campaign, LeaderSilent, 0},
	})
}

func TestFirstInLineIsWaitedForThoughTheLastHolderHadFewRequests(t *testing.T) {
	for _, c := range []struct {
		name                  string
		silent, sinceCampaign time.Duration
		want                  Action
	}{
		{"it is still at work", time.Second, 0, Wait},
		{"it has finished without this range", time.Second, SplitVoteTime + 3*stagger, Campaign},
		{"it has been at work for too long", 2*longestStorm + 3*stagger, 0, Campaign},
	} {
		s := newScene(5, 1)
		s.nodes[1].Work.Leases, s.nodes[2].CampaignedAt = 5000, now.Add(-c.sinceCampaign)
		s.quiet(health.Silence+c.silent, 1)
		if d := s.decide(now); d.Action != c.want {
			t.Errorf("%s: the last in line decides %+v", c.name, d)
		}
	}
}

// The rest of the 10 s are for an election on cores that are full.
func TestAStarvedLeaderWithNoMajorityLeavesTimeForASuccessor(t *testing.T) {
	s := newScene(1, 1)
	s.nodes[1].Starved = true
	s.quiet(3*time.Second, 2, 3, 4)
	if d := s.decide(now); d.Action != StepDown {
		t.Errorf("after 3 s, with no rival that it can hear, it decides %+v", d)
	}
}
