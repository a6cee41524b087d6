package keeper

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// now is on a tick.
const now = clock.Mono(time.Hour)

// capacity is every node's.
const capacity = 10_000

// scene is one replica's view. Nodes 1 and 2 are at home in the east, 3 and 4 in the
// second choice, and 5 in neither. Each has the replica of its own number.
type scene struct {
	Range
	nodes   [6]Node
	lagging []ranges.ReplicaID
}

// newScene has every node fit, and leader holding a fresh lease that has settled.
func newScene(self, leader int) *scene {
	s, desc := new(scene), &ranges.Descriptor{ID: 7}
	for i, region := range []string{"east", "east", "central", "central", "west"} {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Region: region})
		s.nodes[i+1].Condition, s.nodes[i+1].FairShare, s.nodes[i+1].Work.Capacity = health.Fit, 1000, capacity
	}
	s.Range = Range{
		Desc: desc, Self: desc.Replicas[self-1], Preferred: []string{"east", "central"}, Leader: desc.Replicas[leader-1], Since: now.Add(-time.Minute),
		Promised: now.Add(userTiming.Lease), Phase: Holding, RenewAt: now.Add(userTiming.Renew), Lapses: now.Add(userTiming.Lease), AcquiredAt: now.Add(-settle),
		CaughtUp: func(id ranges.ReplicaID) bool { return !slices.Contains(s.lagging, id) },
	}
	return s
}

func (s *scene) node(id ranges.NodeID) Node { return s.nodes[id] }

func (s *scene) decide(at clock.Mono) Decision { return Decide(&s.Range, s.node, at) }

func (s *scene) quiet(length time.Duration, nodes ...int) {
	for _, id := range nodes {
		s.nodes[id].Quiet = length
		if length >= health.Silence {
			s.nodes[id].Condition = health.Silent
		}
	}
}

// load gives the range its load, and the nodes theirs in order. Each has a hundred leases.
func (s *scene) load(ofRange int, ofNodes ...int) {
	s.Load = ofRange
	for id := range s.nodes {
		s.nodes[id].Work.Leases = 100
	}
	for i, load := range ofNodes {
		s.nodes[i+1].Work.Load = load
	}
}

func (s *scene) recast(id int, role api.Role) {
	s.Desc.Replicas[id-1].Role = role
	if int(s.Self.ID) == id {
		s.Self.Role = role
	}
}

type decisionCase struct {
	name   string
	change func(*scene)
	action Action
	reason Reason
	target ranges.NodeID
}

func checkDecisions(t *testing.T, self, leader int, cases []decisionCase) {
	t.Helper()
	for _, c := range cases {
		s := newScene(self, leader)
		c.change(s)
		switch d := s.decide(now); {
		case d.Action != c.action || d.Reason != c.reason || d.Target.Node != c.target:
			t.Errorf("%s: got %+v", c.name, d)
		case d.Action == Wait && d.Next <= now:
			t.Errorf("%s: waits for %v, which would spin", c.name, d.Next.Sub(now))
		}
	}
}

