package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// compound faults strike while the cluster is still busy with something else:
// catching up, a burst of writes, a split, or the lag from an earlier fault.
var compound = []fault{
	// The only other replica at home fails before the first has caught up.
	{"relay", false, func(t *trial) {
		heir := t.outrun(5*time.Second, t.sigkill)
		t.revive()
		t.waitUpTo(500 * time.Millisecond)
		t.sigkill(heir)
	}},
	{"relay-slow-link", false, func(t *trial) {
		t.outrun(4*time.Second, t.sigkill)
		t.lab("fault", "slow-link", "--node", t.victim.String(), "--rate", "200kB/s")
		t.revive()
		t.waitUpTo(3 * time.Second)
		t.sigkill(t.neighbour())
	}},
	// Every lease is pressed on a node that is far behind, and can catch up only slowly.
	{"lagging-transferee", false, func(t *trial) {
		h := t.aimAtHot()
		id := t.clusterID(t.victim)
		t.sigkill(t.victim)
		t.burst(h, 5*time.Second, func() {})
		t.lab("fault", "slow-link", "--node", t.victim.String(), "--rate", "100kB/s")
		t.revive()
		for range 4 {
			var pressing sync.WaitGroup
			for _, view := range t.layout(t.neighbour()).on(id) {
				pressing.Go(func() { t.transfer(t.neighbour(), &api.RangeRef{Id: view.Range.Id}, id) })
			}
			pressing.Wait()
			t.wait(time.Second)
		}
	}},
	{"relay-wiped", false, func(t *trial) {
		t.aimAtHot()
		t.wipe(t.victim)
		t.wait(2 * time.Second)
		t.revive()
		t.waitUpTo(2500 * time.Millisecond)
		t.kill("power-loss", t.neighbour())
	}},
	// A node fails again just as its lease has come home.
	{"homecoming", false, func(t *trial) {
		h := t.aimAtHot()
		home := t.region(t.victim)
		t.kill("kill", home...)
		t.wait(4 * time.Second)
		t.revive()
		await(t.ctx, time.Minute, func() bool { t.victim = t.holderOf(h); return slices.Contains(home, t.victim) })
		t.kill("power-loss", t.victim)
	}},
	{"region-then-node", false, func(t *trial) {
		heir := t.outrun(7*time.Second, t.isolateRegion)
		t.mend()
		t.waitUpTo(800 * time.Millisecond)
		t.sigkill(heir)
	}},
	// Every majority now needs replicas that are seconds behind.
	{"region-then-region", false, func(t *trial) {
		heir := t.outrun(7*time.Second, t.isolateRegion)
		t.mend()
		t.waitUpTo(500 * time.Millisecond)
		t.isolateRegion(heir)
	}},
	// The first region may not be up when the second goes, so no limit applies.
	{"rolling-blackout", true, func(t *trial) {
		h := t.aimAtHot()
		for range 3 {
			t.burst(h, time.Second, func() { t.revive(); t.kill("power-loss", t.region(t.victim)...) })
			t.victim = t.victim%3 + 1
			t.wait(2 * time.Second)
		}
	}},
	{"hot-kill", false, func(t *trial) {
		t.burst(t.aimAtHot(), 2*time.Second, func() { t.sigkill(t.victim) })
	}},
	{"hot-power-loss", false, func(t *trial) {
		t.burst(t.aimAtHot(), 2*time.Second, func() { t.kill("power-loss", t.victim, t.neighbour()) })
	}},
	{"hot-blackout", true, func(t *trial) {
		t.burst(t.aimAtHot(), 2*time.Second, func() { blackout.inject(t) })
	}},
	// Only the wall clock can tell the holder that it slept, and that one is behind.
	{"hot-freeze", false, func(t *trial) {
		h := t.aimAtHot()
		t.lab("fault", "skew", "--node", t.victim.String(), "--by=-250ms")
		t.burst(h, time.Second, func() { t.fail(t.victim); t.fault("freeze", t.victim) })
	}},
	// Freezes that end on both sides of the takeover.
	{"short-freezes", false, func(t *trial) {
		for range 5 {
			t.aimAtHot()
			t.fault("freeze", t.victim)
			t.wait(600 * time.Millisecond)
			t.waitUpTo(time.Second)
			t.mend()
			t.waitUpTo(time.Second)
		}
	}},
	// Writes in flight are retried at a range that did not exist when they were first sent.
	{"hot-split", false, func(t *trial) {
		h := t.aimAtHot()
		t.burst(h, time.Second, func() {
			var splitting sync.WaitGroup
			splitting.Go(t.splitBelow(h))
			t.waitUpTo(150 * time.Millisecond)
			t.sigkill(t.victim)
			splitting.Wait()
		})
	}},
	// The lease goes to and fro, so each node must forget what it cached as holder.
	{"hot-transfers", false, func(t *trial) {
		h := t.aimAtHot()
		for range 8 {
			t.burst(h, 300*time.Millisecond, func() {
				t.transfer(t.victim, &api.RangeRef{Key: []byte(h.group)}, t.clusterID(pick(t.random, t.all()...)))
			})
		}
		t.kill("power-loss", t.holderOf(h))
	}},
	// A node that has lately seen long round trips is slower to suspect a peer.
	{"after-lag", false, func(t *trial) {
		t.lab("fault", "delay", "--node", list(t.all()), "--by", "120ms")
		t.wait(4 * time.Second)
		t.mend()
		t.victim = t.run.leases.systemHolder()
		t.sigkill(t.victim)
	}},
	{"beside-a-laggard", false, func(t *trial) {
		t.lab("fault", "delay", "--node", t.neighbour().String(), "--by", "600ms")
		t.wait(4 * time.Second)
		t.sigkill(t.victim)
	}},
	{"backup", false, func(t *trial) {
		var copying sync.WaitGroup
		t.burst(t.aimAtHot(), time.Second, func() {
			copying.Go(t.run.backUp)
			t.waitUpTo(time.Second)
			t.sigkill(t.victim)
		})
		copying.Wait()
	}},
	// West's ranges have two replicas in central, and so none to spare.
	{"unsafe-to-stop", false, func(t *trial) {
		id := fmt.Sprint(t.clusterID(3))
		t.run.expect(0, "", "node", "safe-to-stop", id)
		t.kill("kill", t.region(2)...)
		t.wait(2 * time.Second)
		t.run.expect(3, "", "node", "safe-to-stop", id)
	}},
}

