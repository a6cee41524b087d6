package allocator

import (
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// unfitTimeout is how long a learner's node may be silent, full or leaving.
	unfitTimeout = 10 * time.Second
	// learnerTimeout covers a group of several GB, behind other snapshots.
	learnerTimeout = 30 * time.Minute
	// loadShows is how long a new holder takes to see most of a range's load.
	loadShows = 5 * time.Second
)

// action is what a range's membership needs next.
type action uint8

const (
	// rest means that nothing is needed, or nothing can be done from here.
	rest action = iota
	// postpone means that a move is wanted, and that later news may allow it.
	postpone
	// watch means that a learner is catching up.
	watch
	takeStep
)

// plan is the next thing to do about a range's replicas.
type plan struct {
	action action
	step   ranges.Step
	// move is what the step is part of, unless that is past changing or called off. At rest it may name disks.
	move placement.Move
}

// waited is how long this holder has been watching a learner, and for how much of
// that, up to now, its node has been unfit.
type waited struct{ inAll, unfit time.Duration }

// planMove decides for a range that is held here.
func planMove(r *stats.Report, c *cluster, f *flow, w waited) plan {
	if self, _ := r.Desc.On(c.self); self.Role == api.Role_ROLE_OUTGOING {
		return plan{} // The keeper moves the lease, and the next holder goes on.
	}
	if r.Desc.Joint() {
		return plan{action: takeStep, step: ranges.Step{Kind: ranges.LeaveJoint}}
	}
	if !c.knows(r.Desc) {
		return plan{action: postpone}
	}
	if learner, ok := learnerOf(r); ok {
		return planLearner(r, c, f, learner, w)
	}

	move, ok := next(c.subject(r), c, f, c.heirIn(r.Desc))
	switch {
	case !ok:
		return plan{move: move}
	case move.Reason >= placement.Stretched && spareVoters(r) < placement.Replicas/2:
		return plan{} // A range that is short of a voter is not put at more risk for tidiness.
	case move.Reason == placement.Stretched && r.LeaderFor < loadShows:
		return plan{action: postpone} // It may have just been moved for its load.
	case move.Reason > placement.Stretched && (c.unsettled[move.Add.Region] || !f.evens(r, move, c)):
		return plan{action: postpone}
	case move.Add.ID == 0:
		return plan{takeStep, ranges.Step{Kind: ranges.EnterJoint, Outgoing: move.Remove}, move}
	}
	return plan{takeStep, ranges.Step{Kind: ranges.AddLearner, Node: move.Add.ID, Region: move.Add.Region}, move}
}

// planLearner does not need to know why the learner was added, or by whom. It keeps
// the learner if the range has a use for it now. But a move for load or bytes changes the
// figures that called for it, so only the holder that began one goes on with it.
func planLearner(r *stats.Report, c *cluster, f *flow, learner stats.FollowerReport, w waited) plan {
	node := learner.Replica.Node
	drop := plan{action: takeStep, step: ranges.Step{Kind: ranges.RemoveLearner, Node: node}}
	subject := c.subject(r)
	subject.ForLoad, subject.ForBytes = false, false
	move, ok := next(subject, c, f, node)
	if own := f.begun[r.Desc.ID]; own.Add.ID == node && (!ok || move.Reason >= placement.Stretched) && c.usable(node) && spareVoters(r) >= placement.Replicas/2 {
		move, ok = own, true
	}
	switch {
	case !ok || move.Add.ID != node, learner.Refused, w.unfit >= unfitTimeout, w.inAll >= learnerTimeout:
		return drop
	case move.Reason == placement.Uneven && c.nodes[node].Replicas > c.nodes[move.Remove].Replicas:
		return drop
	case !learner.CaughtUp:
		return plan{action: watch, move: move}
	}
	return plan{takeStep, ranges.Step{Kind: ranges.EnterJoint, Node: node, Outgoing: move.Remove}, move}
}

// next asks placement for the range's move, and has it choose the favourite node
// wherever that would do, and an unreached one only where nothing else would.
func next(r placement.Range, c *cluster, f *flow, favourite ranges.NodeID) (placement.Move, bool) {
	if c.topology == nil {
		return placement.Move{}, false
	}
	return c.topology.Next(r, func(id ranges.NodeID) placement.Standing {
		_, member := r.Desc.On(id)
		if _, failed := c.unreached[id]; failed && !member {
			return placement.Standing{Condition: c.nodes[id].Condition, Room: c.nodes[id].Room, Replicas: 1 << 30, Burdened: true}
		}
		switch {
		case id == favourite && member:
			return placement.Standing{Replicas: -1 << 30, Room: math.MaxInt64} // A learner is judged by suits.
		case id == favourite:
			return placement.Standing{Replicas: -1 << 30, Room: c.nodes[id].Room}
		}
		return f.correct(id, c.nodes[id])
	})
}

func learnerOf(r *stats.Report) (stats.FollowerReport, bool) {
	if i := slices.IndexFunc(r.Followers, func(f stats.FollowerReport) bool { return !f.Replica.Votes() }); i >= 0 {
		return r.Followers[i], true
	}
	return stats.FollowerReport{}, false
}

// midMove reports whether a move has begun and not ended.
func midMove(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Role != api.Role_ROLE_VOTER })
}

// spareVoters returns how many more voters a range that is held here could lose.
func spareVoters(r *stats.Report) int {
	voters, working := 1, 1
	for _, f := range r.Followers {
		if f.Replica.Votes() {
			voters++
			if f.CaughtUp {
				working++
			}
		}
	}
	return working - (voters/2 + 1)
}