func TestLeader(t *testing.T) {
	checkDecisions(t, 1, 1, []decisionCase{
		{"may not know the latest lease", func(s *scene) { s.Phase = Elected }, Wait, Committing, 0},
		{"the last holder may still serve", func(s *scene) { s.Phase, s.Free = Vacant, now+1 }, Ask, WaitingOut, 0},
		{"it has stopped", func(s *scene) { s.Phase, s.Free = Vacant, now }, Acquire, Committing, 0},
		{"it has acquired early", func(s *scene) { s.Phase, s.Fenced, s.Free = Acquiring, true, now+1 }, Ask, WaitingOut, 0},
		{"and the last holder has now stopped", func(s *scene) { s.Phase, s.Fenced, s.Free = Acquiring, true, now }, LiftFence, Committing, 0},
		{"its repair needs a commit", func(s *scene) { s.Phase, s.Fenced, s.Free, s.Damaged = Elected, true, now, true }, LiftFence, Committing, 0},
		{"commits nothing, and has a rival", func(s *scene) { s.Phase, s.Waited, s.DoubtedAt = Elected, time.Minute, now }, StepDown, Stuck, 0},
		{"but waits its turn to send a snapshot", func(s *scene) { s.Phase, s.Waited, s.DoubtedAt, s.Filling = Elected, time.Minute, now, true }, Wait, Committing, 0},
		{"acquires only once", func(s *scene) { s.Phase = Acquiring }, Wait, Committing, 0},
		{"a renewal is nearly due", func(s *scene) { s.RenewAt = now + 1 }, Wait, AtHome, 0},
		{"it is due", func(s *scene) { s.RenewAt = now }, Renew, Renewing, 0},
		{"requests wait for one", func(s *scene) { s.Unservable = true }, Revive, Renewing, 0},
		{"the target still has time", func(s *scene) { s.Phase, s.MoveDeadline = Moving, now+1 }, Wait, HandingOver, 0},
		{"its time is up", func(s *scene) { s.Phase = Moving }, AbortMove, MoveFailed, 0},
		{"no renewal with a stalled disk", func(s *scene) { s.RenewAt = now; s.quiet(resignAfter-1, 1) }, Wait, DiskStalled, 0},
		{"stalled for too long", func(s *scene) { s.quiet(resignAfter, 1) }, StepDown, DiskStalled, 0},
		{"a bare majority", func(s *scene) { s.RenewAt = now; s.quiet(time.Hour, 4, 5) }, Renew, Renewing, 0},
		{"a majority was heard lately", func(s *scene) { s.RenewAt = now; s.quiet(deposeAfter-1, 3, 4, 5) }, Renew, Renewing, 0},
		{"it may be about to elect another", func(s *scene) { s.RenewAt = now; s.quiet(deposeAfter, 3, 4, 5) }, Wait, Renewing, 0},
		{"no renewal without one", func(s *scene) { s.RenewAt = now; s.quiet(resignAfter-1, 3, 4, 5) }, Wait, NoMajority, 0},
		{"without one for too long", func(s *scene) { s.quiet(resignAfter, 3, 4, 5) }, StepDown, NoMajority, 0},
		{"doubted, with a majority", func(s *scene) { s.DoubtedAt = now; s.quiet(time.Hour, 4, 5) }, Wait, AtHome, 0},
		{"doubted, without one", func(s *scene) { s.DoubtedAt = now; s.quiet(health.Silence, 3, 4, 5) }, StepDown, NoMajority, 1},
		{"doubted long ago", func(s *scene) { s.DoubtedAt = now.Add(-health.Silence); s.quiet(health.Silence, 3, 4, 5) }, Wait, NoMajority, 0},
		{"lapsed, within the grace", func(s *scene) { s.RenewAt, s.Lapses = now, now.Add(1-userTiming.Grace) }, Renew, Renewing, 0},
		{"past it", func(s *scene) { s.RenewAt, s.Lapses = now, now.Add(-userTiming.Grace) }, StepDown, Stuck, 0},
	})
}

func TestLeaderOfASystemRangeResignsOnTime(t *testing.T) {
	for _, phase := range []Phase{Acquiring, Holding} {
		s := newScene(1, 1)
		s.Desc.Space, s.Phase = api.Space_SPACE_SYSTEM, phase
		s.quiet(resignAfter-1, 3, 4, 5)
		if next := s.decide(now).Next.Sub(now); next > health.Tick {
			t.Errorf("in phase %d it looks again after %v", phase, next)
		}
	}
}

