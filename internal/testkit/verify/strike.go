package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

// beforePowerLoss lets slowed syncs fall behind the writes.
const beforePowerLoss = 500 * time.Millisecond

// copyDisks takes the copies that the round will put back.
func (r *round) copyDisks(ctx context.Context) error {
	for _, s := range r.strikes {
		if s.harm == restored || s.harm == rolledBack {
			r.log.note("copying the disk of node %d", s.victims[0])
			return r.lab.CopyDisk(ctx, s.victims[0])
		}
	}
	return nil
}

// inflict puts one fault in force.
func (r *round) inflict(ctx context.Context, s strike) error {
	if s.disables {
		r.watch.disbelieve(s.victims)
	}
	if s.stops {
		r.log.note("%s: SIGTERM %v", s.kind, s.victims)
		if err := r.lab.Stop(ctx, s.victims[0]); err != nil {
			return err
		}
	}
	for _, f := range s.faults {
		if f.Kind == lab.PowerLoss {
			sleep(ctx, beforePowerLoss)
		}
		r.log.note("%s: %v", s.kind, f)
		if err := r.lab.Inject(ctx, f); err != nil {
			return err
		}
	}
	if err := s.episode.strike.run(ctx); err != nil {
		return err
	}
	if err := r.harmDisk(ctx, s); err != nil || !s.restarts {
		return err
	}
	everyNode := len(s.victims) == len(r.cluster.Nodes)
	if everyNode {
		if err := r.lab.Heal(ctx); err != nil {
			return err
		}
	}
	if err := r.startVictims(ctx, s); err != nil {
		return err
	}
	if everyNode {
		r.watch.startTiming()
	}
	return nil
}

func (r *round) startVictims(ctx context.Context, s strike) error {
	var starts errgroup.Group
	for _, id := range s.victims {
		starts.Go(func() error { return r.lab.Start(ctx, id) })
	}
	if err := starts.Wait(); err != nil && !s.exits {
		return err
	}
	r.log.note("%s: started %v", s.kind, s.victims)
	return nil
}

func (r *round) harmDisk(ctx context.Context, s strike) (err error) {
	switch id := s.victims[0]; s.harm {
	case emptied:
		return r.lab.Wipe(ctx, id)
	case restored:
		return r.lab.RestoreDisk(ctx, id)
	case rolledBack:
		return r.lab.RollBackDisk(ctx, id)
	case corrupted:
		r.damage, err = r.lab.Corrupt(ctx, id, r.rand)
		r.log.note("%s: inverted byte %d of %s", s.kind, r.damage.Offset, r.damage.Path)
	}
	return err
}

// heal ends the faults, and returns how long 99% of the leases took to be home.
func (r *round) heal(ctx context.Context) (home time.Duration, err error) {
	for _, n := range r.cluster.Nodes {
		_, state, err := n.Process()
		switch {
		case err != nil:
			return 0, err
		case state == lab.Dead && !slices.ContainsFunc(r.strikes, func(s strike) bool { return s.leavesDead(n.ID) }):
			r.broke(&r.tally.sound, "node %d exited by itself: see %s", n.ID, n.Log())
		}
	}
	if err := r.runSteps(ctx, func(e episode) step { return e.end }); err != nil {
		return 0, err
	}
	r.log.note("healing")
	began := time.Now()
	waiting, cancel := context.WithTimeout(ctx, patience*drill.HomeLimit)
	defer cancel()
	var healed errgroup.Group
	healed.Go(func() error { return r.runSteps(ctx, func(e episode) step { return e.healed }) })
	defer func() { err = errors.Join(err, healed.Wait()) }()
	// A victim may say that it is ready while its fault is in force, so the faults end before it is asked.
	if err := r.lab.Heal(waiting); err != nil {
		return time.Since(began), err
	}
	healed.Go(func() error { return r.watch.believeOnceReady(waiting, r.cluster.Nodes) })
	if _, err := drill.Revive(waiting, r.lab); err != nil {
		return time.Since(began), err
	}
	err = r.lab.AwaitHomeOf(waiting, r.watch.userRanges)
	return time.Since(began), err
}

// hits reports whether a node is the victim of a fault of some sort.
func (p plan) hits(id lab.NodeID, sort func(strike) bool) bool {
	return slices.ContainsFunc(p.strikes, func(s strike) bool { return sort(s) && slices.Contains(s.victims, id) })
}

// leavesDead reports whether a node may be dead because of the strike when the faults end.
func (s strike) leavesDead(id lab.NodeID) bool {
	if slices.Contains(s.victims, id) && (s.exits || s.restarts || s.script != nil) {
		return s.exits
	}
	return slices.ContainsFunc(s.faults, func(f lab.Fault) bool { return f.Kind == lab.Kill && slices.Contains(f.Nodes, id) })
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
