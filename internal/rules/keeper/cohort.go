package keeper

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Cohort is what some of a node's ranges have in common.
type Cohort struct {
	// Desc has only their key space and their members, and Self is the member on this node.
	Desc      *ranges.Descriptor
	Self      ranges.Replica
	Preferred []string
}

// Verdict is one decision for all the leases that a node holds in a cohort. It is for user ranges whose
// holders are sound and whose members are all proved, while no disk is slow.
type Verdict struct {
	// renews means that a lease which is due is renewed at once.
	renews bool
	// stay is the decision for one that has no load and is not due. Its Reason is empty if that may have to move.
	stay Decision
	// anyLoad means that no load would make a lease move either.
	anyLoad bool
}

// DecideCohort applies Decide's rules to the lease that is the likeliest to move: it has been held for
// long, and all its followers have caught up. If no replica wants that one, the rest stay too.
func DecideCohort(c *Cohort, nodes Nodes, now clock.Mono) Verdict {
	r := &Range{
		Desc: c.Desc, Self: c.Self, Preferred: c.Preferred, Leader: c.Self, Phase: Holding,
		RenewAt: now, Lapses: now, AcquiredAt: now.Add(-settle), CaughtUp: func(ranges.ReplicaID) bool { return true },
	}
	if lead(r, nodes, now).Action != Renew {
		return Verdict{}
	}
	self := nodes(c.Self.Node)
	v := Verdict{renews: true, anyLoad: self.Work.Utilization(0) <= Busy}
	if d := place(r, nodes, now); d.Action == Wait && !self.Slow && d.Reason != TargetLagging {
		v.stay = d
	}
	return v
}

// Held is what one of a cohort's leases has of its own. The fields are those of Range.
type Held struct {
	RenewAt, Lapses, AcquiredAt clock.Mono
	Load                        int
	Busy                        bool
	Detour                      Detour
}

// For returns what Decide would for one lease, or reports false if Decide must be asked. Decide has a
// renewal followed by a look at where the lease belongs. If it stays, For gives that look's Reason and Next.
func (v *Verdict) For(h *Held, now clock.Mono) (Decision, bool) {
	stays := v.stay.Reason != "" && (h.Load == 0 || v.anyLoad) && !h.Busy && !h.Detour.known(now) &&
		(v.stay.Reason == AtHome || now >= h.AcquiredAt.Add(dwell))
	switch due := now >= h.RenewAt; {
	case !v.renews || now >= h.Lapses:
		return Decision{}, false
	case due && stays:
		return Decision{Action: Renew, Reason: v.stay.Reason, Next: OnTick(min(v.stay.Next, now.Add(userTiming.Renew)))}, true
	case due:
		return Decision{Action: Renew, Reason: Renewing, Next: OnTick(now + 1)}, true
	default:
		return wait(v.stay.Reason, OnTick(min(v.stay.Next, h.RenewAt))), stays
	}
}

// Agrees reports whether a decision from For is the one that it promises for the range.
func Agrees(shared Decision, r *Range, nodes Nodes, now clock.Mono) bool {
	own := Decide(r, nodes, now)
	if own.Action != Renew || shared.Reason == Renewing {
		return own == shared
	}
	renewed := *r
	renewed.RenewAt = now.Add(userTiming.Renew)
	return shared.Action == Renew && Decide(&renewed, nodes, now) == wait(shared.Reason, shared.Next)
}

// FollowsUntil returns a time before which Decide only has a follower wait, if its leader stays healthy.
// promised is as in Range.
func FollowsUntil(desc *ranges.Descriptor, promised clock.Mono) clock.Mono {
	return OnTick(promised.Add(TimingOf(desc).Grace))
}