func TestHolderAtHome(t *testing.T) {
	checkDecisions(t, 1, 1, []decisionCase{
		{"draining serves a new lease first", func(s *scene) { s.nodes[1].Leaving, s.AcquiredAt = true, now }, Wait, Leaving, 0},
		{"draining prefers home", func(s *scene) { s.nodes[1].Leaving, s.nodes[2].Work.Leases = true, 99 }, Move, Leaving, 2},
		{"and then the second choice", func(s *scene) { s.nodes[1].Leaving, s.lagging = true, []ranges.ReplicaID{2, 3} }, Move, Leaving, 4},
		{"and then stays", func(s *scene) {
			s.nodes = [6]Node{1: {Condition: health.Healthy, Leaving: true}}
		}, Wait, LastResort, 0},
		{"an outgoing voter", func(s *scene) { s.recast(1, api.Role_ROLE_OUTGOING) }, Move, Leaving, 2},
		{"three leases apart", func(s *scene) { s.nodes[1].Work.Leases = 3 }, Wait, AtHome, 0},
		{"four apart", func(s *scene) { s.nodes[1].Work.Leases = 4 }, Move, Balancing, 2},
		{"the other is starved", func(s *scene) { s.nodes[1].Work.Leases, s.nodes[2].Work.Capacity = 99, health.LeastCapacity }, Wait, AtHome, 0},
		{"not yet settled", func(s *scene) { s.nodes[1].Work.Leases, s.AcquiredAt = 99, s.AcquiredAt+1 }, Wait, AtHome, 0},
		{"balance never leaves home", func(s *scene) { s.nodes[1].Work.Leases, s.nodes[2].Work.Leases = 99, 99 }, Wait, AtHome, 0},
		{"nor moves a system range", func(s *scene) { s.nodes[1].Work.Leases, s.Desc.Space = 99, api.Space_SPACE_SYSTEM }, Wait, AtHome, 0},
		{"the other has its fair share", func(s *scene) { s.nodes[1].Work.Leases, s.nodes[2].Work.Leases = 2000, 1000 }, Wait, AtHome, 0},
		{"half of the gap in load", func(s *scene) { s.load(3000, 6000) }, Move, Balancing, 2},
		{"a weaker node can have a third of its capacity", func(s *scene) { s.load(2000, 9000); s.nodes[2].Work.Capacity = 6000 }, Move, Balancing, 2},
		{"and no more", func(s *scene) { s.load(2001, 9000); s.nodes[2].Work.Capacity = 6000 }, Wait, AtHome, 0},
		{"more would overshoot", func(s *scene) { s.load(3001, 6000) }, Wait, AtHome, 0},
		{"the node could serve twice its load", func(s *scene) { s.load(2500, 5000) }, Wait, AtHome, 0},
		{"the other is nearly as busy", func(s *scene) { s.load(900, 9000, 7100) }, Wait, AtHome, 0},
		{"the range is lighter than most", func(s *scene) { s.load(59, 6000) }, Wait, AtHome, 0},
		{"full, while its neighbour is away", func(s *scene) { s.load(900, 8001, 0, 5000, 7000, 7000); s.quiet(time.Hour, 2) }, Move, Balancing, 3},
		{"not yet full", func(s *scene) { s.load(900, 8000, 0, 5000, 7000, 7000); s.quiet(time.Hour, 2) }, Wait, AtHome, 0},
		{"no other region has room to spare", func(s *scene) { s.load(900, 9000, 0, 5200, 7000, 7000); s.quiet(time.Hour, 2) }, Wait, AtHome, 0},
		{"full, with no node missing", func(s *scene) { s.load(900, 9000, 9000) }, Wait, AtHome, 0},
		{"draining passes over a node with no room", func(s *scene) {
			s.load(2000, 2000, 6001, 6001, 6000)
			s.nodes[1].Leaving = true
		}, Move, Leaving, 4},
	})
}

func TestSlowHolder(t *testing.T) {
	const ms = time.Millisecond
	// slow gives the holder its tail. The others' are 5 ms, and the second region is 30 ms away.
	slow := func(tail time.Duration, more func(*scene)) func(*scene) {
		return func(s *scene) {
			s.load(1, 300, 2000, 2000, 2000, 2000)
			for id, distance := range map[int]time.Duration{2: ms, 3: 30 * ms, 4: 30 * ms, 5: 75 * ms} {
				s.nodes[id].Tail, s.nodes[id].Distance = 5*ms, distance
			}
			s.nodes[1].Promptness = health.Promptness{Tail: tail, Slow: true}
			more(s)
		}
	}
	neighbourIsFull := func(s *scene) { s.nodes[2].Work.Load = 9000 }
	checkDecisions(t, 1, 1, []decisionCase{
		{"it looks idle, and still gives the lease to its neighbour", slow(18*ms, func(*scene) {}), Move, Shedding, 2},
		{"unless that is not clearly quicker", slow(17*ms, func(*scene) {}), Wait, AtHome, 0},
		{"or is full", slow(47*ms, neighbourIsFull), Wait, AtHome, 0},
		{"a longer tail pays for the way to the next region", slow(48*ms, neighbourIsFull), Move, Shedding, 3},
		{"so it does if the neighbour is slow too", slow(48*ms, func(s *scene) {
			s.nodes[2].Condition, s.nodes[2].Promptness = health.Healthy, health.Promptness{Tail: 25 * ms, Slow: true}
		}), Move, Shedding, 3},
		{"nobody has room", slow(time.Second, func(s *scene) { s.load(1, 300, 9000, 9000, 9000, 9000) }), Wait, AtHome, 0},
		{"every majority has a slow disk", slow(time.Second, func(s *scene) { s.Pace = time.Second }), Wait, AtHome, 0},
		{"its own lag makes a willing neighbour seem slow", slow(50*ms, func(s *scene) {
			s.nodes[2].Condition, s.nodes[2].Willing = health.Healthy, true
		}), Move, Shedding, 2},
		{"a new lease first serves the requests that have waited for it", slow(50*ms, func(s *scene) { s.AcquiredAt = now }), Wait, Leaving, 0},
	})
}

