package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

type counts struct{ received, written, left int64 }

func (c *counts) Received() int64             { return c.received }
func (c *counts) Sent() (written, left int64) { return c.written, c.left }

func TestOnlyASlowFrameExcusesSilence(t *testing.T) {
	const start, watched, perSweep = clock.Mono(time.Hour), 2 * time.Second, 10 << 10
	const fiftySweeps = 50*perSweep + 1
	for name, test := range map[string]struct {
		// received and left are for each sweep, and sent has the long frames by their times.
		received, left int64
		sent           map[time.Duration]int
		// suspectAfter is zero for never.
		suspectAfter time.Duration
	}{
		"nothing moves":                    {suspectAfter: silence},
		"a frame arrives":                  {received: perSweep},
		"a proxy pings":                    {received: leastReceived - 1, suspectAfter: silence},
		"short frames leave":               {left: perSweep, suspectAfter: silence},
		"a long frame leaves":              {left: perSweep, sent: map[time.Duration]int{0: 4 << 20}},
		"a long frame is stuck":            {sent: map[time.Duration]int{0: 4 << 20}, suspectAfter: silence},
		"a long frame leaves at once":      {left: 1 << 20, sent: map[time.Duration]int{0: 4 << 20}, suspectAfter: silence},
		"a long frame follows the silence": {left: perSweep, sent: map[time.Duration]int{slowFrame: 4 << 20}, suspectAfter: silence},
		"a second follows the first": {
			left: perSweep, sent: map[time.Duration]int{0: fiftySweeps, sweepEvery: 4 << 20}, suspectAfter: 50*sweepEvery + silence,
		},
	} {
		var meter counts
		dest := &destination{transit: transit{meter: &meter}}
		dest.expect(start)
		for passed := time.Duration(0); passed < watched; passed += sweepEvery {
			if size := test.sent[passed]; size > 0 {
				dest.transit.sending(size, start.Add(passed))
			}
			meter.received, meter.left = meter.received+test.received, meter.left+test.left
			meter.written = meter.left
			new(Router).tend(dest, start.Add(passed+sweepEvery), false)
			if want := test.suspectAfter != 0 && passed+sweepEvery > test.suspectAfter; dest.suspect != want {
				t.Errorf("%s: after %v, suspect is %t", name, passed+sweepEvery, dest.suspect)
				break
			}
		}
	}
}
