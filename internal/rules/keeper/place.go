package keeper

import (
	"cmp"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// placeEvery is how often a busy holder, which never needs a renewal of its
	// own, reconsiders where its lease belongs.
	placeEvery = 5 * time.Second
	// minLoadGap is the least difference in requests a second that is worth a move.
	minLoadGap = 500
	// hotLoad is the least requests a second at which a node sheds even its lightest ranges.
	hotLoad = 4000
	// dwell lets the requests that waited for a new lease be served before it goes
	// home or leaves. Otherwise they would wait for a split or a failover, and then for the move.
	dwell = 200 * time.Millisecond
	// settle is how long a lease stays put before it may move for balance alone.
	settle = 5 * time.Second
)

// place decides whether a held lease should move.
func place(r *Range, nodes Nodes, now clock.Mono) Decision {
	self, here := nodes(r.Self.Node), Preference(r.Preferred, r.Self.Region)
	stay := wait(AtHome, now.Add(placeEvery))
	if here > 0 {
		stay.Reason = NoFitTarget
		if served := r.AcquiredAt.Add(dwell); now < served {
			return wait(GoingHome, served)
		}
	}
	if r.Busy {
		return wait(Committing, now.Add(health.Beat))
	}
	leaving := r.leaving(self) || r.Self.Role == api.Role_ROLE_OUTGOING
	if leaving {
		stay.Reason = LastResort
		if served := r.AcquiredAt.Add(dwell); now < served {
			return wait(Leaving, served)
		}
	}

	var best Decision
	for _, member := range r.Desc.Replicas {
		node := nodes(member.Node)
		if member.ID == r.Self.ID || !MayHold(member) || node.Condition != health.Fit {
			continue
		}
		var reason Reason
		switch there := Preference(r.Preferred, member.Region); {
		case leaving:
			reason = Leaving
		case there < here:
			reason = GoingHome
		case there == here && !r.Desc.System() && now >= r.AcquiredAt.Add(settle) && evensOut(self.Work, node.Work, r.Load):
			reason = Balancing
		default:
			continue
		}
		switch {
		case !r.CaughtUp(member.ID):
			// A lease sent there would be dead until the replica caught up.
			stay = wait(TargetLagging, now.Add(retryEvery))
		case best.Action == Wait || compareTargets(r, nodes, member, best.Target) < 0:
			best = Decision{Action: Move, Reason: reason, Target: member, Next: now}
		}
	}
	if best.Action == Wait {
		return stay
	}
	return best
}

// MayHold reports whether a lease may be sent to the replica.
func MayHold(member ranges.Replica) bool {
	return member.Role == api.Role_ROLE_VOTER || member.Role == api.Role_ROLE_INCOMING
}

func compareTargets(r *Range, nodes Nodes, a, b ranges.Replica) int {
	return cmp.Or(
		cmp.Compare(Preference(r.Preferred, a.Region), Preference(r.Preferred, b.Region)),
		cmp.Compare(nodes(a.Node).Work.Leases, nodes(b.Node).Work.Leases),
	)
}

// evensOut reports whether moving a range with the given load makes two nodes
// more alike. A move never overshoots, and never makes the case for its own
// reversal, so leases do not bounce.
func evensOut(from, to health.Work, load int) bool {
	loadGap := from.Load - to.Load
	tolerated := max(minLoadGap, (from.Load+to.Load)/4)
	if loadGap > tolerated && load >= loadGap/50 && load <= loadGap/2 {
		return true
	}
	// A hot node with twice the load of the other, as a hot key group's holder has, sheds
	// its light ranges too. Together they are all the load that it can be rid of.
	if from.Load >= hotLoad && from.Load > 2*to.Load && load > 0 && load <= loadGap/2 {
		return true
	}
	if from.Leases-to.Leases <= max(3, from.Leases/20) {
		return false
	}
	// For count, a range may move if that evens the load too, or if it is too quiet ever to be
	// moved back for load. Only an idle one is that quiet on a hot node, and it may not stay idle.
	if to.Load+load >= hotLoad {
		return load <= loadGap/2 || load == 0 && -loadGap <= tolerated
	}
	return load <= loadGap/2 || load <= tolerated/100
}
