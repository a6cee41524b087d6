package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/checkpoint"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// opening returns the error with which a node would start on the given disk.
func (c *site) opening(n *node, fs vfs.FS) error {
	engine, err := state.Open(state.Options{FS: fs, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	c.must(err)
	cfg := n.loop.Config
	cfg.FS, cfg.Engine = fs, engine
	s, err := New(cfg)
	if err == nil {
		c.must(s.Stop())
	}
	c.must(engine.Close())
	return err
}

func TestAStateFromBeforeARemovalIsRefusedOnceTheLogIsGone(t *testing.T) {
	for name, restarts := range map[string]bool{"dropped by the process that removed it": false, "dropped after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, holder := newSite(t, voters(4)...)
			leaver := c.around(holder)[0]
			before := c.image(leaver)
			leaver.checkpoints.LastAt = c.now.Mono
			c.remove(holder, leaver)
			c.advance(time.Second)
			if len(leaver.Lifecycle.Tombstones) == 0 || len(leaver.loop.Log.Keys()) == 0 {
				t.Fatalf("the node has the tombstones %v and the logs %v", leaver.Lifecycle.Tombstones, leaver.loop.Log.Keys())
			}
			if err := c.opening(leaver, c.withLogOf(leaver, before)); err != nil {
				t.Errorf("while the log can make the state good: %v", err)
			}

			if restarts {
				c.boot(leaver, c.image(leaver))
			}
			c.advance(checkpoint.TidyEvery + time.Second)
			if logs := leaver.loop.Log.Keys(); len(logs) > 0 {
				t.Fatalf("the node still has the logs %v", logs)
			}
			if err := c.opening(leaver, c.image(leaver)); err != nil {
				t.Errorf("with its own state: %v", err)
			}
			if err := c.opening(leaver, c.withLogOf(leaver, before)); !errors.Is(err, loop.ErrOldDisk) {
				t.Errorf("with the state from before: %v", err)
			}
		})
	}
}
