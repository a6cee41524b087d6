package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/store/loop"
)

func TestAStartWaitsForNoSilentPeer(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, starting := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	c.boot(starting, c.image(starting))
	c.holderAmong(other, starting)
}

// The silent peer would still count the copy's original, and could make a majority with it.
func TestAConfirmedCopyWaitsForASilentPeer(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other, copied := c.around(holder)[0], c.around(holder)[1]
	c.halt(holder)
	copied.loop.Copied = true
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
