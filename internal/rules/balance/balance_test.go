package balance

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

const (
	peak = 400_000
	// At peak, these costs of a request keep the median node about a third and a half busy.
	usualCost, highCost = 70 * time.Microsecond, 110 * time.Microsecond
)

func inEast(n *modelNode) bool { return n.Region == "east" }

func TestBalancingSettles(t *testing.T) {
	t.Parallel()
	m := newModel(t, peak, highCost)
	m.gather()
	before, first := m.busiest(), m.run(30*time.Second)
	m.changes = 0
	later := m.run(30 * time.Second)
	t.Logf("%d moves, and then %d, with %d changes of heirs. The busiest node went from %.2f of its cores to %.2f", first, later, m.changes, before, m.busiest())
	if first > len(m.ranges)/20 || later > 30 || m.changes > 30*modelNodes/2 {
		t.Error("leases or their heirs go on changing under a steady load")
	}
	if m.busiest() >= before {
		t.Error("the busiest node was not relieved")
	}
}

func TestQuietClusterMovesNothingAndFollowsItsPolicies(t *testing.T) {
	t.Parallel()
	m := newModel(t, peak/4, usualCost)
	if moves := m.run(15 * time.Second); moves > 0 || m.changes > 0 {
		t.Errorf("%d leases moved, and heirs changed %d times", moves, m.changes)
	}
	m.fail(t, inEast)
	if got := m.byChoice(); got[2] > 0 {
		t.Errorf("the leases in their first, second and third region are %v", got)
	}
}

func TestFailuresAreSpreadByCapacity(t *testing.T) {
	t.Parallel()
	m := newModel(t, peak, highCost)
	m.run(20 * time.Second)
	// overload tries each fault in turn, and returns the cores that the survivors lack in all.
	overload := func(faults []func(*modelNode) bool, withHeirs bool) (lacking float64) {
		for _, fault := range faults {
			saved := make([]modelRange, len(m.ranges))
			for i, r := range m.ranges {
				if saved[i] = *r; !withHeirs {
					r.Heirs = lease.Heirs{}
				}
			}
			m.gather()
			lacking -= m.lacking(fault)
			m.fail(t, fault)
			lacking += m.lacking(fault)
			for i, r := range m.ranges {
				*r = saved[i]
			}
		}
		return lacking
	}
	faults := map[string][]func(*modelNode) bool{}
	for _, victim := range m.nodes[1:] {
		faults["node"] = append(faults["node"], func(n *modelNode) bool { return n == victim })
	}
	for _, policy := range policies {
		faults["region"] = append(faults["region"], func(n *modelNode) bool { return n.Region == policy[0] })
	}
	for kind, each := range faults {
		with, without := overload(each, true), overload(each, false)
		t.Logf("over the loss of each %s, survivors lack %.2f cores. By policy alone they would lack %.2f", kind, with, without)
		if with > without/2 {
			t.Errorf("heirs do little for the loss of a %s", kind)
		}
	}
}

func TestFailedNodesLeasesMoveOnlyBackToIt(t *testing.T) {
	t.Parallel()
	m := newModel(t, peak/4, usualCost)
	m.run(6 * time.Second)
	victim := slices.MaxFunc(m.nodes[1:], func(a, b *modelNode) int { return cmp.Compare(a.Load, b.Load) })
	had := len(victim.held)
	m.fail(t, func(n *modelNode) bool { return n == victim })
	if moves := m.run(12 * time.Second); moves > 0 {
		t.Errorf("%d leases were passed on while the node was away", moves)
	}
	m.heal()
	moves := m.run(15 * time.Second)
	if has := len(victim.held); has < had*9/10 || moves > had*6/5 {
		t.Errorf("after %d moves the node has %d leases, and it had %d", moves, has, had)
	}
}

// A node that had won all three system ranges used to give its only user range away.
func TestSystemLeasesAreNotCounted(t *testing.T) {
	var p Planner
	p.Hold(&ranges.Descriptor{Space: api.Space_SPACE_SYSTEM}, 10, +1)
	p.Hold(&ranges.Descriptor{}, 5, +1)
	if work := p.Own(); work.Leases != 1 || work.Load != 15 {
		t.Errorf("got %+v", work)
	}
}

func TestCapacity(t *testing.T) {
	for _, c := range []struct {
		name  string
		usage Usage
		want  int
	}{
		{"nothing was measured", Usage{}, 0},
		{"as much is spare as the work takes", Usage{Served: 6000, Followed: 4000, Used: 1 + overhead, Spare: 1}, 16_000},
		{"a node that only follows has room too", Usage{Followed: 10_000, Used: 1 + overhead, Spare: 1}, 10_000},
		{"nothing is spare", Usage{Served: 6000, Followed: 4000, Used: 2}, 6000},
		{"the last half of one of four cores is no use", Usage{Served: 6000, Followed: 4000, Used: 1 + overhead, Spare: 1, Cores: 4}, 11_000},
		{"all of an only core is", Usage{Served: 6000, Followed: 4000, Used: 0.4, Spare: 0.2, Cores: 1}, 16_000},
		{"an idle node", Usage{Served: 1, Used: 0.1, Spare: 1}, 20_001},
		{"an idle node on a busy machine", Usage{Served: 1, Used: 0.1}, health.LeastCapacity},
		{"a node that uses up its quota", Usage{Served: 1200, Used: 0.4, Quota: 0.4}, 1200},
		{"an idle node whose quota others use up", Usage{Served: 1, Used: 0.1, Quota: 4}, health.LeastCapacity},
	} {
		var g Gauge
		if g.Add(c.usage, Every); math.Abs(float64(g.Capacity()-c.want)) > 1 {
			t.Errorf("%s: got %d, want %d", c.name, g.Capacity(), c.want)
		}
	}
}

