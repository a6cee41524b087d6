package vouch

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
)

const (
	start  = clock.Mono(time.Hour)
	period = clock.Mono(Period)
)

func at(mono clock.Mono) clock.Time { return clock.Time{Wall: clock.Wall(mono) + 1e18, Mono: mono} }

func TestSecondHeartbeat(t *testing.T) {
	for _, c := range []struct {
		name string
		// These count from the first one.
		arrived, now, streak, until clock.Mono
	}{
		{"just in time", period - 1, period - 1, 0, 2*period - 1},
		{"as the promise ends", period, period, period, 2 * period},
		{"in time, but handled after a denial could have gone", period - 1, period, period, 2*period - 1},
		{"handled after its own period", 1, period + 1, 0, period},
		{"the same one again", 0, 5, 0, period},
	} {
		var g Giver
		g.Heartbeat(1, at(1), start, start)
		g.Heartbeat(1, at(2), start+c.arrived, start+c.now)
		want := Promise{Streak: start + c.streak, Heartbeat: at(2)}
		if c.until == period {
			want.Heartbeat = at(1)
		}
		if g.Promise(1) != want || g.Until(1) != start+c.until {
			t.Errorf("%s: promises %+v until %d", c.name, g.Promise(1), g.Until(1)-start)
		}
	}
}

func TestPromiseOutlastsThePeersRestarts(t *testing.T) {
	var g Giver
	g.Heartbeat(1, at(1), start, start)
	g.Heartbeat(2, at(1), 0, start+5)
	g.Heartbeat(3, at(1), 0, start+6)
	if g.Until(1) != start+period || g.Promise(1) != (Promise{}) || g.Promise(3) != (Promise{}) {
		t.Errorf("got %+v", g)
	}
	if g.Idle(start+period-1) || !g.Idle(start+period) {
		t.Error("it should become idle as that promise ends")
	}
}

func TestCounts(t *testing.T) {
	const last = 500*time.Millisecond - 1
	sent := at(start)
	s := (*Streak)(nil).Take(1, Promise{Streak: 7, Heartbeat: sent}, new(Epoch))
	for _, c := range []struct {
		name       string
		streak     *Streak
		wall, mono time.Duration
		want       bool
	}{
		{"just before stasis", s, last, last, true},
		{"the monotonic clock has stopped", s, last + 1, 0, false},
		{"the wall clock was stepped back", s, 0, last + 1, false},
		{"no streak", nil, 0, 0, false},
	} {
		if got := c.streak.Counts(clock.Time{Wall: sent.Wall.Add(c.wall), Mono: sent.Mono.Add(c.mono)}); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestOnlyItsOwnPromisesProlongAStreak(t *testing.T) {
	for _, c := range []struct {
		name      string
		giver     ranges.ProcessID
		began     clock.Mono
		epoch     Epoch
		prolonged bool
	}{
		{"the same streak", 1, 7, 1, true},
		{"no promise", 1, 0, 1, false},
		{"after a gap", 1, 8, 2, false},
		{"after a restart, at the same clock reading", 2, 7, 2, false},
	} {
		var latest Epoch
		first := (*Streak)(nil).Take(1, Promise{Streak: 7, Heartbeat: at(start)}, &latest)
		second := first.Take(c.giver, Promise{Streak: c.began, Heartbeat: at(start + period)}, &latest)
		if prolonged := first.Counts(at(start + period)); prolonged != c.prolonged || second.Epoch != c.epoch || latest != c.epoch {
			t.Errorf("%s: prolonged is %t, in epoch %d of %d", c.name, prolonged, second.Epoch, latest)
		}
	}
}

// This is steps 3 and 4 of the argument in docs/leases.md, for any delays.
func TestStreakNeverCountsOnceItsGiverCouldHaveDenied(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			giver  Giver
			latest Epoch
			streak *Streak
			// promises are on their way, and heard are the streaks that they made.
			promises []Promise
			heard    []*Streak
			denied   clock.Mono
		)
		now := start
		delay := func(label string) clock.Mono { return period / 11 * clock.Mono(rapid.IntRange(0, 12).Draw(t, label)) }
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(*rapid.T) { now += delay("wait") },
			"heartbeat": func(*rapid.T) {
				arrived := now - delay("queued")
				giver.Heartbeat(1, at(arrived-delay("on the way")), arrived, now)
				promises = append(promises, giver.Promise(1))
			},
			"deliver": func(t *rapid.T) {
				if len(promises) == 0 {
					t.Skip()
				}
				streak, promises = streak.Take(2, promises[0], &latest), promises[1:]
				heard = append(heard, streak)
			},
			"": func(t *rapid.T) {
				if now >= giver.Until(1) {
					denied = now
				}
				for _, s := range heard {
					if s.Counts(at(now)) && s.began < denied {
						t.Fatalf("a streak from %d counts at %d, after a denial at %d", s.began, now, denied)
					}
				}
			},
		})
	})
}