func TestACandidateWithTooShortALogHasHadItsTurn(t *testing.T) {
	s := newScene(3, 1)
	s.Heirs = lease.Heirs{2, 3}
	if s.Outrun = 2; !FirstInLine(&s.Range, s.node) {
		t.Error("the next in line still waits for it")
	}
}

func TestASlowNodeIsLastInLine(t *testing.T) {
	for self, want := range map[int]bool{2: false, 3: true} {
		s := newScene(self, 1)
		s.Heirs, s.nodes[2].Slow = lease.Heirs{2, 3}, true
		if FirstInLine(&s.Range, s.node) != want {
			t.Errorf("replica %d is first in line: %t", self, !want)
		}
	}
}

func TestHolderAway(t *testing.T) {
	checkDecisions(t, 3, 3, []decisionCase{
		{"goes to the home node with fewer leases", func(s *scene) { s.nodes[1].Work.Leases = 1 }, Move, GoingHome, 2},
		{"or to the one that has caught up", func(s *scene) { s.nodes[1].Work.Leases, s.lagging = 1, []ranges.ReplicaID{2} }, Move, GoingHome, 1},
		{"both lag", func(s *scene) { s.lagging = []ranges.ReplicaID{1, 2} }, Wait, TargetLagging, 0},
		{"both have only just returned", func(s *scene) { s.nodes[1].Condition, s.nodes[2].Condition = health.Healthy, health.Healthy }, Wait, NoFitTarget, 0},
		{"neither may hold", func(s *scene) { s.recast(1, api.Role_ROLE_LEARNER); s.recast(2, api.Role_ROLE_OUTGOING) }, Wait, NoFitTarget, 0},
		{"an incoming voter may", func(s *scene) { s.recast(1, api.Role_ROLE_OUTGOING); s.recast(2, api.Role_ROLE_INCOMING) }, Move, GoingHome, 2},
		{"a hot range goes to the home node with more room", func(s *scene) { s.load(3000, 2000, 1000) }, Move, GoingHome, 2},
		{"it goes home although neither has any", func(s *scene) { s.load(3000, 8000, 9000) }, Move, GoingHome, 1},
		{"but not while one is away", func(s *scene) { s.load(3000, 2001); s.quiet(time.Hour, 2) }, Wait, NoRoom, 0},
		{"unless the other has room to spare", func(s *scene) { s.load(3000, 2000); s.quiet(time.Hour, 2) }, Move, GoingHome, 1},
		{"a split is in the log", func(s *scene) { s.Busy = true }, Wait, Committing, 0},
		{"with no preference anywhere is home", func(s *scene) { s.Preferred = nil }, Wait, AtHome, 0},
	})
}

func TestFollower(t *testing.T) {
	lapsed := func(ago time.Duration) func(*scene) { return func(s *scene) { s.Promised = now.Add(-ago) } }
	checkDecisions(t, 2, 1, []decisionCase{
		{"the leader is nearly silent", func(s *scene) { s.quiet(health.Silence-1, 1) }, Wait, Following, 0},
		{"it is silent", func(s *scene) { s.quiet(health.Silence, 1) }, Campaign, LeaderSilent, 0},
		{"it is too distant", func(s *scene) { s.nodes[1] = Node{Condition: health.Distant, Quiet: health.Silence} }, Campaign, LeaderSilent, 0},
		{"a healthy leader's lease has lapsed", lapsed(userTiming.Grace - 1), Wait, Following, 0},
		{"and the grace is over", lapsed(userTiming.Grace), Campaign, Stuck, 0},
		{"a new leader gets a grace of its own", func(s *scene) { s.Promised, s.Since = 1, now }, Wait, Following, 0},
		{"none is known", func(s *scene) { s.Leader = ranges.Replica{}; s.quiet(time.Hour, 1) }, Campaign, NoLeader, 0},
		{"it has just backed another", func(s *scene) { s.BackoffUntil = now + 1; s.quiet(time.Hour, 1) }, Wait, LeaderSilent, 0},
		{"it could not win", func(s *scene) { s.quiet(health.Silence, 1, 3, 4) }, Wait, NoMajority, 0},
		{"it could not serve", func(s *scene) { s.quiet(health.Silence, 1, 2) }, Wait, DiskStalled, 0},
		{"it is a learner", func(s *scene) { s.recast(2, api.Role_ROLE_LEARNER); s.quiet(time.Hour, 1) }, Wait, Learning, 0},
	})
}

