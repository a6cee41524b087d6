package store

import (
	"context"
	"testing"
	"time"
)

func TestLoopThatIsNeverIdleLengthensItsRounds(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	turns := 0
	var overrun func()
	overrun = func() {
		time.Sleep(2 * maxRound)
		if turns++; turns == 10 {
			cancel()
		}
		holder.inbox.post(overrun, nil)
		signal(holder.inbox.prompt)
	}
	holder.inbox.post(overrun, nil)
	c.must(holder.Run(ctx))
	if got, want := holder.pulse.round, minRound+9*roundGrowth; got != want {
		t.Errorf("after nine rounds that overran, a round takes %v, want %v", got, want)
	}
}
