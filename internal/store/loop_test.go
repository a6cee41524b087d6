package store

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/store/loop"
)

func TestLoopThatIsNeverIdleLengthensItsRounds(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	turns := 0
	var overrun func()
	overrun = func() {
		time.Sleep(2 * loop.MaxRound)
		if turns++; turns == 10 {
			cancel()
		}
		holder.loop.Post(overrun, nil)
	}
	holder.loop.Post(overrun, nil)
	c.must(holder.Run(ctx))
	if got, want := holder.loop.Pulse.Round, loop.MinRound+9*loop.RoundGrowth; got != want {
		t.Errorf("after nine rounds that overran, a round takes %v, want %v", got, want)
	}
}
