// Package health answers three questions from frames and times that it is given:
// is my disk working, is my clock sane, and which peers do I hear. It does no I/O
// and reads no clock, so nothing on the way to falling silent can wait on a disk.
package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// Tick is the period of the store's loop. A node syncs its log and sends each peer a frame at least this often.
	Tick = 100 * time.Millisecond
	// Silence is how long a node may go without a heartbeat before its ranges
	// elect others. It outlasts a hiccup of 500 ms, with a tick on either side.
	Silence = 750 * time.Millisecond
	// Suspicion is how quiet it must be for its followers to get ready for that.
	Suspicion = 400 * time.Millisecond

	// A peer that is slower than slowRoundTrip gets no new leases, and its clock is not judged,
	// since its frames are probably in a queue. After farAfter of that it is taken to be far
	// away instead, and only UsableTrip is too slow.
	slowRoundTrip = 300 * time.Millisecond
	farAfter      = 10 * time.Second
	// staleEcho is the oldest echo that still counts. Frames that all arrive
	// seconds late keep coming in order, and prove nothing about the present.
	staleEcho = Silence + slowRoundTrip

	// Over a round trip longer than UsableTrip, support runs out before it can be
	// renewed. A peer is Distant after distantAfter with no quicker one, which is
	// Silence and the round trip that ends a hiccup.
	UsableTrip   = 400 * time.Millisecond
	distantAfter = Silence + 250*time.Millisecond

	// A peer gets leases again after minProbation of heartbeats. The wait doubles
	// each time it falls silent within flapWindow of the time before.
	minProbation = 2 * time.Second
	maxProbation = 8 * time.Second
	flapWindow   = 20 * time.Second
	// The wait also doubles for each process in a row that has lasted less than shortLife. Even
	// maxCrashProbation leaves time for the leases to be home within a minute.
	shortLife         = time.Minute
	maxCrashProbation = 32 * time.Second
)

// Peer is what this node knows of another's health.
//
// A heartbeat proves that a node can work, which takes two things: that it hears
// us, shown by echoing a newer frame of ours, and that its disk makes progress.
// A node that only sends frames could otherwise go on leading ranges that it can
// no longer serve.
type Peer struct {
	// Latest is the newest header, and LatestAt when it arrived.
	Latest   Header
	LatestAt clock.Mono
	// RoundTrip is the latest measured.
	RoundTrip time.Duration
	// TimeoutExtension is how much of the peer's quiet may be this node's own slowness. The
	// caller sets it. It puts off every judgement, and no heartbeat rests on it.
	TimeoutExtension time.Duration
	// QuickQuiet is what the Detector of its quick heartbeats says. The caller sets it.
	QuickQuiet time.Duration
	// Clogged means that the peer is to blame for work that does not get through. The caller sets it.
	Clogged bool
	// Starved means that this node is so short of CPU that a long round trip says nothing of the link. The caller sets it.
	Starved bool

	// echoed and progressed are the latest frames to bring each half of a heartbeat.
	echoed, progressed passage
	// unhurriedAt is when the last heartbeat arrived that was not marked Quick.
	unhurriedAt clock.Mono
	// usableAt is when a round trip last took less than UsableTrip.
	usableAt clock.Mono
	// From slowFrom to slowAt, no minProbation has passed without a round trip of slowRoundTrip or more.
	slowFrom, slowAt clock.Mono
	// wallAhead is the peer's wall clock less our monotonic one, so that a step of
	// our own wall clock does not move it. It is zero until measured.
	wallAhead time.Duration

	condition Condition
	// steadyFrom is when the present run of timely heartbeats will be long enough.
	steadyFrom clock.Mono
	silencedAt clock.Mono
	probation  time.Duration
	// startedAt is when its present process was first heard. crashProbation is the wait that its
	// earlier ones have earned it, or zero.
	startedAt      clock.Mono
	crashProbation time.Duration
}

// passage is when a frame was sent, on the sender's clocks, and when it arrived.
type passage struct {
	sent    clock.Time
	arrived clock.Mono
	quick   bool
}

// Condition sums up a node for the keeper.
type Condition uint8

