// Package vouch ends a dead holder's lease early, at a cost for each peer and not
// for each range.
//
// A node vouches for a peer's process for a Period after each of its heartbeats.
// An unbroken run of vouching is a streak. Two rules are the caller's:
//
//   - A holder serves a range only while it counts a majority of its voters. It
//     counts a Streak for the range only once it has applied an entry that it
//     proposed, in its lease's term, after learning of that streak.
//   - A new leader may replace the lease once a majority of the voters have each,
//     at some moment after it won its election, not vouched for the holder.
//
// The old holder can commit nothing that it proposes after that election, so every
// streak that it counts began before it. The two majorities share a node, whose
// streak had ended when it answered, and the holder stopped counting it sooner still.
package vouch

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// Period is most of the wait after a holder fails. A holder counts a heartbeat for
// this less lease.Stasis, and must hear within that time that the next has arrived.
const Period = time.Second

// Promise is what a frame's sender vouches for: the process of the receiver's that
// the frame echoes.
type Promise struct {
	// Streak is when the streak began, on the sender's clock, or zero for none.
	Streak clock.Mono
	// Heartbeat is when the receiver sent the latest heartbeat, on its own clocks.
	Heartbeat clock.Time
}

// Giver vouches for one peer. One goroutine extends it and answers from it, so an
// answer is never undone by a heartbeat that was already on its way.
type Giver struct {
	process ranges.ProcessID
	promise Promise
	until   clock.Mono
	// formerUntil covers the peer's earlier processes.
	formerUntil clock.Mono
}

// Heartbeat vouches for process on the strength of a heartbeat that was sent and
// that arrived at the given times. Processes must not go back.
func (g *Giver) Heartbeat(process ranges.ProcessID, sent clock.Time, arrived, now clock.Mono) {
	if process != g.process {
		*g = Giver{process: process, formerUntil: max(g.formerUntil, g.until)}
	}
	until := arrived.Add(Period)
	if until <= max(g.until, now) {
		return
	}
	if now >= g.until {
		g.promise.Streak = now
	}
	g.promise.Heartbeat, g.until = sent, until
}

// Promise returns what to tell the peer's process.
func (g *Giver) Promise(process ranges.ProcessID) Promise {
	if process != g.process {
		return Promise{}
	}
	return g.promise
}

// Until returns when the vouching for process ends, unless a heartbeat comes first.
func (g *Giver) Until(process ranges.ProcessID) clock.Mono {
	if process == g.process {
		return g.until
	}
	return g.formerUntil
}

// Idle reports whether the Giver vouches for no process, and so may be forgotten.
func (g *Giver) Idle(now clock.Mono) bool { return now >= max(g.until, g.formerUntil) }

// Epoch counts the streaks that a process has learned of, from all its peers.
type Epoch uint64

// Streak is one peer's unbroken vouching for this process. Counts is safe from any
// goroutine.
type Streak struct {
	// Epoch orders learning of the streak against proposing an entry.
	Epoch Epoch

	giver ranges.ProcessID
	began clock.Mono
	// Each bound is right by itself, so the two need not change together.
	wall, mono atomic.Int64
}

// Counts reports whether the peer is sure to be vouching still. s may be nil.
func (s *Streak) Counts(now clock.Time) bool {
	return s != nil && now.Before(clock.Time{Wall: clock.Wall(s.wall.Load()), Mono: clock.Mono(s.mono.Load())})
}

// Take returns the streak that p belongs to, which is s unless the peer's process
// giver has begun another. It then raises latest. s may be nil.
func (s *Streak) Take(giver ranges.ProcessID, p Promise, latest *Epoch) *Streak {
	if p.Streak == 0 {
		return s
	}
	if s == nil || s.giver != giver || s.began != p.Streak {
		*latest++
		s = &Streak{Epoch: *latest, giver: giver, began: p.Streak}
	}
	until := lease.ServeUntil(p.Heartbeat, Period)
	s.wall.Store(int64(until.Wall))
	s.mono.Store(int64(until.Mono))
	return s
}
