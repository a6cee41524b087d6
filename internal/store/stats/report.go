package stats

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// Report is what one replica knows of its range. Taking it changes nothing.
type Report struct {
	Desc *ranges.Descriptor
	// Lease is the last that the replica applied, which on a follower may be one
	// renewal old. Holder is its node, or zero if it is released.
	Lease  lease.Lease
	Holder ranges.NodeID
	// Leader is zero if none is known. LeaderFor is how long that has been so.
	Leader    ranges.NodeID
	LeaderFor time.Duration
	Term      uint64
	Applied   uint64
	// Serving means that this node would answer at this instant, and Preferred
	// that this node is in the range's first preferred region, or that it has none.
	Serving, Preferred bool
	// Damaged means that the replica waits to be refilled.
	Damaged bool
	// Unproved means that its node has rebooted, and that the range has not yet named the new incarnation.
	Unproved bool
	// Reason explains the keeper's latest decision.
	Reason keeper.Reason
	// Load is in requests a second. A follower sees only writes.
	Load int
	// Size is the bytes of its keys and values, and only a guess while Unmeasured is set.
	Size       int64
	Unmeasured bool
	// Lost has the keys that the range has lost.
	Lost *keys.Set
	// Followers is set on a leader.
	Followers []FollowerReport
	// History is set only in the report on a single range.
	History []LeaseChange
}

// FollowerReport is a leader's view of another replica.
type FollowerReport struct {
	Replica ranges.Replica
	// Lag is how many of the leader's entries it is not known to have.
	Lag uint64
	// Healthy means that its node's heartbeats are heard, and CaughtUp that it is
	// also proved, and keeping up with the log.
	Healthy, CaughtUp bool
	// NeedsSnapshot includes one that is queued or on its way.
	NeedsSnapshot bool
	// Refused means that it is a learner which its node will never take under this replica ID.
	Refused bool
}

// Page chooses up to Limit of a space's replicas: the first that start at or after
// From, and that Keep accepts. Keep runs on the loop.
type Page struct {
	Space api.Space
	From  []byte
	Limit int
	Keep  func(*ranges.Descriptor) bool
}

// Held is a lease that this node serves.
type Held struct {
	// Desc says which keys are served, and must not be taken for the range's descriptor.
	// While a split is in the log it is the left half, which may never commit.
	Desc     *ranges.Descriptor
	Sequence lease.Sequence
	// Preferred is as in Report.
	Preferred bool
	// LostKeys means that some of the keys are marked as lost.
	LostKeys bool
}

// LeaseCounts sums up leases. Preferred counts user ranges.
type LeaseCounts struct{ User, System, Preferred int }

// CountLeases counts what Leases returned.
func CountLeases(held []Held) (sum LeaseCounts) {
	for _, h := range held {
		if h.Desc.System() {
			sum.System++
			continue
		}
		sum.User++
		if h.Preferred {
			sum.Preferred++
		}
	}
	return sum
}

// LeaseChange is an acquisition or a release. Renewals are only counted, or they
// would push these out.
type LeaseChange struct {
	// At is when this replica applied it.
	At       clock.Wall
	Sequence lease.Sequence
	Holder   ranges.NodeID
	Released bool
	// Target is the node that a released lease was meant for.
	Target ranges.NodeID
	// Cause is known only on the node that made the change.
	Cause string
}

// Leftovers is what a node keeps for ranges of which it has no replica, or may be owed one.
type Leftovers struct {
	// Spans is by key space.
	Spans [2][]keys.Span
	// Logs names the ranges that have a log here. Which keys those have may be unknown.
	Logs []ranges.ID
}
