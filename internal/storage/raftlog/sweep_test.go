package raftlog

import (
	"errors"
	"math"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestSegmentsAreUsedAgainAndAWriteNeverChangesTheDirectory(t *testing.T) {
	syncs, changes, removed := 0, 0, 0
	fs := errorfs.Wrap(disk.Observe(vfs.NewMem(), func() { syncs++ }), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpRemove:
			removed++
		case errorfs.OpCreate, errorfs.OpRename, errorfs.OpOpenDir:
			changes++
		default:
		}
		return nil
	}))
	l := open(t, fs, Options{SegmentBytes: 1 << 20})
	fill(t, l, 1, 1, 300)
	var settled []segmentID
	for write := range 12_000 {
		if write >= 1000 {
			l.Truncate(0, 0, func(Key) uint64 { return l.Group(one).Last() })
		}
		add(l.Group(one), 1, 900)
		w, before := l.StartWrite(), l.files.last
		syncs, changes = 0, 0
		must(t, w.Run())
		// Starting a segment takes one more sync, for its label.
		if syncs != 1+int(l.files.last-before) || changes != 0 {
			t.Fatalf("write %d took %d syncs and %d changes to the directory", write, syncs, changes)
		}
		if finish(t, l, w); write == 6000 {
			settled, _ = l.files.list()
		}
	}
	ids, err := l.files.list()
	if err != nil || len(ids) != len(settled) || removed != 0 || l.files.last < 10 {
		t.Errorf("%d segments took %d files, after %d at first, and %d were removed: %v", l.files.last, len(ids), len(settled), removed, err)
	}
}

func TestSparesDoNotHideTheLossOfTheNewestSegment(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(t *testing.T, d directory, newest segmentID)
		lost bool
	}{
		"nothing is harmed": {func(*testing.T, directory, segmentID) {}, false},
		"it is missing":     {func(t *testing.T, d directory, newest segmentID) { must(t, d.fs.Remove(d.segment(newest))) }, true},
		"its label is a spare's again": {func(t *testing.T, d directory, newest segmentID) {
			edit(t, d.fs, d.segment(newest), func(data []byte) []byte { return append(labelSector(newest, notStarted), data[sectorSize:]...) })
		}, true},
		"its label is damaged":       {func(t *testing.T, d directory, newest segmentID) { edit(t, d.fs, d.segment(newest), flip(20)) }, true},
		"a spare's label is damaged": {func(t *testing.T, d directory, newest segmentID) { edit(t, d.fs, d.segment(newest+1), flip(20)) }, false},
		"a later spare is missing":   {func(t *testing.T, d directory, newest segmentID) { must(t, d.fs.Remove(d.segment(newest+2))) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			opts := Options{SegmentBytes: 64 << 10, SegmentEntries: 2}
			l := open(t, vfs.NewMem(), opts)
			fill(t, l, 5, 1, 300)
			c.harm(t, l.files.directory, l.files.last)
			switch again, err := Open(l.files.fs, dir, nothing, opts); {
			case c.lost && !errors.Is(err, ErrCorrupt), !c.lost && (err != nil || again.Group(one).Last() != 5):
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestASegmentThatLooksLikeASpareAgainIsDamage(t *testing.T) {
	for name, c := range map[string]struct{ writes, staleBytes int }{
		"the newest has lost its first page": {15, 4096},
		"an older one has lost everything":   {70, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			opts := Options{SegmentBytes: 64 << 10, SegmentEntries: 20}
			l := open(t, vfs.NewMem(), opts)
			fill(t, l, 39, 1, 300)
			path := l.files.segment(l.files.last + 1)
			spare, err := disk.ReadFile(l.files.fs, path)
			must(t, err)
			fill(t, l, c.writes, 1, 300)
			edit(t, l.files.fs, path, func(data []byte) []byte {
				copy(data, spare[:min(len(spare), c.staleBytes)])
				return data
			})
			if _, err := Open(l.files.fs, dir, nothing, opts); !errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAFullDiskGetsTheSpaceOfTheSpares(t *testing.T) {
	l := open(t, vfs.NewMem(), Options{SegmentBytes: 64 << 10, SegmentEntries: 2})
	fill(t, l, 5, 1, 300)
	spare := l.files.segment(l.files.last + 1)
	_, err := l.files.fs.Stat(spare)
	must(t, err)
	must(t, l.StartSweep(true).Run())
	if _, err := l.files.fs.Stat(spare); !errors.Is(err, os.ErrNotExist) || l.StartSweep(true) != nil {
		t.Errorf("a spare is left: %v", err)
	}
}

func TestTheLogGoesOnWithNoRoomForASpare(t *testing.T) {
	sweeping := false
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if sweeping && op.Kind == errorfs.OpFileWriteAt && op.Offset > 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	opts := Options{SegmentBytes: 64 << 10, SegmentEntries: 2}
	l := open(t, fs, opts)
	for range 7 {
		add(l.Group(one), 1, 300)
		w := l.StartWrite()
		must(t, w.Run())
		sweeping = true
		finish(t, l, w)
		sweeping = false
	}
	ids, err := l.files.list()
	if last := open(t, fs, opts).Group(one).Last(); err != nil || len(ids) != 4 || last != 7 {
		t.Errorf("%d entries in the files %v: %v", last, ids, err)
	}
}

// On a saturated disk every write waits its turn, however small it is.
func TestBlanksGoAPageAtATimeUnlessTheLogIsWaitingForThem(t *testing.T) {
	const segmentBytes, pages = 1 << 20, 1 << 20 / 4096
	writes := 0
	l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			writes++
		}
		return nil
	})), Options{SegmentBytes: segmentBytes})
	count := func(run func() error) int {
		writes = 0
		must(t, run())
		return writes
	}
	// write returns how many writes to the disk it took to log so many bytes.
	write := func(bytes int) int {
		add(l.Group(one), 1, bytes)
		w := l.StartWrite()
		defer l.FinishWrite(w)
		return count(w.Run)
	}

	if got := write(segmentBytes); got > pages/8 {
		t.Errorf("a large write made its room in %d writes", got)
	}
	write(1)
	if got := count(l.StartSweep(false).Run); got < pages {
		t.Errorf("spares that nothing waits for took only %d writes", got)
	}
	write(segmentBytes)
	sweep := l.StartSweep(false)
	write(segmentBytes)
	write(1)
	if got := count(sweep.Run); got >= pages {
		t.Errorf("a sweep that the log had outrun took %d writes", got)
	}
}

func TestNoWriteIsLostAfterTheSparesCouldNotBeRemoved(t *testing.T) {
	// The disk fails at each of the sweep's operations in turn, until the sweep needs no more.
	for operations, swept := 0, false; !swept; operations++ {
		mem, left := vfs.NewMem(), math.MaxInt
		opts := Options{SegmentBytes: 64 << 10, SegmentEntries: 2}
		l := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left == -1 {
				return syscall.EIO
			}
			return nil
		})), opts)
		fill(t, l, 4, 1, 300) // The next write starts a segment.
		left = operations
		swept = l.StartSweep(true).Run() == nil
		left = math.MaxInt

		add(l.Group(one), 1, 300)
		if err := l.StartWrite().Run(); err != nil && swept {
			t.Fatal(err)
		} else if last := open(t, mem, opts).Group(one).Last(); err == nil && last != 5 {
			t.Errorf("operation %d failed: entry 5 was synced, and the log ends at %d", operations, last)
		}
	}
}
