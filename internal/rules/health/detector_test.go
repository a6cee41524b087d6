package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const ms = time.Millisecond

// beating drives a Detector.
type beating struct {
	Detector
	now clock.Mono
}

func newBeating() *beating {
	b := &beating{now: start}
	b.every(QuickInterval, time.Second)
	return b
}

func (b *beating) every(gap, length time.Duration) {
	for range length / gap {
		b.now = b.now.Add(gap)
		b.Hear(b.now, b.now)
	}
}

func TestTheTimeoutFollowsTheLongestRecentGap(t *testing.T) {
	const remembered, forgotten = (gapSpans - 1) * gapSpan, gapSpans*gapSpan + time.Second
	for _, c := range []struct {
		name             string
		busy             bool
		trip, gap, since time.Duration
		want             time.Duration
	}{
		{"a steady peer", false, 0, QuickInterval, 0, UsualTimeout},
		{"a busy one", true, 30 * ms, FastInterval, 0, ShortTimeout},
		{"a far one", true, 75 * ms, FastInterval, 0, 135 * ms},
		{"a very far one", true, 390 * ms, FastInterval, 0, UsualTimeout},
		{"jitter", true, 0, 66 * ms, 0, ShortTimeout},
		{"a near miss", true, 0, 80 * ms, 0, 120 * ms},
		{"which a far peer's timeout allows for", true, 75 * ms, 80 * ms, 0, 135 * ms},
		{"a false alarm", false, 0, 300 * ms, 0, 450 * ms},
		{"a long one", false, 0, 600 * ms, 0, Silence},
		{"each is remembered", false, 0, 300 * ms, remembered, 450 * ms},
		{"a busy peer's first counts only in part", true, 0, 300 * ms, remembered, UsualTimeout},
		{"but not for ever", true, 0, 300 * ms, forgotten, ShortTimeout},
		{"a real failure", true, 0, Silence, 0, ShortTimeout},
	} {
		b := newBeating()
		b.Busy, b.Trip = c.busy, c.trip
		b.every(c.gap, c.gap)
		if b.every(FastInterval, c.since); b.Timeout() != c.want {
			t.Errorf("%s: the timeout is %v, want %v", c.name, b.Timeout(), c.want)
		}
	}
}

func TestABusyPeersSecondLongStallCountsInFull(t *testing.T) {
	for _, apart := range []time.Duration{FastInterval, 40 * time.Second} {
		b := newBeating()
		b.Busy = true
		b.every(450*ms, 450*ms)
		b.every(FastInterval, apart)
		b.every(300*ms, 300*ms)
		if b.every(FastInterval, time.Second); b.Timeout() != 450*ms {
			t.Errorf("after stalls of 450 and 300 ms, %v apart, the timeout is %v", apart, b.Timeout())
		}
	}
}

func TestANewPeerDoesNotShowThatTheNodeWasDeaf(t *testing.T) {
	h := Hearing{Interval: QuickInterval}
	var failed, newcomer Detector
	h.Touch(&failed, start, start)
	failed.Hear(start, start)
	now := start.Add(200 * ms)
	h.Touch(&newcomer, now, now)
	if d := h.Adjust(failed, UsualTimeout, now); d.Timeout() != UsualTimeout {
		t.Errorf("the only peer that was heard before is given %v", d.Timeout())
	}
}

func TestAFailureIsNoFalseAlarmHoweverItsHeartbeatsAreDated(t *testing.T) {
	const failure = 1500 * ms
	for worked := time.Duration(0); worked <= failure; worked += 50 * ms {
		b := newBeating()
		began := b.now
		b.now = began.Add(failure)
		b.Hear(began.Add(worked), b.now)
		if b.every(QuickInterval, QuickInterval); b.Timeout() != UsualTimeout {
			t.Errorf("with a heartbeat from %v into the failure, the timeout is %v", worked, b.Timeout())
		}
	}
}

func TestQuietReachesSilenceAtTheTimeout(t *testing.T) {
	for gap, timeout := range map[time.Duration]time.Duration{QuickInterval: UsualTimeout, 500 * ms: Silence} {
		b := newBeating()
		b.every(gap, gap)
		if before, at := b.Quiet(b.now.Add(timeout-ms)), b.Quiet(b.now.Add(timeout)); before >= Silence || at != Silence {
			t.Errorf("after a gap of %v, it is quiet for %v just before %v, and then %v", gap, before, timeout, at)
		}
	}
}

