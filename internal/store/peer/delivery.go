package peer

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A clogged node that has given its leases away may have no work left to be judged by. So it
// exchanges a frame of several full packets with each peer, every trialEvery.
const (
	trialBytes = 4 << 10
	trialEvery = 500 * time.Millisecond
)

// busyExcuse is how long a moment of being busy explains the waits that follow it. A longer one
// would hide a bad link on any machine that has a late round every second or two.
const busyExcuse = health.Silence

// delivery is what a node knows of how its work gets to one peer.
type delivery struct {
	health.Delivery
	// requestsWait is what the router last reported, at reportedAt.
	requestsWait time.Duration
	reportedAt   clock.Mono
	// busyUntil is busyExcuse after the peer last said that it was busy.
	busyUntil clock.Mono
}

// Clogging is a node's verdict on its own links.
type Clogging struct {
	health.Degradation
	busyUntil, nextTrial clock.Mono
	// Retired means that it is clogged and has no lease left, so that clients should go elsewhere.
	// Other goroutines load it.
	Retired atomic.Bool
}

// NoteTransit says that the requests which this node is passing to a peer have been on their way
// for so long. It counts for a tick or two, so the caller must repeat it.
func (s *Set) NoteTransit(to ranges.NodeID, wait time.Duration) {
	s.loop.Post(func() {
		if l := s.Links.Find(to); l != nil {
			l.delivery.requestsWait, l.delivery.reportedAt = wait, s.loop.Now.Mono
		}
	}, nil)
}

// alive is true of a peer whose frames are stuck, as long as its quick heartbeats come.
func (l *Link) alive() bool { return l.Condition() != health.Silent || l.QuickQuiet < health.Silence }

// transit takes the longer of the waits on the two connections that carry work. busy is this node's own state.
func (l *Link) transit(now clock.Mono, self ranges.ProcessID, busy bool) health.Transit {
	d := &l.delivery
	if l.Latest.Strain >= health.Busy {
		d.busyUntil = now.Add(busyExcuse)
	}
	var wait time.Duration
	if l.Latest.EchoProcess == self {
		wait = now.Sub(l.Latest.Echo)
	}
	if now.Sub(d.reportedAt) < 2*health.Tick {
		wait = max(wait, d.requestsWait)
	}
	return health.Transit{Wait: wait - l.Heartbeats.RoundTrip(), Alive: l.QuickQuiet < health.Silence, Busy: busy || now < d.busyUntil, Lossy: l.loss.Lossy()}
}

// blame runs on each tick. It finds the peers that are clogged, which their next frames tell them.
// ownFault means that this node is clogged or slow itself.
func (ls Links) blame(now clock.Mono, self ranges.ProcessID, busy, ownFault bool) {
	alive, suspect := 0, 0
	for _, l := range ls {
		if l.delivery.Sample(l.transit(now, self, busy)); l.alive() {
			if alive++; l.delivery.Suspect() {
				suspect++
			}
		}
	}
	for _, l := range ls {
		l.Clogged = l.delivery.Clogged() && !ownFault && health.MayBlame(suspect, alive)
	}
}

// judgeDelivery runs on each tick. It judges the peers, and then this node by what they say of it.
func (s *Set) judgeDelivery() {
	c, now := &s.Self.Clogging, s.loop.Now.Mono
	if s.crowded() || s.Hooks.Strain() >= health.Busy {
		c.busyUntil = now.Add(busyExcuse)
	}
	busy := now < c.busyUntil
	for _, l := range s.Links {
		if s.loop.Packets != nil {
			l.loss.Sample(now, l.Condition() == health.Silent, func() health.Packets { return s.loop.Packets(l.Node) })
		}
	}
	s.Links.blame(now, s.loop.Process, busy, c.Degraded(now) || s.Self.Slow())

	var accusers []string
	alive, behind := 0, false
	for _, l := range s.Links {
		if !l.alive() {
			continue
		}
		alive, behind = alive+1, behind || l.Latest.Flags&health.Behind != 0
		if l.Latest.Flags&health.Clogged != 0 {
			accusers = append(accusers, l.region)
		}
	}
	was := c.Degraded(now)
	// The peers have watched for seconds already. If it has meanwhile lost its leases they will
	// soon stop, and it would take the leases back.
	c.Judge(!busy && health.Blamed(s.Hooks.Replicas.Region(), accusers, alive), s.Self.Leases > 0, now)
	if behind || len(accusers) > 0 {
		// With no leases it has less work, and fewer peers see the fault. One is now enough.
		c.Prolong(now)
	}
	if !was && c.Degraded(now) {
		s.loop.Logger.Error("peers hear this node's heartbeats, but their work does not get through to it: giving its leases away")
	}
	c.Retired.Store(c.Degraded(now) && s.Self.Leases == 0)
	if c.Retired.Load() && now >= c.nextTrial {
		c.nextTrial = now.Add(trialEvery)
		s.Heartbeats.NoteRequests(now) // Peers judge only while quick heartbeats show it to be alive.
		for _, l := range s.Links {
			s.loop.Network.Send(l.Node, (&TimeFrame{Asker: s.loop.Process, padding: trialBytes}).Encode(TimeRequestFrame))
		}
	}
}
