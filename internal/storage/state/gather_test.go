package state

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASyncedTableHasAllThatWasGathered(t *testing.T) {
	for _, size := range []int{1, gatherBytes - 1, gatherBytes, 3*gatherBytes + 1} {
		mem := vfs.NewCrashableMem()
		f, err := gatheringFS{mem, new(writeFailure)}.Create("1.sst", vfs.WriteCategoryUnspecified)
		must(t, err)
		dir, err := mem.OpenDir("")
		must(t, err)
		want := noise(size)
		for piece := range slices.Chunk([]byte(want), blockBytes+5) {
			if n, err := f.Write(piece); n != len(piece) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, len(piece), err)
			}
		}
		must(t, errors.Join(f.SyncData(), dir.Sync()))
		if got := contents(t, mem.CrashClone(vfs.CrashCloneCfg{}), "1.sst"); string(got) != want {
			t.Errorf("a crash left %d of %d bytes, or other ones", len(got), size)
		}
		must(t, errors.Join(f.Close(), dir.Close()))
	}
}

func TestFailedFlushesAreReportedAndPaced(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		var broken atomic.Bool
		var tries atomic.Int64
		n := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && op.Kind == failing && strings.HasSuffix(op.Path, tableSuffix) {
				tries.Add(1)
				return syscall.EIO
			}
			return nil
		})))
		n.create(1, "", "")
		broken.Store(true)
		began, flushed := time.Now(), make(chan error)
		go func() { flushed <- n.Flush() }()
		eventually(t, "a third try", func() bool { return tries.Load() >= 3 })
		if took, err := time.Since(began), n.WriteFailure(); took < 2*refusalPause || !errors.Is(err, syscall.EIO) {
			t.Errorf("operation %d: three tries took %v, and the engine reports %v", failing, took, err)
		}
		broken.Store(false)
		must(t, errors.Join(<-flushed, n.WriteFailure()))
	}
}

func TestATableThatLostGatheredBytesNeverSyncs(t *testing.T) {
	var failed atomic.Bool
	f, err := gatheringFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && !failed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	})), new(writeFailure)}.Create("1.sst", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write([]byte("block"))
	must(t, err)
	for i, err := range []error{f.SyncData(), f.Sync(), f.Close()} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}
