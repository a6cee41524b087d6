package follow

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/gateway/quota"
)

// modelCall is a window with a source at the far end of a round trip of 100 ms.
type modelCall struct {
	*window
	credit, returned int
	// keepsCredit is for a node of release 0.3.
	keepsCredit bool
}

func newModelCall(memory *quota.Quota) *modelCall {
	return &modelCall{window: newWindow(minWindow, memory.Open(1), new(atomic.Int64)), credit: minWindow}
}

// run offers the given bytes a second for ten seconds, and returns how many the last second carried.
func (c *modelCall) run(rate int) (carried int) {
	for trip := range 100 {
		time.Sleep(100 * time.Millisecond)
		sent := min(rate/10, c.credit)
		req := c.take(sent, c.returned)
		c.credit, c.returned = c.credit-sent+int(req.GetCredit()), 0
		if most := int(req.GetMaxCredit()); most > 0 && c.credit > most && !c.keepsCredit {
			c.credit, c.returned = most, c.credit-most
		}
		if trip >= 90 {
			carried += sent
		}
	}
	return carried
}

func TestAWindowFollowsItsTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The caller's share is for one busy call.
		const rate, quiet = 20_000_000, 100
		memory := quota.New((maxWindow-minWindow)*4/3+1, "memory")
		first, second := newModelCall(memory), newModelCall(memory)
		expect := func(story string, c *modelCall, offered, want int) {
			t.Helper()
			if got := c.run(offered); got != want {
				t.Errorf("%s carried %d bytes a second, want %d", story, got, want)
			}
		}
		expect("a quiet call", first, quiet, quiet)
		expect("a busy one beside it", second, rate, rate)
		expect("another, with no room", first, rate, 10*minWindow)
		expect("the busy one, gone quiet", second, quiet, quiet)
		expect("the other, in its place", first, rate, rate)
		first.keepsCredit = true
		expect("that one, gone quiet at a node that keeps its credit", first, quiet, quiet)
		if got := second.run(rate); got > rate/10 {
			t.Errorf("a call carried %d bytes a second, with memory that another's node may still fill", got)
		}
	})
}

func TestAStarvedWindowGrowsOnlyForAFastConsumer(t *testing.T) {
	for others, grows := range map[int64]bool{0: false, 1 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			c := newModelCall(quota.New(1<<30, "memory"))
			c.starved = true
			c.delivered.Add(others)
			time.Sleep(resizeEvery)
			if c.take(minWindow/2, 0); (c.size == 2*minWindow) != grows {
				t.Errorf("with %d bytes from other calls, the window is %d", others, c.size)
			}
		})
	}
}
