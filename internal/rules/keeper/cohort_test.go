package keeper

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// mostly draws the usual value five times in six.
func mostly[T any](t *rapid.T, name string, usual T, others ...T) T {
	if rapid.IntRange(0, 5).Draw(t, name+" is usual") < 5 {
		return usual
	}
	return rapid.SampledFrom(others).Draw(t, name)
}

func TestACohortDecidesAsEachOfItsRangesWould(t *testing.T) {
	shared := map[Action]int{}
	rapid.Check(t, func(t *rapid.T) {
		c, all := Cohort{Desc: &ranges.Descriptor{Space: api.Space_SPACE_USER}, Preferred: []string{"east", "west"}}, map[ranges.NodeID]Node{}
		for i, region := range []string{"east", "east", "west", "west", "north"} {
			role := mostly(t, "role", api.Role_ROLE_VOTER, api.Role_ROLE_LEARNER, api.Role_ROLE_OUTGOING)
			c.Desc.Replicas = append(c.Desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Region: region, Role: role})
			all[ranges.NodeID(i+1)] = Node{
				Condition: mostly(t, "condition", health.Fit, health.Healthy, health.Silent), Quiet: mostly(t, "quiet", 0, deposeAfter, health.Silence),
				Leaving: mostly(t, "leaving", false, true), Stalled: mostly(t, "stalled", false, true),
				Promptness: health.Promptness{Tail: mostly(t, "tail", time.Millisecond, time.Second), Slow: mostly(t, "slow", false, true)},
				Regrouping: mostly(t, "regrouping", false, true), Willing: true, FairShare: 100,
				Work: health.Work{Leases: mostly(t, "leases", 100, 10, 200), Load: rapid.IntRange(0, 1000).Draw(t, "load"), Forecast: health.Forecast{Capacity: 1000}},
			}
		}
		c.Self = rapid.SampledFrom(c.Desc.Replicas).Draw(t, "self")
		nodes := func(id ranges.NodeID) Node { return all[id] }
		verdict := DecideCohort(&c, nodes, now)
		times := rapid.SampledFrom([]clock.Mono{now.Add(-2 * settle), now.Add(-time.Second), now, now.Add(time.Second)})
		for id := range ranges.ID(20) {
			h := Held{
				RenewAt: times.Draw(t, "renewal"), Lapses: mostly(t, "lapse", now.Add(time.Second), now.Add(-time.Minute)), AcquiredAt: min(times.Draw(t, "acquisition"), now),
				Load: rapid.SampledFrom([]int{0, 1, 30, 600}).Draw(t, "range's load"), Busy: mostly(t, "busy", false, true),
				Detour: mostly(t, "detour", Detour{}, Detour{sponsor: 4, suitor: 1, since: now.Add(-settle), at: now}),
			}
			got, ok := verdict.For(&h, now)
			if !ok {
				continue
			}
			desc, lagging := *c.Desc, mostly[ranges.ReplicaID](t, "lagging", 0, 1, 2)
			desc.ID = id
			r := &Range{
				Desc: &desc, Self: c.Self, Leader: c.Self, Preferred: c.Preferred, Phase: Holding, CaughtUp: func(id ranges.ReplicaID) bool { return id != lagging },
				RenewAt: h.RenewAt, Lapses: h.Lapses, AcquiredAt: h.AcquiredAt, Load: h.Load, Busy: h.Busy, Detour: h.Detour,
			}
			if shared[got.Action]++; !Agrees(got, r, nodes, now) {
				t.Fatalf("the cohort decides %+v, and the range %+v", got, Decide(r, nodes, now))
			}
		}
	})
	if shared[Renew] == 0 || shared[Wait] == 0 {
		t.Errorf("the decisions that were shared are %v", shared)
	}
}
