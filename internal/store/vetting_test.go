package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// slowDialer is a network whose attempts to connect last until the test ends them.
type slowDialer struct {
	courier
	gaveUp, loading bool
}

func (d *slowDialer) Loading(ranges.NodeID) bool { return d.loading }

func (d *slowDialer) Tried(ranges.NodeID) bool { return d.gaveUp }

// newUnfinalizedSite has no proofs, so a start relies on its peers' word as it did in 0.2.
func newUnfinalizedSite(t *testing.T, roles ...api.Role) (*site, *node) {
	c, holder := newClusterAt(t, version.V2, replica.State{Applied: replica.Origin}, func(*node) {}, roles...)
	for _, n := range c.nodes {
		n.loop.Network = courier{n}
	}
	return &site{c}, holder
}

func TestAStartWaitsForNoSilentPeerOnceThereAreProofs(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, starting := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	starting.loop.Network = &slowDialer{courier: courier{starting}, loading: true}
	c.boot(starting, c.image(starting))
	c.holderAmong(other, starting)
}

// The silent peer would still count the copy's original, and could make a majority with it.
func TestAConfirmedCopyWaitsForASilentPeer(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, copied := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	copied.loop.Copied, copied.loop.TrustDisk = true, true
	c.boot(copied, c.image(copied))
	if c.advance(10 * time.Second); copied.Monitor.Status().Vetted {
		t.Fatal("the copy takes part while a peer has not seen it")
	}
	copied.Peers.Confirm()
	if c.advance(10 * time.Second); copied.Monitor.Status().Vetted || other.serving() {
		t.Fatal("the confirmed copy takes part while a peer has not seen it")
	}
	c.boot(holder, c.image(holder))
	c.advance(5 * time.Second)
	c.halt(holder)
	c.holderAmong(other, copied)
}

// A peer that crashed before that write would count the copy's original again.
func TestACopyWaitsUntilEachPeerHasSavedThatItSawIt(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, copied := c.around(holder)[0], c.around(holder)[1]
	copied.loop.Copied, other.stalled[loop.LogLane] = true, true
	c.boot(copied, c.image(copied))
	if c.advance(2 * time.Second); copied.Peers.Self.Vetted {
		t.Fatal("the copy takes part, though a peer has it only in memory")
	}
	other.stalled[loop.LogLane] = false
	c.await("the copy to take part", func() bool { return copied.Peers.Self.Vetted })
}

func TestAStartWaitsForASilentPeerUntilTheNetworkGivesUp(t *testing.T) {
	c, holder := newUnfinalizedSite(t, voters(3)...)
	other, starting := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	dialer := &slowDialer{courier: courier{starting}}
	starting.loop.Network = dialer
	c.boot(starting, c.image(starting))
	if c.advance(10 * time.Second); starting.Monitor.Status().Vetted || other.serving() {
		t.Fatal("the node takes part while a witness may yet answer")
	}
	dialer.gaveUp = true
	c.holderAmong(other, starting)
}

func TestAStartWaitsForLoadingPeersWhileOnlyTheyMayHaveSeenAWrite(t *testing.T) {
	c, starting := newUnfinalizedSite(t, voters(5)...)
	loading := c.around(starting)[:2]
	c.halt(loading...)
	starting.loop.Network = &slowDialer{courier: courier{starting}, gaveUp: true, loading: true}
	c.boot(starting, c.image(starting))
	if c.advance(10 * time.Second); starting.Monitor.Status().Vetted {
		t.Fatal("the node takes part, though it and the two are a majority")
	}
	c.boot(loading[0], c.image(loading[0]))
	c.await("the end of the wait", func() bool { return starting.Monitor.Status().Vetted })
}
