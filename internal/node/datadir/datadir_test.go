package datadir

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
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
		{"replaced by hard links to its files", "cp -Rl node links; rm -r node; mv links node", true},
		{"only the files that differ, by new files", "cp -p backup/pulse node/new; mv node/new node/pulse", true},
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

func TestAChangeOfOwnerOrModeIsNoCopy(t *testing.T) {
	opts := options(filepath.Join(t.TempDir(), "node"))
	if visit(t, opts, assign).Mark.Born == 0 {
		t.Skip("this file system keeps no birth times")
	}
	shell(t, opts.Path, "chgrp -R $(id -g) .; chmod -R g+rw .")
	if id := visit(t, opts); id.Copied {
		t.Errorf("got %+v", id)
	}
}

func TestAMarkOfChangeTimesIsStillRead(t *testing.T) {
	root := t.TempDir()
	opts := options(filepath.Join(root, "node"))
	visit(t, opts, assign, func(d *Dir) error {
		return d.change(func(id *Identity) (err error) {
			id.Mark, _, err = d.readMark(false)
			return err
		})
	})
	shell(t, root, "cp -Rp node copy")
	if original, copied := visit(t, opts), visit(t, options(filepath.Join(root, "copy"))); original.Copied || !copied.Copied {
		t.Errorf("the original is %+v, and the copy %+v", original, copied)
	}
}

// A machine image may be taken after a node's first start, and leaves no trace.
func TestAWaitingDirectoryHasANewNameAtEachStart(t *testing.T) {
	opts := options(t.TempDir())
	if first, second := visit(t, opts), visit(t, opts); first.Directory == second.Directory {
		t.Errorf("both starts were named %s", first.Directory)
	}
}

func TestOnlyAnOperatorUndoesAProofOfAge(t *testing.T) {
	opts := options(t.TempDir())
	visit(t, opts, assign, func(d *Dir) error { return d.MarkOld("proof") })
	restarted := visit(t, opts)
	opts.Current = true
	if moved := visit(t, opts); restarted.Old != "proof" || moved.Old != "" {
		t.Errorf("a restart gave %+v, and one that is declared current %+v", restarted, moved)
	}
}

func TestWhatIsSetAsideIsNeverOverwritten(t *testing.T) {
	opts := options(t.TempDir())
	for _, content := range []string{"first", "second"} {
		visit(t, opts, assign, func(d *Dir) error {
			shell(t, opts.Path, "printf "+content+" | tee log/x > state/x")
			return d.Retire("heir")
		})
	}
	stores, err := Stores(opts.FS, opts.Path)
	must(t, err)
	var found []string
	for _, s := range stores {
		for _, dir := range []string{s.Log, s.State} {
			content, err := os.ReadFile(filepath.Join(dir, "x"))
			must(t, err)
			found = append(found, fmt.Sprintf("%d %s", s.Node, content))
		}
	}
	if got := strings.Join(found, ", "); got != "7 first, 7 first, 7 second, 7 second" {
		t.Errorf("set aside: %s", got)
	}
}

func TestOnlyItsPeersMakeACopyTheOriginal(t *testing.T) {
	root := t.TempDir()
	visit(t, options(filepath.Join(root, "node")), assign)
	shell(t, root, "cp -Rp node moved; cp -Rp node proved")
	moved, proved := options(filepath.Join(root, "moved")), options(filepath.Join(root, "proved"))
	declared := moved
	declared.Current = true
	visit(t, declared)
	visit(t, proved, (*Dir).ProveCurrent)
	if id := visit(t, moved); !id.Copied || id.Node != 7 {
		t.Errorf("on an operator's word: got %+v, want a copy of node 7", id)
	}
	if id := visit(t, proved); id.Copied || id.Node != 7 {
		t.Errorf("once proved: got %+v, want node 7 and no copy", id)
	}
}

func TestACopyFromBeforeFormationIsAStranger(t *testing.T) {
	root := t.TempDir()
	first := visit(t, options(filepath.Join(root, "node")), func(d *Dir) error { return d.Write(PlanFile, nil) })
	shell(t, root, "cp -Rp node copy")
	if id := visit(t, options(filepath.Join(root, "copy"))); id.Directory == first.Directory || id.Copied {
		t.Errorf("the copy is %+v, and the original %+v", id, first)
	}
	if id := visit(t, options(filepath.Join(root, "node"))); id.Directory != first.Directory {
		t.Errorf("the original changed from %+v to %+v", first, id)
	}
}

func TestProcessIDsRiseWhateverTheClock(t *testing.T) {
	const now = 100 * maxProcessSkip
	opts := Options{FS: vfs.NewMem(), Path: "/d", Region: "east", Now: now}
	first := visit(t, opts)
	opts.Now = 5
	if second := visit(t, opts); first.Process != now || second.Process <= now {
		t.Errorf("got processes %d and %d, want %d and a later one", first.Process, second.Process, now)
	}
}

func TestRefusals(t *testing.T) {
	for _, c := range []struct{ name, script, region, want string }{
		{"foreign files", "rm -r ./*; echo mine > notes.txt", "east", `"notes.txt"`},
		{"later format", "echo leasekeeper 6 | tee identity > identity.spare", "east", "format 6"},
		{"damaged identity", "echo x | tee -a identity >> identity.spare", "east", "damaged"},
		{"no identity and a damaged spare", "rm identity; echo x >> identity.spare", "east", "damaged"},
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
			return d.Retire("heir")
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
