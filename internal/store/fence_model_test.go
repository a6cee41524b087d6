package store

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

var overrideSeeds = flag.Int("override-seeds", 20, "how many random runs of overrides to try")

// overrides drives real stores through partitions, crashes, and recoveries that know only their own side.
type overrides struct {
	*site
	random *rand.Rand
	// side has each node's side of the partition.
	side map[*node]int
	// acknowledged has the keys that have been written, each once.
	acknowledged []string
	// highest is the highest epoch that has been started, and told has the highest that each node is known to have saved.
	highest ranges.RecoveryEpoch
	told    map[*node]ranges.RecoveryEpoch
}

// parted is a node's network, which reaches only its own side.
type parted struct {
	courier
	run *overrides
}

func (n parted) reaches(to ranges.NodeID) bool {
	return n.run.side[n.node] == n.run.side[n.run.nodes[to-1]]
}

func (n parted) Send(to ranges.NodeID, frame []byte) {
	if n.reaches(to) {
		n.courier.Send(to, frame)
	}
}

func (n parted) SendHeartbeat(to ranges.NodeID, frame []byte) { n.Send(to, frame) }

func (n parted) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	if !n.reaches(to) {
		done(loop.ErrStopped)
		return
	}
	n.courier.SendSnapshot(to, snap, done)
}

func (o *overrides) anyNode() *node { return o.nodes[o.random.IntN(len(o.nodes))] }

func (o *overrides) beside(n *node) []*node {
	return slices.DeleteFunc(o.around(n), func(other *node) bool { return o.side[other] != o.side[n] })
}

// watch lets time pass, and fails if a node has a replica in a lower epoch than it has known of.
func (o *overrides) watch(length time.Duration) {
	for range length / step {
		o.advance(step)
		for _, n := range o.nodes {
			if !n.Lifecycle.Fences.Unsaved && !n.Lifecycle.Fences.Saving {
				o.told[n] = max(o.told[n], n.Lifecycle.Fences.Known.At(api.Space_SPACE_USER, nil, false).Epoch)
			}
			if r := n.Replicas.Get(theRange); r != nil && n.serving() && r.State.Desc.RecoveryEpoch() < o.told[n] {
				o.t.Fatalf("node %d serves in epoch %d, and has known of epoch %d", n.loop.Node, r.State.Desc.RecoveryEpoch(), o.told[n])
			}
		}
	}
}

// write has every holder take a key of its own.
func (o *overrides) write() {
	for _, n := range o.nodes {
		if !n.serving() {
			continue
		}
		key := fmt.Sprint("k", o.random.Uint32())
		answer := n.write(key, "v")
		if o.watch(10 * step); (*answer).GetResult() != nil {
			o.acknowledged = append(o.acknowledged, key)
		}
	}
}

// recoverSide rebuilds the range on one side that does not serve, from any of its copies.
func (o *overrides) recoverSide() {
	o.watch(10 * time.Second)
	source := o.anyNode()
	side := append(o.beside(source), source)
	canCommit := func(n *node) bool {
		r := n.Replicas.Get(theRange)
		return r != nil && r.State.Desc.Majority(func(member ranges.Replica) bool { return o.side[o.nodes[member.Node-1]] == o.side[n] })
	}
	if source.Replicas.Count()+len(source.Lifecycle.Leftovers.Remnants) > 0 && !slices.ContainsFunc(side, canCommit) {
		o.highest = o.recoverFrom(source, false, o.beside(source)...).RecoveryEpoch()
	}
}

// tell passes one node's epochs on to another, as their gossip would.
func (o *overrides) tell(from, to *node) {
	news := from.Lifecycle.Fences.Known.All()
	o.call(func(ctx context.Context) error {
		_, err := to.Lifecycle.ShareEpochs(ctx, news)
		return err
	})
}

func (o *overrides) act() {
	switch n := o.anyNode(); o.random.IntN(7) {
	case 0, 1:
		for _, each := range o.nodes {
			o.side[each] = o.random.IntN(2)
		}
	case 2, 3:
		o.recoverSide()
	case 4:
		o.boot(n, o.image(n))
		o.watch(2 * time.Second)
	case 5:
		o.tell(n, o.anyNode())
	case 6:
		if i := slices.IndexFunc(o.nodes, (*node).serving); i >= 0 {
			o.nodes[i].Replicas.Get(theRange).Leadership().ProposeEpoch(false, nil)
		}
	}
	o.watch(time.Duration(o.random.IntN(4000)) * time.Millisecond)
	o.write()
}

// settle joins the sides, and returns the holder once each node has heard from it as from the directory.
func (o *overrides) settle() (holder *node) {
	clear(o.side)
	o.watch(5 * time.Second)
	for _, from := range o.nodes {
		for _, to := range o.around(from) {
			o.tell(from, to)
		}
	}
	o.watch(20 * time.Second)
	holder = o.holderAmong(o.nodes...)
	for range 3 {
		for _, n := range o.nodes {
			n.Lifecycle.Forget(holder.Replicas.Get(theRange).State.Desc)
		}
		o.watch(time.Second)
	}
	return holder
}

func TestWhateverIsOverriddenTheHighestEpochAloneServesAndNoWriteIsDestroyed(t *testing.T) {
	for seed := range uint64(*overrideSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, _ := newSite(t, voters(5)...)
			o := &overrides{site: c, random: rand.New(rand.NewPCG(seed, 0)), side: map[*node]int{}, told: map[*node]ranges.RecoveryEpoch{}}
			for _, n := range c.nodes {
				n.loop.Network = parted{courier{n}, o}
			}
			for range 15 {
				o.act()
			}
			holder := o.settle()
			epoch := holder.Replicas.Get(theRange).State.Desc.RecoveryEpoch()
			if epoch < o.highest || slices.ContainsFunc(o.around(holder), (*node).serving) {
				t.Errorf("the holder is in epoch %d after epoch %d was started, or is not the only one", epoch, o.highest)
			}
			for _, key := range o.acknowledged {
				if holder.valueOf(key) == "" && !slices.ContainsFunc(o.nodes, func(n *node) bool { return len(n.keptValues(key)) > 0 }) {
					t.Errorf("the write of %s is neither served nor kept", key)
				}
			}
		})
	}
}
