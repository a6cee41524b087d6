package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/vouch"
)

// leisurelyTrip is the longest round trip over which promises can ride the beats. An
// idle holder's heartbeats are up to two apart, and its peer takes one more to answer.
// The answer can lie unread for a fourth, but a request has the loop read it.
const leisurelyTrip = vouch.Period - lease.Stasis - 3*health.Beat

// vouching is a node's part in package vouch's protocol, beyond that in its links.
type vouching struct {
	epoch vouch.Epoch
	// waiting lists the leaders that wait for answers.
	waiting []*localReplica
	until   func(vouch.Subject) clock.Mono
}

// linkVouching is one link's part.
type linkVouching struct {
	giver vouch.Giver
	// streak is the peer's latest for this process, or nil.
	streak  *vouch.Streak
	inquiry vouch.Inquiry
	reply   vouch.Reply
}

// far reports whether the link's heartbeats must be read and answered at once, or
// its holders' promises would run out on the way.
func (l *link) far() bool { return l.RoundTrip > leisurelyTrip }

// vouchers are the streaks that a holder may count for one range.
type vouchers struct {
	self    ranges.ReplicaID
	streaks []voucher
}

type voucher struct {
	replica ranges.ReplicaID
	streak  *vouch.Streak
}

// majority reports whether a majority of desc's voters are sure to vouch at now.
func (v *vouchers) majority(desc *ranges.Descriptor, now clock.Time) bool {
	return desc.Majority(func(member ranges.Replica) bool {
		return member.ID == v.self || slices.ContainsFunc(v.streaks, func(s voucher) bool { return s.replica == member.ID && s.streak.Counts(now) })
	})
}

// vouchersThrough returns the range's present streaks that were learned of by the given epoch.
func (r *localReplica) vouchersThrough(epoch vouch.Epoch) *vouchers {
	v := &vouchers{self: r.self}
	for _, member := range r.state.Desc.Replicas {
		if l := r.store.links.find(member.Node); l != nil && l.vouching.streak != nil && l.vouching.streak.Epoch <= epoch {
			v.streaks = append(v.streaks, voucher{member.ID, l.vouching.streak})
		}
	}
	return v
}

// uncounted reports whether a holder has a streak that it can count only by
// proposing another entry.
func (r *localReplica) uncounted() bool {
	s, t := r.store, r.tenure
	return t.proposedIn < s.vouching.epoch && slices.ContainsFunc(r.state.Desc.Replicas, func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return l != nil && l.vouching.streak != nil && l.vouching.streak.Epoch > t.proposedIn
	})
}

// vouchedUntil returns when this node stops vouching for a process.
func (s *Store) vouchedUntil(about vouch.Subject) clock.Mono {
	if about.Node == s.cfg.Node {
		return clock.Never // A holder answers for itself, by leaving its term.
	}
	// An earlier process of ours may have vouched for anyone until just before we started.
	until := s.self.startedAt.Add(vouch.Period)
	if l := s.links.find(about.Node); l != nil {
		until = max(until, l.vouching.giver.Until(about.Process))
	}
	return until
}

// hearNote takes a frame's part in vouching. The link has heard its header.
func (s *Store) hearNote(l *link, h *health.Header, note *vouch.Note) {
	v := &l.vouching
	// Vouching keeps a link, so two nodes that share nothing would never part.
	if sent, arrived := l.Heartbeat(); arrived != 0 && l.wanted(s.now.Mono) {
		was := v.giver.Promise(h.Process)
		v.giver.Heartbeat(h.Process, sent, arrived, s.now.Mono)
		l.out.prompt = l.out.prompt || l.far() && v.giver.Promise(h.Process) != was
	}
	v.reply.Hear(note)
	if h.EchoProcess != s.cfg.Process {
		return
	}
	was := v.streak
	if v.streak = was.Take(h.Process, note.Promise, &s.vouching.epoch); v.streak != was {
		for _, e := range s.index.current {
			if e.replica.holding() {
				e.replica.poke()
			}
		}
	}
	if v.inquiry.Hear(note, h.Echo) {
		for _, r := range s.vouching.waiting {
			r.asking = false
			r.poke()
		}
		clear(s.vouching.waiting)
		s.vouching.waiting = s.vouching.waiting[:0]
	}
}

// note returns the part in vouching of the frame that is about to go over l.
func (s *Store) note(l *link) (note vouch.Note) {
	v := &l.vouching
	note.Promise = v.giver.Promise(l.Latest.Process)
	v.inquiry.Fill(&note, s.now.Mono)
	v.reply.Fill(&note, s.vouching.until, s.now.Mono)
	return note
}

// subject returns the process that holds the applied lease.
func (r *localReplica) subject() vouch.Subject {
	holder := r.state.Lease.Holder
	return vouch.Subject{Node: r.member(holder.Replica).Node, Process: holder.Process}
}

// askVoters asks whether they still vouch for the holder that a leader waits out.
func (r *localReplica) askVoters() {
	s, about := r.store, r.subject()
	for _, member := range r.state.Desc.Replicas {
		if l := s.links.find(member.Node); l != nil && member.Votes() && member.Node != about.Node && l.vouching.inquiry.Ask(about, r.since, s.now.Mono) {
			l.out.prompt = true
		}
	}
	if !r.asking {
		r.asking, s.vouching.waiting = true, append(s.vouching.waiting, r)
	}
}

// askEarly follows an election that a failure caused, so that the answers travel
// while the leader's first entry commits. If that reveals a later lease, it asks again.
func (r *localReplica) askEarly() {
	if r.state.Lease.Held() && r.store.node(r.subject().Node).Condition < health.Healthy {
		r.askVoters()
	}
}

// disowned returns when a majority will have failed to vouch for the holder since
// this leader's election, by the answers that are in.
func (r *localReplica) disowned() clock.Mono {
	s, about := r.store, r.subject()
	majority := func(withSelf bool) bool {
		return r.state.Desc.Majority(func(member ranges.Replica) bool {
			if member.ID == r.self {
				return withSelf
			}
			l := s.links.find(member.Node)
			return l != nil && l.vouching.inquiry.Denied(about, r.since)
		})
	}
	switch {
	case majority(false):
		return 0
	case majority(true):
		return s.vouchedUntil(about)
	default:
		return clock.Never
	}
}
