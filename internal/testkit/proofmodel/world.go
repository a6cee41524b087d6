// Package proofmodel searches every state of one Raft group whose disks can go back in time.
// Package proof decides who counts and what makes a quorum. No committed entry may be
// replaced, and no two logs may differ at one index and term.
//
// A disk goes back to any prefix of its log, and forgets its term and vote. That always costs
// its incarnation. An answer still counts after its sender has forgotten it. A change of
// voters takes effect when it is applied. States are compared by their 64-bit hashes.
//
// Leases, splits, snapshots, recovery epochs and an operator's false word are left to package sim.
package proofmodel

import "math/bits"

const (
	// The first five processes are the voters. The last is a newcomer, or a copy of the first.
	processes = 6
	extra     = processes - 1
	maxLog    = 4
	maxTerm   = 4

	oldVoters set = 0b011111
	newVoters set = 0b111110
)

// A set has one bit for each process.
type set uint8

func only(i int) set         { return 1 << i }
func (s set) has(i int) bool { return s&only(i) != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

// A stage says how far the newcomer has got in replacing the first voter.
type stage uint8

const (
	before stage = iota
	joint
	after
)

// Every entry stands for a write, and may do more besides.
type entry struct {
	term uint8
	// author tells apart two leaders of one term. No process reads it.
	author uint8
	// enters is the stage that the entry starts, if any.
	enters stage
	// names has the processes whose present incarnations the entry carries.
	names set
}

type log struct {
	length  uint8
	entries [maxLog]entry
}

func (l log) prefix(n uint8) log {
	clear(l.entries[n:])
	l.length = n
	return l
}

func (l *log) shared(other log) (n uint8) {
	for n < min(l.length, other.length) && l.entries[n] == other.entries[n] {
		n++
	}
	return n
}

// extend makes l the longer of two logs, and reports false if neither is a prefix of the other.
func (l *log) extend(other log) bool {
	n := l.shared(other)
	if n == l.length {
		*l = other
	}
	return *l == other || n == other.length
}

func (l *log) lastTerm() uint8 {
	if l.length == 0 {
		return 1
	}
	return l.entries[l.length-1].term
}

func (l *log) behind(other log) bool {
	return l.lastTerm() < other.lastTerm() || l.lastTerm() == other.lastTerm() && l.length < other.length
}

func (l log) stage() (s stage) {
	for _, e := range l.entries {
		s = max(s, e.enters)
	}
	return s
}

// surelyApplied follows go.etcd.io/raft, in which a change takes effect when it is applied,
// and the next is proposed only after that.
func (l log) surelyApplied() stage { return max(l.stage(), 1) - 1 }

func (l log) names() (s set) {
	for _, e := range l.entries {
		s |= e.names
	}
	return s
}

// A tally has those who have answered, and those among them who were proved when they did.
// An answer stays in it after its sender has forgotten it.
type tally struct{ all, proved set }

func (t *tally) add(i int, proved bool) {
	if t.all |= only(i); proved {
		t.proved |= only(i)
	}
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type disk struct {
	term uint8
	vote set
	log  log
	// sawCopy means that it has witnessed the first voter's copy, and so refuses the original.
	sawCopy bool
}

type process struct {
	disk
	// applied matters only to a candidate or a leader. It starts as low as the log allows.
	applied stage
	role    role
	votes   tally
	acks    [maxLog]tally
}

func (p *process) follow(term uint8) {
	if term > p.term {
		p.term, p.vote = term, 0
	}
	*p = process{disk: p.disk}
}

type world struct {
	p       [processes]process
	running set
	// rebooted has the processes that are not in their first incarnation.
	rebooted set
	// confirmed has those whose present incarnations count on an operator's word.
	confirmed set

	// The rest is for the checker.
	committed            log
	wins                 [maxTerm + 1]uint8
	campaigns, entries   uint8
	rollbacks, powerCuts uint8
	confirms, supplies   uint8
	lost                 bool
}

// healthy has five proved voters in term 1, and no leader.
func healthy() (w world) {
	for i := range w.p {
		w.p[i] = process{disk: disk{term: 1}}
	}
	w.running = oldVoters
	return w
}

// mismatched reports whether two logs differ at one index and term, which Raft would never notice.
func (w *world) mismatched() bool {
	for i := range w.p {
		for j := range i {
			a, b := &w.p[i].log, &w.p[j].log
			for k := range min(a.length, b.length) {
				if a.entries[k].term == b.entries[k].term && a.entries[k] != b.entries[k] {
					return true
				}
			}
		}
	}
	return false
}

// leadersAgree reports whether all that is committed, or still could be, lies on one log.
// With no further entry, nothing can then go wrong.
func (w *world) leadersAgree() bool {
	longest := w.committed
	for i := range w.p {
		if p := &w.p[i]; p.role == leader && !longest.extend(p.log) {
			return false
		}
	}
	return true
}

// unopposed reports whether nobody stands or leads, but the author of the last committed entry.
// With no further campaign, nothing can then go wrong.
func (w *world) unopposed() bool {
	for i := range w.p {
		p := &w.p[i]
		latest := p.role == leader && p.term == w.committed.lastTerm() && w.wins[p.term] == 1
		if p.role != follower && !latest {
			return false
		}
	}
	return true
}

// eachName visits the names of every entry.
func (w *world) eachName(visit func(*set)) {
	for i := range w.p {
		for k := range w.p[i].log.length {
			visit(&w.p[i].log.entries[k].names)
		}
	}
	for k := range w.committed.length {
		visit(&w.committed.entries[k].names)
	}
}
