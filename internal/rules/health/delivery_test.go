package health

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestOnlyALastingWaitAtALiveIdlePeerClogsIt(t *testing.T) {
	const overdue = UsableTrip + time.Millisecond
	for _, tc := range []struct {
		name         string
		transit      Transit
		lasts, every time.Duration
		clogged      bool
	}{
		{"work is always overdue", Transit{Wait: overdue, Alive: true}, time.Second, time.Second, true},
		{"it gets through only after each redial", Transit{Wait: overdue, Alive: true}, 700 * time.Millisecond, 1200 * time.Millisecond, true},
		{"it is just in time", Transit{Wait: UsableTrip, Alive: true}, time.Second, time.Second, false},
		{"it is overdue for a second now and then", Transit{Wait: overdue, Alive: true}, time.Second, 5 * time.Second, false},
		{"the peer is dead", Transit{Wait: time.Minute}, time.Second, time.Second, false},
		{"a node is busy", Transit{Wait: time.Minute, Alive: true, Busy: true}, time.Second, time.Second, false},
	} {
		var d Delivery
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += Tick {
			if elapsed%tc.every < tc.lasts {
				d.Sample(tc.transit)
			} else {
				d.Sample(Transit{Alive: true})
			}
			if d.Clogged() != tc.clogged && (!tc.clogged || elapsed > 4*time.Second) {
				t.Fatalf("%s: clogged is %t after %v", tc.name, d.Clogged(), elapsed)
			}
		}
		for range 4 * time.Second / Tick {
			d.Sample(Transit{Alive: true})
		}
		if d.Clogged() {
			t.Errorf("%s: it is still clogged 4 s after the fault", tc.name)
		}
	}
}

func TestWhoIsBlamedForACloggedLink(t *testing.T) {
	for _, tc := range []struct {
		name     string
		accusers []string
		peers    int
		blamed   bool
	}{
		{"nobody", nil, 0, false},
		{"one neighbour", []string{"east"}, 2, false},
		{"two neighbours", []string{"east", "east"}, 8, true},
		{"two of too many", []string{"east", "east"}, 9, false},
		{"three of any number", []string{"east", "west", "west"}, 89, true},
		{"one other region", []string{"west", "west", "west"}, 5, false},
		{"two other regions", []string{"west", "central"}, 5, true},
		{"a neighbour and another", []string{"west", "east"}, 5, true},
	} {
		if got := Blamed("east", tc.accusers, tc.peers); got != tc.blamed {
			t.Errorf("accused by %s: blamed is %t", tc.name, got)
		}
	}
	if !MayBlame(2, 4) || MayBlame(3, 5) {
		t.Error("a node may blame half of its peers, and no more")
	}
}

func TestANodeThatIsAlwaysBusyCanBeFoundClogged(t *testing.T) {
	var d Delivery
	for wait := time.Duration(0); wait < 10*time.Minute; wait += Tick {
		d.Sample(Transit{Wait: wait, Alive: true, Busy: true})
	}
	var bug error
	if !d.Clogged() {
		bug = errors.New("no work has got through for ten minutes, and the peer is not clogged")
	}
	known.Failure(t, "busy-node-is-never-clogged", bug)
}
