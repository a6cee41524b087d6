package store

import (
	"context"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// crowd is stores that share many ranges.
type crowd struct {
	*cluster
	ranges int
	// per is what a benchmark divides its costs by.
	per int
	// received counts the messages that any store has been given.
	received int
}

// newCrowd returns five stores. Each is in a region of its own, and leases prefer them in order.
func newCrowd(t testing.TB, count int) *crowd {
	regions := []string{"a", "b", "c", "d", "e"}
	c := newCrowdOf(t, len(regions), count, func(int) (prefix byte, members []ranges.Replica) {
		for j, region := range regions {
			members = append(members, ranges.Replica{ID: ranges.ReplicaID(j + 1), Node: ranges.NodeID(j + 1), Region: region, Role: api.Role_ROLE_VOTER})
		}
		return 'k', members
	})
	c.prefer(regions...)
	c.awaitHolder(c.nodes[0])
	c.advance(3 * time.Second)
	return c
}

// systemPrefix makes a range of a crowd a system range.
const systemPrefix = '!'

// newCrowdOf asks layout for the first byte of each range's keys, and for its members.
func newCrowdOf(t testing.TB, nodes, count int, layout func(i int) (prefix byte, members []ranges.Replica)) *crowd {
	c := &crowd{cluster: &cluster{t: t, now: clock.Time{Wall: 1e18, Mono: 1}}, ranges: count, per: count}
	hosted := make([][]*ranges.Descriptor, nodes)
	for i := range count {
		prefix, members := layout(i)
		span := keys.Span{Start: fmt.Appendf(nil, "%c%05d", prefix, i), End: fmt.Appendf(nil, "%c%05d", prefix, i+1)}
		for _, member := range members {
			desc := &ranges.Descriptor{ID: ranges.ID(i + 1), Span: span, Replicas: members, NextReplica: 6}
			if prefix == systemPrefix {
				desc.Space = api.Space_SPACE_SYSTEM
			}
			hosted[member.Node-1] = append(hosted[member.Node-1], desc)
		}
	}
	for i, descs := range hosted {
		// A disk that can crash copies a whole segment of the log on each sync.
		c.addNode(ranges.NodeID(i+1), version.Latest, replica.State{Applied: replica.Origin}, func(n *node) { n.disk = vfs.NewMem() }, descs...)
		n := c.nodes[i]
		n.Peers.Hooks.Dispatch = func(m *consensus.Message, from *peer.Link) {
			c.received++
			n.dispatch(m, from)
		}
	}
	return c
}

func (c *crowd) prefer(regions ...string) {
	c.place(placement.Policy{Prefix: []byte("k"), Regions: regions})
}

func (c *crowd) place(policies ...placement.Policy) {
	table, err := placement.NewTable(policies)
	c.must(err)
	for _, n := range c.nodes {
		n.Replicas.SetPlacement(table)
	}
}

// awaitHolder returns once n has every lease.
func (c *crowd) awaitHolder(n *node) {
	c.t.Helper()
	c.await("one node to have every lease", func() bool { return n.Peers.Self.Leases == c.ranges })
}

// serve is advance for a cluster that has requests, and so exchanges quick heartbeats.
func (c *crowd) serve(length time.Duration) {
	for range length / step {
		for _, n := range c.nodes {
			n.Peers.Heartbeats.NoteRequests(c.now.Mono)
			n.Peers.Heartbeat()
		}
		c.advance(step)
	}
}

// spent returns what the stores have used so far. Of five, the second is the successor.
func (c *crowd) spent() map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	spent := map[string]float64{"messages": float64(c.received), "allocs": float64(memory.Mallocs), "B": float64(memory.TotalAlloc)}
	for _, n := range c.nodes {
		spent["loop-µs"] += float64(n.busy.Microseconds())
		spent["reviews"] += float64(n.loop.Counters.Reviews)
		spent["campaigns"] += float64(n.loop.Counters.Campaigns)
	}
	if len(c.nodes) == 5 {
		spent["successor-µs"] = float64(c.nodes[1].busy.Microseconds())
	}
	return spent
}

