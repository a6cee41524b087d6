package store

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/heartbeat"
)

const (
	// linkLinger is how long a node answers one with which it shares no range.
	linkLinger = 2 * time.Second
	// A lease that was sent to a peer shows in its count after giftCounted, and in
	// its load after giftMeasured.
	giftCounted  = 400 * time.Millisecond
	giftMeasured = 2 * time.Second
)

// link is this node's dealings with one peer.
type link struct {
	health.Peer
	node ranges.NodeID
	// region is known if the nodes share a range. outlier means that the peer is slower than the rest of it.
	region     string
	outlier    bool
	loss       health.Loss
	out        outbox
	delivery   delivery
	gathering  gathering
	heartbeats *heartbeat.Link
	// streak is the peer's latest for this process, or nil.
	streak      *vouch.Streak
	catchUps    linkCatchUps
	whereabouts whereabouts
	// claim is the one in the peer's latest frame.
	claim proof.Claim

	// shared counts the local replicas whose range has a replica there.
	shared int
	// wantedAt is when the peer last asked for frames.
	wantedAt clock.Mono
	// behindAt is when it was last found lagging in a range that this node leads.
	behindAt clock.Mono
	// bestTrip is the round trip with no queue on the way.
	bestTrip time.Duration
	// quickSnapshots means that the last one of a user range soon got there.
	quickSnapshots bool
	// gifts are leases sent there too recently for its frames to show.
	gifts []gift
	given health.Work
	// rolledBack is a process of the peer's that is known to have an old disk.
	rolledBack ranges.ProcessID
}

type gift struct {
	at   clock.Mono
	load int
}

// give notes that a lease with the given load is on its way to node.
func (s *Store) give(node ranges.NodeID, load int) {
	l := s.links.find(node)
	l.gifts = append(l.gifts, gift{s.now.Mono, load})
	l.given.Leases++
	l.given.Load += load
	s.schedule.givenLoad += load
}

// ageGifts drops the gifts that both nodes' own figures now show, and sums the rest.
func (l *link) ageGifts(now clock.Mono) {
	l.gifts = slices.DeleteFunc(l.gifts, func(g gift) bool { return now.Sub(g.at) >= giftMeasured })
	l.given = health.Work{}
	for _, g := range l.gifts {
		l.given.Load += g.load
		if now.Sub(g.at) < giftCounted {
			l.given.Leases++
		}
	}
}

// behind reports whether the peer has lately lagged in a range that this node leads.
func (l *link) behind(now clock.Mono) bool {
	return l.behindAt != 0 && now.Sub(l.behindAt) < 2*followerCheck+l.Patience
}

// enqueue adds m to the next frame, and reports false if it had to drop it.
func (l *link) enqueue(m *consensus.Message, system bool) bool {
	// Entries would only pile up at a node that cannot write them. Everything else
	// goes even to a silent one, which may still hear us.
	if m.Kind == consensus.Append && l.Condition() == health.Silent {
		return false
	}
	return l.out.add(m, system)
}

// answer replies to a message that no replica here can take.
func (l *link) answer(m *consensus.Message, kind consensus.Kind) {
	if m.AwaitsAnswer() {
		notice := m.Notice(kind)
		l.enqueue(&notice, false)
	}
}

// links is sorted by node. There are only a few dozen.
type links []*link

func (ls links) search(node ranges.NodeID) (int, bool) {
	return slices.BinarySearchFunc(ls, node, func(l *link, node ranges.NodeID) int { return cmp.Compare(l.node, node) })
}

// find returns the link to node, or nil.
func (ls links) find(node ranges.NodeID) *link {
	if i, ok := ls.search(node); ok {
		return ls[i]
	}
	return nil
}

// link returns the link to node, which it makes if there is none.
func (s *Store) link(node ranges.NodeID) *link {
	i, ok := s.links.search(node)
	if !ok {
		l := &link{node: node, out: outbox{window: startWindow}, heartbeats: s.heartbeats.Add(node)}
		l.QuickQuiet = time.Duration(clock.Never)
		s.links = slices.Insert(s.links, i, l)
	}
	return s.links[i]
}

// share adds delta to the count of ranges shared with each of desc's other nodes.
func (s *Store) share(desc *ranges.Descriptor, delta int) {
	for _, member := range desc.Replicas {
		if member.Node != s.cfg.Node {
			l := s.link(member.Node)
			l.shared, l.wantedAt, l.region = l.shared+delta, s.now.Mono, member.Region
		}
	}
}

// wanted reports whether either end has lately had a range with a replica at the other.
func (l *link) wanted(now clock.Mono) bool { return l.shared > 0 || now.Sub(l.wantedAt) <= linkLinger }

func (s *Store) pruneLinks() {
	now := s.now.Mono
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		return !l.wanted(now) && s.heartbeats.Remove(l.heartbeats, now)
	})
	s.schedule.givenLoad = 0
	for _, l := range s.links {
		l.ageGifts(now)
		l.gathering.expire(now)
		s.schedule.givenLoad += l.given.Load
	}
}
