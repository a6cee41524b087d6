package allocator

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// forsakenAfter outlasts any failover.
const forsakenAfter = 10 * time.Second

// notes are what the driver remembers of one replica.
type notes struct {
	// survey is the last to have seen it.
	survey uint64
	busy   bool
	retry  [lanes]backoff
	// uncut is the size at which it had no place to split. It is not searched again
	// until it has doubled.
	uncut int64
	// hotSince is zero unless the load has been high at every survey since.
	hotSince clock.Mono
	// slightSince is zero unless it has been small and quiet at every survey since.
	slightSince clock.Mono
	seenSealed  bool
	// watchedSince and fitAt are about a learner, and zero when there is none.
	watchedSince, fitAt clock.Mono
}

// candidate is a range that waits for a place in a lane.
type candidate struct {
	report *stats.Report
	// rank orders a lane, lowest first.
	rank int
}

// forsaken reports whether a replica has seen no lease for so long that its range
// may have gone on without it. The leader is no guide: a learner never gives up on
// one, and nor does a voter that hears no majority.
func forsaken(r *stats.Report, now clock.Wall) bool {
	return now.Sub(r.Lease.Expires) >= forsakenAfter && r.LeaderFor >= forsakenAfter
}

// survey looks at every replica, and queues each for at most one job. It reports
// whether any needs something.
func (d *driver) survey(reports []stats.Report, now clock.Mono) (needy bool) {
	d.surveys++
	d.queues = [lanes][]candidate{}
	wall, blocked := d.cfg.Store.Now(), map[ranges.ID][]ranges.NodeID{}
	inPlace := settled{}
	for i := range reports {
		r := &reports[i]
		n := d.notes[r.Desc.ID]
		if n == nil {
			// Most replicas are only ever followers.
			if !r.Serving && !r.Desc.Sealed && !forsaken(r, wall) {
				continue
			}
			n = new(notes)
			d.notes[r.Desc.ID] = n
		}
		n.survey = d.surveys
		if !r.Serving || r.Load < d.cfg.Limits.SplitLoad {
			n.hotSince = 0
		} else {
			n.hotSince = cmp.Or(n.hotSince, now)
		}

		if n.slightSince = cmp.Or(n.slightSince, now); !d.cfg.Limits.slight(r) {
			n.slightSince = 0
		}
		var p plan
		if r.Serving && !n.busy {
			p = inPlace.plan(r, d.cluster, &d.flow)
		}
		if len(p.move.InTheWay) > 0 {
			blocked[r.Desc.ID] = p.move.InTheWay
		}
		needy = needy || n.busy || p.action != rest || r.Desc.Sealed || n.hurries(r)
		if l, rank, ok := d.choose(r, n, p, wall, now); ok && !n.busy {
			d.queues[l] = append(d.queues[l], candidate{r, rank})
		}
	}
	d.publish(blocked)
	for id, n := range d.notes {
		if n.survey != d.surveys && !n.busy {
			delete(d.notes, id)
		}
	}
	for _, queue := range d.queues {
		slices.SortFunc(queue, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(scatter(a.report.Desc.ID), scatter(b.report.Desc.ID)))
		})
	}
	return needy
}

// scatter spreads a new node's replicas over the key space. In key order it would
// get one region's ranges alone, and no leases or too many.
func scatter(id ranges.ID) uint64 { return uint64(id) * 0x9e3779b97f4a7c15 }

// choose returns the lane of the most pressing thing that a replica needs and is not
// backing off from. Repairs come before splits, and splits before other moves, which
// then have less to copy.
func (d *driver) choose(r *stats.Report, n *notes, p plan, wall clock.Wall, now clock.Mono) (_ lane, rank int, ok bool) {
	open := func(l lane) bool { return now >= n.retry[l].until }
	if r.Desc.Sealed {
		// A follower leaves that to its leader until the next survey.
		tries := n.seenSealed || r.Leader == d.cfg.Node || r.Leader == 0
		n.seenSealed = true
		return finishing, 0, tries && open(finishing)
	}
	if !r.Serving {
		return sweeping, 0, forsaken(r, wall) && open(sweeping)
	}
	moves := arranging
	switch repair := midMove(r.Desc) || p.move.Reason == placement.Missing || p.move.Reason == placement.Cramped; {
	case r.Desc.Joint(), repair && r.Desc.System():
		moves = urgent
	case repair:
		moves = repairing
	}
	moving, splittable := p.action >= watch && open(moves), divisible(r.Desc) && !r.Desc.Joint()
	switch {
	case moving && moves != arranging:
		return moves, spareVoters(r), true
	case splittable && open(cutting) && policyCut(d.cluster.view.Rules.Table, r.Desc) != nil:
		return cutting, 0, true
	case splittable && open(cutting) && r.Size >= max(d.cfg.Limits.RangeBytes, 2*n.uncut):
		return cutting, 1, true
	case splittable && open(sampling) && n.hotSince != 0 && now.Sub(n.hotSince) >= hotFor:
		return sampling, -r.Load, true
	case r.Unmeasured && open(measuring) && !moving:
		return measuring, -int(r.Size), true
	case n.ripe(r, now) && open(merging) && !moving:
		return merging, 0, true
	}
	return arranging, int(p.move.Reason), moving
}