func TestGaugeFollowsARushButNotACompaction(t *testing.T) {
	var g Gauge
	g.Add(Usage{Used: 0.1, Spare: 2.2}, Every)
	for range 6 {
		g.Add(Usage{Served: 10_000, Used: 1.3, Spare: 1}, Every)
	}
	if got := g.Capacity(); got < 18_000 || got > 22_000 {
		t.Errorf("six seconds into a rush, a capacity of 20,000 is put at %d", got)
	}
	before := g.Capacity()
	if g.Add(Usage{Served: 10_000, Used: 2.3}, Every); g.Capacity() < before*9/10 {
		t.Errorf("one busy second took the capacity from %d to %d", before, g.Capacity())
	}
}

func TestMeterFindsTheRateAndForgetsIt(t *testing.T) {
	var m Meter
	now, count := clock.Mono(time.Hour), uint64(1e9)
	run := func(seconds int, rate uint64) {
		for range 10 * seconds {
			now, count = now.Add(time.Second/10), count+rate/10
			m.Read(count, now)
		}
	}
	if run(7, 1000); m.Rate() < 900 || m.Rate() > 1000 {
		t.Errorf("1,000 a second reads as %v", m.Rate())
	}
	if run(60, 0); m.Rate() != 0 {
		t.Errorf("a minute of silence reads as %v", m.Rate())
	}
}

func TestAPeerThatIsMuchSlowerThanItsNeighbourIsNotTheHeirOfARegion(t *testing.T) {
	desc, p := &ranges.Descriptor{ID: 7}, Planner{Region: "east"}
	var peers []*Peer
	for i, region := range []string{"east", "east", "central", "central", "west"} {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Region: region, Role: api.Role_ROLE_VOTER})
		peers = append(peers, &Peer{Node: ranges.NodeID(i + 1), Region: region, Reported: health.Work{Forecast: health.Forecast{Capacity: 10_000}}})
	}
	leases, now := []Lease{{Desc: desc, Preferred: []string{"east", "central"}, Load: 10}}, clock.Mono(time.Hour)
	// heirsWith gives the second region's nodes their tails for so long.
	heirsWith := func(third, fourth, length time.Duration) lease.Heirs {
		peers[2].Tail, peers[3].Tail = third*time.Millisecond, fourth*time.Millisecond
		for range length / health.Tick {
			now = now.Add(health.Tick)
			p.Survey(peers[1:], now)
		}
		p.Plan(leases)
		return leases[0].Heirs
	}
	// Whichever is first by policy needs no naming.
	both := [2]lease.Heirs{heirsWith(25, 5, time.Minute), heirsWith(5, 25, time.Minute)}
	if both != [2]lease.Heirs{{2, 4}, {}} && both != [2]lease.Heirs{{}, {2, 3}} {
		t.Errorf("with one and then the other slower, the heirs are %v", both)
	}
	for _, got := range []lease.Heirs{heirsWith(25, 25, time.Minute), heirsWith(5, 5, time.Minute), heirsWith(40, 5, time.Second), heirsWith(5, 40, time.Second)} {
		if got != (lease.Heirs{}) {
			t.Errorf("with no lasting difference, the heirs are %v", got)
		}
	}
}

func TestAFullNodeIsToldFromASlowOne(t *testing.T) {
	// Other programs and the host leave this node half of its cores, and it then serves 20,000 requests a second.
	crowded := Usage{Served: 20_000, Used: 2, Cores: 4}
	for _, c := range []struct {
		name         string
		usage        Usage
		home, abroad []int // the peers' capacities
		saturated    bool
	}{
		{"it has CPU to spare", Usage{Served: 1000, Used: 0.5, Spare: 2, Cores: 4}, []int{1000}, nil, false},
		{"its own work fills its cores", Usage{Served: 20_000, Used: 3.5, Cores: 4}, []int{90_000}, nil, true},
		{"its neighbours can do little more", crowded, []int{29_000, 29_000, 90_000}, []int{90_000, 90_000}, true},
		{"most of them can do much more", crowded, []int{29_000, 31_000, 31_000}, []int{1000, 1000}, false},
		{"it is alone in its region, and like the rest", crowded, nil, []int{29_000}, true},
		{"it is alone, and the rest can do much more", crowded, nil, []int{31_000}, false},
	} {
		p := Planner{Region: "east"}
		var peers []*Peer
		for region, capacities := range map[string][]int{"east": c.home, "west": c.abroad} {
			for _, capacity := range capacities {
				peers = append(peers, &Peer{Region: region, Reported: health.Work{Forecast: health.Forecast{Capacity: capacity}}})
			}
		}
		p.Add(c.usage, Every)
		if p.Survey(peers, clock.Mono(time.Hour)); p.Saturated() != c.saturated {
			t.Errorf("%s: saturated is %t", c.name, !c.saturated)
		}
	}
}

func TestANeighbourInArrearsIsNotTheHeir(t *testing.T) {
	desc, p := &ranges.Descriptor{ID: 7}, Planner{Region: "east"}
	var peers []*Peer
	for i, region := range []string{"east", "east", "central"} {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Region: region, Role: api.Role_ROLE_VOTER})
		peers = append(peers, &Peer{Node: ranges.NodeID(i + 1), Region: region, InArrears: i == 1, Reported: health.Work{Forecast: health.Forecast{Capacity: 10_000}}})
	}
	leases := []Lease{{Desc: desc, Preferred: []string{"east", "central"}, Load: 10}}
	p.Survey(peers[1:], clock.Mono(time.Hour))
	if p.Plan(leases); leases[0].Heirs[0] != 3 {
		t.Errorf("the heirs are %v", leases[0].Heirs)
	}
}
