package peer

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A link's lag is what queues add to its round trip: in the network, and in both
// nodes' goroutines. Elections and frames that go on at full speed through a lag
// lengthen it, until peers take each other for failed and elect again.
const (
	// A link forgets one part in lagMemory of its lag on each tick, so that a route
	// which has become longer stops counting within a minute.
	lagMemory = 200
	// StormLag is what a peer counts for, if it is silent and still sends frames.
	StormLag = 100 * time.Millisecond
	// Snapshots crowd a node once they give it crowdedLag.
	crowdedLag = 10 * time.Millisecond
	// Above usualLag a node extends its peers' timeouts. With maxExtension a system
	// range still fails over within 3 s.
	usualLag     = 25 * time.Millisecond
	maxExtension = time.Second
	// On full cores a lag comes and goes with each garbage collection. starvedMemory spans several.
	starvedMemory = 15 * time.Second
)

// Lag is a node's own: the least that most of its links have.
type Lag struct {
	// lasting follows latest over about a second, so that one hiccup hardly shows.
	Latest, lasting time.Duration
	// Starved means that the node is short of CPU, and has lately lagged for that.
	Starved      bool
	starvedUntil clock.Mono
}

// judge follows each tick's measure of Latest.
func (g *Lag) judge(shortOfCPU bool, now clock.Mono) {
	g.lasting += (min(g.Latest, maxExtension/2) - g.lasting) / 8
	if shortOfCPU && g.lasting >= usualLag {
		g.starvedUntil = now.Add(starvedMemory)
	}
	g.Starved = shortOfCPU && now < g.starvedUntil
}

// TimeoutExtension is added to each time that the node gives another to answer. A node to
// which most peers seem slow is the likelier to be slow itself.
func (g Lag) TimeoutExtension() time.Duration {
	return min(max(3*(g.lasting-usualLag), 0), maxExtension)
}

func (l *Link) lag() time.Duration { return max(l.RoundTrip-l.bestTrip, 0) }

// measureLag follows an echo.
func (l *Link) measureLag() {
	// A clock that has stood still can make a round trip negative.
	if l.RoundTrip > 0 && (l.bestTrip == 0 || l.RoundTrip < l.bestTrip) {
		l.bestTrip = l.RoundTrip
	}
}

// gaugeLag runs on each tick. A peer that is silent and still sends frames counts as
// lagging, and a dead one not at all.
func (s *Set) gaugeLag() {
	lags := make([]time.Duration, 0, 32)
	for _, l := range s.Links {
		if l.Condition() == health.Silent {
			if l.LatestAt != 0 && s.loop.Now.Mono.Sub(l.LatestAt) < 2*health.Silence {
				lags = append(lags, StormLag)
			}
			continue
		}
		lags = append(lags, l.lag())
		if !s.Hooks.ReceivingSnapshots() {
			l.bestTrip += l.lag() / lagMemory
		}
	}
	g := &s.Self.Lag
	g.Latest = 0
	if len(lags) > 0 {
		slices.Sort(lags)
		g.Latest = lags[(len(lags)-1)/2]
	}
	g.judge(s.loop.ShortOfCPU(), s.loop.Now.Mono)
	s.Heartbeats.NoteStarved(g.Starved)
	for _, l := range s.Links {
		l.TimeoutExtension, l.Starved = g.TimeoutExtension(), g.Starved
		// Frames are spaced for a lag that lasts. After a hiccup that would only add to it.
		l.Out.gap = min(min(l.lag(), g.lasting)/4, health.Tick/2)
	}
}

// crowded reports whether incoming snapshots hold up frames from most peers. A lease
// that came now would be slow to arrive, and so would each write under it, however
// current its own replica is.
func (s *Set) crowded() bool {
	return s.Hooks.ReceivingSnapshots() && s.Self.Lag.Latest > crowdedLag
}

// Distance is the round trip with no queue on the way.
func (l *Link) Distance() time.Duration { return l.bestTrip }

// Trip ignores small lags, so that all of a node's ranges count on the same few peers.
func (l *Link) Trip() time.Duration { return l.bestTrip + l.lag().Truncate(Soon) }
