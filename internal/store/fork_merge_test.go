package store

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// mergeIfSealed does what the allocator does on a node that finds its replica sealed.
func (c *site) mergeIfSealed(n *node) {
	var contents state.Contents
	if c.ended(func(done func(error)) {
		n.Repairer.Contents(sealedRange, func(read state.Contents, err error) { contents = read; done(err) })
	}) == nil {
		c.must(c.merge(contents))
	}
}

// One history has a write, and the other tries to merge the range away. The third machine went back with its memory, so no epoch tells them apart.
func TestAMergeDeletesNoOtherHistoryOfItsKeys(t *testing.T) {
	c, _ := newSite(t, voters(3)...)
	first := c.splitOff(theRange, "m", sealedRange)
	second, forgetful := c.around(first)[0], c.around(first)[1]
	c.advance(time.Second)
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(forgetful)
	c.result(first.write("z", "first"))
	c.advance(time.Second)
	c.boot(first, c.image(first)) // It then holds no lease.
	c.halt(first)

	c.boot(second, missed)
	c.boot(forgetful, rolledBack)
	c.advance(3 * time.Second)
	if err := c.trySeal(sealedRange); !errors.Is(err, replicas.ErrBusy) {
		t.Errorf("with a voter away, the seal gives %v", err)
	}
	c.advance(time.Second)
	c.mergeIfSealed(second)
	listed := c.holderOf(theRange).Replicas.Get(theRange).State.Desc

	c.halt(second, forgetful)
	c.boot(first, c.image(first))
	c.advance(time.Second)
	first.Lifecycle.Forget(listed)
	if c.advance(time.Second); !slices.Equal(c.copiesOf("z", first), []string{"first"}) {
		t.Errorf("the first history has %v", c.copiesOf("z", first))
	}
}

// Only one replica logs the seal. The other two overwrite it and acknowledge a write, and one of their disks then goes back.
func TestAWrongConfirmationCommitsNoSeal(t *testing.T) {
	c, _ := newSiteIn(t, api.Space_SPACE_USER)
	stale := c.splitOff(theRange, "m", sealedRange)
	witness, restored := c.around(stale)[0], c.around(stale)[1]
	// The range before it needs no confirmation, and so starts no epoch of its own.
	c.remove(stale, witness)
	c.remove(stale, restored)
	c.advance(2 * time.Second)
	rolledBack := c.image(restored)
	stale.muted = true
	c.must(stale.Replicas.Get(sealedRange).Leadership().ProposeSeal(state.MaxContents, func(error) {}))
	c.advance(100 * time.Millisecond)
	c.halt(stale)
	withSeal := c.image(stale)
	c.advance(5 * time.Second)
	c.result(c.holderOf(sealedRange).write("z", "acknowledged"))
	c.result(c.holderOf(sealedRange).write("y", "tells the follower of the commit"))
	c.advance(time.Second)
	c.advance(10 * time.Second) // It has then applied them.
	c.halt(witness)
	withWrite := c.image(witness)

	c.boot(stale, withSeal)
	restored.loop.Incarnation = proof.NewIncarnation(1<<20, false)
	c.boot(restored, rolledBack)
	c.advance(3 * time.Second)
	inDoubt := func() (some bool) {
		c.call(func(ctx context.Context) error {
			found, err := stale.Rebuilder.Inventory(ctx)
			some = slices.ContainsFunc(found.Copies, (*api.RangeCopy).GetSealInDoubt)
			return err
		})
		return some
	}
	if inDoubt() {
		t.Error("recover would rebuild the range before any confirmation")
	}
	restored.Peers.Confirm()
	if c.advance(10 * time.Second); !inDoubt() {
		t.Error("recover would not rebuild the range")
	}
	if reason := stale.Replicas.Get(sealedRange).Report().Reason; reason != keeper.SealInDoubt {
		t.Errorf("the operator is told that %s", reason)
	}
	c.mergeIfSealed(stale)
	listed := c.holderOf(theRange).Replicas.Get(theRange).State.Desc

	c.halt(stale, restored)
	c.boot(witness, withWrite)
	for range 3 {
		witness.Lifecycle.Forget(listed)
		c.advance(time.Second)
	}
	if got := c.copiesOf("z", witness); !slices.Equal(got, []string{"acknowledged"}) {
		t.Errorf("the write's last node has %v", got)
	}
}
