package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

// The engine on disk has only the parent, so each half's writes are in a log that no stored replica names.
func TestOldFilesHaveTheWritesToHalvesThatWereNeverFlushed(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	c.advance(time.Second)
	unsplit := c.image(holder)
	keys := []string{"a", "h", "t"}
	for i, key := range keys[1:] {
		left := theRange + ranges.ID(i)
		c.call(func(context.Context) error {
			done := make(chan error, 1)
			holder.Replicas.Split(left, []byte(key), left+1, func(err error) { done <- err })
			return <-done
		})
		c.advance(time.Second)
	}
	for _, key := range keys {
		c.result(holder.write(key, "acknowledged"))
	}
	c.halt(holder)

	keeper := c.other(holder)
	files := OldFiles{Node: holder.loop.Node, FS: c.withLogOf(holder, unsplit), LogDir: "log", StateDir: "state"}
	c.must(files.Use(t.Context(), clock.System{}, func(old *rebuild.Service) error {
		found, err := old.Inventory(t.Context())
		for _, held := range found.Copies {
			c.must(keeper.Rebuilder.KeepCopy(t.Context(), old, held))
		}
		return err
	}))
	for _, key := range keys {
		if kept := keeper.keptValues(key); !slices.Equal(kept, []string{"acknowledged"}) {
			t.Errorf("the old files have %v for key %s", kept, key)
		}
	}
}

// Two recoveries gave up each other's nodes, and either side's files may be the ones that are set aside.
func TestACopyFromAnUnrelatedRecoveryIsKeptWhicheverEpochIsHigher(t *testing.T) {
	recovered := func(epoch ranges.RecoveryEpoch) *ranges.Descriptor {
		desc := &ranges.Descriptor{ID: theRange}
		desc.StartEpoch(epoch, &ranges.Descriptor{ID: theRange}, 2, 9)
		return desc
	}
	for epoch, want := range map[ranges.RecoveryEpoch]bool{someEpoch - 1: true, someEpoch: false, someEpoch + 1: true} {
		held := &api.RangeCopy{Range: recovered(epoch).Proto(), Head: &api.LogPosition{Term: uint64(epoch), Index: 12}}
		if got := lifecycle.Lacks(recovered(someEpoch), held); got != want {
			t.Errorf("a copy in epoch %d is kept: %t, want %t", epoch, got, want)
		}
	}
}
