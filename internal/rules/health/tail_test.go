package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// tailOf runs a node for the given time, and returns the longest tail that it reports. Its syncs take 1 ms, but none
// ends before the stall that begins in each period has.
func tailOf(stall, period, length time.Duration) (longest time.Duration) {
	var p Probe
	due := start
	for now := start; now.Sub(start) < length; {
		began := max(now, due)
		now = began.Add(ms)
		if into := began.Sub(start) % period; into < stall {
			now = now.Add(stall - into)
		}
		p.Add(due, now, 0)
		longest, due = max(longest, p.Tail()), (began/clock.Mono(Tick)+1)*clock.Mono(Tick)
	}
	return longest
}

func TestTheTailShowsOnlyStallsThatKeepComing(t *testing.T) {
	for _, c := range []struct {
		name                  string
		stall, period, length time.Duration
		shows                 bool
	}{
		{"one long stall", 20 * time.Second, time.Hour, time.Minute, false},
		{"a hiccup every 1.5 s", 500 * ms, 1500 * ms, time.Minute, false},
		{"a burst of under two seconds", 90 * ms, 100 * ms, 1900 * ms, false},
		{"a stop for two fifths of the time", 80 * ms, 190 * ms, 4 * time.Second, true},
		{"syncs of 400 ms", 400 * ms, 401 * ms, 5 * time.Second, true},
		{"syncs of 2 s", 2 * time.Second, 2001 * ms, 9 * time.Second, true},
	} {
		if tail := tailOf(c.stall, c.period, c.length); tail > slowMargin != c.shows {
			t.Errorf("%s gives a tail of %v", c.name, tail)
		}
	}
}

func tails(each ...time.Duration) []time.Duration {
	for i := range each {
		each[i] *= ms
	}
	return each
}

func TestWhichNodesAreSlow(t *testing.T) {
	quickAbroad := tails(5, 5, 5, 5, 5, 5, 5, 5, 5, 5)
	for _, c := range []struct {
		name         string
		tail         time.Duration
		home, abroad []time.Duration
		want         bool
	}{
		{"twice its neighbours and the margin", 30 * ms, tails(5, 5, 5, 5), quickAbroad, false},
		{"more than that", 31 * ms, tails(5, 5, 5, 5), quickAbroad, true},
		{"the second slowest of five", 31 * ms, tails(5, 5, 5, 99), quickAbroad, true},
		{"the slowest of three that lag", 31 * ms, tails(5, 5, 20, 20), quickAbroad, true},
		{"the third slowest of seven", 31 * ms, tails(5, 5, 5, 5, 99, 99), quickAbroad, false},
		{"which is slow enough for its leases to go abroad", 121 * ms, tails(5, 5, 5, 5, 199, 199), quickAbroad, true},
		{"its whole region is slow, and still nearer", 120 * ms, tails(120, 120, 120, 120), quickAbroad, false},
		{"its whole region is very slow", 400 * ms, tails(400, 400, 400, 400), quickAbroad, true},
		{"so are most others", 400 * ms, tails(400), tails(400, 5, 5), false},
		{"it is alone in its region", 121 * ms, nil, tails(5, 5), true},
		{"it has no peers", time.Second, nil, nil, false},
	} {
		var s Slowness
		if s.Judge(c.tail, Field{c.home, c.abroad, 30 * ms}, true, false, start); s.Promptness().Slow != c.want {
			t.Errorf("%s: slow is %t", c.name, !c.want)
		}
	}
}

func TestASlowNodeStaysSoUntilItHasBeenQuickForAWhile(t *testing.T) {
	var s Slowness
	now := start
	slowAfter := func(length, tail time.Duration, holding, explained bool) bool {
		for range length / Tick {
			now = now.Add(Tick)
			s.Judge(tail, Field{Home: tails(5, 5)}, holding, explained, now)
		}
		return s.Promptness().Slow
	}
	if slowAfter(time.Minute, time.Second, true, true) {
		t.Error("a node whose own work explains its tail is slow")
	}
	if !slowAfter(Tick, time.Second, false, false) || slowAfter(Tick, 5*ms, false, false) {
		t.Error("a node that has held no lease is not slow for just as long as its tail lasts")
	}
	if !slowAfter(Tick, 31*ms, true, false) || !slowAfter(time.Hour, 18*ms, false, false) {
		t.Error("a node that is a little quicker without its leases is taken for cured")
	}
	if !slowAfter(minDegraded-Tick, 17*ms, false, false) || s.Promptness().Tail != 31*ms || slowAfter(Tick, 17*ms, false, false) {
		t.Errorf("a cured node does not keep its verdict for exactly %v", minDegraded)
	}
}

func TestNodesThatSlowDownAndRecoverTogetherAreNoOutliers(t *testing.T) {
	const slowFrom, slowUntil = 5 * time.Second, 10 * time.Second
	// Each node begins a tick after the last, so their spans end at every offset.
	var nodes [probeSpan/Tick + 1]Probe
	for since := time.Duration(0); since < slowUntil+5*time.Second; since += Tick {
		took := ms
		if slowFrom <= since && since < slowUntil {
			took = 70 * ms
		}
		// A node hears of its peers a tick late.
		heard := nodes
		for i := range min(len(nodes), int(since/Tick)+1) {
			nodes[i].Add(start.Add(since), start.Add(since+took), 0)
			for j := range heard {
				if (Field{Home: []time.Duration{heard[j].Recent()}}).outpaces(nodes[i].Tail(), false) {
					t.Fatalf("after %v node %d, with a tail of %v, is slower than node %d", since, i, nodes[i].Tail(), j)
				}
			}
		}
	}
}
