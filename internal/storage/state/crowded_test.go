package state

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// sizedFS has as much free space as the files of one directory leave.
type sizedFS struct {
	vfs.FS
	size atomic.Uint64
}

func (d *sizedFS) used(dir string) (bytes uint64, err error) {
	names, err := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			bytes += uint64(info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return bytes, err
}

func (d *sizedFS) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	used, err := d.used(dir)
	return vfs.DiskUsage{AvailBytes: max(d.size.Load(), used) - used}, err
}

const crowdedKeys = 1500

// crowdedSpare is to a write buffer of 1 MiB about as a node's is to its own.
const crowdedSpare = 3 << 20

// crowded returns a store that has three times the usual level 0, and only so much room to compact.
// It deletes one key in every so many, and the function reports whether half of their space has come back.
func crowded(t *testing.T, every int, room uint64) (n *node, freed func() bool) {
	const size = 16 << 10
	disk := &sizedFS{FS: vfs.NewMem()}
	n = open(t, Options{FS: disk, Dir: "state", MemTableBytes: 1 << 20, SpareBytes: crowdedSpare})
	st := n.create(1, "", "")
	for i := range crowdedKeys {
		n.write(st, request(id(now, i), put(merchant(i*707%crowdedKeys), noise(size))))
	}
	must(t, n.Flush())
	before, err := disk.used("state")
	must(t, err)
	disk.size.Store(before + crowdedSpare + room)
	for i := 0; i < crowdedKeys; i += every {
		n.write(st, request(id(now, crowdedKeys+i), &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(merchant(i))}}}))
	}
	return n, func() bool {
		used, err := disk.used("state")
		must(t, err)
		return used < before-uint64(crowdedKeys/every*size/2)
	}
}

func TestDeletionsAreFlushedBesideACompactionThatFindsNoRoom(t *testing.T) {
	n, _ := crowded(t, 100, 1<<20)
	flushes := n.db.Metrics().Flush.Count
	must(t, n.FlushDeletions())
	eventually(t, "the deletions have been flushed", func() bool { return n.db.Metrics().Flush.Count > flushes })
}

// While it waited, its output would make the disk look too full for a flush.
func TestARefusedCompactionGivesUpItsSpaceAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, began := &sparingFS{FS: &gaugedFS{FS: vfs.NewMem()}, spare: 1}, time.Now()
		for attempt := range time.Duration(3) {
			if _, err := files.Create("table", compactionWrite); !errors.Is(err, syscall.ENOSPC) || time.Since(began) != attempt*refusalPause {
				t.Errorf("attempt %d got %v, at %v", attempt, err, time.Since(began))
			}
		}
	})
}

// reclaimUntil calls Reclaim as a full node would.
func reclaimUntil(t *testing.T, n *node, freed func() bool, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for ctx.Err() == nil && !freed() {
		if err := n.Reclaim(ctx); ctx.Err() == nil && !errors.Is(err, syscall.ENOSPC) {
			must(t, err)
		}
		time.Sleep(refusalPause)
	}
	return ctx.Err()
}

func TestSomeDeletionsFreeSpaceOnANodeThatHasJustBecomeFull(t *testing.T) {
	n, freed := crowded(t, 4, (sparesInReserve-1)*crowdedSpare)
	must(t, reclaimUntil(t, n, freed, 30*time.Second))
}

func TestSomeDeletionsFreeSpaceBehindACompactionThatFindsNoRoom(t *testing.T) {
	n, freed := crowded(t, 4, 1<<20)
	known.Failure(t, "deletes-behind-a-large-compaction", reclaimUntil(t, n, freed, 3*time.Second))
}
