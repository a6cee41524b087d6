package state

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flushCategory is how Pebble labels the tables that it makes from write buffers.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// SetBarrier has the engine call wait before any commit becomes durable, and before it writes a
// snapshot. After either, some replica will never apply those writes again, so that is the last
// chance to save whatever was made from them. wait may block, and must not use the engine.
func (e *Engine) SetBarrier(wait func()) { e.barrier.wait.Store(&wait) }

type barrier struct{ wait atomic.Pointer[func()] }

func (b *barrier) pass() {
	if wait := b.wait.Load(); wait != nil {
		(*wait)()
	}
}

// barrierFS catches the flushes that Pebble starts by itself too. Its FlushBegin event would
// not do, since Pebble holds the lock that commits need while it reports that.
type barrierFS struct {
	vfs.FS
	barrier *barrier
}

func (fs barrierFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory {
		fs.barrier.pass()
	}
	return fs.FS.Create(name, category)
}

func (fs barrierFS) Unwrap() vfs.FS { return fs.FS }
