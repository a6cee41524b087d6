// Package lease holds the rules of range leases as pure functions: does this
// change apply, may I serve, may I take it.
//
// A Lease is replicated, and its changes never read a clock, so every replica
// decides them alike. Lapses and ServeUntil are one process's private view of time.
package lease

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Sequence numbers a range's tenures. Each acquisition raises it by one.
type Sequence uint64

// Holder is one replica during one start of its node.
type Holder struct {
	Replica ranges.ReplicaID
	Process ranges.ProcessID
}

// Period is how long an acquisition or extension lasts.
type Period struct {
	// Expires is the proposer's wall clock when it proposed, plus Length.
	Expires clock.Wall
	// Length lets a follower time the lease without trusting anyone's wall clock.
	Length time.Duration
}

// Lease is the right to serve a range. The zero Lease is nobody's.
type Lease struct {
	Holder Holder
	// Term is the Raft term of the acquisition. The lease is served and
	// extended in no other.
	Term     uint64
	Sequence Sequence
	Period
	// Released means that the holder has stopped serving under Sequence for good.
	Released bool
	// Target is the replica that a released lease was meant for, if any.
	Target ranges.ReplicaID
}

// Held reports whether the holder may still be serving.
func (l Lease) Held() bool { return l.Holder.Replica != 0 && !l.Released }

// Covers reports whether a command proposed under seq, and logged in term,
// applies. Without it, a write from a deposed holder could land behind the back
// of a successor that has already answered reads.
func (l Lease) Covers(seq Sequence, term uint64) bool {
	return l.Held() && l.Sequence == seq && l.Term == term
}

// Acquire replaces l, if l is still exactly the lease that the proposer saw. The
// sequence alone would not do: an extension keeps it, and the proposer has not
// waited that extension out.
func (l Lease) Acquire(seen Lease, by Holder, term uint64, period Period) (next Lease, ok bool) {
	if l != seen {
		return l, false
	}
	return Lease{Holder: by, Term: term, Sequence: l.Sequence + 1, Period: period}, true
}

// Extend lengthens a lease that Covers the extension. Neither the expiration nor
// the length ever falls, so a reader of the latest lease waits long enough for
// every earlier one.
func (l Lease) Extend(period Period) Lease {
	l.Period = Period{Expires: max(l.Expires, period.Expires), Length: max(l.Length, period.Length)}
	return l
}

// Release ends a lease that Covers the release.
func (l Lease) Release(target ranges.ReplicaID) Lease {
	l.Released, l.Target = true, target
	return l
}

// Lapses returns when a follower takes l to have run out, given when it appended the
// tenure's latest entry, got its snapshot or started. That is a reason to campaign, and
// never to acquire: a holder whose clocks have been stopped may not have seen the time pass.
func (l Lease) Lapses(seenAt clock.Mono) clock.Mono {
	if !l.Held() {
		return seenAt
	}
	return seenAt.Add(l.Length)
}

// Stasis is how long before the end of its lease a holder stops serving. It
// covers 250 ms of skew from true time on each of two nodes, and any difference
// in the rates of their monotonic clocks.
const Stasis = 500 * time.Millisecond

// ServeUntil returns when a holder must stop serving on the strength of an entry
// that it proposed after reading the time proposed. It stops when either clock
// gets there: a paused virtual machine can stop the monotonic one, and skew can
// step the wall clock back.
func ServeUntil(proposed clock.Time, length time.Duration) clock.Time {
	return proposed.Add(length - Stasis)
}
