package peer

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

// far reports whether the link's heartbeats must be read and answered at once, or its
// holders' promises would run out on the way. An idle holder's heartbeats are up to two
// ticks apart, and its peer takes one more to answer. The answer can lie unread for a
// fourth, but a request has the loop read it.
func (l *Link) far() bool { return l.RoundTrip > support.Counted(support.MaxLength)-3*health.Tick }

// Supporters are the streaks that a holder may count for one range.
type Supporters struct {
	Self    ranges.ReplicaID
	streaks []supporter
	Doubts  proof.Doubts
	// few holds the streaks of a range that has no more members than usual.
	few [4]supporter
}

// NewSupporters returns some with no streaks.
func NewSupporters(self ranges.ReplicaID, doubts proof.Doubts) *Supporters {
	v := &Supporters{Self: self, Doubts: doubts}
	v.streaks = v.few[:0]
	return v
}

// Add counts the present streak of the peer that has the given replica.
func (v *Supporters) Add(replica ranges.ReplicaID, l *Link) {
	v.streaks = append(v.streaks, supporter{replica, l.Streak, &l.Whereabouts})
}

type supporter struct {
	replica ranges.ReplicaID
	streak  *support.Streak
	where   *Whereabouts
}

// counts reports whether the voter is sure to be giving support at now, and at the instant of the stamp.
func (v supporter) counts(now clock.Time, by stamp.Stamp) bool {
	return (!by.Local || v.where.freezesWithUs(v.streak)) && v.streak.Counts(now, by)
}

// Majority reports whether a quorum of desc's voters support the holder at now, by this machine's clocks.
func (v *Supporters) Majority(desc *ranges.Descriptor, now clock.Time) bool {
	return v.StampedMajority(desc, now, stamp.Stamp{})
}

// StampedMajority reports whether they also support it at the instant of the stamp.
func (v *Supporters) StampedMajority(desc *ranges.Descriptor, now clock.Time, by stamp.Stamp) bool {
	return v.Doubts.Quorum(desc, func(member ranges.Replica) bool {
		// Each read comes here several times, and a closure for slices.ContainsFunc would be allocated each time.
		for _, s := range v.streaks {
			if s.replica == member.ID && s.counts(now, by) {
				return true
			}
		}
		return member.ID == v.Self
	})
}

// Alone reports whether the holder is a majority by itself, so that nobody can replace it.
func (v *Supporters) Alone(desc *ranges.Descriptor) bool {
	return desc.Majority(func(member ranges.Replica) bool { return member.ID == v.Self })
}

// hearNote takes a frame's part in the support protocol. The link has heard its header.
func (s *Set) hearNote(l *Link, h *health.Header, note *support.Note) {
	s.Hooks.SampleClock(l.Node, h, l.LatestAt)
	// Support keeps a link, so two nodes that share nothing would never part.
	if sent, arrived := l.Heartbeat(); arrived != 0 && l.wanted(s.loop.Now.Mono) {
		promised := l.Heartbeats.Support(h.Process, sent, arrived, s.loop.Now.Mono)
		l.Out.Prompt = l.Out.Prompt || promised && l.far()
	}
	if h.EchoProcess != s.loop.Process {
		return
	}
	for _, q := range l.Heartbeats.Settle(h.Process, note.Receipt) {
		s.Hooks.Replicas.Settled(q)
	}
	s.takePromise(l, h.Process, &note.Promise)
}

// takePromise acts on a promise's names first, since readers count the promise as soon as
// it is taken.
func (s *Set) takePromise(l *Link, giver ranges.ProcessID, p *support.Promise) {
	was := l.Streak
	for _, name := range l.Heartbeats.Unnoted(giver, p) {
		s.Hooks.Replicas.Excepted(l.Node, name.Range, name.Term)
		l.Out.Prompt = true // A successor may be waiting for the receipt.
	}
	if l.Streak = l.Heartbeats.Take(giver, p, &s.Epoch); l.Streak != was {
		s.Hooks.Replicas.StreakChanged()
	}
}