const (
	// Silent nodes have sent no heartbeat for Silence.
	Silent Condition = iota
	// Distant nodes send heartbeats over a link too congested to hold a lease by.
	// They are sent entries, and are otherwise taken for silent.
	Distant
	// Healthy nodes keep the leases that they have.
	Healthy
	// Fit nodes may be given more.
	Fit
)

// Hear takes in a header that arrived at the given time, for our process self. It
// reports false for one that a newer header has overtaken, whose frame must be
// dropped.
func (p *Peer) Hear(h *Header, at clock.Mono, self ranges.ProcessID) bool {
	switch last := &p.Latest; {
	// An earlier process that has written past the later one's start is the original of a copy.
	case h.Process < last.Process && h.Synced <= last.Started, h.Process == last.Process && h.Sent.Mono < last.Sent.Mono:
		return false
	case h.Process != last.Process:
		p.noteRestart(at)
		*last, p.echoed, p.progressed = Header{}, passage{}, passage{}
	}
	if h.Progress > p.Latest.Progress {
		p.progressed = passage{h.Sent, at, h.Flags&Quick != 0}
	}
	if h.EchoProcess == self && (p.Latest.EchoProcess != self || h.Echo > p.Latest.Echo) {
		p.RoundTrip = at.Sub(h.Echo) - h.EchoHeld
		if at.Sub(h.Echo) < staleEcho {
			p.echoed = passage{h.Sent, at, h.Flags&Quick != 0}
		}
		if p.RoundTrip < UsableTrip || p.Starved {
			p.usableAt = at
		}
		if p.RoundTrip >= slowRoundTrip {
			if since(p.slowAt, at) > minProbation {
				p.slowFrom = at
			}
			p.slowAt = at
		}
		if !p.slow() {
			p.wallAhead = time.Duration(h.Sent.Wall) + p.RoundTrip/2 - time.Duration(at)
		}
	}
	p.Latest, p.LatestAt = *h, at
	if _, arrived := p.Heartbeat(); arrived != 0 {
		p.unhurriedAt = arrived
	}
	return true
}

// slow reports whether the latest round trip is too long for the peer to be given leases.
func (p *Peer) slow() bool {
	if p.slowAt.Sub(p.slowFrom) >= farAfter {
		return p.RoundTrip >= UsableTrip
	}
	return p.RoundTrip >= slowRoundTrip
}

// noteRestart makes a peer that keeps crashing wait longer each time. It would otherwise win its
// leases back after every start, and each crash would stall their requests.
func (p *Peer) noteRestart(now clock.Mono) {
	if p.Latest.Process != 0 && since(p.startedAt, p.LatestAt) < shortLife {
		p.crashProbation = min(max(2*p.crashProbation, minProbation), maxCrashProbation)
	} else {
		p.crashProbation = 0
	}
	p.startedAt = now
}

// Echo fills in the part of h that answers the peer's latest frame.
func (p *Peer) Echo(h *Header) {
	h.EchoProcess, h.Echo, h.EchoHeld = p.Latest.Process, p.Latest.Sent.Mono, h.Sent.Mono.Sub(p.LatestAt)
}

// Heartbeat returns when the older half of the peer's last heartbeat was sent, and when it
// arrived. Both are zero if there has been none, or if quick heartbeats stand in for it.
func (p *Peer) Heartbeat() (sent clock.Time, arrived clock.Mono) {
	older := p.progressed
	if p.echoed.arrived < p.progressed.arrived {
		older = p.echoed
	}
	if older.quick {
		return clock.Time{}, 0
	}
	return older.sent, older.arrived
}

// Heard returns when the last heartbeat in a frame arrived.
func (p *Peer) Heard() clock.Mono { return min(p.echoed.arrived, p.progressed.arrived) }

// grace is how much later than Silence the peer's frames may be. While quick heartbeats show
// that it works, late frames are a backlog, and taking its leases would add to that. Frames that
// keep being late with no load to explain it are a fault.
func (p *Peer) grace() time.Duration {
	if p.Latest.Flags&Quick != 0 && p.QuickQuiet < Silence && !p.Clogged {
		return Silence
	}
	return 0
}

// unheard returns how long the peer has been without heartbeats of either kind, less the extension.
func (p *Peer) unheard(now clock.Mono, extension time.Duration) time.Duration {
	return max(since(p.Heard(), now)-extension-p.grace(), min(p.QuickQuiet, since(p.unhurriedAt, now)-extension))
}

