package heartbeat

import (
	"cmp"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

// pair is a holder and a voter that share a clock, and whose heartbeats arrive at once.
type pair struct {
	t             *testing.T
	now           clock.Time
	holder, voter *end
}

type end struct {
	*Set
	link   *Link
	streak *support.Streak
	epoch  support.Epoch
	sent   int
	// due is when it next ticks.
	due clock.Mono
	// These are its faults.
	deaf, paused bool
	stalledAt    clock.Mono
}

func (p *pair) Now() clock.Time { return p.now }

func newPair(t *testing.T) *pair {
	p := &pair{t: t, now: clock.Time{Wall: 1e18, Mono: clock.Mono(time.Hour)}, holder: new(end), voter: new(end)}
	p.join(p.holder, 1, p.voter, 2)
	p.join(p.voter, 2, p.holder, 1)
	p.holder.NoteRequests(p.now.Mono)
	p.run(time.Second)
	return p
}

func (p *pair) join(e *end, id ranges.NodeID, other *end, otherID ranges.NodeID) {
	e.Set = NewSet(Config{
		Process: ranges.ProcessID(id), Clock: p, Resumed: func() {},
		Send: func(_ ranges.NodeID, heartbeat []byte) {
			if e.sent++; !other.deaf && !other.paused {
				if err := other.Receive(id, heartbeat[1:]); err != nil {
					p.t.Fatal(err)
				}
			}
		},
		Stalled: func(now clock.Mono) time.Duration {
			if e.stalledAt == 0 {
				return 0
			}
			return now.Sub(e.stalledAt)
		},
		Unusual: func(_ ranges.NodeID, giver ranges.ProcessID, promise *support.Promise) {
			e.streak = e.link.Take(giver, promise, &e.epoch)
		},
	})
	e.link = e.Add(otherID)
	e.link.Accept(ranges.ProcessID(otherID), clock.Never)
}

func (p *pair) run(length time.Duration) {
	for range length / health.FastInterval {
		p.now = p.now.Add(health.FastInterval)
		for _, e := range []*end{p.holder, p.voter} {
			if !e.paused && p.now.Mono >= e.due {
				e.due = p.now.Mono.Add(cmp.Or(e.Tick(), health.QuickInterval))
			}
		}
	}
}

func (p *pair) supported() bool { return p.holder.streak.Counts(p.now, stamp.Stamp{}) }

func (p *pair) timedOut() bool {
	quiet, _ := p.voter.link.Quiet(p.now.Mono)
	return quiet >= health.Silence
}

func TestHeartbeatsShowThatTheHolderCanWork(t *testing.T) {
	for name, harm := range map[string]func(*pair, bool){
		"paused": func(p *pair, on bool) { p.holder.paused = on },
		"mute":   func(p *pair, on bool) { p.voter.deaf = on },
		"deaf":   func(p *pair, on bool) { p.holder.deaf = on },
		"stalled": func(p *pair, on bool) {
			if p.holder.stalledAt = 0; on {
				p.holder.stalledAt = p.now.Mono
			}
		},
	} {
		p := newPair(t)
		harm(p, true)
		p.run(200 * time.Millisecond)
		hasty := p.timedOut()
		harm(p, false)
		if p.run(15 * health.QuickInterval); hasty || !p.supported() || p.holder.epoch != 1 {
			t.Errorf("%s for 200 ms: timed out %t, supported %t, in streak %d", name, hasty, p.supported(), p.holder.epoch)
		}

		p = newPair(t)
		harm(p, true)
		p.run(health.UsualTimeout + 3*health.QuickInterval)
		until, _, _ := p.voter.link.Ask(support.Question{About: support.Subject{Node: 1, Process: 1}}, p.now.Mono)
		if !p.timedOut() || p.supported() || until > p.now.Mono {
			t.Errorf("%s for good: timed out %t, supported %t, and promised %v more", name, p.timedOut(), p.supported(), until.Sub(p.now.Mono))
		}
	}
}

func newBusyPair(t *testing.T, spare bool) *pair {
	p := newPair(t)
	p.holder.link.SetSpare(spare)
	p.holder.NoteBusy(p.now.Mono)
	p.run(time.Second)
	return p
}

func TestABusyHolderIsSoonTimedOutAndUnsupported(t *testing.T) {
	p := newBusyPair(t, false)
	if p.holder.Timeout() != health.ShortTimeout || p.voter.Timeout() != health.UsualTimeout {
		t.Errorf("the holder expects a timeout of %v, and the voter of %v", p.holder.Timeout(), p.voter.Timeout())
	}
	// A voter with no other peer cannot tell whose the fault is, and goes by the timeout that it is given itself.
	p.voter.NoteBusy(p.now.Mono)
	p.run(time.Second)
	p.holder.paused = true
	if p.run(health.ShortTimeout - health.FastInterval); p.timedOut() {
		t.Error("it is timed out early")
	}
	p.run(2 * health.FastInterval)
	until, _, _ := p.voter.link.Ask(support.Question{About: support.Subject{Node: 1, Process: 1}}, p.now.Mono)
	if !p.timedOut() || p.supported() || until > p.now.Mono {
		t.Errorf("timed out %t, supported %t, and promised %v more", p.timedOut(), p.supported(), until.Sub(p.now.Mono))
	}
}

func TestTheRateFollowsTheLoadAndTheNeed(t *testing.T) {
	const watched = 20 * health.QuickInterval
	eased := newBusyPair(t, false)
	for range 2 * linger / time.Second {
		eased.holder.NoteRequests(eased.now.Mono)
		eased.run(time.Second)
	}
	starved := newBusyPair(t, false)
	starved.holder.NoteStarved(true)
	starved.run(askedFor + health.Tick)
	worried := newBusyPair(t, true)
	suspect := worried.holder.Add(3)
	suspect.Accept(3, clock.Never)
	if err := worried.holder.Receive(3, (&message{from: 3, to: 1, sent: worried.now, echo: worried.now.Mono}).encode(nil)); err != nil {
		t.Fatal(err)
	}
	worried.run(health.UsualTimeout)
	for _, c := range []struct {
		name  string
		p     *pair
		every time.Duration
	}{
		{"a light load", newPair(t), health.QuickInterval},
		{"a heavy one", newBusyPair(t, false), health.FastInterval},
		{"which has eased", eased, health.QuickInterval},
		{"on a starved node", starved, health.QuickInterval},
		{"a spare peer", newBusyPair(t, true), health.QuickInterval},
		{"while another is a suspect", worried, health.FastInterval},
	} {
		before := c.p.voter.sent
		if c.p.run(watched); c.p.voter.sent-before != int(watched/c.every) {
			t.Errorf("%s: the voter sends %d in %v", c.name, c.p.voter.sent-before, watched)
		}
	}
}

func TestAHeartbeatOfTheLastReleaseAsksForNothingNew(t *testing.T) {
	whole := (&message{from: 1, to: 2, serving: true}).encode(nil)
	const added = 4 // two flags, and two timeouts of zero
	var m message
	if err := m.decode(whole[:len(whole)-added]); err != nil || !m.serving || m.busy || m.fast || m.timeout != 0 {
		t.Errorf("got %+v and %v", m, err)
	}
}

func TestNoPromiseOutlastsTheDataConnection(t *testing.T) {
	p := newPair(t)
	p.voter.link.Accept(1, p.now.Mono)
	if p.run(health.UsualTimeout + health.QuickInterval); p.supported() {
		t.Error("the holder is still supported")
	}
}

func TestAPauseOfItsOwnTimesNobodyOut(t *testing.T) {
	p := newPair(t)
	p.voter.paused = true
	if p.run(time.Second); p.timedOut() {
		t.Error("the voter blames the holder")
	}
}

func TestAPausedNodeTakesOtherPeersWordThatOneHasTimedOut(t *testing.T) {
	for name, tc := range map[string]struct {
		quiet     time.Duration
		reporters int
		want      bool
	}{
		"three say so":                  {300 * time.Millisecond, 3, true},
		"only two do":                   {300 * time.Millisecond, 2, false},
		"it has lately been heard here": {210 * time.Millisecond, 5, false},
	} {
		p := newPair(t)
		p.voter.paused, p.holder.paused = true, true
		p.run(tc.quiet)
		for i := range 5 {
			other, m := ranges.NodeID(3+i), message{from: 9, to: 2, sent: p.now}
			if i < tc.reporters {
				m.timedOut = []ranges.NodeID{1}
			}
			p.voter.Add(other).Accept(m.from, clock.Never)
			if err := p.voter.Receive(other, m.encode(nil)); err != nil {
				t.Fatal(err)
			}
		}
		if got := p.timedOut(); got != tc.want {
			t.Errorf("%s: timed out is %t", name, got)
		}
		p.voter.paused, p.holder.paused = false, false
		if p.run(3 * health.QuickInterval); p.timedOut() {
			t.Errorf("%s: the holder is still silent after its return", name)
		}
	}
}

func TestHeartbeatsEndWithALongPromiseOnceRequestsDo(t *testing.T) {
	p := newPair(t)
	p.run(linger - time.Second + 2*health.QuickInterval)
	if until, _, _ := p.voter.link.Ask(support.Question{About: support.Subject{Node: 1, Process: 1}}, p.now.Mono); until.Sub(p.now.Mono) < health.Silence {
		t.Errorf("the last promises end in %v, before frames can take over", until.Sub(p.now.Mono))
	}
	p.run(askedFor + endingFor + health.Tick)
	sent := p.holder.sent + p.voter.sent
	if p.run(time.Second); p.holder.sent+p.voter.sent != sent || p.voter.Wanted(p.now.Mono) {
		t.Error("idle nodes go on sending heartbeats")
	}
}

func FuzzMessage(f *testing.F) {
	f.Add((&message{from: 1, to: 2, held: 1, serving: true, busy: true, timeout: 1, suspects: []ranges.NodeID{3}, timedOut: []ranges.NodeID{3}}).encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m, again message
		if m.decode(data) == nil && (again.decode(m.encode(nil)) != nil || string(again.encode(nil)) != string(m.encode(nil))) {
			t.Fatalf("%+v came back as %+v", m, again)
		}
	})
}