func TestDegradedNodeWaitsLongerEachTime(t *testing.T) {
	var d Degradation
	now, holding := start, true
	judge := func(accused bool, length time.Duration) bool {
		for range length / Tick {
			now = now.Add(Tick)
			d.Judge(accused, holding, now)
		}
		return d.Degraded(now)
	}
	for _, wait := range []time.Duration{minDegraded, 2 * minDegraded, maxDegraded} {
		if !judge(true, Tick) || !judge(false, wait-Tick) || judge(false, Tick) {
			t.Errorf("it is not degraded for exactly %v", wait)
		}
	}
	d, holding = Degradation{}, false
	for spell := range 3 {
		if !judge(true, Tick) || !judge(false, minDegraded-Tick) || judge(false, Tick) {
			t.Errorf("with no leases, spell %d does not cost exactly %v", spell, minDegraded)
		}
	}
}

func TestPeerThatKeepsCrashingWaitsLongerEachTime(t *testing.T) {
	r, process := fit(t), 20
	r.tick(shortLife)
	// life restarts the peer, and returns how long it took to be fit.
	life := func(length time.Duration) (waited time.Duration) {
		process++
		r.spoil = func(h *Header) { h.Process = ranges.ProcessID(process) }
		r.wait(time.Second)
		for range length / Tick {
			if r.tick(Tick) != Fit {
				waited += Tick
			}
		}
		return waited
	}
	const lifetime = 12 * time.Second
	if waited := life(lifetime); waited > minProbation+Tick {
		t.Errorf("after one crash it waits %v", waited)
	}
	for range 3 {
		life(lifetime)
	}
	if waited := life(lifetime); waited != lifetime {
		t.Errorf("after five crashes it waits only %v", waited)
	}
	if waited := life(2 * shortLife); waited > maxCrashProbation+Tick {
		t.Errorf("once it stays up it waits %v", waited)
	}
	if waited := life(lifetime); waited > minProbation+Tick {
		t.Errorf("after a long life it waits %v", waited)
	}
}

func TestHiccupsAreRememberedForAsLongAsTheyGoOn(t *testing.T) {
	var d Detector
	now := clock.Mono(time.Hour)
	for hiccup := range 20 {
		for range 10 * time.Second / QuickInterval {
			now = now.Add(QuickInterval)
			d.Hear(now, now)
		}
		if hiccup > 0 && d.Timeout() != Silence {
			t.Fatalf("after %d hiccups the timeout is %v", hiccup, d.Timeout())
		}
		now = now.Add(500 * time.Millisecond)
		d.Hear(now, now)
	}
}

func TestANodesOwnHiccupIsNotHeldAgainstItsPeers(t *testing.T) {
	h := Hearing{Interval: QuickInterval}
	var near, far Detector
	now := start
	tick := func(length time.Duration, heard ...*Detector) {
		for range length / QuickInterval {
			now = now.Add(QuickInterval)
			for _, d := range heard {
				h.Touch(d, now, now)
				d.Hear(now, now)
			}
		}
	}
	expect := func(when string, given, want time.Duration) {
		t.Helper()
		if d := h.Adjust(far, given, now); d.Timeout() != want {
			t.Errorf("%s, the timeout is %v, want %v", when, d.Timeout(), want)
		}
	}
	tick(time.Second, &near, &far)
	tick(400 * ms)
	expect("while it is deaf and is given the shortest", UsualTimeout, UsualTimeout)
	expect("while it is deaf and is given the longest", Silence, Silence)
	tick(QuickInterval, &near)
	expect("just after it hears again", UsualTimeout, Silence)
	tick(UsualTimeout+QuickInterval, &near, &far)
	expect("after its own hiccup", Silence, UsualTimeout)
	tick(510*ms, &near)
	tick(QuickInterval, &near, &far)
	expect("after the peer's hiccup", UsualTimeout, Silence)
}

// The promise is 60 s. A large node needs some of them to be given its leases.
func TestANodeThatHasOftenRelapsedTakesLeasesInTimeForThemToBeHome(t *testing.T) {
	var d Degradation
	now := start
	for relapse := range 10 {
		d.Judge(true, true, now)
		healthy := now
		for d.Degraded(now) {
			now = now.Add(Tick)
		}
		if waited := now.Sub(healthy); waited > 40*time.Second {
			t.Fatalf("after relapse %d it refuses leases for %v", relapse, waited)
		}
	}
}

func TestAStarvedNodeGivesTheLongestTimeout(t *testing.T) {
	for starved, want := range map[bool]time.Duration{false: UsualTimeout, true: Silence} {
		d := Detector{Starved: starved}
		if d.Hear(start, start); d.Timeout() != want {
			t.Errorf("with starved %t, the timeout is %v", starved, d.Timeout())
		}
	}
}
