package store

import (
	"testing"
	"time"
)

// A change of leader makes a snapshot urgent too, so only a range that is short of replicas is believed.
func TestAFullDiskTakesAnUrgentSnapshotOnlyOfARangeThatIsShortOfReplicas(t *testing.T) {
	for replicas, taken := range map[int]bool{3: true, 5: false} {
		c, holder := newSite(t, voters(replicas)...)
		full := c.other(holder)
		full.SetDiskFull(true)
		c.advance(time.Second)
		later := holder.replicas[theRange].state
		later.Applied.Index += 20
		c.halt(c.around(full)...)
		snapshot := holder.urgentSnapshot(later, full)
		err := c.offer(full, snapshot)
		if got := full.replicas[theRange].state.Applied.Index == later.Applied.Index; got != taken {
			t.Errorf("with %d replicas, taking the snapshot is %t: %v", replicas, got, err)
		}
	}
}
