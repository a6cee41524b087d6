package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestOnlyASnapshotOfKeysThatTheStoreHasHadWaitsForAFlush(t *testing.T) {
	for name, c := range map[string]struct {
		id         ranges.ID
		start, end string
		flushes    bool
	}{
		"a new range beside the others":          {id: 3, start: "m", end: "z"},
		"the half of a split that is not stored": {id: 2, start: "g", end: "m", flushes: true},
		"a range that has just been removed":     {id: 9, start: "z", flushes: true},
		"a part of that range, under another ID": {id: 10, start: "zz", flushes: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.create(1, "a", "m")
			must(t, n.Flush())
			n = n.crashed()
			_, _, err := n.Load()
			must(t, err)
			n.create(9, "z", "")
			must(t, n.Flush())
			n.w.DeleteReplica(9)
			n.create(1, "a", "g")

			sender := newNode(t)
			st := sender.create(c.id, c.start, c.end)
			sender.fill(st, c.start, large)
			var stream bytes.Buffer
			snap := sender.Snapshot(*st, 7)
			defer snap.Close()
			snap.Births = Births{5}
			_, err = snap.WriteTo(&stream)
			must(t, err)

			before := n.db.Metrics().Flush.Count
			_, err = n.install(stream.Bytes())
			must(t, err)
			if flushed := n.db.Metrics().Flush.Count > before; flushed != c.flushes {
				t.Errorf("flushed: %t", flushed)
			}

			n = n.crashed()
			states, _, err := n.Load()
			must(t, err)
			for _, other := range states {
				if other.Desc.ID != c.id && other.Desc.Span.Overlaps(st.Desc.Span) {
					t.Errorf("after a crash, range %d has some of the snapshot's keys", other.Desc.ID)
				}
			}
			notes, err := n.LoadNotes()
			must(t, err)
			if key := c.start + "0"; !slices.Equal(notes.Births[c.id], snap.Births) || n.value(st, key) != sender.value(st, key) {
				t.Errorf("a crash has lost part of the snapshot: its births are %v", notes.Births[c.id])
			}
		})
	}
}

func TestTheTinyTablesOfManySnapshotsAreMerged(t *testing.T) {
	const count = maxRecordTables/3 + 1
	sender, n := openOn(t, vfs.NewMem()), newNode(t)
	_, _, err := n.Load()
	must(t, err)
	for i := range count {
		st := sender.create(ranges.ID(i+1), merchant(i), merchant(i+1))
		sender.w.Put(0, []byte(merchant(i)), make([]byte, large), 1)
		must(t, sender.w.Commit())
		_, err := n.install(sender.snapshot(st))
		must(t, err)
	}
	must(t, n.Tidy(t.Context()))
	if tables := n.db.Metrics().Total().TablesCount; tables > count+10 {
		t.Errorf("%d ranges have left %d tables", count, tables)
	}
	n = n.crashed()
	states, _, err := n.Load()
	must(t, err)
	notes, err := n.LoadNotes()
	must(t, err)
	if len(states) != count || len(notes.Births) != count {
		t.Errorf("the store has %d replicas and the births of %d, of %d", len(states), len(notes.Births), count)
	}
}
