package store

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
)

// whereabouts is what a node knows of the machine that one peer runs on.
//
// A stamp made on the holder's own machine cannot show that the machine has been frozen. It is
// still good enough for the promises of voters on that machine, whose clocks stopped too. So a
// cluster on one machine takes such stamps, and a range with a majority elsewhere never does.
type whereabouts struct {
	// told is the latest process of the peer's to have answered, and machine is what it named.
	// The loop owns both.
	told    ranges.ProcessID
	machine clock.Machine
	// beside is that process, unless it is elsewhere. Reads load it.
	beside atomic.Uint64
}

// elsewhere reports whether a peer is known to be on another machine. A node of release 0.2 names
// none, and is trusted as that release trusts it: as a witness, and under any stamp.
func elsewhere(theirs, ours clock.Machine) bool { return theirs != 0 && theirs != ours }

// learn takes a process's answer.
func (w *whereabouts) learn(process ranges.ProcessID, theirs, ours clock.Machine) {
	w.told, w.machine = process, theirs
	if !elsewhere(theirs, ours) {
		w.beside.Store(uint64(process))
	}
}

// freezesWithUs reports whether the streak's promises are timed by this machine's clocks.
func (w *whereabouts) freezesWithUs(s *vouch.Streak) bool {
	return w.beside.Load() == uint64(s.Giver())
}

// askWhereabouts sends a request for the time, on which no read waits, to each process that has
// yet to name its machine.
func (s *Store) askWhereabouts() {
	for _, l := range s.links {
		if l.whereabouts.told != l.Latest.Process && s.now.Mono.Sub(l.LatestAt) < redirectQuiet {
			s.askTime(timeRequest{to: []ranges.NodeID{l.node}})
		}
	}
}

// hearWhereabouts takes the reply to such a request, on the network's goroutine.
func (s *Store) hearWhereabouts(from ranges.NodeID, reply *timeFrame) {
	s.inbox.post(func() {
		if l := s.links.find(from); l != nil && l.Latest.Process == reply.witness {
			l.whereabouts.learn(reply.witness, reply.machine, s.cfg.Machine)
		}
	}, nil)
}
