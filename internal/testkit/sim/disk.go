package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	logDir    = "log"
	engineDir = "state"
	// The history shares the engine's file system, since Pebble's flushes sync it.
	historyDir = "history"
	// sectorBytes is the least that a disk writes whole, on which the log relies.
	sectorBytes = 512
	// memTableBytes is far more than is written between checkpoints. So Pebble never
	// flushes of its own accord, which would make a run depend on real time.
	memTableBytes = 4 << 20
)

// drive is what a node has stored. The log has a file system of its own, so that
// its syncs can be counted without Pebble's, which happen on real time.
type drive struct {
	log, engine *vfs.MemFS
	// process is that of the latest start.
	process ranges.ProcessID
	// old means that it has been put back from a backup, and copied that the node
	// can tell, and has yet to be vetted.
	old, copied bool
	// recorded is what the history had when the last process ended.
	recorded map[recordedWrite]bool
}

func newDrive() drive { return drive{log: vfs.NewCrashableMem(), engine: vfs.NewCrashableMem()} }

func (d *drive) openEngine() *state.Engine {
	engine, err := state.Open(state.Options{FS: d.engine, Dir: engineDir, CacheBytes: 1 << 20, MemTableBytes: memTableBytes})
	must(err)
	return engine
}

// synced returns a copy without anything that was not synced.
func (d drive) synced() drive {
	d.log, d.engine = d.log.CrashClone(vfs.CrashCloneCfg{}), d.engine.CrashClone(vfs.CrashCloneCfg{})
	return d
}

// torn is synced, but each sector of the log that was not synced survives with the
// given chance. CrashClone can do that too, but draws its lots in map order.
func (d drive) torn(random *rand.Rand, survival float64) drive {
	after := d.synced()
	names, _ := after.log.List(logDir) // A node that has never started has none.
	slices.Sort(names)
	for _, name := range names {
		path := after.log.PathJoin(logDir, name)
		written, err := disk.ReadFile(d.log, path)
		if err != nil {
			continue // The loss of power has undone its removal.
		}
		kept, err := disk.ReadFile(after.log, path)
		must(err)
		if bytes.Equal(written, kept) {
			continue
		}
		for at := 0; at < len(written); at += sectorBytes {
			if end := min(at+sectorBytes, len(written)); random.Float64() < survival {
				kept = append(kept, make([]byte, max(end-len(kept), 0))...)
				copy(kept[at:], written[at:end])
			}
		}
		must(disk.WriteFile(after.log, path, kept))
	}
	return after
}
