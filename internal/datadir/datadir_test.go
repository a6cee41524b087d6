package datadir

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func options(path string) Options { return Options{FS: vfs.Default, Path: path, Region: "east"} }

// visit runs one process on the directory, and returns the identity that it left.
func visit(t *testing.T, opts Options, steps ...func(*Dir) error) Identity {
	t.Helper()
	d, err := Open(opts)
	must(t, err)
	for _, step := range steps {
		must(t, step(d))
	}
	must(t, d.Close())
	return d.Identity()
}

func assign(d *Dir) error { return d.Assign("c", 7) }

func shell(t *testing.T, dir, script string) {
	t.Helper()
	// File times are as coarse as the kernel's tick.
	time.Sleep(3 * pulseSlack)
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

func TestCopiesAreNoticed(t *testing.T) {
	for _, c := range []struct {
		name, restore string
		copied        bool
	}{
		{"left alone", "true", false},
		{"renamed and back", "mv node elsewhere; mv elsewhere node", false},
		{"replaced by a copy", "rm -r node; cp -Rp backup node", true},
		{"replaced by renaming a copy", "rm -r node; mv backup node", true},
		{"overwritten, keeping times", "cp -Rp backup/. node", true},
		{"overwritten", "cp -R backup/. node", true},
		{"unpacked over itself", "tar -C backup -cf - . | tar -C node -xf -", true},
		{"only the files that differ, as by rsync", "cp -p backup/pulse backup/identity node", true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			opts := options(filepath.Join(root, "node"))
			visit(t, opts, assign)
			shell(t, root, "cp -Rp node backup")
			visit(t, opts)
			shell(t, root, c.restore)
			for start := range 2 {
				if id := visit(t, opts); id.Copied != c.copied || id.Node != 7 {
					t.Fatalf("start %d: got %+v, want node 7 with Copied %v", start, id, c.copied)
				}
			}
		})
	}
}

func TestACopyCanBeVouchedFor(t *testing.T) {
	root := t.TempDir()
	visit(t, options(filepath.Join(root, "node")), assign)
	shell(t, root, "cp -Rp node moved; cp -Rp node proved")
	moved, proved := options(filepath.Join(root, "moved")), options(filepath.Join(root, "proved"))
	declared := moved
	declared.Moved = true
	visit(t, declared)
	visit(t, proved, (*Dir).ProveCurrent)
	for _, opts := range []Options{moved, proved} {
		if id := visit(t, opts); id.Copied || id.Node != 7 {
			t.Errorf("%s: got %+v, want node 7 and no copy", opts.Path, id)
		}
	}
}

func TestACopyFromBeforeFormationIsAStranger(t *testing.T) {
	root := t.TempDir()
	first := visit(t, options(filepath.Join(root, "node")))
	shell(t, root, "cp -Rp node copy")
	if id := visit(t, options(filepath.Join(root, "copy"))); id.Directory == first.Directory || id.Copied {
		t.Errorf("the copy is %+v, and the original %+v", id, first)
	}
	if id := visit(t, options(filepath.Join(root, "node"))); id.Directory != first.Directory {
		t.Errorf("the original changed from %+v to %+v", first, id)
	}
}

func TestProcessIDsRiseWhateverTheClock(t *testing.T) {
	opts := Options{FS: vfs.NewMem(), Path: "/d", Region: "east", Now: 100}
	first := visit(t, opts)
	opts.Now = 5
	if second := visit(t, opts); first.Process != 100 || second.Process != 101 {
		t.Errorf("got processes %d and %d, want 100 and 101", first.Process, second.Process)
	}
}

func TestRefusals(t *testing.T) {
	for _, c := range []struct{ name, script, region, want string }{
		{"foreign files", "rm -r ./*; echo mine > notes.txt", "east", `"notes.txt"`},
		{"later format", "echo leasekeeper 2 > identity", "east", "format 2"},
		{"damaged identity", "echo x >> identity", "east", "damaged"},
		{"other region", "true", "west", `region "east"`},
	} {
		t.Run(c.name, func(t *testing.T) {
			opts := options(t.TempDir())
			visit(t, opts, assign)
			shell(t, opts.Path, c.script)
			opts.Region = c.region
			if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want an error about %s", err, c.want)
			}
		})
	}
	t.Run("locked", func(t *testing.T) {
		opts := options(t.TempDir())
		visit(t, opts, func(*Dir) error {
			if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), "another node") {
				t.Errorf("got %v, want an error about another node", err)
			}
			return nil
		})
	})
	t.Run("lost log", func(t *testing.T) {
		visit(t, options(t.TempDir()), assign, (*Dir).Check, func(d *Dir) error {
			must(t, os.Remove(d.LogPath()))
			if err := d.Check(); !errors.Is(err, ErrLostFiles) {
				t.Errorf("got %v, want ErrLostFiles", err)
			}
			return nil
		})
	})
}

// Wherever power fails in Retire, the directory is the old node with its log, or
// a new one without it.
func TestRetireIsAtomic(t *testing.T) {
	for step := 0; ; step++ {
		mem := vfs.NewCrashableMem()
		var crashed *vfs.MemFS
		left := -1
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left == 0 {
				crashed = mem.CrashClone(vfs.CrashCloneCfg{})
			}
			left--
			return nil
		}))
		visit(t, Options{FS: fs, Path: "/d", Region: "east"}, assign, func(d *Dir) error {
			must(t, disk.WriteFile(fs, "/d/log/votes", []byte("x")))
			left = step
			return d.Retire()
		})
		if crashed == nil {
			return
		}
		id := visit(t, Options{FS: crashed, Path: "/d", Region: "east"})
		want := "/d/log/votes"
		if id.Node == 0 {
			if _, err := crashed.Stat(want); err == nil || id.Replaces != 7 || id.Cluster != "c" {
				t.Fatalf("step %d: %+v, and its old log: %v", step, id, err)
			}
			want = "/d/set-aside/node-7-log/votes"
		}
		if _, err := crashed.Stat(want); err != nil {
			t.Fatalf("step %d: %+v: %v", step, id, err)
		}
	}
}
