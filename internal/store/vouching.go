package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
)

// vouching is a node's part in package vouch's protocol, beyond that in its links.
type vouching struct {
	epoch vouch.Epoch
}

// far reports whether the link's heartbeats must be read and answered at once, or its
// holders' promises would run out on the way. An idle holder's heartbeats are up to two
// beats apart, and its peer takes one more to answer. The answer can lie unread for a
// fourth, but a request has the loop read it.
func (l *link) far() bool { return l.RoundTrip > vouch.Counted(vouch.MaxLength)-3*health.Beat }

// vouchers are the streaks that a holder may count for one range.
type vouchers struct {
	self    ranges.ReplicaID
	streaks []voucher
	doubts  proof.Doubts
}

type voucher struct {
	replica ranges.ReplicaID
	streak  *vouch.Streak
	where   *whereabouts
}

// counts reports whether the voter is sure to be vouching at now, and at the instant of the stamp.
func (v voucher) counts(now clock.Time, by stamp.Stamp) bool {
	return (!by.Local || v.where.freezesWithUs(v.streak)) && v.streak.Counts(now, by)
}

// majority reports whether a quorum of desc's voters vouch at now, by this machine's clocks.
func (v *vouchers) majority(desc *ranges.Descriptor, now clock.Time) bool {
	return v.stampedMajority(desc, now, stamp.Stamp{})
}

// stampedMajority reports whether they also vouch at the instant of the stamp.
func (v *vouchers) stampedMajority(desc *ranges.Descriptor, now clock.Time, by stamp.Stamp) bool {
	return v.doubts.Quorum(desc, func(member ranges.Replica) bool {
		return member.ID == v.self || slices.ContainsFunc(v.streaks, func(s voucher) bool { return s.replica == member.ID && s.counts(now, by) })
	})
}

// alone reports whether the holder is a majority by itself, so that nobody can replace it.
func (v *vouchers) alone(desc *ranges.Descriptor) bool {
	return desc.Majority(func(member ranges.Replica) bool { return member.ID == v.self })
}

// streakOf returns the member's latest streak, or nil if a leader may not count it.
func (r *localReplica) streakOf(member ranges.Replica) *vouch.Streak {
	if l := r.store.links.find(member.Node); l != nil && !r.namedBy(member.Node) {
		return l.streak
	}
	return nil
}

// vouchersThrough returns the range's present streaks that were learned of by the given epoch.
func (r *localReplica) vouchersThrough(epoch vouch.Epoch) *vouchers {
	v := &vouchers{self: r.self, doubts: r.doubts()}
	for _, member := range r.state.Desc.Replicas {
		if streak := r.streakOf(member); streak != nil && streak.Epoch <= epoch {
			v.streaks = append(v.streaks, voucher{member.ID, streak, &r.store.links.find(member.Node).whereabouts})
		}
	}
	return v
}

// recount follows a change in which streaks a leader may count, or in what they are worth.
func (r *localReplica) recount() {
	if t := r.tenure; t != nil && t.vouchers != nil {
		t.vouchers = r.vouchersThrough(t.provenIn)
		r.publishGrant()
	}
}

// uncounted reports whether a holder has a streak that it can count only by
// proposing another entry.
func (r *localReplica) uncounted() bool {
	t := r.tenure
	return t.proposedIn < r.store.vouching.epoch && slices.ContainsFunc(r.state.Desc.Replicas, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return streak != nil && streak.Epoch > t.proposedIn
	})
}

// hearNote takes a frame's part in vouching. The link has heard its header.
func (s *Store) hearNote(l *link, h *health.Header, note *vouch.Note) {
	s.witnesses.sample(l.node, h, l.LatestAt)
	// Vouching keeps a link, so two nodes that share nothing would never part.
	if sent, arrived := l.Heartbeat(); arrived != 0 && l.wanted(s.now.Mono) {
		promised := l.heartbeats.Vouch(h.Process, sent, arrived, s.now.Mono)
		l.out.prompt = l.out.prompt || promised && l.far()
	}
	if h.EchoProcess != s.cfg.Process {
		return
	}
	for _, q := range l.heartbeats.Settle(h.Process, note.Receipt) {
		if r := s.replicas[q.Range]; r != nil {
			r.answer(q, s.now.Mono)
		}
	}
	s.takePromise(l, h.Process, &note.Promise)
}

// takePromise acts on a promise's names first, since readers count the promise as soon as
// it is taken.
func (s *Store) takePromise(l *link, giver ranges.ProcessID, p *vouch.Promise) {
	was := l.streak
	for _, name := range l.heartbeats.Unnoted(giver, p) {
		if r := s.replicas[name.Range]; r != nil {
			r.hearName(l.node, name.Term)
		}
		l.out.prompt = true // A successor may be waiting for the receipt.
	}
	if l.streak = l.heartbeats.Take(giver, p, &s.vouching.epoch); l.streak != was {
		for _, e := range s.index.current {
			if e.replica.holding() {
				e.replica.poke()
			}
		}
	}
}
