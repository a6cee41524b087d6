package peer

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

// Whereabouts is what a node knows of the machine that one peer runs on.
//
// A stamp made on the holder's own machine cannot show that the machine has been frozen. It is
// still good enough for the promises of voters on that machine, whose clocks stopped too. So a
// cluster on one machine takes such stamps, and a range with a majority elsewhere never does.
type Whereabouts struct {
	// Told is the latest process of the peer's to have answered, and Machine is what it named.
	// The loop owns both.
	Told    ranges.ProcessID
	Machine clock.Machine
	// Beside is that process, unless it is elsewhere. Reads load it.
	Beside atomic.Uint64
}

// Elsewhere reports whether a peer is known to be on another machine. Zero names none.
func Elsewhere(theirs, ours clock.Machine) bool { return theirs != 0 && theirs != ours }

// learn takes a process's answer.
func (w *Whereabouts) learn(process ranges.ProcessID, theirs, ours clock.Machine) {
	w.Told, w.Machine = process, theirs
	if !Elsewhere(theirs, ours) {
		w.Beside.Store(uint64(process))
	}
}

// freezesWithUs reports whether the streak's promises are timed by this machine's clocks.
func (w *Whereabouts) freezesWithUs(s *support.Streak) bool {
	return w.Beside.Load() == uint64(s.Giver())
}

// AskWhereabouts sends a request for the time, on which no read waits, to each process that has
// yet to name its machine.
func (s *Set) AskWhereabouts() {
	for _, l := range s.Links {
		if l.Whereabouts.Told != l.Latest.Process && s.loop.Now.Mono.Sub(l.LatestAt) < RedirectQuiet {
			s.AskTime(TimeRequest{To: []ranges.NodeID{l.Node}})
		}
	}
}

// HearWhereabouts takes the reply to such a request, on the network's goroutine.
func (s *Set) HearWhereabouts(from ranges.NodeID, reply *TimeFrame) {
	s.loop.Post(func() {
		if l := s.Links.Find(from); l != nil && l.Latest.Process == reply.ClockPeer {
			l.Whereabouts.learn(reply.ClockPeer, reply.Machine, s.loop.Machine)
		}
	}, nil)
}