func (t *trial) waitUpTo(most time.Duration) { t.wait(time.Duration(t.random.Int64N(int64(most)))) }

func (t *trial) region(of labNode) []labNode {
	nodes := t.run.lab.nodes
	return slices.DeleteFunc(t.all(), func(n labNode) bool { return nodes[n-1].Region != nodes[of-1].Region })
}

func (t *trial) isolateRegion(of labNode) {
	t.fail(t.region(of)...)
	t.fault("isolate", t.region(of)...)
}

// outrun strikes a hot group's holder, leaves it a burst of writes behind, and returns its heir.
func (t *trial) outrun(burst time.Duration, strike func(labNode)) labNode {
	h := t.aimAtHot()
	strike(t.victim)
	t.burst(h, burst, func() {})
	return t.holderOf(h)
}

// mend ends the faults so far, and starts no dead node.
func (t *trial) mend() {
	t.failed = slices.Clone(t.dead)
	t.run.leases.setFailed(t.failed...)
	t.lab("heal")
}

// aimAtHot picks a hot group, and makes its holder the victim.
func (t *trial) aimAtHot() *hotGroup {
	h := t.run.hot[t.random.IntN(len(t.run.hot))]
	t.victim = t.holderOf(h)
	return h
}

func (t *trial) holderOf(h *hotGroup) labNode { return t.holderOfKey(h.group) }

func (t *trial) holderOfKey(key string) (holder labNode) {
	if !await(t.ctx, 30*time.Second, func() bool { holder = t.run.leases.holderOf(key); return holder != 0 }) {
		t.err = fmt.Errorf("nobody has held %s for 30 s", key)
		return t.victim
	}
	return holder
}

// burst sets every writer of a hot group going, and calls then while they still are.
func (t *trial) burst(h *hotGroup, d time.Duration, then func()) {
	h.bursting.Store(true)
	defer h.bursting.Store(false)
	t.wait(d)
	then()
}

// nextSplit returns a new key, at which a split moves a hot group to a new range.
func (t *trial) nextSplit(h *hotGroup) string {
	h.splits++
	return strings.TrimSuffix(merchant(slices.Index(t.run.hot, h), hotMerchant-74+h.splits), "/")
}

// splitBelow returns a call that moves a hot group to a new range, unless its holder dies first.
func (t *trial) splitBelow(h *hotGroup) func() {
	key := t.nextSplit(h)
	return func() {
		ctx, cancel := context.WithTimeout(t.ctx, 2*time.Second)
		defer cancel()
		_, _ = t.run.client.at(t.neighbour()).admin.Split(ctx, &api.SplitRequest{Key: []byte(key)})
	}
}

// transfer asks through a node for a lease to move, which may be refused.
func (t *trial) transfer(at labNode, ref *api.RangeRef, to uint32) {
	ctx, cancel := context.WithTimeout(t.ctx, 2*time.Second)
	defer cancel()
	_, _ = t.run.client.at(at).admin.Transfer(ctx, &api.TransferRequest{Range: ref, To: to})
}

// summary returns what a live node says of itself, or nil.
func (t *trial) summary(node labNode) *api.NodeSummary {
	ctx, cancel := context.WithTimeout(t.ctx, 5*time.Second)
	defer cancel()
	link := t.run.client.at(node)
	status, _ := link.admin.Status(ctx, &api.StatusRequest{})
	for _, n := range status.GetNodes() {
		if n.Node.Addr == link.conn.Target() && n.Vitals != nil {
			return n
		}
	}
	return nil
}

// clusterID returns the ID that a live node now has in the cluster, or 0.
func (t *trial) clusterID(node labNode) uint32 { return t.summary(node).GetNode().GetId() }
