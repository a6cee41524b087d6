package balance

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// watched is a node with three peers, whose requests may be delayed.
type watched struct {
	Planner
	now    clock.Mono
	delays uint64
}

// These are from a machine whose host withheld two of its four cores, and from its peers.
var (
	starved = Usage{Served: 480, Followed: 6000, Used: 1.34, Spare: 0.36, Cores: 4}
	atEase  = health.Work{Leases: 1333, Load: 2200, Forecast: health.Forecast{Capacity: 14_000}}
)

func newWatched(own Usage, peers health.Work) *watched {
	w := &watched{Planner: Planner{Leases: 1321, Load: own.Served}, now: clock.Mono(time.Hour)}
	w.Add(own, time.Second)
	w.Survey([]*Peer{{Reported: peers}, {Reported: peers}, {Reported: atEase}}, w.now)
	return w
}

// pass lets the time go by, and reports whether the node shed leases in it.
func (w *watched) pass(length time.Duration, delaying bool) (shed bool) {
	for end := w.now.Add(length); w.now < end; w.now = w.now.Add(health.Tick) {
		if delaying {
			w.delays++
		}
		w.WatchDelays(w.delays, w.now)
		shed = shed || w.Shedding()
	}
	return shed
}

func TestAStarvedNodeShedsUntilItKeepsUpAndThenTakesNothingForAWhile(t *testing.T) {
	w := newWatched(starved, atEase)
	if !w.pass(3*time.Second, true) {
		t.Fatal("it does not shed")
	}
	if w.pass(time.Second, false); w.pass(10*time.Second, false) {
		t.Error("it goes on shedding after it has caught up")
	}
	if told := w.ReportTo(w.peers[0]); !w.Overloaded() || told.Utilization(0) < 1 {
		t.Errorf("it offers room again too soon: %+v", told)
	}
	if w.pass(5*time.Second, false); w.Overloaded() {
		t.Error("it never recovers")
	}
}

func TestANodeWithNoRoomAtAllShedsForItsWholeSpell(t *testing.T) {
	w := newWatched(Usage{Served: 300, Used: 0.12, Cores: 1}, atEase)
	w.pass(2*time.Second, true)
	if w.pass(10*time.Second, false); !w.Shedding() {
		t.Error("it would keep a lease that it won meanwhile")
	}
}

func TestNothingIsShedWhenMovesWouldNotHelp(t *testing.T) {
	for name, w := range map[string]*watched{
		"the node has CPU to spare":      newWatched(Usage{Served: 4000, Used: 0.9, Spare: 1.5, Cores: 4}, atEase),
		"costly requests fill its cores": newWatched(Usage{Served: 450, Used: 3.7, Spare: 0.1, Cores: 4}, atEase),
		"most peers are busy too":        newWatched(starved, health.Work{Load: 9000, Forecast: health.Forecast{Capacity: 10_000}}),
		"all share a full machine":       newWatched(starved, health.Work{Load: 100, Forecast: health.Forecast{Capacity: health.LeastCapacity}}),
	} {
		if w.pass(time.Minute, true) || w.Overloaded() {
			t.Errorf("it sheds although %s", name)
		}
	}
	w := newWatched(starved, atEase)
	for range 10 {
		if w.pass(time.Second, true) || w.pass(time.Second, false) {
			t.Fatal("it sheds for spells of a second, such as follow a failover")
		}
	}
}
