package state

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
)

// A node rebuilds itself only on an error that proves damage, and otherwise exits.
func TestOpenReportsLostFilesAsDamage(t *testing.T) {
	remove := func(fs vfs.FS, path string) error { return fs.Remove(path) }
	for name, c := range map[string]struct {
		file   string
		damage func(fs vfs.FS, path string) error
	}{
		"a missing table":       {".sst", remove},
		"a table cut short":     {".sst", func(fs vfs.FS, path string) error { return disk.WriteFile(fs, path, []byte("short")) }},
		"a missing manifest":    {"MANIFEST-", remove},
		"a missing format mark": {"marker.format-version", remove},
	} {
		n := newNode(t)
		n.create(1, "", "")
		must(t, n.Flush())
		fs := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		names, err := fs.List("state")
		must(t, err)
		i := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, c.file) || strings.HasPrefix(name, c.file) })
		must(t, c.damage(fs, fs.PathJoin("state", names[i])))
		if _, err := Open(Options{FS: fs, Dir: "state"}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
