package checker

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestTenures(t *testing.T) {
	polled := func(sequence uint64, host int, sent, returned time.Duration) Sighting {
		return Sighting{Range: 1, Sequence: sequence, Host: host, Sent: sent, Returned: returned}
	}
	answered := func(id ranges.ID, node ranges.NodeID, sent, returned time.Duration) Sighting {
		return Sighting{Range: id, Sequence: 1, Node: node, Group: "g", Sent: sent, Returned: returned}
	}
	under := func(id ranges.ID, sequence uint64, sent, returned time.Duration) Sighting {
		return Sighting{Range: id, Sequence: sequence, Node: 1, Group: "g", Sent: sent, Returned: returned}
	}
	for _, c := range []struct {
		name      string
		sightings []Sighting
		overlaps  int
	}{
		{"a handover", []Sighting{polled(1, 1, 1, 2), polled(2, 2, 3, 4)}, 0},
		{"a slow answer from the old holder", []Sighting{polled(2, 2, 3, 4), polled(1, 1, 4, 9)}, 0},
		{"the old holder serves on", []Sighting{polled(1, 1, 1, 2), polled(2, 2, 3, 4), polled(1, 1, 5, 6)}, 1},
		{"it outlasts two successors", []Sighting{polled(2, 2, 1, 2), polled(3, 3, 3, 4), polled(1, 1, 5, 6)}, 2},
		{"two hosts with one sequence", []Sighting{polled(1, 1, 1, 2), polled(1, 2, 3, 4)}, 1},
		{"two nodes with one sequence", []Sighting{answered(1, 1, 1, 2), answered(1, 2, 3, 4)}, 1},
		{"one node polled and answering", []Sighting{polled(1, 4, 1, 2), answered(1, 12, 3, 4)}, 0},
		{"a response after a successor's poll", []Sighting{polled(2, 2, 1, 2), answered(1, 1, 3, 4)}, 1},
		{"a split", []Sighting{answered(1, 1, 1, 2), answered(2, 2, 3, 4), answered(2, 2, 5, 6)}, 0},
		{"a parent serves keys that it split off", []Sighting{answered(1, 1, 1, 2), answered(2, 2, 3, 4), answered(1, 1, 5, 6)}, 1},
		{"it merges them again", []Sighting{under(1, 1, 1, 2), under(2, 2, 3, 4), under(1, 4, 5, 6)}, 0},
		{"it serves them again, and has not merged them", []Sighting{under(1, 1, 1, 2), under(2, 2, 3, 4), under(1, 2, 5, 6), under(2, 2, 7, 8)}, 1},
		{"a range serves after it has been merged", []Sighting{under(1, 4, 1, 2), under(2, 2, 3, 4)}, 1},
	} {
		var ts Tenures
		for _, s := range c.sightings {
			ts.See(s)
		}
		if _, problems := ts.Check(); len(problems) != c.overlaps {
			t.Errorf("%s: found %v, want %d overlaps", c.name, problems, c.overlaps)
		}
	}
}

func TestGaps(t *testing.T) {
	var g Gaps
	expect := func(what string, now time.Duration, want Gap) {
		t.Helper()
		if got := g.Longest(now); got != want {
			t.Errorf("%s: the longest gap is %+v, want %+v", what, got, want)
		}
	}
	g.See(1, 10)
	g.See(2, 10)
	g.See(1, 20)
	g.See(1, 30)
	expect("a range that is not back yet", 35, Gap{2, 10, 25})
	if g.Missing(15) != 1 || g.Ranges() != 2 {
		t.Errorf("%d of %d ranges are missing, want 1 of 2", g.Missing(15), g.Ranges())
	}
	g.See(2, 40)
	expect("a range that came back", 45, Gap{2, 10, 30})
	g.Restart(100)
	g.See(1, 103)
	expect("after a restart", 104, Gap{2, 100, 4})
}
