package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/keeper"
)

// A link's lag is what queues add to its round trip: in the network, and in both
// nodes' goroutines. Elections and frames that go on at full speed through a lag
// lengthen it, until peers take each other for failed and elect again.
const (
	// A link forgets one part in lagMemory of its lag on each beat, so that a route
	// which has become longer stops counting within a minute.
	lagMemory = 200
	// Snapshots crowd a node once they give it crowdedLag.
	crowdedLag = 10 * time.Millisecond

	// The elections that a node may start in one beat are halved while it has
	// stormLag, and otherwise rise by half. They start low, since all of a new
	// cluster's nodes want theirs at once. The least is 1,333 in four seconds.
	stormLag                   = 100 * time.Millisecond
	minElections, maxElections = 32, 2048
)

// lag is the node's own: the least that most of its links have.
type lag struct {
	// median counts a silent peer as lagging.
	median time.Duration
	// elections is the allowance for a beat, and electionsLeft the rest of this one's.
	elections, electionsLeft int
}

func (l *link) lag() time.Duration { return max(l.RoundTrip-l.bestTrip, 0) }

// measureLag follows an echo.
func (l *link) measureLag() {
	// A clock that has stood still can make a round trip negative.
	if l.RoundTrip > 0 && (l.bestTrip == 0 || l.RoundTrip < l.bestTrip) {
		l.bestTrip = l.RoundTrip
	}
	l.out.gap = min(l.lag()/4, health.Beat/2)
}

// gaugeLag runs on each beat.
func (s *Store) gaugeLag() {
	lags := make([]time.Duration, 0, 32)
	for _, l := range s.links {
		if l.Condition() == health.Silent {
			lags = append(lags, stormLag)
			continue
		}
		if lags = append(lags, l.lag()); len(s.snapshots.incoming) == 0 {
			l.bestTrip += l.lag() / lagMemory
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		s.lag.median = lags[(len(lags)-1)/2]
	}
}

// crowded reports whether incoming snapshots hold up frames from most peers. A lease
// that came now would be slow to arrive, and so would each write under it, however
// current its own replica is.
func (s *Store) crowded() bool { return len(s.snapshots.incoming) > 0 && s.lag.median > crowdedLag }

// paceElections starts a beat.
func (s *Store) paceElections() {
	g := &s.lag
	if g.median >= stormLag {
		g.elections = max(g.elections/2, minElections)
	} else {
		g.elections = min(g.elections+g.elections/2, maxElections)
	}
	g.electionsLeft = g.elections
}

// electionLag is what the lag adds to the three round trips of an election.
func (s *Store) electionLag() time.Duration { return min(3*s.lag.median, 2*keeper.ElectionTime) }
