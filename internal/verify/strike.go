package verify

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/lab"
	"tallybrook.example/leasekeeper/internal/lab/drill"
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
	if err := r.harmDisk(ctx, s); err != nil || !s.restarts {
		return err
	}
	everyNode := len(s.victims) == len(r.cluster.Nodes)
	if everyNode {
		if err := r.lab.Heal(ctx); err != nil {
			return err
		}
	}
	var starts errgroup.Group
	for _, id := range s.victims {
		starts.Go(func() error { return r.lab.Start(ctx, id) })
	}
	if err := starts.Wait(); err != nil && !s.exits {
		return err
	}
	r.log.note("%s: started %v", s.kind, s.victims)
	if everyNode {
		r.watch.startTiming()
	}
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
func (r *round) heal(ctx context.Context) (time.Duration, error) {
	for _, n := range r.cluster.Nodes {
		_, state, err := n.Process()
		switch {
		case err != nil:
			return 0, err
		case r.hits(n.ID, func(s strike) bool { return s.harm == corrupted }):
			// Damage that no read has met yet would add up, round by round, to a majority.
			if state == lab.Dead || r.damage.Remains() {
				r.log.note("replacing the damaged disk of node %d, which is %s", n.ID, state)
				err = r.lab.Wipe(ctx, n.ID)
			}
		case state == lab.Dead && !r.hits(n.ID, strike.leavesDead):
			r.broke(&r.tally.sound, "node %d exited by itself: see %s", n.ID, n.Log())
		}
		if err != nil {
			return 0, err
		}
	}
	r.log.note("healing")
	back, err := drill.Restore(ctx, r.lab)
	r.watch.disbelieve(nil)
	if err != nil {
		return time.Since(back.At), err
	}
	// Restore knows nothing of the ranges that splits have added.
	ctx, cancel := context.WithDeadline(ctx, back.At.Add(patience*drill.HomeLimit))
	defer cancel()
	err = r.lab.AwaitHome(ctx, r.watch.userRanges())
	return time.Since(back.At), err
}

// hits reports whether a node is the victim of a fault of some sort.
func (p plan) hits(id lab.NodeID, sort func(strike) bool) bool {
	return slices.ContainsFunc(p.strikes, func(s strike) bool { return sort(s) && slices.Contains(s.victims, id) })
}

func (s strike) leavesDead() bool { return s.exits || s.faults[0].Kind == lab.Kill && !s.restarts }

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
