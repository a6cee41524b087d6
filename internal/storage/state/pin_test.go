package state

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestStreamsThatWaitHoldNoMemtables(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "b", "m")
	n.fill(st, "c", 3*spoolBytes)
	type stream struct {
		rest      io.Reader
		got, want []byte
	}
	var streams []stream
	var senders errgroup.Group
	for i := range 12 {
		n.write(st, request(id(now, 100+i), put("c9", fmt.Sprint(i))))
		want, snap := n.snapshot(st), n.Snapshot(*st, 7)
		r, w := io.Pipe()
		senders.Go(func() error {
			defer w.Close()
			defer snap.Close()
			_, err := snap.WriteTo(w)
			return err
		})
		first := make([]byte, 1)
		_, err := r.Read(first)
		must(t, err)
		streams = append(streams, stream{r, first, want})
		must(t, n.Flush())
	}
	// Pebble keeps one to use again, and may still be letting go of the last.
	if held := n.db.Metrics().MemTable.ZombieCount; held > 2 {
		t.Errorf("%d flushed memtables are still charged to the cache", held)
	}
	for i, s := range streams {
		rest, err := io.ReadAll(s.rest)
		if err != nil || !bytes.Equal(append(s.got, rest...), s.want) {
			t.Errorf("snapshot %d changed while it waited (%v)", i, err)
		}
	}
	must(t, senders.Wait())
}

func TestSearchForBucketsSkipsWhatDestroyedRangesLeft(t *testing.T) {
	n := newNode(t)
	var all []*replica.State
	for i := range 100 {
		st := n.create(ranges.ID(i+1), fmt.Sprintf("k%03d", i), fmt.Sprintf("k%03d", i+1))
		n.write(st, request(id(now, i), put(string(st.Desc.Span.Start), "value")))
		all = append(all, st)
	}
	for _, st := range all[:99] {
		n.w.Clear(st.Desc.Space, st.Desc.Span)
		must(t, n.w.Commit())
	}
	must(t, withCursor(n.db, func(c *cursor) error {
		extents, err := c.extents(0, all[99].Desc.Span, 0)
		if seen := c.it.Stats().InternalStats.PointCount; len(extents) != 3 || seen > 10 {
			t.Errorf("it found %d extents by looking at %d keys", len(extents), seen)
		}
		return err
	}))
}
