package heartbeat

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

const (
	// askedFor is how long a node goes on answering a peer whose heartbeats have asked for it.
	askedFor = time.Second
	// endingFor is how long heartbeats go on after they have stopped being wanted. By then the
	// peer has had frames which tell it to expect no more.
	endingFor = 5 * health.Tick
	// fresh is how recent a heartbeat must be to show that they get through.
	fresh = 4 * health.QuickInterval
	// suspicion is the share of its timeout for which a peer must be quiet to be reported.
	suspicion = health.Silence / 2
)

// Link is the heartbeats and promises between this node and one peer. The promises of the
// frames' headers go through it too, so that both kinds make one streak.
type Link struct {
	set  *Set
	node ranges.NodeID

	mu sync.Mutex
	// peer is the process that the loop has accepted, or zero. Its heartbeats earn promises
	// only before dataUntil.
	peer      ranges.ProcessID
	dataUntil clock.Mono

	giver support.Giver
	// streak is the peer's latest for this process, or nil.
	streak *support.Streak

	detector health.Detector
	// given is the length of the peer's latest promise, and so about its timeout for this node.
	given time.Duration
	// trip is the round trip of the latest heartbeat that counted.
	trip time.Duration
	// latest is when the peer sent its latest heartbeat, and arrived when that came. workedAt
	// is when the peer was last shown to work and to hear us.
	latest, arrived, workedAt clock.Mono
	// suspects, timedOut and ending are from that heartbeat.
	suspects, timedOut    []ranges.NodeID
	ending                bool
	askedUntil, sendUntil clock.Mono
	// corroboratedAt is when the peer was timed out on other peers' word, or zero if it has been heard since.
	corroboratedAt clock.Mono
}

// Accept says that the peer's process is current, and that its data connection counts as
// working until the given time.
func (l *Link) Accept(peer ranges.ProcessID, until clock.Mono) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if peer != l.peer {
		l.peer, l.detector, l.latest, l.arrived, l.workedAt, l.corroboratedAt = peer, health.Detector{}, 0, 0, 0, 0
	}
	l.dataUntil = until
}

func (l *Link) active(now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < max(l.askedUntil, l.sendUntil)
}

func (l *Link) wanted(now clock.Mono) bool { return l.set.serving(now) || now < l.askedUntil }

// Flowing reports whether the peer should judge this node by quick heartbeats. If they do not
// get through, it goes back to the frames' headers and long promises.
func (l *Link) Flowing(now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wanted(now) && l.workedAt != 0 && now.Sub(l.workedAt) < fresh
}

// Quiet returns what the link's health.Detector says of the peer at now, or that it has timed out if others agree.
//
// A node that has itself been slow gives its peers longer, since the fault may be its own. If others do
// not hear the peer either, it is not. This node may be the successor that they are waiting for.
func (l *Link) Quiet(now clock.Mono) (quiet, left time.Duration) {
	quiet, left, overdue := l.detect(now)
	if left > 0 && overdue && l.set.othersTimedOut(l.node, now) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.corroboratedAt = now
		return health.Silence, 0
	}
	return quiet, left
}

// detect also reports whether the shortest timeout has passed, with no allowance for this node's own delays.
func (l *Link) detect(now clock.Mono) (quiet, left time.Duration, overdue bool) {
	awake := l.set.awake(now)
	l.mu.Lock()
	defer l.mu.Unlock()
	d := l.set.adjust(l.detector, l.given, awake)
	if overdue = now.Sub(l.workedAt) >= health.MinTimeout; !overdue || l.workedAt > l.corroboratedAt {
		l.corroboratedAt = 0
	}
	if l.corroboratedAt != 0 {
		return max(d.Quiet(awake), health.Silence+now.Sub(l.corroboratedAt)), 0, overdue
	}
	return d.Quiet(awake), d.Left(awake), overdue
}

// Timeout returns how long the peer may now go without a quick heartbeat.
func (l *Link) Timeout() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.detector.Timeout()
}

// RoundTrip returns that of the latest heartbeat that counted, which is under health.UsableTrip.
func (l *Link) RoundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.trip
}

// Late reports whether the peer's heartbeats, which must still be coming, are often overdue.
func (l *Link) Late(now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.detector.Late() && now.Sub(l.arrived) < health.Silence
}

// unexpectedQuiet is what the detector says, or zero if the peer is not meant to be sending heartbeats.
func (l *Link) unexpectedQuiet(awake clock.Mono) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.workedAt == 0 || l.ending {
		return 0
	}
	return l.detector.Quiet(awake)
}

