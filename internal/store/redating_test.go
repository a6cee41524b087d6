package store

import (
	"context"
	"testing"
	"time"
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
