package state

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// compactionCategory is how Pebble labels the tables that it makes from other tables.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// A compaction pauses in steps of yieldStep, and for at most yieldSteps of them before each gatherBytes
	// that it writes. So it never goes slower than about 2.5 MB a second.
	yieldStep, yieldSteps = 5 * time.Millisecond, 20
)

// YieldTo has compactions pause while pressed reports true. It must be safe from any goroutine, and must not use the engine.
func (e *Engine) YieldTo(pressed func() bool) { e.yielding.pressed.Store(&pressed) }

type yielding struct{ pressed atomic.Pointer[func() bool] }

func (y *yielding) yield() {
	pressed := y.pressed.Load()
	for step := 0; pressed != nil && step < yieldSteps && (*pressed)(); step++ {
		time.Sleep(yieldStep)
	}
}

// yieldingFS has compactions yield before each write. It must be below gatheringFS.
type yieldingFS struct {
	vfs.FS
	yielding *yielding
}

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return f, err
	}
	return yieldingFile{f, fs.yielding}, nil
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

type yieldingFile struct {
	vfs.File
	yielding *yielding
}

func (f yieldingFile) Write(p []byte) (int, error) {
	f.yielding.yield()
	return f.File.Write(p)
}
