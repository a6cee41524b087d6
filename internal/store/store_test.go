package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// The log and the engine each open as new in an emptied directory. No peer need be in
// reach to say so.
func TestEmptiedLogOrStateIsAnOldDisk(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.add("k")
	c.must(holder.Stop())

	cfg := holder.loop.Config
	cfg.FS = vfs.NewMem()
	if _, err := New(cfg); !errors.Is(err, loop.ErrOldDisk) {
		t.Errorf("with no log: got %v", err)
	}

	cfg = holder.loop.Config
	var err error
	cfg.Engine, err = state.Open(state.Options{FS: vfs.NewMem(), Dir: "state"})
	c.must(err)
	defer cfg.Engine.Close()
	if _, err := New(cfg); !errors.Is(err, loop.ErrOldDisk) {
		t.Errorf("with no state: got %v", err)
	}
}