func (p *Peer) quiet(now clock.Mono, extension time.Duration) time.Duration {
	return max(p.unheard(now, extension), since(p.usableAt, now)-(distantAfter-Silence)-extension-p.grace())
}

// Quiet returns how long ago the peer's last heartbeat was, less TimeoutExtension. It is Silence or more
// for a peer that is Distant, or whose quick heartbeats have timed out.
func (p *Peer) Quiet(now clock.Mono) time.Duration { return p.quiet(now, p.TimeoutExtension) }

// Excused returns how much TimeoutExtension has taken off Quiet.
func (p *Peer) Excused(now clock.Mono) time.Duration {
	if p.TimeoutExtension == 0 {
		return 0
	}
	return p.quiet(now, 0) - p.Quiet(now)
}

// FramesUntil returns when the peer falls silent for want of frames, however timely its quick heartbeats.
func (p *Peer) FramesUntil() clock.Mono {
	return p.Heard().Add(Silence + p.TimeoutExtension + p.grace())
}

// SilentAt returns when the peer falls silent, unless a heartbeat comes first. timesOut is when
// its quick heartbeats do, or clock.Never if they already have.
func (p *Peer) SilentAt(timesOut clock.Mono) clock.Mono {
	unhurried := p.unhurriedAt.Add(Silence + p.TimeoutExtension)
	if timesOut == clock.Never {
		return unhurried
	}
	return min(p.FramesUntil(), max(unhurried, timesOut))
}

// Promptness returns what the peer has last said of itself, or what is assumed if it says nothing.
func (p *Peer) Promptness() Promptness {
	if p.Latest.Promptness.Tail == 0 {
		assumed := max(p.Latest.Pace, untoldTail)
		return Promptness{Tail: assumed, Recent: assumed}
	}
	return p.Latest.Promptness
}

// Condition returns what Judge last found.
func (p *Peer) Condition() Condition { return p.condition }

// Judge brings the peer's condition up to now, and returns what it was before.
func (p *Peer) Judge(now clock.Mono) (was Condition) {
	was = p.condition
	switch {
	case p.Quiet(now) >= Silence:
		if was >= Healthy {
			p.probation = min(2*max(p.probation, minProbation), maxProbation)
			if since(p.silencedAt, now) > flapWindow {
				p.probation = minProbation
			}
			p.silencedAt = now
		}
		p.condition = Distant
		// A silent peer is sent no entries, and must then be caught up in every range. A starved node
		// would only fall further behind by that, so it goes on sending to one whose disk makes progress.
		working := p.Starved && was != Silent && since(p.progressed.arrived, now) < Silence+p.TimeoutExtension
		if p.unheard(now, p.TimeoutExtension) >= Silence && !working {
			p.condition = Silent
		}
	case was < Healthy && p.quiet(now, 0) >= Silence:
		// A longer extension is no sign of life.
	case was < Healthy:
		p.condition, p.steadyFrom = Healthy, now.Add(max(p.probation, minProbation))
	case p.slow():
		p.condition, p.steadyFrom = Healthy, max(p.steadyFrom, now.Add(minProbation))
	case now < max(p.steadyFrom, p.startedAt.Add(p.crashProbation)) || p.Latest.Flags&Willing == 0 || p.Clogged:
		p.condition = Healthy
	default:
		p.condition = Fit
	}
	return was
}

// Resting reports whether the peer keeps falling silent, says itself that it is unfit for leases, and has only
// lately been heard again. The traffic that each return sets off may be what silences it, so any that can wait should.
func (p *Peer) Resting(now clock.Mono) bool {
	return p.probation == maxProbation && p.Latest.Flags&Willing == 0 && since(p.silencedAt, now) < maxProbation
}

// Wall returns what the peer's wall clock reads at now, if that is known.
func (p *Peer) Wall(now clock.Mono) (clock.Wall, bool) {
	return clock.Wall(now).Add(p.wallAhead), p.wallAhead != 0 && p.condition != Silent
}

// since is now less then, where a zero then is longer ago than anything.
func since(then, now clock.Mono) time.Duration {
	if then == 0 {
		return time.Duration(clock.Never)
	}
	return now.Sub(then)
}
