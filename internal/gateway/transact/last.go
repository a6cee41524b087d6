package transact

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// A leg that is asked only once all the others have voted yes commits as it votes. It takes one entry and not two, and
// is never open. If there is just one other leg, that is then the last to commit, and needs no forgetting. The price is
// that the transfer takes three commits in a row, so the driver asks a leg last only where that pays: see journal/the-last-leg.md.
const (
	// busyVotes are awaited from an account that takes about a hundred transfers a second from this node alone.
	busyVotes = 4
	// busyCalls are under way for a batch, or at about 900 transfers a second, which cost the cluster up to a core.
	busyCalls = 64
	// none stands for no part.
	none = -1
)

// lastLeg returns the part of a transfer that is to be asked last, or none. The caller holds mu.
func (d *Driver) lastLeg(parts []part) int {
	busiest, most := none, busyVotes-1
	far, abroad, final := none, 0, none
	for i := range parts {
		if parts[i].abroad {
			far, abroad = i, abroad+1
		}
		if !parts[i].leg {
			continue
		}
		final = i
		if votes := d.intake.awaited(parts[i].group); votes > most {
			busiest, most = i, votes
		}
	}
	switch {
	case len(parts) == 1:
		return none
	case busiest != none:
		return busiest
	case abroad == 1 && parts[far].leg:
		return far // One distant commit and two near ones take no longer than two distant ones.
	case len(d.running) >= busyCalls:
		return final
	}
	return none
}

// othersHave reports whether all the parts but one have last answered with the given standing.
func (r *run) othersHave(but int, standing api.Standing) bool {
	for i := range r.parts {
		if i != but && r.parts[i].standing() != standing {
			return false
		}
	}
	return true
}

// commitsLast reports whether a leg can be forgotten as it commits. Its entry is above the commit time,
// and must be above all the other resolutions too.
func (r *run) commitsLast(leg int) bool {
	return r.ofLegs && r.othersHave(leg, txn.Committed) && r.latest() <= int64(r.poll.CommitTime())
}
