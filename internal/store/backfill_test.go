package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/repair"
)

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func (c *cluster) openPebble(fs vfs.FS) *pebble.DB {
	db, err := pebble.Open("state", &pebble.Options{FS: fs, Logger: quietPebble{pebble.DefaultLogger}})
	c.must(err)
	return db
}

// A record with no checksum could change after its replica had matched another, and be served.
func TestAHolderServesNoRecordWithoutAChecksum(t *testing.T) {
	const records = 64
	key := func(i int) []byte { return fmt.Appendf([]byte{'u', byte(api.Space_SPACE_USER)}, "%02d", i) }
	// A version and two revisions come before the value.
	record := append([]byte{1, 1, 0}, bytes.Repeat([]byte("v"), repair.BackfillBytes/8)...)
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Format1: true}, func(n *node) {
		engine, err := state.Open(state.Options{FS: n.disk, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		n.cluster.must(err)
		n.cluster.must(errors.Join(engine.Flush(), engine.Close()))
		db := n.cluster.openPebble(n.disk)
		for i := range records {
			n.cluster.must(db.Set(key(i), record, pebble.NoSync))
		}
		n.cluster.must(errors.Join(db.Flush(), db.Close()))
	}, voters(3)...)

	c.must(holder.loop.Engine.Flush())
	db := c.openPebble(holder.disk.CrashClone(vfs.CrashCloneCfg{}))
	defer db.Close()
	for i := range records {
		stored, closer, err := db.Get(key(i))
		c.must(err)
		if bare := bytes.Equal(stored, record); closer.Close() != nil || bare {
			t.Fatalf("record %d has no checksum", i)
		}
	}
}
