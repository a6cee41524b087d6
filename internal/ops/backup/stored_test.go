package backup_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/ops/backup"
)

// These have the same keys, in each format, and every later version must restore them.
const (
	storedFirst = "testdata/format-1"
	// storedSecond was written by the program of release 0.2, and is never written again.
	storedSecond = "testdata/release-0.2"
	stored       = "testdata/format-2"
)

var regenerate = flag.Bool("regenerate", false, "write "+stored+" again")

func TestAStoredBackupIsRestored(t *testing.T) {
	if *regenerate {
		old := startNodes(t, "east", "")
		old.create(layout)
		for _, kv := range [][2]string{{"a", "first"}, {"a", "second"}, {"a", "third"}, {"b{1}/x", "x"}, {"b{1}/y", "y"}, {"z", ""}} {
			old.expect(0, "", "put", kv[0], kv[1])
		}
		check(t, os.RemoveAll(stored))
		old.expect(0, "4 keys", "backup", "--parallel=2", stored)
	}
	for _, dir := range []string{storedFirst, storedSecond, stored} {
		t.Run(dir, func(t *testing.T) { restoreStored(t, dir) })
	}
}

func restoreStored(t *testing.T, dir string) {
	c := startNodes(t, "east", "")
	restore := []string{"restore", dir}
	if dir == storedFirst {
		c.expect(1, "add --mixed-moments", restore...)
		c.expect(1, "waiting for 'leasekeeper init'", "status")
		restore = append(restore, "--mixed-moments")
	}
	for _, args := range [][]string{{"restore", "--check", dir}, restore} {
		code, out := command(t.Context(), "", c.flags(args...)...)
		if code != 0 || !strings.Contains(out, "4 ranges, 4 keys") || strings.Contains(out, "not one instant") != (dir == storedFirst) {
			t.Fatalf("%q exited %d:\n%s", args, code, out)
		}
	}
	c.expect(0, "a\tthird\nb{1}/x\tx\nb{1}/y\ty\nz\t", "scan")
	c.expect(0, `"version":3`, "get", "--json", "a")
}

func TestNoDamageGoesUnnoticed(t *testing.T) {
	for _, from := range []string{storedFirst, stored} {
		t.Run(from, func(t *testing.T) { damageEachByte(t, from) })
	}
}

func damageEachByte(t *testing.T, from string) {
	dir := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(from)))
	verify := func() error {
		_, err := backup.Verify(t.Context(), dir, checking, new(backup.Progress))
		return err
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*")))(t) {
		whole := must(os.ReadFile(path))(t)
		refused := func(damage string, at int, content []byte) {
			check(t, os.WriteFile(path, content, 0o600))
			if err := verify(); !errors.Is(err, backup.ErrUnusable) {
				t.Fatalf("%s, %s at byte %d: got %v", path, damage, at, err)
			}
		}
		for i := range whole {
			refused("cut", i, whole[:i])
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1
			refused("flipped", i, flipped)
		}
		check(t, os.Remove(path))
		if err := verify(); !errors.Is(err, backup.ErrUnusable) {
			t.Fatalf("without %s: got %v", path, err)
		}
		check(t, os.WriteFile(path, whole, 0o600))
		check(t, verify())
	}

	manifest := filepath.Join(dir, "manifest")
	check(t, os.WriteFile(manifest, bytes.Replace(must(os.ReadFile(manifest))(t), []byte("backup "), []byte("backup 3"), 1), 0o600))
	if err := verify(); err == nil || !strings.Contains(err.Error(), "has format 3") {
		t.Errorf("a later format: got %v", err)
	}
}

func TestADamagedBackupLeavesTheNodesWaiting(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(stored)))
	check(t, os.Truncate(filepath.Join(dir, "data-01"), 10))
	c := startNodes(t, "east", "")
	c.expect(1, "data-01 is cut short", "restore", dir)
	c.expect(1, "waiting for 'leasekeeper init'", "status")
}

func TestABackupGoesIntoTheRootOfANewVolume(t *testing.T) {
	t.Parallel()
	c, root := startNodes(t, "east", ""), t.TempDir()
	c.create(layout)
	check(t, os.Mkdir(filepath.Join(root, "lost+found"), 0o700))
	c.expect(0, "made backup", "backup", root)
	c.expect(0, "is whole", "restore", "--check", root)
	c.expect(1, `already has "data-00"`, "backup", root)
}
