package backup_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/backup"
)

// stored is a backup in format 1, which every later version must restore.
const stored = "testdata/format-1"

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
	} else {
		t.Parallel()
	}
	c := startNodes(t, "east", "")
	c.expect(0, "4 ranges, 4 keys", "restore", stored)
	c.expect(0, "a\tthird\nb{1}/x\tx\nb{1}/y\ty\nz\t", "scan")
	c.expect(0, `"version":3`, "get", "--json", "a")
}

func TestNoDamageGoesUnnoticed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(stored)))
	verify := func() error {
		_, err := backup.Verify(t.Context(), dir, 2, new(backup.Progress))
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
	check(t, os.WriteFile(manifest, bytes.Replace(must(os.ReadFile(manifest))(t), []byte("backup 1"), []byte("backup 2"), 1), 0o600))
	if err := verify(); err == nil || !strings.Contains(err.Error(), "has format 2") {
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
