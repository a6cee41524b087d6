package verify

import (
	"context"
	"slices"
)

// step is part of an episode. An error means that the run cannot go on.
type step func(context.Context) error

// episode is what a kind of fault does beyond the lab's own faults, and how its result
// is checked. Any step may be nil.
type episode struct {
	// prepare runs on the whole cluster, before the round's first fault.
	prepare step
	// strike runs after the kind's faults are in force.
	strike step
	// end runs when the round's faults have been held, just before the heal.
	end step
	// healed runs beside the heal, while dead nodes start and leases go home.
	healed step
	// judge runs once the cluster is whole again.
	judge step
}

// script returns the episode of one strike of a round.
type script func(*round, strike) episode

// stage writes the episodes of the round's strikes.
func (r *round) stage() {
	r.strikes = slices.Clone(r.strikes)
	for i, s := range r.strikes {
		if s.script != nil {
			r.strikes[i].episode = s.script(r, s)
		}
	}
}

func (s step) run(ctx context.Context) error {
	if s == nil {
		return nil
	}
	return s(ctx)
}

// runSteps runs one step of each of the round's episodes.
func (r *round) runSteps(ctx context.Context, which func(episode) step) error {
	for _, s := range r.strikes {
		if err := which(s.episode).run(ctx); err != nil {
			return err
		}
	}
	return nil
}