func TestFollowersTakeTurns(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*scene)
		want   []int // in order, without 4, which ties with 3
	}{
		{"by region", func(*scene) {}, []int{2, 3, 5}},
		{"the heir first", func(s *scene) { s.Heir = 5 }, []int{5, 2, 3}},
		{"those that the holder named", func(s *scene) { s.Heirs = lease.Heirs{2, 5} }, []int{2, 5, 3}},
		{"but after the target of a move", func(s *scene) { s.Heir, s.Heirs = 3, lease.Heirs{5} }, []int{3, 5, 2}},
		{"an outgoing voter last", func(s *scene) { s.recast(2, api.Role_ROLE_OUTGOING) }, []int{3, 5, 2}},
		{"a draining node last", func(s *scene) { s.nodes[2].Leaving = true }, []int{3, 5, 2}},
	} {
		var turns []clock.Mono
		for _, self := range c.want {
			s := newScene(self, 1)
			s.quiet(health.Silence, 1)
			s.BackoffUntil = now + 1
			c.change(s)
			turns = append(turns, s.decide(now).Next)
		}
		if turns[1].Sub(turns[0]) < stagger || turns[2].Sub(turns[1]) < stagger {
			t.Errorf("%s: replicas %v campaign at %v", c.name, c.want, turns)
		}
	}
}

func TestFollowersKnowWhoIsFirstInLine(t *testing.T) {
	for self := 2; self <= 4; self++ {
		s := newScene(self, 1)
		s.Heirs = lease.Heirs{5}
		s.quiet(health.Silence, 1)
		if d := s.decide(now); d.Action != Wait || d.Target.Node != 5 {
			t.Errorf("replica %d: got %+v", self, d)
		}
	}
}

func TestFirstInLineIsGivenLongerInAStorm(t *testing.T) {
	for _, c := range []struct {
		name  string
		space api.Space
		work  health.Work
		want  time.Duration
	}{
		{"a busy holder", api.Space_SPACE_USER, health.Work{Leases: 5000, Load: 5000}, longestStorm / 4},
		{"an idle one", api.Space_SPACE_USER, health.Work{Leases: 5000}, 0},
		{"one with four leases", api.Space_SPACE_USER, health.Work{Leases: 4, Load: 5000}, stormShare},
		{"a system range", api.Space_SPACE_SYSTEM, health.Work{Leases: 5000, Load: 5000}, 0},
	} {
		decide := func(self int) Decision {
			s := newScene(self, 1)
			s.Desc.Space, s.nodes[1].Work = c.space, c.work
			s.quiet(health.Silence, 1)
			return s.decide(now)
		}
		if first, last := decide(2), decide(5); first.Action != Campaign || last.Next != now.Add(3*stagger+c.want) {
			t.Errorf("%s: the first decides %+v, and the last waits %v", c.name, first, last.Next.Sub(now))
		}
	}
}

func TestFirstInLineIsWaitedForWhileItStartsOtherCampaigns(t *testing.T) {
	for _, c := range []struct {
		name                  string
		silent, sinceCampaign time.Duration
		want                  Action
	}{
		{"it is still at work", time.Second, SplitVoteTime + 3*stagger - 1, Wait},
		{"it has finished without this range", time.Second, SplitVoteTime + 3*stagger, Campaign},
		{"it has been at work for too long", 2*longestStorm + 3*stagger, 0, Campaign},
	} {
		s := newScene(5, 1)
		s.nodes[1].Work, s.nodes[2].CampaignedAt = health.Work{Leases: 5000, Load: 5000}, now.Add(-c.sinceCampaign)
		s.quiet(health.Silence+c.silent, 1)
		if d := s.decide(now); d.Action != c.want {
			t.Errorf("%s: the last in line decides %+v", c.name, d)
		}
	}
}

