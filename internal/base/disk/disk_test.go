package disk

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	const path = "a/b/file"
	mem := vfs.NewCrashableMem()
	must(t, MakeDir(mem, "a/b/"))
	must(t, WriteFile(mem, path, []byte("old")))

	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))}
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for range 20 {
			if data, err := ReadFile(mem.CrashClone(crash), path); string(data) != "old" && string(data) != "new" {
				t.Fatalf("a crash before %+v left %q, %v", op, data, err)
			}
		}
		return nil
	}))
	must(t, WriteFile(fs, path, []byte("new")))
	if data, err := ReadFile(mem.CrashClone(vfs.CrashCloneCfg{}), path); string(data) != "new" {
		t.Fatalf("a crash after WriteFile left %q, %v", data, err)
	}
}

func TestReadFileReportsAMissingFile(t *testing.T) {
	if _, err := ReadFile(vfs.NewMem(), "absent"); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
}

func TestObserveCountsEverySync(t *testing.T) {
	syncs := 0
	fs := Observe(vfs.NewMem(), func() { syncs++ })
	const category = vfs.WriteCategoryUnspecified
	for i, open := range []func() (vfs.File, error){
		func() (vfs.File, error) { return fs.Create("a", category) },
		func() (vfs.File, error) { return fs.Open("a") },
		func() (vfs.File, error) { return fs.OpenReadWrite("a", category) },
		func() (vfs.File, error) { return fs.ReuseForWrite("a", "b", category) },
		func() (vfs.File, error) { return fs.OpenDir("") },
	} {
		syncs = 0
		f, err := open()
		must(t, err)
		_, err = f.SyncTo(0)
		must(t, errors.Join(err, f.Sync(), f.SyncData(), f.Close()))
		if syncs != 3 {
			t.Errorf("way of opening %d: counted %d of 3 syncs", i, syncs)
		}
	}
}
