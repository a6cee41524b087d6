package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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

// inherit gives a node that has yet to start some records of format 1.
func (n *node) inherit(count int, key func(int) []byte, record []byte) {
	engine, err := state.Open(state.Options{FS: n.disk, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	n.cluster.must(err)
	n.cluster.must(errors.Join(engine.Flush(), engine.Close()))
	db := n.cluster.openPebble(n.disk)
	for i := range count {
		n.cluster.must(db.Set(key(i), record, pebble.NoSync))
	}
	n.cluster.must(errors.Join(db.Flush(), db.Close()))
}

// A record with no checksum could change after its replica had matched another, and be served.
func TestAHolderServesNoRecordWithoutAChecksum(t *testing.T) {
	const records = 64
	key := func(i int) []byte { return fmt.Appendf([]byte{'u', byte(api.Space_SPACE_USER)}, "%02d", i) }
	// A version and two revisions come before the value.
	record := append([]byte{1, 1, 0}, bytes.Repeat([]byte("v"), repair.BackfillBytes/8)...)
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Format1: true}, func(n *node) {
		n.inherit(records, key, record)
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

// A leader that hears nobody for a moment has not learned that its copy is the only sound one.
func TestALeaderWhosePeersFallSilentDoesNotVouchForItself(t *testing.T) {
	key := func(int) []byte { return []byte{'u', byte(api.Space_SPACE_USER), 'k'} }
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Format1: true}, func(n *node) {
		value := "right"
		if len(n.cluster.nodes) == 4 {
			value = "wrong"
		}
		n.inherit(1, key, append([]byte{1, 1, 0}, value...))
	}, voters(5)...)
	changed := c.nodes[4]
	if holder == changed {
		t.Fatal("the changed replica serves")
	}
	c.advance(5 * time.Second)
	holder.Replicas.Transfer(theRange, changed.loop.Node, func(error) {})
	c.await("the changed replica to lead", func() bool { return changed.Replicas.Get(theRange).Leadership() != nil })
	changed.deaf = true
	c.advance(1200 * time.Millisecond)
	changed.deaf = false
	for range 10 * time.Second / step {
		if c.advance(step); changed.serving() {
			t.Fatalf("it serves %q", changed.valueOf("k"))
		}
		if i := slices.IndexFunc(c.nodes, (*node).serving); i >= 0 {
			c.nodes[i].Replicas.Transfer(theRange, changed.loop.Node, func(error) {})
		}
	}
	if !changed.Replicas.Get(theRange).Damaged() {
		t.Error("its change was never found")
	}
}

// snapshotCounter is a node's network, on which every snapshot fails.
type snapshotCounter struct {
	*node
	sent *int
}

func (n snapshotCounter) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	*n.sent++
	n.node.SendSnapshot(to, snap, done)
}

// Neither has a checksum to give, and neither will have one until it is sent a snapshot.
func TestALeaderFillsTwoVotersThatBothLackTheirReplicas(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	others, sent := c.others(holder), 0
	c.advance(time.Second)
	for _, empty := range others[:2] {
		empty.loseReplica()
	}
	c.result(holder.write("k", "v"))
	for _, dead := range others[2:] {
		dead.muted, dead.deaf = true, true
	}
	c.advance(time.Second)
	holder.loop.Network = snapshotCounter{holder, &sent}
	if c.advance(3 * time.Second); holder.Replicas.Get(theRange).Leadership() == nil || sent == 0 {
		t.Errorf("it sent %d snapshots, and leads: %t", sent, holder.Replicas.Get(theRange).Leadership() != nil)
	}
}