func TestTheShortCutAfterALeaderChangeSkipsNoCampaign(t *testing.T) {
	for _, leader := range []ranges.Replica{{}, {ID: 3, Node: 3}} {
		s := newScene(1, 3)
		s.Leader, s.Since, s.Promised, s.BackoffUntil = leader, now, 0, now.Add(ElectionTime)
		s.Heir = s.Self.ID
		d, ok := AfterLeaderChange(s.Desc, leader, s.BackoffUntil, s.node, now)
		if before, then := s.decide(d.Next-1), s.decide(d.Next); !ok || before.Action != Wait || before.Reason != d.Reason || then.Action != Campaign {
			t.Errorf("leader %d: the short cut gives %+v, and the keeper decides %+v and then %+v", leader.ID, d, before, then)
		}
	}
}

func TestDeadNodesRangesSpreadOverItsPeers(t *testing.T) {
	var won [6]int
	for id := range ranges.ID(1000) {
		for self := 2; self <= 5; self++ {
			s := newScene(self, 1)
			s.Desc.ID, s.Preferred = id, nil
			s.quiet(health.Silence, 1)
			if s.decide(now).Action == Campaign {
				won[self]++
			}
		}
	}
	if won[2]+won[3]+won[4]+won[5] != 1000 || slices.Min(won[2:]) < 200 {
		t.Errorf("of 1,000 ranges, the four followers campaign first in %v", won[2:])
	}
}

func TestMayDepose(t *testing.T) {
	for _, c := range []struct {
		name   string
		self   int
		change func(*scene)
		want   bool
	}{
		{"it still hears the leader", 2, func(s *scene) { s.quiet(deposeAfter-1, 1) }, false},
		{"it does not", 2, func(s *scene) { s.quiet(deposeAfter, 1) }, true},
		{"it knows of none", 2, func(s *scene) { s.Leader = ranges.Replica{} }, true},
		{"the candidate was the leader", 2, func(s *scene) { s.Leader = s.Desc.Replicas[2] }, true},
		{"the lease has just lapsed", 2, func(s *scene) { s.Promised = now.Add(1 - userTiming.Grace/2) }, false},
		{"half the grace is over", 2, func(s *scene) { s.Promised = now.Add(-userTiming.Grace / 2) }, true},
		{"it is the leader", 1, func(s *scene) { s.Promised = 0 }, false},
	} {
		s := newScene(c.self, 1)
		c.change(s)
		if MayDepose(&s.Range, 3, s.node, now) != c.want {
			t.Errorf("%s: want %t", c.name, c.want)
		}
	}
}

func TestATimeoutExtensionLetsNoSlowNodeLeadASystemRange(t *testing.T) {
	lagging := func(space api.Space, extension time.Duration) func(*scene) {
		return func(s *scene) {
			s.Desc.Space = space
			for id := 3; id <= 5; id++ {
				s.nodes[id].Quiet, s.nodes[id].TimeoutExtension = health.Silence-1, extension
			}
			s.quiet(time.Hour, 3-int(s.Self.ID))
		}
	}
	checkDecisions(t, 2, 1, []decisionCase{
		{"a user range", lagging(api.Space_SPACE_USER, 1), Campaign, LeaderSilent, 0},
		{"a system range, heard just in time", lagging(api.Space_SPACE_SYSTEM, 0), Campaign, LeaderSilent, 0},
		{"a system range, heard only by the timeout extension", lagging(api.Space_SPACE_SYSTEM, 1), Wait, NoMajority, 0},
	})
	checkDecisions(t, 1, 1, []decisionCase{
		{"its leader does not wait longer either", lagging(api.Space_SPACE_SYSTEM, time.Second), StepDown, NoMajority, 0},
	})
}

func TestFollowerWithNoMajoritySitsOutAHiccupBeforeItFetches(t *testing.T) {
	for _, c := range []struct {
		quiet time.Duration
		fetch bool
	}{{health.Silence, false}, {health.Silence + hiccup - 1, false}, {health.Silence + hiccup, true}} {
		s := newScene(2, 1)
		s.quiet(time.Minute, 3, 4)
		s.quiet(c.quiet, 1)
		if d := s.decide(now); d.Reason != NoMajority || d.Fetch != c.fetch || !d.Fetch && d.Next != now.Add(health.Silence+hiccup-c.quiet) {
			t.Errorf("with its leader quiet for %v: got %+v", c.quiet, d)
		}
	}
}