// benchmarkChange reports what it costs, for each range, when change gives the second store the leases of the first.
func benchmarkChange(b *testing.B, change, undo func(*crowd)) {
	c := newCrowd(b, 1300)
	c.reportMedians(b, func() { c.serve(3 * time.Second) }, func() {
		change(c)
		c.serveUntilTaken()
	}, func() {
		c.serve(time.Second)
		undo(c)
		c.advance(8 * time.Second)
		c.awaitHolder(c.nodes[0])
	})
}

// reportMedians reports what the event costs for each range. What comes before and after it is not counted,
// and pprof's -tagfocus=event leaves it out of a profile.
func (c *crowd) reportMedians(b *testing.B, prepare, event, undo func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	costs := map[string][]float64{}
	for b.Loop() {
		prepare()
		before := c.spent()
		pprof.Do(b.Context(), pprof.Labels("phase", "event"), func(context.Context) { event() })
		for unit, after := range c.spent() {
			costs[unit] = append(costs[unit], (after-before[unit])/float64(c.per))
		}
		undo()
	}
	b.ReportMetric(0, "ns/op")
	for unit, all := range costs {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2], unit+"/range")
	}
}

// serveUntilTaken returns once the second store has every lease, and the others have heard so.
func (c *crowd) serveUntilTaken() {
	for deadline := c.now.Add(10 * time.Second); c.nodes[1].Peers.Self.Leases < c.ranges; c.serve(step) {
		if !c.now.Before(deadline) {
			c.t.Fatalf("the successor has only %d leases", c.nodes[1].Peers.Self.Leases)
		}
	}
	c.serve(3 * step)
}

func BenchmarkTakeover(b *testing.B) {
	benchmarkChange(b, func(c *crowd) { cutOff(c.nodes[0]) }, func(c *crowd) { c.nodes[0].muted, c.nodes[0].deaf = false, false })
}

func BenchmarkPlannedMove(b *testing.B) {
	benchmarkChange(b, func(c *crowd) { c.prefer("b", "a") }, func(c *crowd) { c.prefer("a", "b") })
}

func TestATakeoverNeedsFewMessages(t *testing.T) {
	c := newCrowd(t, 20)
	c.serve(3 * time.Second)
	before := c.received
	cutOff(c.nodes[0])
	c.serveUntilTaken()
	// Each of three voters gets a request for its vote, one append and the notice of its commit. It sends
	// a vote, an answer about the holder and one acknowledgement. A few last entries are relayed.
	if each := float64(c.received-before) / float64(c.ranges); each > 19 {
		t.Errorf("each range took %.1f messages", each)
	}
}

// cutOff stops all that the nodes send and are sent.
func cutOff(nodes ...*node) {
	for _, n := range nodes {
		n.muted, n.deaf = true, true
	}
}

func TestANodeThatLosesItsPeersOneByOneDoesNotCampaign(t *testing.T) {
	c := newCrowd(t, 20)
	c.serve(3 * time.Second)
	before := c.nodes[1].loop.Counters.Campaigns
	cutOff(c.nodes[0])
	c.serve(6 * step)
	cutOff(c.nodes[3:]...)
	if c.serve(time.Second); c.nodes[1].loop.Counters.Campaigns != before {
		t.Errorf("it campaigned %d times", c.nodes[1].loop.Counters.Campaigns-before)
	}
}

func TestTheSecondInLineDoesNotWaitForAFirstThatHasGoneQuiet(t *testing.T) {
	c := newCrowd(t, 20)
	c.serve(3 * time.Second)
	third := c.nodes[2]
	before := third.loop.Counters.Campaigns
	cutOff(c.nodes[0])
	c.serve(13 * step)
	cutOff(c.nodes[1])
	// The holder times out after 25 steps, and the first in line is suspected after 27. Its turn would last until 37.
	if c.serve(18 * step); int(third.loop.Counters.Campaigns-before) != c.ranges {
		t.Errorf("it has campaigned for %d ranges", third.loop.Counters.Campaigns-before)
	}
}

