package keeper

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// detourTime is how long a detour is remembered. It covers several of the longest waits between a
// suitor's campaigns, and is how long a sponsor keeps the lease for a suitor that is catching up.
const detourTime = 20 * time.Second

// Detour is a way home for a lease whose holder cannot reach the preferred region.
//
// A replica there hears no leader, and campaigns if it hears a quorum. A follower that hears
// both tells the holder of this suitor. The holder gives that follower the lease, to pass on.
type Detour struct {
	sponsor, suitor ranges.ReplicaID
	// The suitors have been campaigning from since, and last did so at.
	since, at clock.Mono
}

// Note records a campaign of the suitor's, which the sponsor has heard.
func (d *Detour) Note(sponsor, suitor ranges.ReplicaID, now clock.Mono) {
	if !d.known(now) {
		d.since = now
	}
	d.sponsor, d.suitor, d.at = sponsor, suitor, now
}

func (d *Detour) known(now clock.Mono) bool { return d.suitor != 0 && now.Sub(d.at) < detourTime }

// lasting tells a cut from a hiccup, or from a node that has just started.
func (d *Detour) lasting(now clock.Mono) bool { return d.known(now) && d.at.Sub(d.since) >= settle }

// Sponsors reports whether a follower would send the lease to a candidate, which is nearer home than the leader.
func Sponsors(r *Range, candidate ranges.Replica, nodes Nodes) bool {
	there := Preference(r.Preferred, candidate.Region)
	return MayHold(candidate) && nodes(candidate.Node).Condition == health.Fit && !lacksRoom(r, nodes, candidate) &&
		there <= Preference(r.Preferred, r.Self.Region) && there < Preference(r.Preferred, r.Leader.Region)
}

// sponsor returns the follower that a holder should give the lease to, for a suitor that it cannot reach.
func (r *Range) sponsor(nodes Nodes, now clock.Mono) (ranges.Replica, bool) {
	if !r.Detour.lasting(now) || now < r.AcquiredAt.Add(settle) || r.Detour.at < r.AcquiredAt {
		return ranges.Replica{}, false
	}
	sponsor, isMember := r.Desc.Replica(r.Detour.sponsor)
	suitor, stillWanted := r.Desc.Replica(r.Detour.suitor)
	return sponsor, isMember && stillWanted && sponsor.ID != r.Self.ID && nodes(suitor.Node).Condition == health.Silent &&
		MayHold(sponsor) && nodes(sponsor.Node).Condition == health.Fit && r.CaughtUp(sponsor.ID)
}

// keptForSuitor reports whether a sponsor must not send the lease to a region of the given preference, since that would undo the detour.
func (r *Range) keptForSuitor(preference int, nodes Nodes, now clock.Mono) bool {
	if r.Detour.sponsor != r.Self.ID || !r.Detour.lasting(now) {
		return false
	}
	suitor, isMember := r.Desc.Replica(r.Detour.suitor)
	return isMember && nodes(suitor.Node).Condition == health.Fit && preference > Preference(r.Preferred, suitor.Region)
}
