package hooks

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestDiskFaults(t *testing.T) {
	const healAfter = time.Minute
	calls := map[string]func(vfs.FS, vfs.File) error{
		"read":   func(_ vfs.FS, f vfs.File) error { _, err := f.ReadAt(make([]byte, 1), 0); return err },
		"write":  func(_ vfs.FS, f vfs.File) error { _, err := f.Write([]byte("y")); return err },
		"bulk":   func(_ vfs.FS, f vfs.File) error { _, err := f.Write(make([]byte, 129)); return err },
		"sync":   func(_ vfs.FS, f vfs.File) error { return f.SyncData() },
		"remove": func(disk vfs.FS, _ vfs.File) error { return disk.Remove("missing") },
	}
	for _, c := range []struct {
		name, call string
		under      lab.Conditions
		takes      time.Duration
		fails      error
	}{
		{name: "no fault", call: "sync"},
		{name: "no fault hides no error", call: "remove", fails: fs.ErrNotExist},
		{name: "stalled read", call: "read", under: lab.Conditions{DiskStalled: true}, takes: healAfter},
		{name: "stalled write", call: "write", under: lab.Conditions{DiskStalled: true}, takes: healAfter},
		{name: "stalled sync", call: "sync", under: lab.Conditions{DiskStalled: true}, takes: healAfter},
		{name: "slow sync", call: "sync", under: lab.Conditions{SyncDelay: 300 * ms}, takes: 300 * ms},
		{name: "a heal ends a slow sync", call: "sync", under: lab.Conditions{SyncDelay: time.Hour}, takes: healAfter},
		{name: "slow syncs spare writes", call: "write", under: lab.Conditions{SyncDelay: 300 * ms}},
		{name: "capped, after a burst of one byte", call: "bulk", under: lab.Conditions{DiskRate: 64}, takes: 2 * time.Second},
		{name: "a heal ends a cap", call: "bulk", under: lab.Conditions{DiskRate: 1}, takes: healAfter},
		{name: "full", call: "write", under: lab.Conditions{DiskFull: true}, fails: syscall.ENOSPC},
		{name: "full spares reads", call: "read", under: lab.Conditions{DiskFull: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := calm()
				disk := h.WrapFS(vfs.NewMem())
				f, err := disk.Create("file", vfs.WriteCategoryUnspecified)
				if err == nil {
					_, err = f.Write([]byte("x"))
				}
				if err != nil {
					t.Fatal(err)
				}
				h.set(c.under, paths{})
				time.AfterFunc(healAfter, func() { h.set(lab.Conditions{}, paths{}) })
				began := time.Now()
				if err := calls[c.call](disk, f); !errors.Is(err, c.fails) || time.Since(began) != c.takes {
					t.Fatalf("got %v after %v, want %v after %v", err, time.Since(began), c.fails, c.takes)
				}
			})
		})
	}
}

func TestAFullDiskHasNoFreeSpace(t *testing.T) {
	h := calm()
	for _, full := range []bool{false, true} {
		h.set(lab.Conditions{DiskFull: full}, paths{})
		usage, err := h.WrapFS(vfs.Default).GetDiskUsage(t.TempDir())
		if err != nil || (usage.AvailBytes == 0) != full {
			t.Fatalf("full=%v: got %+v, %v", full, usage, err)
		}
	}
}
