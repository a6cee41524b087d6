package keeper

import (
	"cmp"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Urgency places a decision among those that are due at once.
type Urgency struct {
	System bool
	Action Action
	// Lapses is when the lease to be renewed runs out.
	Lapses clock.Mono
	// Rank is as in Decision.
	Rank int
	// Awaited is Range.HasCallers.
	Awaited bool
	Load    int
}

// Compare puts system ranges first. Then come renewals, those about to lapse
// first; then missing leases, those that are this node's to take first, then those
// with callers and then the busiest; then moves.
func (u Urgency) Compare(other Urgency) int {
	switch {
	case u.System != other.System:
		return compareBool(other.System, u.System)
	case u.Action != other.Action:
		return cmp.Compare(u.Action, other.Action)
	case u.Lapses != other.Lapses:
		return cmp.Compare(u.Lapses, other.Lapses)
	case u.Rank != other.Rank:
		return cmp.Compare(u.Rank, other.Rank)
	case u.Awaited != other.Awaited:
		return compareBool(other.Awaited, u.Awaited)
	default:
		return cmp.Compare(other.Load, u.Load)
	}
}

// Budget limits how many moves the keeper starts at once. The caller queues what it refuses.
type Budget struct {
	Moves, Balances int
}

// Refill starts a tick for a node that holds the given number of leases.
func (b *Budget) Refill(leases int) {
	// 1,333 leases leave a draining node within three seconds.
	b.Moves = 48 + leases/100
	// Several nodes may balance towards one, by counts that are a few ticks old.
	b.Balances = 1 + leases/150
}

// Allows reports whether d may be carried out now. System ranges never wait.
func (b *Budget) Allows(d Decision, system bool) bool {
	left := b.account(d, system)
	return left == nil || *left > 0
}

// Spend is Allows, and also counts d as carried out.
func (b *Budget) Spend(d Decision, system bool) bool {
	allowed := b.Allows(d, system)
	if left := b.account(d, system); left != nil {
		*left--
	}
	return allowed
}

// account returns the allowance that d draws on, or nil.
func (b *Budget) account(d Decision, system bool) *int {
	switch {
	case system:
		return nil
	case d.Action == Move && d.Reason == Balancing:
		return &b.Balances
	case d.Action == Move:
		return &b.Moves
	default:
		return nil
	}
}
