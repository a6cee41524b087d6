package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	self  ranges.ProcessID = 10
	start                  = clock.Mono(time.Hour)
)

// remote sends a Peer the frames of a node whose monotonic clock matches ours.
type remote struct {
	Peer
	now       clock.Mono
	roundTrip time.Duration
	// spoil, if set, changes each header before it is sent.
	spoil func(*Header)
}

func (r *remote) header() Header {
	sent := r.now.Add(-r.roundTrip / 2)
	h := Header{
		Process: 20, Sent: clock.Time{Wall: clock.Wall(sent) + 1e18, Mono: sent}, Progress: sent,
		EchoProcess: self, Echo: r.now.Add(-r.roundTrip), Flags: Willing,
	}
	if r.spoil != nil {
		r.spoil(&h)
	}
	return h
}

// tick sends a frame after each Tick of the given time.
func (r *remote) tick(length time.Duration) Condition {
	for range length / Tick {
		r.now = r.now.Add(Tick)
		h := r.header()
		r.Hear(&h, r.now, self)
		r.Judge(r.now)
	}
	return r.Condition()
}

func (r *remote) wait(length time.Duration) Condition {
	r.now = r.now.Add(length)
	r.Judge(r.now)
	return r.Condition()
}

func fit(t *testing.T) *remote {
	t.Helper()
	r := &remote{now: start, roundTrip: 30 * time.Millisecond}
	if got := r.tick(minProbation + Tick); got != Fit {
		t.Fatalf("a steady peer has condition %d", got)
	}
	return r
}

func TestSilence(t *testing.T) {
	if got := (&remote{now: start}).wait(0); got != Silent {
		t.Errorf("a peer that was never heard has condition %d", got)
	}
	r := fit(t)
	if before, after := r.wait(Silence-1), r.wait(1); before != Fit || after != Silent {
		t.Errorf("the condition is %d just before Silence, and %d at it", before, after)
	}
}

func TestAStarvedNodeFindsNoPeerDistant(t *testing.T) {
	r := fit(t)
	r.Starved, r.roundTrip = true, UsableTrip
	if got := r.tick(3 * time.Second); got != Healthy {
		t.Errorf("a peer with long round trips has condition %d", got)
	}
	if got := r.wait(Silence); got != Silent {
		t.Errorf("one that has stopped has condition %d", got)
	}
}

func TestAStarvedNodeKeepsSendingToAPeerThatIsOnlyLate(t *testing.T) {
	r := fit(t)
	r.Starved, r.roundTrip = true, staleEcho
	if got := r.tick(3 * time.Second); got != Distant {
		t.Errorf("a peer whose echoes are too late to count has condition %d", got)
	}
	stalledAt := r.Latest.Progress
	r.spoil = func(h *Header) { h.Progress = stalledAt }
	if got := r.tick(Silence + Tick); got != Silent {
		t.Errorf("one whose disk has stopped has condition %d", got)
	}
}

func TestWhatCountsAsAHeartbeat(t *testing.T) {
	for _, c := range []struct {
		name      string
		roundTrip time.Duration
		spoil     func(*Header)
		want      Condition
	}{
		{"just quick enough for more leases", slowRoundTrip - 1, nil, Fit},
		{"too slow for more", slowRoundTrip, nil, Healthy},
		{"just quick enough to keep its leases", UsableTrip - 1, nil, Healthy},
		{"too slow to keep them", UsableTrip, nil, Distant},
		{"almost too late to count", staleEcho - 1, nil, Distant},
		{"in order, and too late to count", staleEcho, nil, Silent},
		{"unwilling", 0, func(h *Header) { h.Flags = 0 }, Healthy},
		{"its disk has stalled", 0, func(h *Header) { h.Progress = start }, Silent},
		{"it does not hear us", 0, func(h *Header) { h.Echo = start }, Silent},
		{"it hears an earlier process of ours", 0, func(h *Header) { h.EchoProcess-- }, Silent},
		{"time that it held our frame is no part of the trip", UsableTrip, func(h *Header) { h.EchoHeld = UsableTrip / 2 }, Fit},
	} {
		r := fit(t)
		r.roundTrip, r.spoil = c.roundTrip, c.spoil
		if r.tick(5*time.Second) != c.want {
			t.Errorf("%s: got condition %d, want %d", c.name, r.Condition(), c.want)
		}
	}
}

