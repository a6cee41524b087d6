package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// overhearWrite returns the frames that the holder and another node send each other
// for a write, by whether they go to the holder.
func overhearWrite(c *cluster, holder *node) map[bool][][]byte {
	frames, other := make(map[bool][][]byte), c.other(holder).loop.Node
	c.overhear = func(from, to ranges.NodeID, frame []byte) {
		if from+to == holder.loop.Node+other {
			frames[from == other] = append(frames[from == other], slices.Clone(frame))
		}
	}
	holder.add("k")
	c.advance(health.Tick)
	c.overhear = nil
	return frames
}

func TestFrameThatIsCutShortIsCountedAndDoesNoHarm(t *testing.T) {
	c, holder := newCluster(t, voters(2)...)
	other := c.other(holder)
	c.overhear = func(from, to ranges.NodeID, frame []byte) {
		for n := range frame {
			c.nodes[to-1].Deliver(from, frame[:n])
		}
	}
	sum := holder.add("k")
	c.advance(time.Second)
	if sum != 1 || !holder.serving() || holder.loop.Counters.BadFrames == 0 || other.loop.Counters.BadFrames == 0 {
		t.Errorf("the sum is %d, the holder serves %v, and it counted %d bad frames", sum, holder.Replicas.Leases(), holder.loop.Counters.BadFrames)
	}
}

// FuzzFrame gives a holder or its follower any bytes as a frame. Nodes trust each
// other, so one that is well formed and untrue may stop a store with an error.
func FuzzFrame(f *testing.F) {
	frames := overhearWrite(newCluster(f, voters(2)...))
	for _, toHolder := range []bool{false, true} {
		for _, frame := range frames[toHolder] {
			f.Add(toHolder, frame)
		}
	}
	f.Fuzz(func(t *testing.T, toHolder bool, frame []byte) {
		c, holder := newCluster(t, voters(2)...)
		from, to := holder, c.other(holder)
		if toHolder {
			from, to = to, from
		}
		to.Deliver(from.loop.Node, frame)
		for range 2 * health.Silence / step {
			if c.turn() != nil {
				return
			}
		}
	})
}
