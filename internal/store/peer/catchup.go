package peer

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A node that was away is owed entries by all its peers at once, and each can read
// them back faster than it can apply them. Unpaced, it drops most of what they send,
// and they read it all again.
const (
	// The window is how many bytes may be on their way to the follower's loop. A follower that is short of
	// CPU echoes them later, and is thereby sent fewer. It doubles in each round trip, and starts again
	// whenever the follower is busy. Ninety peers that all began with the largest would send 90 MiB at once,
	// so each begins with its share of firstCatchUps.
	minCatchUpWindow, maxCatchUpWindow = 32 << 10, 1 << 20
	firstCatchUps                      = 2 << 20
	// A follower that stays busy is still sent some entries in every busyPause, or it would never
	// catch up on a cluster that is always busy.
	busyPause = time.Second
	// PingTime is how long a peer that is short of CPU may take to ping a node in all the ranges that it leads.
	PingTime = 2 * time.Second
)

// CatchUpWindow lets a peer that is behind set the pace at which it is caught up.
type CatchUpWindow struct {
	sent flights
	// Reading counts the bytes that are being read back for the peer.
	Reading int
	// extra is how far the window is above its least.
	extra int
	// ResumesAt is when the peer is next sent entries even if it is busy.
	ResumesAt clock.Mono
}

// Sent counts bytes against the window, until the peer has echoed a frame from now or later.
func (w *CatchUpWindow) Sent(bytes int, now clock.Mono) { w.sent.add(now, bytes) }

// echoed follows the peer's echo of a frame, which says how hard it is pressed.
func (w *CatchUpWindow) echoed(sent clock.Mono, strain health.Strain) {
	if w.extra = min(w.extra+w.sent.land(sent), maxCatchUpWindow); strain >= health.Busy {
		w.extra = 0
	}
}

// Pause follows a batch of entries. It holds the next one back only if the peer is busy.
func (w *CatchUpWindow) Pause(now clock.Mono) { w.ResumesAt = now.Add(busyPause) }

// TakesPings reports whether the peer may be sent pings that no request waits for. They always have the
// largest window, since they add nothing to its backlog, and it campaigns if they are late.
func (l *Link) TakesPings() bool {
	return l.CatchUp.sent.flying < maxCatchUpWindow && l.Condition() != health.Silent && !l.Out.Congested()
}

// TakesOldEntries reports whether it may be sent entries that no request waits for.
// senders is about how many nodes may be doing so at once.
func (l *Link) TakesOldEntries(senders int, now clock.Mono) bool {
	w := &l.CatchUp
	window := min(max(firstCatchUps/max(senders, 1), minCatchUpWindow)+w.extra, maxCatchUpWindow)
	return l.TakesPings() && !l.Resting(now) && w.sent.flying+w.Reading < window &&
		(l.Latest.Strain < health.Busy || l.Latest.Strain == health.Busy && now >= w.ResumesAt)
}

// AwaitsPings reports whether the node has just come back to a peer that has leases, and says that it is behind.
// Its ranges then very likely have leaders, which are about to write to it.
func (s *Set) AwaitsPings() bool {
	now := s.loop.Now.Mono
	return slices.ContainsFunc(s.Links, func(l *Link) bool {
		// Its frames come a round trip before it counts as heard.
		returning := now.Sub(l.returnedAt) < PingTime || l.Condition() == health.Silent && now.Sub(l.LatestAt) < health.Tick
		return returning && l.Latest.Flags&health.Behind != 0 && l.Latest.Work.Leases > 0
	})
}
