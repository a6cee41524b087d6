package store

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// witnessWait is the least time that a starting node gives a silent peer to say that its disk is
// old, in a cluster that has not been finalized. Those that answer later are still heeded.
const witnessWait = time.Second

// Dialer is a Network that has to connect, and whose handshake shows whether the disk is old.
type Dialer interface {
	// Tried reports whether an attempt to connect to the node has ended, well or badly.
	Tried(ranges.NodeID) bool
	// Loading reports whether the node has lately answered that it is reading its files.
	Loading(ranges.NodeID) bool
}

// mayYetTestify reports whether a starting node must go on waiting for a peer's first frame. Only
// the network's giving up tells a dead peer from a slow one, so no peer that it can reach is passed over.
func (s *Store) mayYetTestify(l *link) bool {
	dialer, dials := s.cfg.Network.(Dialer)
	return l.LatestAt == 0 && (s.now.Mono.Sub(s.self.startedAt) < witnessWait || dials && !dialer.Tried(l.node))
}

// awaitsLoading reports whether a starting node must wait for peers that are reading their files,
// which can take any time. It need not if, in each of their ranges, every majority has a peer that it has heard.
func (s *Store) awaitsLoading() bool {
	dialer, dials := s.cfg.Network.(Dialer)
	unheard := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return l == nil || l.LatestAt == 0
	}
	loading := func(member ranges.Replica) bool { return unheard(member) && dialer.Loading(member.Node) }
	return dials && slices.ContainsFunc(s.index.all(), func(e entry) bool {
		return e.desc.Majority(unheard) && slices.ContainsFunc(e.desc.Replicas, loading)
	})
}

func onlyCopies(self ranges.NodeID) string {
	return fmt.Sprintf("the data directory is a copy, and most of some range's voters are copies or gone, so no peer can show that it is current: "+
		"if its original has not run since the copy was made, run 'leasekeeper node confirm %d'", self)
}

// Started returns the position at which this process found the log.
func (s *Store) Started() ranges.LogPosition { return s.self.startPosition }

// Synced returns a position that the log has durably reached, which is a beat old, or zero.
func (s *Store) Synced() ranges.LogPosition { return ranges.LogPosition(s.self.synced.Load()) }

// Witness returns the furthest that this node has seen a peer's log reach.
func (s *Store) Witness(peer ranges.NodeID) ranges.Witness { return s.log.Witness(peer) }

// vet decides when a node may take part. One that is no copy may at once, since its word counts
// only where it is proved. So may a copy that an operator has confirmed.
//
// A copy needs every peer, twice. Once all have been heard it writes its log, and it takes
// part when all have witnessed that. A peer that has witnessed one process ignores any
// other that started from the same files, so a copy and its original never both vote.
//
// It must also have witnessed each peer's process, so that it will refuse that peer's old copies.
//
// Unproved copies must not be a majority of any of its ranges. Their originals could have
// committed writes that no other node saw, and the copies would serve without them.
func (s *Store) vet() {
	me := &s.self
	me.confirmed = false
	copied := s.cfg.Copied && !s.claims.own.Confirmed
	awaits := func(missing func(*link) bool) bool {
		return slices.ContainsFunc(s.links, func(l *link) bool {
			return l.shared > 0 && missing(l) && s.log.Witness(l.node) != ranges.Barred && (s.cfg.Excused == nil || !s.cfg.Excused(l.node))
		})
	}
	if copied && awaits(func(l *link) bool { return l.LatestAt == 0 }) {
		return
	}
	// Without proofs every voter counts at once, so this is the last chance to stop an old disk.
	if !s.cfg.Version.Allows(version.IncarnationProofs) && (awaits(s.mayYetTestify) || s.awaitsLoading()) {
		return
	}
	warned := me.amongCopies
	if me.amongCopies = copied && slices.ContainsFunc(s.index.all(), func(e entry) bool { return e.desc.Majority(s.cannotTestify) }); me.amongCopies {
		if !warned {
			s.cfg.Logger.Error(onlyCopies(s.cfg.Node))
		}
		return
	}
	me.confirmed = !awaits(func(l *link) bool {
		return l.Latest.Flags&health.Unproved == 0 && l.Latest.Witness.Process != s.cfg.Process
	})
	me.claiming = copied && awaits(func(l *link) bool {
		return l.Latest.Witness.Process != s.cfg.Process || s.log.Witness(l.node).Process != l.Latest.Process
	})
	if me.claiming {
		return
	}
	me.vetted = true
	for _, e := range s.index.current {
		// Most ranges have a leader, which pings us as soon as it hears a heartbeat.
		e.replica.holdBack()
	}
}

// witness remembers how far a peer has written. One unproved copy does so for another only once its
// other peers have witnessed it. Until then it may be old, and stand in for an original that is the
// only node to have seen the other's original write.
func (s *Store) witness(l *link, h *health.Header) {
	if !s.cfg.Copied || s.self.vetted || s.self.confirmed || h.Flags&health.Unproved == 0 {
		s.log.SetWitness(l.node, health.Witnessed(s.log.Witness(l.node), h))
	}
}

// cannotTestify reports whether a copy has no word from the member's own disk of what it has seen.
func (s *Store) cannotTestify(member ranges.Replica) bool {
	l := s.links.find(member.Node)
	return l == nil || l.LatestAt == 0 || l.Latest.Flags&health.Unproved != 0
}

// takesPart reports whether the node may answer its peers. It must first have written,
// since they witness only a process that has. Otherwise it could acknowledge an entry that
// an earlier process wrote unseen, and a copy without that entry would pass for current.
func (s *Store) takesPart() bool { return s.self.vetted && s.log.Position() > s.self.startPosition }

// bothCurrent reports whether this node and a frame's sender each have all that the other
// has seen it write. If this node does not, the store stops.
func (s *Store) bothCurrent(l *link, h *health.Header) bool {
	if health.RolledBack(s.cfg.Process, s.self.startPosition, h.Witness) {
		s.fail(fmt.Errorf("%w: its log ended at write %d, and node %d saw write %d", ErrOldDisk, s.self.startPosition, l.node, h.Witness.Position))
		return false
	}
	witness := s.log.Witness(l.node)
	if !health.RolledBack(h.Process, h.Started, witness) {
		return true
	}
	// Our next frame tells it so.
	if h.Process > witness.Process && l.rolledBack != h.Process {
		l.rolledBack = h.Process
		if h.Synced > h.Started {
			s.doubt(l.node)
		}
		s.cfg.Logger.Warn("ignoring a peer whose disk is older than it was", "peer", l.node)
	}
	return false
}