func (l *Link) hasTimedOut(node ranges.NodeID, now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Sub(l.arrived) < fresh && slices.Contains(l.timedOut, node)
}

// Trusts reports whether the peer has just sent a heartbeat in which node is not a suspect.
func (l *Link) Trusts(node ranges.NodeID, now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.arrived != 0 && now.Sub(l.arrived) < fresh && !slices.Contains(l.suspects, node)
}

// Suspects reports whether the peer has just said that it does not hear from node.
func (l *Link) Suspects(node ranges.NodeID, now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Sub(l.arrived) < fresh && slices.Contains(l.suspects, node)
}

// compose completes m for the peer, and encodes it. It returns nil if none is due.
func (l *Link) compose(m message) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := m.sent.Mono
	if m.ending = !l.wanted(now); !m.ending {
		l.sendUntil = now.Add(endingFor)
	}
	if l.peer == 0 || now >= l.sendUntil {
		return nil
	}
	m.to, m.echo, m.held = l.peer, l.latest, max(now.Sub(l.arrived), 0)
	m.note.Promise = l.giver.Promise(l.peer, now)
	return m.encode(append(make([]byte, 0, 128), l.set.cfg.Prefix))
}

// outcome says what a heartbeat's promise asks of the store.
type outcome uint8

const (
	routine outcome = iota
	resumed
	unusual
)

func (l *Link) receive(m *message, now clock.Time, awake clock.Mono) outcome {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m.from != l.peer || m.sent.Mono <= l.latest {
		return routine
	}
	l.latest, l.arrived, l.suspects, l.timedOut, l.ending = m.sent.Mono, now.Mono, m.suspects, m.timedOut, m.ending
	l.given = cmp.Or(m.note.Promise.Length, l.given)
	if m.serving {
		l.askedUntil = now.Mono.Add(askedFor)
	}
	// Heartbeats that all arrive seconds late keep coming in order, and prove nothing about the present.
	if trip := now.Mono.Sub(m.echo) - m.held; m.echo != 0 && trip < health.UsableTrip {
		// It shows that the peer worked when it last heard us, or last had its disk answer.
		unheard := max(m.held-health.QuickInterval, 0)
		age := max(unheard, m.stalled-l.set.excuse(now.Mono))
		l.set.touch(&l.detector, awake.Add(-unheard), awake)
		l.detector.Hear(awake.Add(-age), awake)
		l.detector.Starved = l.set.starved.Load()
		l.workedAt, l.trip = max(l.workedAt, now.Mono.Add(-age)), max(trip, 0)
		// The holder times a promise from when it sent the heartbeat, so a round trip and two
		// quick intervals of it are gone before the next arrives.
		length := max(l.detector.Timeout(), 2*trip)
		if m.ending {
			length = support.MaxLength
		}
		if now.Mono < l.dataUntil {
			l.giver.Heartbeat(m.from, m.sent, now.Mono, now.Mono, length-age)
		}
	}

	switch counted := l.streak.Counts(now, stamp.Stamp{}); {
	case m.note.Promise.Streak == 0:
	case !l.streak.Extend(m.from, &m.note.Promise):
		return unusual
	case !counted && l.streak.Counts(now, stamp.Stamp{}):
		return resumed
	}
	return routine
}

// Support gives a long promise for a heartbeat in a frame's header, and reports whether it is new.
func (l *Link) Support(process ranges.ProcessID, sent clock.Time, arrived, now clock.Mono) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.giver.Heartbeat(process, sent, arrived, now, support.MaxLength)
}

// Ask is support.Giver.Ask.
func (l *Link) Ask(q support.Question, now clock.Mono) (until clock.Mono, named bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.giver.Ask(q, now)
}

// Settle is support.Giver.Settle.
func (l *Link) Settle(process ranges.ProcessID, r support.Receipt) []support.Question {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.giver.Settle(process, r)
}

// AppendNote encodes the support.Note of a frame for the peer's process.
func (l *Link) AppendNote(buf []byte, peer ranges.ProcessID, now clock.Mono) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return (&support.Note{Promise: l.giver.Promise(peer, now), Receipt: l.streak.Receipt(peer)}).Encode(buf)
}

// Unnoted is support.Streak.Unnoted.
func (l *Link) Unnoted(giver ranges.ProcessID, p *support.Promise) []support.Name {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.streak.Unnoted(giver, p)
}

// Take is support.Streak.Take. Only the goroutine that acts on names may call it.
func (l *Link) Take(giver ranges.ProcessID, p *support.Promise, latest *support.Epoch) *support.Streak {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.streak = l.streak.Take(giver, p, latest)
	return l.streak
}
