package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// hoursAhead is a clock whose wall time is wrong.
type hoursAhead struct{ clock.Clock }

func (c hoursAhead) Now() clock.Time {
	now := c.Clock.Now()
	now.Wall = now.Wall.Add(3 * time.Hour)
	return now
}

// It could win a lease from then on, and would refuse every request ID as too old.
func TestARestartedNodeTakesItsPeersTimeAsSoonAsItHearsAQuorum(t *testing.T) {
	c, _ := newSite(t, voters(5)...)
	n := c.nodes[0]
	n.loop.Clock = hoursAhead{n.loop.Clock}
	c.boot(n, c.image(n))
	c.await("a quorum", n.Replicas.Get(theRange).HearsQuorum)
	if off := n.Peers.Now().Sub(c.now.Wall); off.Abs() > time.Second {
		t.Errorf("its time is off by %v", off)
	}
}
