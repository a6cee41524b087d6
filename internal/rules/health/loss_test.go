package health

import (
	"slices"
	"testing"
)

func TestOnlySteadyLossMakesALinkLossy(t *testing.T) {
	seconds := func(n int, sent, lost int64) []Packets { return slices.Repeat([]Packets{{sent, lost}}, n) }
	for name, test := range map[string]struct {
		each         []Packets
		silent, want bool
	}{
		"nothing is counted":     {each: seconds(10, 0, 0)},
		"one in twenty":          {each: seconds(10, 100, 5), want: true},
		"one in twenty-one":      {each: seconds(10, 105, 5)},
		"for five seconds":       {each: append(seconds(20, 10, 0), seconds(5, 10, 1)...), want: true},
		"a burst of four":        {each: append(seconds(20, 10, 0), seconds(4, 100, 90)...)},
		"it has ended":           {each: append(seconds(20, 10, 1), seconds(6, 10, 0)...)},
		"while the peer is away": {each: seconds(10, 10, 9), silent: true},
		"across a redial":        {each: slices.Concat(seconds(20, 10, 1), seconds(1, -200, -20), seconds(2, 10, 1)), want: true},
	} {
		var l Loss
		var total Packets
		now := start
		for _, second := range test.each {
			total.Sent, total.Lost = total.Sent+second.Sent, total.Lost+second.Lost
			for range lossSampleEvery / Tick {
				l.Sample(now, test.silent, func() Packets { return total })
				now = now.Add(Tick)
			}
		}
		if l.Lossy() != test.want {
			t.Errorf("%s: got %t", name, l.Lossy())
		}
	}
}
