package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestABarOutlastsTheWriteThatRecordedIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		fs := vfs.NewMem()
		l := open(t, fs, Options{})
		l.SetHighWater(3, ranges.Barred)
		add(l.Group(one), 1, 700)
		flush(t, l)
		at := onDisk(l.Group(one).slot(1).address) + 600
		if restart {
			must(t, l.Close())
			l = open(t, fs, Options{})
		}
		add(l.Group(one), 2, 10)
		flush(t, l)
		edit(t, fs, l.files.segment(1), smudge(at))
		l, err := Open(fs, dir, everything, Options{Expected: []Key{one}})
		must(t, err)
		if l.Skipped() != 1 || l.HighWater(3) != ranges.Barred {
			t.Errorf("restart %t: with %d writes skipped, the lost node's high-water mark is %v", restart, l.Skipped(), l.HighWater(3))
		}
	}
}

// The right half of a split that the state has not flushed is not among the expected groups.
// It would be born again from its parent's log, without its vote or the entry that it acknowledged.
func TestADamagedWriteCannotHideTheRightHalfOfASplit(t *testing.T) {
	const split = 2
	for _, truncate := range []bool{false, true} {
		fs, right := vfs.NewMem(), Key{Range: one.Range + 100, Replica: one.Replica}
		l := open(t, fs, Options{SegmentEntries: split})
		beforeSplit := func(key Key) uint64 { return map[Key]uint64{one: split - 1}[key] }
		add(l.Group(one), split, 10)
		flush(t, l)
		flush(t, l)
		add(l.Group(right), 1, 700)
		flush(t, l)
		at := l.Group(right).slot(1).address
		if truncate {
			// This writes the split again after the damage, which makes the parent whole.
			l.Truncate(1<<30, 1, beforeSplit)
		}
		add(l.Group(one), 1, 10)
		flush(t, l)
		edit(t, fs, l.files.segment(at.segment), smudge(onDisk(at)+600))
		if _, err := Open(fs, dir, beforeSplit, Options{Expected: []Key{one}}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("truncate %t: opening without the right half's entry gave %v", truncate, err)
		}
	}
}
