package raftlog

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestEntriesThatNeverCommitDoNotMakeTheLogGrow(t *testing.T) {
	const segment, stuckGroups, entryBytes = 16 << 10, 8, 1 << 10
	fs, opts := vfs.NewMem(), Options{SegmentBytes: segment}
	l := open(t, fs, opts)
	stuck := make(map[Key][]Entry)
	for i := range stuckGroups {
		stuck[Key{Range: ranges.ID(100 + i), Replica: 1}] = nil
	}
	for key := range stuck {
		add(l.Group(key), 8, entryBytes)
		stuck[key], _ = readAll(l.Group(key))
	}
	flush(t, l)
	durable := func(key Key) uint64 {
		if key == one {
			return l.Group(one).Last()
		}
		return 0
	}

	const needed = stuckGroups * 8 * entryBytes
	for range 400 {
		fill(t, l, 1, 4, entryBytes)
		l.Group(one).Release(l.Group(one).Last())
		l.Truncate(segment, 1<<20, durable)
		if l.Buffered() > 2*segment {
			t.Fatalf("one write copies %d bytes", l.Buffered())
		}
		flush(t, l)
		if size, _ := l.Size(); size > 8*needed {
			t.Fatalf("the log has %d bytes, and needs %d", size, needed)
		}
	}

	must(t, l.Close())
	l = open(t, fs, opts)
	for key, want := range stuck {
		got, err := readAll(l.Group(key))
		if must(t, err); !reflect.DeepEqual(got, want) {
			t.Errorf("after a restart group %v has %d entries, which are not the %d that it had", key, len(got), len(want))
		}
	}
}
