package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/checkpoint"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// severed is a node's network, less the frames that it sends to one other.
type severed struct {
	loop.Network
	from ranges.NodeID
}

func (s severed) Send(to ranges.NodeID, frame []byte) {
	if to != s.from {
		s.Network.Send(to, frame)
	}
}

func sever(a, b *node) {
	a.loop.Network, b.loop.Network = severed{a.loop.Network, b.loop.Node}, severed{b.loop.Network, a.loop.Node}
}

// others returns every node but n.
func (c *cluster) others(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })
}

// loseReplica leaves a node that is heard, and that answers for no replica. Snapshots never reach it.
func (n *node) loseReplica() {
	r := n.Replicas.Get(theRange)
	n.Replicas.Close(r)
	n.Peers.Share(r.State.Desc, +1)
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
	holder.Replicas.Get(theRange).Leadership().SetPhase(keeper.Vacant)
	c.await("the bridge to take over", bridge.serving)
}

func TestALeaseIsNotSentAgainAtOnceAfterALostElection(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	others := c.others(holder)
	target, empty := others[0], others[1]
	empty.loseReplica()
	sever(target, others[2])
	sever(target, others[3])
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	r, to := holder.Replicas.Get(theRange), target.Replicas.Get(theRange).Self
	term := r.Group.Standing().Term
	// The target hears three nodes, so it stands and deposes the holder. It gets two votes.
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.await("the holder to be deposed", func() bool { return r.Group.Standing().Term > term })
	r.Election().Reclaim()
	r.Poke()
	c.await("the lease to come back", holder.serving)
	c.advance(time.Second)
	if r.Leadership().Followers.MayTakeOver(to) {
		t.Error("the lease may go straight back to the replica that lost")
	}
	c.await("the pause to end", func() bool { return r.Leadership().Followers.MayTakeOver(to) })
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
		if status := n.Monitor.Status(); (status.NotReady == stats.NoMajority) != (i < 2) || status.Unable != (i < 2) {
			t.Errorf("node %d is unable %t, and says %q", n.loop.Node, status.Unable, status.NotReady)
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
	c.advance(checkpoint.TidyEvery)
	c.await("a snapshot", func() bool { return holder.loop.Counters.FailedSnapshots > 0 })
}
