package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestTheTimeoutGrowsOnlyIfARedialDoesNotBringTheAnswers(t *testing.T) {
	for _, tc := range []struct {
		name string
		// answeredIn is how long the interrupted call takes on the new connection.
		answeredIn time.Duration
		doubles    bool
	}{
		{"a firewall had forgotten the connection", 100 * time.Millisecond, false},
		{"a long frame is crossing a slow link", redialAfter, true},
	} {
		var c connection
		now, hungUp := clock.Mono(time.Hour), false
		dial := func() {
			hungUp = false
			c.begin(func(error) { hungUp = true }, new(Router).jitter(redialAfter), now)
			c.hear(now)
			c.reviewRedial()
		}
		// outlast returns how long the connection is kept while it owes the call an answer.
		outlast := func(waiting *call) time.Duration {
			owed := now
			for ; !hungUp; now = now.Add(sweepEvery) {
				c.checkSilence(owed, now, map[uint64]*attempt{1: {call: waiting}})
			}
			return now.Sub(owed)
		}

		dial()
		first := &call{}
		outlast(first)
		dial()
		owed := now
		now = now.Add(tc.answeredIn)
		c.checkSilence(owed, now, map[uint64]*attempt{1: {call: first}})
		first.finished = true
		c.hear(now)
		c.reviewRedial()
		if kept := outlast(&call{}); kept >= 2*c.timeout != tc.doubles {
			t.Errorf("%s: the next silence lasted %v, where the first could last %v", tc.name, kept, c.timeout)
		}
	}
}
