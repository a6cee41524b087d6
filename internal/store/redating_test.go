package store

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A recovery says that the writes after this time may be lost.
func TestACopyIsDatedByItsLastRenewal(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	for _, step := range []time.Duration{time.Hour, -time.Hour, 2 * time.Hour} {
		c.now.Wall = c.now.Wall.Add(step)
		c.advance(20 * time.Second)
		now := c.now.Wall.Time()
		c.call(func(ctx context.Context) error {
			found, err := c.other(holder).Rebuilder.Inventory(ctx)
			if err != nil {
				return err
			}
			if age := now.Sub(time.UnixMilli(found.Copies[0].HeardUnixMilli)); age.Abs() > 10*time.Second {
				t.Errorf("after the clocks have moved by %v, the copy is dated %v ago", step, age)
			}
			return nil
		})
	}
}

func TestALeaseThatSlowDisksHaveLengthenedIsStillDatedByItsLastRenewal(t *testing.T) {
	const length = 8 * time.Second
	c, holder := newSiteIn(t, api.Space_SPACE_SYSTEM)
	r := holder.Replicas.Get(theRange)
	r.Leadership().Propose(&replica.Command{Kind: replica.Renew, Period: lease.Period{Expires: c.now.Wall.Add(length), Length: length}}, consensus.Urgent, replicas.Proposal{})
	for range 4 {
		c.advance(3 * time.Second)
		if age := c.now.Wall.Sub(r.State.ExtendedAt()); r.State.Lease.Length != length || age < 0 || age > time.Second {
			t.Errorf("a lease of %v is dated %v ago", r.State.Lease.Length, age)
		}
	}
}
