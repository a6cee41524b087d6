package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// severed is a node's network, less the frames that it sends to one other.
type severed struct {
	Network
	from ranges.NodeID
}

func (s severed) Send(to ranges.NodeID, frame []byte) {
	if to != s.from {
		s.Network.Send(to, frame)
	}
}

func sever(a, b *node) {
	a.cfg.Network, b.cfg.Network = severed{a.cfg.Network, b.cfg.Node}, severed{b.cfg.Network, a.cfg.Node}
}

// others returns every node but n.
func (c *cluster) others(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })
}

// loseReplica leaves a node that is heard, and that answers for no replica. Snapshots never reach it.
func (n *node) loseReplica() {
	r := n.replicas[theRange]
	n.close(r)
	n.share(r.state.Desc, +1)
}

func TestALeaderThatCannotCommitGivesWayToAReplicaThatCan(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	others := c.others(holder)
	bridge, empty, far, dead := others[0], others[1], others[2], others[3]
	c.advance(time.Second)
	empty.loseReplica()
	sever(holder, far)
	dead.muted, dead.deaf = true, true
	// The holder hears three nodes, and has two replicas. Only the bridge reaches three, of which the holder is one.
	holder.replicas[theRange].setPhase(keeper.Vacant)
	c.await("the bridge to take over", bridge.serving)
}

func TestALeaseIsNotSentAgainAtOnceAfterALostElection(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	others := c.others(holder)
	target, empty := others[0], others[1]
	empty.loseReplica()
	sever(target, others[2])
	sever(target, others[3])
	c.await("a fit target", func() bool { return holder.node(target.cfg.Node).Condition == health.Fit })
	r, to := holder.replicas[theRange], target.replicas[theRange].self
	term := r.group.Standing().Term
	// The target hears three nodes, so it stands and deposes the holder. It gets two votes.
	holder.Transfer(theRange, target.cfg.Node, func(error) {})
	c.await("the holder to be deposed", func() bool { return r.group.Standing().Term > term })
	r.reclaim()
	r.poke()
	c.await("the lease to come back", holder.serving)
	c.advance(time.Second)
	if r.mayTakeOver(to) {
		t.Error("the lease may go straight back to the replica that lost")
	}
	c.await("the pause to end", func() bool { return r.mayTakeOver(to) })
}

func TestNodesThatHearOnlyEachOtherAreNotReady(t *testing.T) {
	c, _ := newCluster(t, voters(5)...)
	for _, inside := range c.nodes[:2] {
		for _, outside := range c.nodes[2:] {
			sever(inside, outside)
		}
	}
	c.advance(2 * health.Silence)
	for i, n := range c.nodes {
		if status := n.Status(); (status.NotReady == NoMajority) != (i < 2) || status.Unable != (i < 2) {
			t.Errorf("node %d is unable %t, and says %q", n.cfg.Node, status.Unable, status.NotReady)
		}
	}
}

func TestAFollowerIsSentASnapshotIfItsEntriesWereInASegmentThatIsGone(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	fallBehind(c, holder, c.other(holder))
	names, err := holder.disk.List("log")
	c.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, ".seg") {
			c.must(holder.disk.Remove("log/" + name))
		}
	}
	c.advance(tidyEvery)
	c.await("a snapshot", func() bool { return holder.counters.FailedSnapshots > 0 })
}