// tell gives a node five more peers, each of which sends it m.
func (p *pair) tell(e *end, to ranges.ProcessID, m message) {
	for other := range ranges.NodeID(5) {
		m.from, m.to, m.sent = 9, to, p.now
		if _, _, known := e.search(3 + other); !known {
			e.Add(3+other).Accept(m.from, clock.Never)
		}
		if err := e.Receive(3+other, m.encode(nil)); err != nil {
			p.t.Fatal(err)
		}
	}
}

func TestAStarvedVoterHoldsNoTakeoverUp(t *testing.T) {
	p := newPair(t)
	p.voter.NoteStarved(true)
	p.holder.NoteBusy(p.now.Mono)
	for range 2 * health.Silence / health.FastInterval {
		p.tell(p.holder, 1, message{timeout: health.ShortTimeout})
		p.run(health.FastInterval)
	}
	p.holder.paused = true
	p.run(4 * health.FastInterval)
	p.tell(p.voter, 2, message{suspects: []ranges.NodeID{1}})
	if quiet, _ := p.voter.link.Quiet(p.now.Mono); quiet != health.Suspicion {
		t.Errorf("once others suspect the holder, it is quiet for %v", quiet)
	}
	p.run(3 * health.FastInterval)
	p.tell(p.voter, 2, message{timedOut: []ranges.NodeID{1}})
	timedOut := p.timedOut()
	if reported, _ := p.voter.link.report(p.now.Mono); !timedOut || !reported {
		t.Errorf("once others have timed it out, the voter has: %t, and says so: %t", timedOut, reported)
	}
	if until, _, _ := p.voter.link.Ask(support.Question{About: support.Subject{Node: 1, Process: 1}}, p.now.Mono); until > p.now.Mono {
		t.Errorf("its promises run for %v more", until.Sub(p.now.Mono))
	}
}

func TestAHolderThatNeedsAStarvedVoterGetsItsLongPromises(t *testing.T) {
	p := newPair(t)
	p.voter.NoteStarved(true)
	p.holder.NoteBusy(p.now.Mono)
	p.run(time.Second)
	p.voter.paused = true
	if p.run(health.Silence / 2); !p.supported() {
		t.Error("its support has lapsed")
	}
}
