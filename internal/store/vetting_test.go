package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// slowDialer is a network whose attempts to connect last until the test ends them.
type slowDialer struct {
	courier
	gaveUp, loading bool
}

func (d *slowDialer) Loading(ranges.NodeID) bool { return d.loading }

func (d *slowDialer) Tried(ranges.NodeID) bool { return d.gaveUp }

func TestAStartWaitsForASilentPeerUntilTheNetworkGivesUp(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, starting := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	dialer := &slowDialer{courier: courier{starting}}
	starting.cfg.Network = dialer
	c.boot(starting, c.image(starting))
	if c.advance(10 * time.Second); starting.Status().Vetted || other.serving() {
		t.Fatal("the node takes part while a witness may yet answer")
	}
	dialer.gaveUp = true
	c.holderAmong(other, starting)
}

func TestAStartWaitsForLoadingPeersWhileOnlyTheyMayHaveSeenAWrite(t *testing.T) {
	c, starting := newSite(t, voters(5)...)
	loading := c.around(starting)[:2]
	c.halt(loading...)
	starting.cfg.Network = &slowDialer{courier: courier{starting}, gaveUp: true, loading: true}
	c.boot(starting, c.image(starting))
	if c.advance(10 * time.Second); starting.Status().Vetted {
		t.Fatal("the node takes part, though it and the two are a majority")
	}
	c.boot(loading[0], c.image(loading[0]))
	c.await("the end of the wait", func() bool { return starting.Status().Vetted })
}
