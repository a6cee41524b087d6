package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestTheOriginalsOfMovedNodesServeUntilTheyMeetAPeer(t *testing.T) {
	c, _ := newSite(t, voters(5)...)
	machine := func(i int) proof.Incarnation { return proof.NewIncarnation(uint64(i+1)<<8, false) }
	for i, n := range c.nodes {
		n.loop.Incarnation = machine(i)
		c.boot(n, c.image(n))
	}
	c.result(c.holderAmong(c.nodes...).write("balance", "100"))
	c.advance(5 * time.Second)

	moved := c.nodes[:3]
	c.halt(moved...)
	var originals []vfs.FS
	for i, n := range moved {
		originals = append(originals, c.image(n))
		n.loop.Copied, n.loop.Incarnation = true, machine(len(c.nodes)+i)
		c.boot(n, c.image(n))
	}
	c.advance(time.Second)
	for _, n := range moved {
		n.Peers.Confirm()
	}
	c.advance(10 * time.Second)
	c.result(c.holderAmong(c.nodes...).write("balance", "1000"))

	c.halt(c.nodes...)
	for i, n := range moved {
		n.loop.Copied, n.loop.Incarnation = false, machine(i)
		c.boot(n, originals[i])
	}
	var bug error
	if c.advance(20 * time.Second); slices.ContainsFunc(moved, (*node).serving) {
		if got := c.holderAmong(moved...).valueOf("balance"); got != "100" {
			t.Fatalf("the balance reads %s", got)
		}
		bug = errors.New("the originals serve the balance from before the move")
	}
	known.Limit(t, "originals-still-count", bug)

	c.boot(c.nodes[3], c.image(c.nodes[3]))
	for range time.Second / step {
		if err := c.turn(); errors.Is(err, loop.ErrOldDisk) {
			return
		}
	}
	t.Error("no original is refused by a peer that has seen its copy")
}

// confirmBehind confirms a range of three, whose second node has rebooted and whose third is down. The one at index knower has
// heard of an epoch that is ahead of the clock. It returns an error unless the range's new epoch passes that.
func confirmBehind(t *testing.T, knower int) error {
	c, down := newSiteIn(t, api.Space_SPACE_USER)
	steady, rebooted := c.around(down)[0], c.around(down)[1]
	c.halt(down)
	rebooted.loop.Incarnation = proof.NewIncarnation(1<<20, false)
	c.boot(rebooted, c.image(rebooted))
	c.advance(3 * time.Second)
	other := ranges.NextRecoveryEpoch(c.now.Wall.Time().Add(time.Hour), 0)
	[]*node{steady, rebooted, down}[knower].Lifecycle.LearnEpoch(lifecycle.EpochOfKey(api.Space_SPACE_SYSTEM, []byte("k"), other))
	rebooted.Peers.Confirm()
	c.advance(10 * time.Second)
	got := steady.Replicas.Get(theRange).State.Desc.RecoveryEpoch()
	if got == 0 {
		t.Fatal("no epoch began")
	}
	if got <= other {
		return fmt.Errorf("epoch %d is followed by %d", other, got)
	}
	return nil
}

func TestANewEpochPassesOneThatOnlyAVoterKnows(t *testing.T) {
	for knower := range 2 { // Either may lead.
		if err := confirmBehind(t, knower); err != nil {
			t.Error(err)
		}
	}
}

func TestANewEpochCannotPassOneThatOnlySilentNodesKnow(t *testing.T) {
	known.Limit(t, "confirm-with-a-lower-epoch", confirmBehind(t, 2))
}

func TestAChoicePassesTheEpochThatItIsToldOf(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	other := ranges.NextRecoveryEpoch(c.now.Wall.Time().Add(time.Hour), 0)
	holder.Lifecycle.PassEpoch(other)
	if got := c.choose(holder).RecoveryEpoch(); got <= other {
		t.Errorf("epoch %d is followed by %d", other, got)
	}
}