func TestHeartbeatIsAsOldAsItsOlderHalf(t *testing.T) {
	r := fit(t)
	last, arrived := r.Latest, r.now
	r.spoil = func(h *Header) { h.Progress = last.Progress }
	r.tick(3 * Tick)
	if sent, at := r.Heartbeat(); sent != last.Sent || at != arrived {
		t.Errorf("got one sent at %v that arrived at %v, want %v and %v", sent, at, last.Sent, arrived)
	}
}

func TestOvertakenFrames(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*Header)
		want   bool
	}{
		{"another from the same turn", func(*Header) {}, true},
		{"an earlier one", func(h *Header) { h.Sent.Mono-- }, false},
		{"an earlier process", func(h *Header) { h.Process--; h.Sent.Mono++ }, false},
		{"a later process, whose clock starts again", func(h *Header) { h.Process++; h.Sent.Mono = 1 }, true},
	} {
		r := fit(t)
		h := r.Latest
		c.change(&h)
		if r.Hear(&h, r.now, self) != c.want || (r.Latest == h) != c.want {
			t.Errorf("%s: heeded should be %t", c.name, c.want)
		}
	}
}

func TestNewProcessInheritsNoHeartbeat(t *testing.T) {
	r := fit(t)
	r.spoil = func(h *Header) { *h = Header{Process: h.Process + 1, Sent: h.Sent} }
	if got := r.tick(Tick); got != Silent {
		t.Errorf("got condition %d", got)
	}
}

func TestProbationDoublesWhileAPeerFlaps(t *testing.T) {
	r := fit(t)
	for i, c := range []struct{ steady, want time.Duration }{
		{0, 2 * time.Second}, {0, 4 * time.Second}, {0, 8 * time.Second}, {0, 8 * time.Second}, {flapWindow, 2 * time.Second},
	} {
		r.tick(c.steady)
		r.wait(Silence)
		if before, after := r.tick(c.want), r.tick(Tick); before != Healthy || after != Fit {
			t.Fatalf("return %d: the condition is %d just before %v, and %d at it", i+1, before, c.want, after)
		}
	}
}

func TestOnlyAnUnwillingPeerThatKeepsFallingSilentIsRested(t *testing.T) {
	r := fit(t)
	for i, want := range []bool{false, false, true} {
		r.wait(Silence)
		if r.tick(Tick); r.Resting(r.now) {
			t.Errorf("return %d: a willing peer is rested", i+1)
		}
		if r.Latest.Flags &^= Willing; r.Resting(r.now) != want {
			t.Errorf("return %d: resting is not %t", i+1, want)
		}
	}
	if r.Resting(r.now.Add(maxProbation)) {
		t.Error("the rest never ends")
	}
}

func TestWallAllowsForTheTrip(t *testing.T) {
	r := fit(t)
	if got, ok := r.Wall(r.now); !ok || got != clock.Wall(r.now)+1e18 {
		t.Errorf("got %d, %t at %d", got, ok, r.now)
	}
	r.wait(Silence)
	if _, ok := r.Wall(r.now); ok {
		t.Error("a silent peer's clock is still known")
	}
}

func TestEchoLetsThePeerMeasureTheTrip(t *testing.T) {
	var here, there Peer
	there.Hear(&Header{Process: self, Sent: clock.Time{Mono: 1000}}, 50, 20)
	reply := Header{Process: 20, Sent: clock.Time{Mono: 57}}
	there.Echo(&reply)
	here.Hear(&reply, 1037, self)
	if here.RoundTrip != 30 {
		t.Errorf("got %v", here.RoundTrip)
	}
}

func TestATimeoutExtensionPutsOffSilenceAndDoesNotEndIt(t *testing.T) {
	r := fit(t)
	r.TimeoutExtension = time.Second
	if before, after := r.wait(Silence+r.TimeoutExtension-1), r.wait(1); before != Fit || after != Silent || r.SilentAt(clock.Never) != r.now {
		t.Errorf("the condition is %d just before the extension runs out, and %d at it", before, after)
	}
	r.TimeoutExtension *= 2
	if got := r.wait(0); got != Silent {
		t.Errorf("with a longer extension and no heartbeat the condition is %d", got)
	}
}
