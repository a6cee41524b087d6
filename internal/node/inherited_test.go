package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// eachUserRecord opens a stopped node's state behind its back, and stores whatever change returns.
func eachUserRecord(t *testing.T, n *testNode, change func(key, record []byte) []byte) {
	db, err := pebble.Open(filepath.Join(n.cfg.Dir, "state"), &pebble.Options{FS: vfs.Default, Logger: quietLogger{pebble.DefaultLogger}})
	must(t, err)
	space := byte(api.Space_SPACE_USER)
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'u', space}, UpperBound: []byte{'u', space + 1}})
	must(t, err)
	for it.First(); it.Valid(); it.Next() {
		if changed := change(it.Key()[2:], bytes.Clone(it.Value())); changed != nil {
			must(t, db.Set(it.Key(), changed, pebble.NoSync))
		}
	}
	must(t, errors.Join(it.Close(), db.Flush(), db.Close()))
}

// Every value of one node has changed inside a sound block, where the first release's records
// have no checksum to show it. That node is then given each lease in turn.
func TestAChangedRecordOfTheFirstReleaseIsNeverServed(t *testing.T) {
	t.Parallel()
	c, changed := loadCrashed(t), 0
	eachUserRecord(t, c.nodes[1], func(key, record []byte) []byte {
		for _, kv := range c.Keys {
			if bytes.Equal(kv.Key, key) && len(kv.Value) > 0 && bytes.HasSuffix(record, kv.Value) {
				record[len(record)-1] ^= 1
				changed++
				return record
			}
		}
		return nil
	})
	if changed == 0 {
		t.Fatal("the node has none of the keys in its tables")
	}
	c.start()
	c.checkEveryReplica()

	// Every replica has now matched, so each comes to have checksums and to list no key without one.
	for _, n := range c.nodes {
		eventually(t, func() error {
			list, err := os.ReadFile(filepath.Join(n.cfg.Dir, "state", "INHERITED"))
			if err == nil && bytes.Contains(list, []byte{'u', byte(api.Space_SPACE_USER)}) {
				err = fmt.Errorf("%s still lists users' keys: %q", n.cfg.Dir, list)
			}
			return err
		})
	}
	stopAll(c.nodes)
	for _, n := range c.nodes {
		eachUserRecord(t, n, func(key, record []byte) []byte {
			if !bytes.HasPrefix(record, []byte{0, 0}) {
				t.Errorf("%s has no checksum for %q", n.cfg.Dir, key)
			}
			return nil
		})
	}
}
