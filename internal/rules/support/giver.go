package support

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// MaxNames bounds a promise to about 5 KB. A name stays only for the round trip that its
// receipt takes, so a holder that reaches the limit is losing ranges wholesale. Its streak
// is then ended, which excepts every range until the holder has renewed its lease.
const MaxNames = 1024

// Giver supports one peer. One goroutine at a time extends it or answers from it, so an
// answer is never undone by a heartbeat that was already on its way.
type Giver struct {
	process ranges.ProcessID
	// promise is the latest. Its Streak is zero once the streak has been ended.
	promise Promise
	// open has the question behind each of the promise's names, in the same order.
	open []openQuestion
	// began is when the latest streak began.
	began clock.Mono
	// until is when the last of the promises to process runs out, and formerUntil
	// covers all those from before the last change of process.
	until, formerUntil clock.Mono
	// theirUntil is until on the clock of process, which counts each promise from when it sent the heartbeat.
	theirUntil clock.Mono
}

type openQuestion struct {
	Question
	serial uint64
}

// Heartbeat promises length to process, on the strength of a heartbeat that was sent and
// that arrived at the given times. It reports whether that made a new promise. Any change
// of process ends the streak, even one back to a process that has had promises before.
func (g *Giver) Heartbeat(process ranges.ProcessID, sent clock.Time, arrived, now clock.Mono, length time.Duration) bool {
	if length > MaxLength {
		panic(fmt.Sprintf("a promise of %v would outlast the %v that a restarted node waits", length, MaxLength))
	}
	if process != g.process {
		*g = Giver{process: process, began: g.began, formerUntil: max(g.formerUntil, g.until)}
	}
	if arrived.Add(length) <= now || sent.Mono <= g.promise.Heartbeat.Mono {
		return false
	}
	if g.promise.Streak == 0 {
		g.began = max(now, g.began+1)
		g.promise.Streak = g.began
	}
	// A short promise does not end a longer one that was given before it.
	g.promise.Heartbeat, g.promise.Length, g.until = sent, length, max(g.until, arrived.Add(length))
	g.theirUntil = max(g.theirUntil, sent.Mono.Add(length))
	return true
}

// Date returns that of the promises so far to process. It is zero while any may run that the Giver has forgotten.
func (g *Giver) Date(process ranges.ProcessID, now clock.Mono) Date {
	if process != g.process || now < g.formerUntil {
		return Date{}
	}
	last := g.promise.Heartbeat.Mono
	return Date{Heartbeat: last, Length: g.theirUntil.Sub(last)}
}

// lapsed reports whether every promise has run out. That alone does not end the streak: until somebody has been
// told so, it is as if the promises in between had been lost. A new streak costs the peer an entry
// in each of its ranges, and a peer that was only short of CPU would be late again for that work.
func (g *Giver) lapsed(now clock.Mono) bool { return now >= g.until }

// endStreak also drops the names. They are not needed in a later streak, which no holder
// that has been replaced can prove.
func (g *Giver) endStreak() { g.promise, g.open = Promise{Heartbeat: g.promise.Heartbeat}, nil }

// Promise returns what to tell the peer's process at now. Its names are good until the
// Giver is next used.
func (g *Giver) Promise(process ranges.ProcessID, now clock.Mono) Promise {
	if process != g.process || g.promise.Streak == 0 || g.lapsed(now) {
		return Promise{}
	}
	return g.promise
}

// Ask excepts q's range from every later promise to its subject, and returns when the
// earlier ones will all have run out. named reports that the peer has a new name to hear.
func (g *Giver) Ask(q Question, now clock.Mono) (until clock.Mono, named bool) {
	if q.About.Process != g.process {
		return g.formerUntil, false
	}
	until = max(g.until, g.formerUntil)
	if g.promise.Streak == 0 || g.lapsed(now) {
		g.endStreak()
		return until, false
	}
	name := Name{q.Range, q.Term}
	if i := slices.IndexFunc(g.promise.Names, func(n Name) bool { return n.Range == q.Range }); i >= 0 {
		if g.open[i].Question == q {
			return until, false
		}
		// A late question from an earlier term must not narrow the name.
		name.Term = max(name.Term, g.promise.Names[i].Term)
		g.promise.Names, g.open = slices.Delete(g.promise.Names, i, i+1), slices.Delete(g.open, i, i+1)
	}
	if len(g.open) == MaxNames {
		g.endStreak()
		return until, false
	}
	g.promise.Serial++
	g.promise.Names, g.open = append(g.promise.Names, name), append(g.open, openQuestion{q, g.promise.Serial})
	return until, true
}

// Settle drops the names that a receipt from process covers, and returns their questions.
// The peer counts none of this node's promises for those ranges, so their answers are due.
func (g *Giver) Settle(process ranges.ProcessID, r Receipt) (due []Question) {
	if process != g.process || r.Streak != g.promise.Streak {
		return nil
	}
	for _, q := range g.open {
		if q.serial <= r.Serial {
			due = append(due, q.Question)
		}
	}
	g.promise.Names, g.open = g.promise.Names[len(due):], g.open[len(due):]
	return due
}

// Idle reports whether the Giver supports no process, and so may be forgotten.
func (g *Giver) Idle(now clock.Mono) bool { return now >= max(g.until, g.formerUntil) }
