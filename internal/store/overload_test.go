package store

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/health"
)

func TestStarvedNodeRefusesMostReadsAndCountsThem(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.starvation.shut.Store(true)
	var refused uint64
	for range 1000 {
		if (*holder.get("k")).Error.GetCode() == api.Code_CODE_OVERLOADED {
			refused++
		}
	}
	c.advance(health.Beat)
	if counted := holder.Status().Overloads; refused < 500 || counted != refused {
		t.Errorf("it refused %d of 1,000, and counted %d", refused, counted)
	}
}

func TestNodeWithAFullDiskGivesItsLeaseAway(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.SetDiskFull(true)
	c.await("another holder", func() bool { return c.other(holder).serving() || c.other(c.other(holder)).serving() })
}
