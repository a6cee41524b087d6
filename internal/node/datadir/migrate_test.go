package datadir

import (
	"errors"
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
