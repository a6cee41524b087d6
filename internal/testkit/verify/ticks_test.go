package verify

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestARestoreToTheWrongMomentIsFound(t *testing.T) {
	// A tick is sent each second, and the moment is just after the fifth. The third has no answer.
	start := time.Now()
	ticks := make([]tick, 8)
	for n := range ticks {
		ticks[n].sent = start.Add(time.Duration(n) * time.Second)
		ticks[n].acknowledged = ticks[n].sent.Add(time.Millisecond)
	}
	ticks[2].acknowledged = time.Time{}
	for stored, want := range map[string]string{
		"xxxxx...": "<nil>",
		"xx.x....": "<nil>",
		"xxxxxx..": "<nil>",
		"xxxxxxx.": "after its moment",
		"xxx.....": "before its moment",
		"xxxx.x..": "lacks its write 4",
	} {
		present := make([]bool, len(stored))
		for n := range stored {
			present[n] = stored[n] == 'x'
		}
		if _, err := judgeTicks(ticks, present, start.Add(4500*time.Millisecond), clockSlack); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s: got %v, want %s", stored, err, want)
		}
	}
}

func TestAWrongClockExcusesNoRestoreOfLongBefore(t *testing.T) {
	for ago, excused := range map[time.Duration]bool{time.Minute: false, 5 * time.Second: true, -time.Minute: true} {
		k, moment := ticker{round: newRound(t)}, time.Now().Add(-ago)
		k.tally.count(mostClocksWrong)
		lacking := []tick{{sent: moment.Add(-3 * time.Second), acknowledged: moment.Add(-2 * time.Second)}}
		if _, right := k.findCut(lacking, []bool{false}, moment); right != excused {
			t.Errorf("%v before the wrong clock, a restore that lacks a write passes: %t", ago, right)
		}
	}
}
