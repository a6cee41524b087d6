package driver

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestWhenTheTickIsShort(t *testing.T) {
	for _, c := range []struct {
		name string
		// These are the requests a second under each tick, and the calls to Hurry.
		long, short, hurries float64
		// want is how many of 100 reviews choose the short tick.
		want int
	}{
		{name: "requests that come at their own times", long: 4400, short: 4400, want: 10},
		{name: "callers that wait for each answer", long: 8000, short: 26000, want: 98},
		{name: "reads that wait for a peer's clock", long: 4400, short: 4400, hurries: 1000, want: 100},
		{name: "a few requests, whose rate varies by chance", long: 100, short: 200},
	} {
		var p pace
		got := 0
		for review := range 100 {
			requests := c.long
			if p.tick() == shortTick {
				requests = c.short
			}
			if p.review(clock.Mono(1).Add(time.Duration(review)*reviewEvery), requests, c.hurries); p.tick() == shortTick {
				got++
			}
		}
		if got != c.want {
			t.Errorf("%s: the tick was short after %d reviews, want %d", c.name, got, c.want)
		}
	}
}
