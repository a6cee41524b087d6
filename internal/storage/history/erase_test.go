package history

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestErasedRecordsLeaveTheFilesAndAReaderKeepsItsPlace(t *testing.T) {
	const last, size = 200, 60 << 10
	fs := vfs.NewMem()
	l := open(fs)
	fill(l, 1, last, size)
	midway := l.NewReader()
	for midway.Rewind(0); midway.Next().Time < 21; {
	}
	onDisk := func(at clock.Timestamp) (found bool) {
		names, _ := fs.List(dir)
		for _, name := range names {
			content, _ := disk.ReadFile(fs, fs.PathJoin(dir, name))
			found = found || bytes.Contains(content, record(at, 100).Effects)
		}
		return found
	}
	if !onDisk(10) {
		t.Fatal("the record cannot be found even before it is erased")
	}
	unwanted := func(r *Record) bool { return r.Time == 10 || r.Time >= 30 && r.Time < 100 || r.Time == last }
	if err := l.Erase(t.Context(), unwanted, func() {}); err != nil {
		t.Fatal(err)
	}
	for at := clock.Timestamp(1); at <= last; at++ {
		if onDisk(at) == unwanted(record(at, 0)) {
			t.Errorf("record %d's being on the disk is %t", at, onDisk(at))
		}
	}
	for _, want := range []clock.Timestamp{22, 23, 24, 25, 26, 27, 28, 29, 100} {
		if got := midway.Next(); got == nil || got.Time != want {
			t.Fatalf("a reader from before got %v in place of record %d", got, want)
		}
	}

	// A crash may leave the file that was to replace a segment.
	if err := disk.WriteFile(fs, l.path(l.segments[0])+".tmp", record(10, 100).Effects); err != nil {
		t.Fatal(err)
	}
	wantRuns(t, open(fs), 0, 1, 9, 11, 29, 100, last-1)
	if onDisk(10) {
		t.Error("an unfinished copy outlasts a restart")
	}
}
