package peer

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// OnlyCopies says why a node whose peers are mostly copies cannot start, and what to do about it.
func OnlyCopies(self ranges.NodeID) string {
	return fmt.Sprintf("the data directory is a copy, and most of some range's voters are copies or gone, so no peer can show that it is current: "+
		"if its original has not run since the copy was made, run 'leasekeeper node confirm %d'", self)
}

// Started returns the position at which this process found the log.
func (s *Set) Started() ranges.LogPosition { return s.Self.startPosition }

// Synced returns a position that the log has durably reached, which is a tick old, or zero.
func (s *Set) Synced() ranges.LogPosition { return ranges.LogPosition(s.Self.synced.Load()) }

// HighWater returns the furthest that this node has seen a peer's log reach.
func (s *Set) HighWater(peer ranges.NodeID) ranges.HighWater { return s.loop.Log.HighWater(peer) }

// vet decides when a node may take part. One that is no copy may at once, since its word counts
// only where it is proved.
//
// A copy needs every peer, twice. Once all have been heard it writes its log, and it takes
// part when all have witnessed that. A peer that has witnessed one process ignores any
// other that started from the same files, so a copy and its original never both vote.
//
// It must also have witnessed each peer's process, so that it will refuse that peer's old copies.
//
// Unproved copies must not be a majority of any of its ranges. Their originals could have
// committed writes that no other node saw, and the copies would serve without them. That is the
// only rule that an operator's word waives. The word is about the past, and cannot keep the original
// from being started later, beside peers that never saw the copy.
func (s *Set) vet() {
	me := &s.Self
	me.confirmed = false
	copied := s.loop.Copied
	awaits := func(missing func(*Link) bool) bool {
		return slices.ContainsFunc(s.Links, func(l *Link) bool { return missing(l) && s.isWitness(l) })
	}
	if copied && awaits(func(l *Link) bool { return l.LatestAt == 0 }) {
		return
	}
	warned := me.AmongCopies
	me.AmongCopies = copied && !s.Claims.Own.Confirmed &&
		s.Hooks.Replicas.AnyRange(func(desc *ranges.Descriptor) bool { return desc.Majority(s.cannotTestify) })
	if me.AmongCopies {
		if !warned {
			s.loop.Logger.Error(OnlyCopies(s.loop.Node))
		}
		return
	}
	me.confirmed = !awaits(func(l *Link) bool {
		return l.Latest.Flags&health.Unproved == 0 && l.Latest.HighWater.Process != s.loop.Process
	})
	me.Claiming = copied && awaits(func(l *Link) bool {
		return l.Latest.HighWater.Process != s.loop.Process || s.loop.Log.HighWater(l.Node).Process != l.Latest.Process
	})
	if me.Claiming {
		return
	}
	me.Vetted = true
	s.Hooks.Replicas.Vetted()
}

// isWitness reports whether a starting node has reason to wait for the peer.
func (s *Set) isWitness(l *Link) bool {
	return l.Shared > 0 && s.loop.Log.HighWater(l.Node) != ranges.Barred && (s.loop.Excused == nil || !s.loop.Excused(l.Node))
}

// MissingWitnesses returns the peers that a copy waits for, and has not heard.
func (s *Set) MissingWitnesses() (nodes []ranges.NodeID) {
	if !s.loop.Copied || s.Self.Vetted {
		return nil
	}
	for _, l := range s.Links {
		if l.LatestAt == 0 && s.isWitness(l) {
			nodes = append(nodes, l.Node)
		}
	}
	return nodes
}

// highWaterToReport tells a waiting copy that it has been witnessed only once a crash could not undo that.
func (s *Set) highWaterToReport(l *Link) ranges.HighWater {
	w := s.loop.Log.HighWater(l.Node)
	if l.Latest.Flags&health.Unproved != 0 && w.Process == l.Latest.Process && s.loop.Log.Position() < l.witnessSavedBy {
		return ranges.HighWater{}
	}
	return w
}

// noteHighWater remembers how far a peer has written. One unproved copy does so for another only once its
// other peers have witnessed it. Until then it may be old, and stand in for an original that is the
// only node to have seen the other's original write.
func (s *Set) noteHighWater(l *Link, h *health.Header) {
	if !s.loop.Copied || s.Self.Vetted || s.Self.confirmed || h.Flags&health.Unproved == 0 {
		last := s.loop.Log.HighWater(l.Node)
		next := health.NextHighWater(last, h)
		if s.loop.Log.SetHighWater(l.Node, next); next.Process != last.Process {
			// A write may be under way, and high-water marks are saved with the one after.
			l.witnessSavedBy = s.loop.Log.Position() + 2
		}
	}
}

// cannotTestify reports whether a copy has no word from the member's own disk of what it has seen.
func (s *Set) cannotTestify(member ranges.Replica) bool {
	l := s.Links.Find(member.Node)
	return l == nil || l.LatestAt == 0 || l.Latest.Flags&health.Unproved != 0 && !l.Claim.Confirmed
}

// takesPart reports whether the node may answer its peers. It must first have written,
// since they witness only a process that has. Otherwise it could acknowledge an entry that
// an earlier process wrote unseen, and a copy without that entry would pass for current.
func (s *Set) takesPart() bool { return s.Self.Vetted && s.loop.Log.Position() > s.Self.startPosition }

// bothCurrent reports whether this node and a frame's sender each have all that the other
// has seen it write. If this node does not, the store stops.
func (s *Set) bothCurrent(l *Link, h *health.Header) bool {
	if health.RolledBack(s.loop.Process, s.Self.startPosition, h.HighWater) {
		s.loop.Fail(fmt.Errorf("%w: its log ended at write %d, and node %d saw write %d", loop.ErrOldDisk, s.Self.startPosition, l.Node, h.HighWater.Position))
		return false
	}
	highWater := s.loop.Log.HighWater(l.Node)
	if !health.RolledBack(h.Process, h.Started, highWater) {
		return true
	}
	// Our next frame tells it so.
	if h.Process > highWater.Process && l.rolledBack != h.Process {
		l.rolledBack = h.Process
		s.loop.Logger.Warn("ignoring a peer whose disk is older than it was", "peer", l.Node)
	}
	return false
}
