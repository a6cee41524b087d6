package datadir

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// trustedThird returns a directory at version 3 whose log records trusted disks.
func trustedThird(t *testing.T) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	visit(t, Options{FS: mem, Path: "/d", Region: "east"}, assign, func(d *Dir) error {
		return errors.Join(d.change(func(id *Identity) error {
			id.Stage = version.At(version.V3)
			return nil
		}), disk.WriteFile(mem, "/d/log/trust", []byte("open\n0")), disk.WriteFile(mem, "/d/state/1.sst", []byte("table")))
	})
	return mem
}

func TestAMigrationThatLosesPowerAtAnyStepKeepsTheOldFilesAndCanBeRepeated(t *testing.T) {
	for step, finished := 0, false; !finished; step++ {
		mem, done := trustedThird(t), 0
		var crashed vfs.FS
		opts := Options{Path: "/d", Region: "east", Migrate: true, FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if done++; done == step+1 {
				crashed = mem.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		}))}
		visit(t, opts)
		if finished = crashed == nil; finished {
			crashed = mem.CrashClone(vfs.CrashCloneCfg{})
			must(t, CheckRolling(crashed, "/d"))
		}

		opts.FS = crashed
		if id := visit(t, opts); id.Node != 7 || id.Stage != version.At(version.Oldest) || CheckRolling(crashed, "/d") != nil {
			t.Fatalf("after step %d and a repeat, the directory is %+v", step, id)
		}
		old, err := (&Dir{fs: crashed, path: "/d/" + KeptName}).readIdentity()
		table, tableErr := disk.ReadFile(crashed, "/d/"+KeptName+"/state/1.sst")
		if errors.Join(err, tableErr) != nil || old.Stage.Active != version.V3 || string(table) != "table" || !TrustedDisks(crashed, "/d/"+KeptName+"/log") {
			t.Fatalf("after step %d the kept directory is %+v with the table %q: %v", step, old, table, errors.Join(err, tableErr))
		}
	}
}

// smallDisk has room for the old files, and then the given number of bytes.
type smallDisk struct {
	vfs.FS
	left uint64
}

const smallDiskBytes = 100 << 30

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.left, TotalBytes: smallDiskBytes}, nil
}

// A node that had only just enough room for the old files could not write its state, and so could never start.
func TestTheOldFilesOfAMigrationLeaveTheDiskItsReserve(t *testing.T) {
	mem, reserve := trustedThird(t), disk.Reserve(smallDiskBytes)
	opts := Options{FS: smallDisk{mem, reserve - 1}, Path: "/d", Region: "east", Migrate: true}
	if _, err := Open(opts); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "create that folder") {
		t.Fatalf("the migration gave %v", err)
	}
	names, err := mem.List("/d")
	if err != nil || CheckRolling(mem, "/d") == nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, KeptName) }) {
		t.Fatalf("the refusal left %v: %v", names, err)
	}

	roomy := opts
	roomy.FS = smallDisk{mem.CrashClone(vfs.CrashCloneCfg{}), reserve}
	must(t, disk.MakeDir(mem, "/d/"+KeptName))
	for _, opts := range []Options{roomy, opts} {
		visit(t, opts)
		must(t, CheckRolling(opts.FS, "/d"))
	}
}