func campaignsOf(nodes ...*node) (sum uint64) {
	for _, n := range nodes {
		sum += n.loop.Counters.Campaigns
	}
	return sum
}

func TestAFailedNodesRangesCampaignInTurnsWithoutWaitingForAnswers(t *testing.T) {
	c := newCrowd(t, 600)
	c.serve(3 * time.Second)
	successor, before := c.nodes[1], campaignsOf(c.nodes[1])
	successor.Peers.Hooks.Dispatch = func(*consensus.Message, *peer.Link) {}
	cutOff(c.nodes[0])
	for campaignsOf(successor) == before {
		c.serve(step)
	}
	first := int(campaignsOf(successor) - before)
	if c.serve(5 * step); first == c.ranges || int(campaignsOf(successor)-before) != c.ranges {
		t.Errorf("of %d campaigns, the successor began %d at once and %d in all", c.ranges, first, campaignsOf(successor)-before)
	}
}

func TestAColdStartCampaignsOnlyAsFastAsItIsAnswered(t *testing.T) {
	c := newCrowdOf(t, 3, 2000, func(int) (prefix byte, members []ranges.Replica) {
		for id := range 3 {
			members = append(members, ranges.Replica{ID: ranges.ReplicaID(id + 1), Node: ranges.NodeID(id + 1), Role: api.Role_ROLE_VOTER})
		}
		return 'k', members
	})
	for _, n := range c.nodes {
		n.Peers.Hooks.Dispatch = func(*consensus.Message, *peer.Link) {}
	}
	if c.advance(time.Second); campaignsOf(c.nodes[0]) == 0 || int(campaignsOf(c.nodes[0])) > c.ranges/4 {
		t.Errorf("with no answer, a node began %d campaigns in a second", campaignsOf(c.nodes[0]))
	}
	for _, n := range c.nodes {
		n.Peers.Hooks.Dispatch = n.dispatch
	}
	began := c.now
	if c.awaitLeases(c.nodes, c.ranges); c.now.Mono.Sub(began.Mono) > 2*time.Second {
		t.Errorf("with answers, the leases took %v", c.now.Mono.Sub(began.Mono))
	}
}

func TestAPeersLossAndReturnCostFewReviews(t *testing.T) {
	c := newCrowd(t, 200)
	holder, away := c.nodes[0], c.nodes[4]
	c.advance(10 * time.Second)
	before := holder.loop.Counters.Reviews
	cutOff(away)
	if c.advance(20 * time.Second); holder.loop.Counters.Reviews != before {
		t.Errorf("the holder made %d reviews for a follower's loss", holder.loop.Counters.Reviews-before)
	}
	before, campaigns := away.loop.Counters.Reviews, campaignsOf(away)
	away.muted, away.deaf = false, false
	if c.advance(5 * time.Second); int(away.loop.Counters.Reviews-before) > c.ranges || campaignsOf(away) != campaigns {
		t.Errorf("the follower returned with %d reviews and %d campaigns", away.loop.Counters.Reviews-before, campaignsOf(away)-campaigns)
	}
}

func TestAReturnedNodeAwaitsItsLeadersPingsBeforeItCampaigns(t *testing.T) {
	c := newCrowd(t, 20)
	away := c.nodes[4]
	cutOff(away)
	c.advance(20 * time.Second)
	before := campaignsOf(away)
	away.Peers.Hooks.Dispatch = func(*consensus.Message, *peer.Link) {}
	away.muted, away.deaf = false, false
	if c.advance(peer.PingTime - step); campaignsOf(away) != before {
		t.Errorf("it began %d campaigns while the pings could still come", campaignsOf(away)-before)
	}
	if c.advance(peer.PingTime); campaignsOf(away) == before {
		t.Error("it still awaits pings that have not come")
	}
}
