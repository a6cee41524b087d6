// Package support decides when a holder has stopped serving, at a cost for each peer
// and not for each range.
//
// On each heartbeat from a peer's process, a node promises to support it for some
// length of time. A run of promises is a streak, which other systems call a support
// epoch. A candidate for a range's leadership puts a question to each voter, which from
// then on names the range in its promises, and answers how long its earlier promises
// have to run. If they have all run out, it ends the streak instead.
//
// Three rules are the caller's:
//
//   - A holder serves a range only while it counts a majority of its voters. It counts
//     a Streak for the range only once it has applied an entry that it proposed, in its
//     lease's term, after learning of that streak.
//   - Before it takes a promise, it stops counting the giver for each range that the
//     promise names, in every term below the one named.
//   - A leader commits an entry that replaces the lease only when the answers of a majority
//     of the voters have come due, to questions that it put after it stood in its present term.
//
// The two majorities share a voter. The holder cannot count that voter's promises from
// before the question, which have run out, nor later ones in the same streak, which name
// the range. Nor can it count a later streak: the entry that proved it would be missing
// from the winner's log, and so cannot commit.
//
// A promise carries everything that limits it, so promises may be lost, repeated or
// reordered, and need no order with Raft's messages.
package support

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

// MaxLength is the longest that any build may promise, and what an idle node is promised. A node
// that has just started has forgotten its promises, and so supports everyone for this long.
const MaxLength = time.Second

// Counted returns for how much of a promise's length its holder relies on it. The rest is
// a margin for clocks that run at different rates. By default chrony slews a monotonic clock by
// up to a twelfth, and the holder's may be slowed while the giver's is hurried. The longest promises
// also have room for a wall clock that is stepped from one end of the allowed skew to the other.
func Counted(length time.Duration) time.Duration {
	return min(length*27/32, MaxLength-lease.Stasis)
}

// Covering returns the length of a promise that is relied on for the given time.
func Covering(counted time.Duration) time.Duration { return (counted*32 + 26) / 27 }

// Promise is what a frame's sender supports: the process of the receiver's that
// the frame echoes.
type Promise struct {
	// Streak is when the streak began, on the sender's clock, or zero for no promise.
	Streak clock.Mono
	// Heartbeat is when the receiver sent the heartbeat, on its own clocks.
	Heartbeat clock.Time
	// Length is how long after that heartbeat's arrival the promise runs.
	Length time.Duration
	// Names lists the ranges that the promise does not cover, leaving out those that the
	// receiver has given a Receipt for. Serial rises with each name that is added.
	Names  []Name
	Serial uint64
}

// Name excepts a range from a promise, for a holder whose term is below Term.
type Name struct {
	Range ranges.ID
	Term  uint64
}

// Receipt says that a holder has acted on the names in the promise with this Streak and Serial.
type Receipt struct {
	Streak clock.Mono
	Serial uint64
}

// Epoch counts the streaks that a process has learned of, from all its peers.
type Epoch uint64

// Streak is one peer's run of promises to this process. Counts is safe from any
// goroutine.
type Streak struct {
	// Epoch orders learning of the streak against proposing an entry.
	Epoch Epoch

	giver ranges.ProcessID
	began clock.Mono
	// noted is the greatest Serial of the promises that have been taken.
	noted uint64
	best  atomic.Pointer[bestPromises]
}

// bestPromises are the two that are worth keeping. They differ when a short promise has
// followed a long one.
type bestPromises struct {
	newest, longest span
}

// span is the time for which one promise is relied on.
type span struct {
	from  clock.Mono
	until clock.Time
	// margin is the part of the promise that is not relied on.
	margin time.Duration
}

// covers judges one promise alone. A stamp says nothing of a heartbeat from before its
// sample, so one promise's start must never be joined to another's end.
func (p span) covers(now clock.Time, by stamp.Stamp) bool {
	// If the two clocks have drifted apart by the margin, one has stopped or been stepped, and
	// the other may have been too.
	steady := (p.until.Wall.Sub(now.Wall) - p.until.Mono.Sub(now.Mono)).Abs() <= p.margin
	return steady && p.from > by.Sampled && by.Later(now).Before(p.until)
}

// Counts reports whether the peer is sure to be giving support still, both at now by this
// machine's clocks and at the instant of the stamp. With the zero Stamp it trusts this
// machine's clocks alone. s may be nil.
func (s *Streak) Counts(now clock.Time, by stamp.Stamp) bool {
	if s == nil {
		return false
	}
	best := s.best.Load()
	return best.newest.covers(now, by) || best.longest.covers(now, by)
}

// Giver returns the process that makes the streak's promises.
func (s *Streak) Giver() ranges.ProcessID { return s.giver }

func (s *Streak) has(giver ranges.ProcessID, p *Promise) bool {
	return s != nil && s.giver == giver && s.began == p.Streak
}

// Unnoted returns the names that the caller must act on before it takes p. s may be nil.
func (s *Streak) Unnoted(giver ranges.ProcessID, p *Promise) []Name {
	if s.has(giver, p) && p.Serial <= s.noted {
		return nil
	}
	return p.Names
}

// Extend takes p if it belongs to s and has no name that is new, and reports whether it did.
// s may be nil.
func (s *Streak) Extend(giver ranges.ProcessID, p *Promise) bool {
	routine := s.has(giver, p) && p.Serial <= s.noted
	if routine {
		s.Take(giver, p, nil)
	}
	return routine
}

// Take returns the streak that p belongs to, which is s unless the peer's process
// giver has begun another. It then raises latest. s may be nil.
func (s *Streak) Take(giver ranges.ProcessID, p *Promise, latest *Epoch) *Streak {
	if p.Streak == 0 || s != nil && s.giver == giver && p.Streak < s.began {
		return s
	}
	taken := span{from: p.Heartbeat.Mono, until: p.Heartbeat.Add(Counted(p.Length)), margin: p.Length - Counted(p.Length)}
	best := bestPromises{taken, taken}
	if s.has(giver, p) {
		best = *s.best.Load()
	} else {
		*latest++
		s = &Streak{Epoch: *latest, giver: giver, began: p.Streak}
	}
	if taken.from > best.newest.from {
		best.newest = taken
	}
	if taken.until.Mono > best.longest.until.Mono {
		best.longest = taken
	}
	if was := s.best.Load(); was == nil || *was != best {
		s.best.Store(new(best))
	}
	s.noted = max(s.noted, p.Serial)
	return s
}

// Receipt returns what to tell the peer's process giver. s may be nil.
func (s *Streak) Receipt(giver ranges.ProcessID) Receipt {
	if s == nil || s.giver != giver || s.noted == 0 {
		return Receipt{}
	}
	return Receipt{s.began, s.noted}
}
