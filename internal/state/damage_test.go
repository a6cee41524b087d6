package state

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/replica"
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

// A follower may never read a key, and Pebble would retry the compaction for ever.
func TestDamageThatNoRequestFoundFailsTheNextCommit(t *testing.T) {
	for name, find := range map[string]func(*node, *replica.State){
		"a compaction": func(n *node, st *replica.State) {
			for range flushesPerCompaction - 1 { // These tables, over the first, start one.
				n.save(st)
				must(t, n.Flush())
			}
		},
		"an outgoing snapshot": func(n *node, st *replica.State) {
			snap := n.Snapshot(*st, 7)
			defer snap.Close()
			_, _ = snap.WriteTo(io.Discard)
		},
	} {
		n := newNode(t)
		st := n.create(1, "", "")
		value := rand.Text()
		n.write(st, request(nil, put("k", value)))
		must(t, n.Flush())
		names, err := n.fs.List("state")
		must(t, err)
		path := n.fs.PathJoin("state", names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
		table, err := disk.ReadFile(n.fs, path)
		must(t, err)
		table[bytes.Index(table, []byte(value))] ^= 1
		must(t, disk.WriteFile(n.fs, path, table))

		find(n, st)
		for deadline := time.Now().Add(30 * time.Second); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			n.w.SaveProgress(st)
			err = n.w.Commit()
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("after %s: got %v", name, err)
		}
	}
}
