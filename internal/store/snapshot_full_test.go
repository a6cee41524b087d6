package store

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A change of leader makes a snapshot urgent too, so only a range that is short of replicas is believed at once.
func TestAFullDiskTakesAnUrgentSnapshotOnlyOfARangeThatIsShortOfReplicas(t *testing.T) {
	for replicas, taken := range map[int]bool{3: true, 5: false} {
		c, holder := newSite(t, voters(replicas)...)
		full := c.other(holder)
		full.Peers.SetDiskFull(true)
		c.advance(time.Second)
		later := holder.Replicas.Get(theRange).State
		later.Applied.Index += 20
		c.halt(c.around(full)...)
		snapshot := holder.urgentSnapshot(later, full)
		err := c.offer(full, snapshot)
		if got := full.Replicas.Get(theRange).State.Applied.Index == later.Applied.Index; got != taken {
			t.Errorf("with %d replicas, taking the snapshot is %t: %v", replicas, got, err)
		}
	}
}

// noRoomFS reports no free space, though its writes succeed.
type noRoomFS struct{ vfs.FS }

func (noRoomFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
}

func TestAFullDiskTakesASnapshotThatStaysUrgent(t *testing.T) {
	c, holder := newSite(t, voters(5)...)
	full := c.other(holder)
	holder.put(1, "a", []byte("a snapshot with no key would need no room"))
	c.advance(time.Second)
	c.boot(full, noRoomFS{c.image(full)})
	full.Peers.SetDiskFull(true)
	c.advance(time.Second)
	later := holder.Replicas.Get(theRange).State
	later.Applied.Index += 20
	c.halt(c.around(full)...)
	if c.offer(full, holder.urgentSnapshot(later, full)) == nil {
		t.Fatal("the first offer was taken")
	}
	c.advance(2 * time.Second)
	if err := c.offer(full, holder.urgentSnapshot(later, full)); err != nil {
		t.Errorf("the range has had no majority for 2 s: %v", err)
	}
}

// The node was away while its keys changed, so no entry will ever tell it of that.
func TestAFullDiskTakesASnapshotThatFreesSpace(t *testing.T) {
	random := make([]byte, 64<<10)
	_, _ = rand.Read(random)
	for name, tc := range map[string]struct {
		before, after []byte
		split, taken  bool
	}{
		"the range has shrunk, and compresses well": {before: make([]byte, len(random)), after: make([]byte, len(random)/2), taken: true},
		"it has shrunk and split":                   {before: random, after: random[:100], split: true, taken: true},
		"it has grown":                              {before: random[:100], after: random},
		"it has grown and split":                    {before: random[:100], after: random, split: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := newSite(t, voters(5)...)
			full := c.other(holder)
			holder.put(1, "a", tc.before)
			holder.put(2, "z", random[:1000])
			full.Peers.SetDiskFull(true)
			c.advance(5 * time.Second)
			c.must(full.loop.Engine.Flush())
			full.deaf = true
			holder.put(3, "a", tc.after)
			if tc.split {
				holder.Replicas.Split(theRange, []byte("m"), theRange+1, c.must)
				c.advance(time.Second)
				holder.Repairer.Measure(theRange, func(_ int64, err error) { c.must(err) })
			}
			c.advance(5 * time.Second)

			later := holder.Replicas.Get(theRange).State
			err := c.offer(full, holder.urgentSnapshot(later, full))
			if taken := full.applied() == later.Applied.Index; taken != tc.taken {
				t.Errorf("taking the snapshot is %t: %v", taken, err)
			}
		})
	}
}

// spareOn is zero for other file systems, which cannot tell their free space.
func spareOn(fs vfs.FS) uint64 {
	if _, low := fs.(noRoomFS); low {
		return 512 << 20
	}
	return 0
}
