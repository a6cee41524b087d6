package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/ledger"
)

// inFlight is how long before a failure a request may have been sent and still be
// hit by it. Trials are at least this far apart.
const inFlight = 300 * time.Millisecond

// trial is one failure and the return from it.
type trial struct {
	kind    string
	failure drill.Failure
	back    drill.Return
	// catchUp counts from back.At.
	catchUp time.Duration
	ended   time.Time

	// These are measured only under load.
	slow      int64 // requests over 1 s
	untouched tail
}

func failIdle(ctx context.Context, c *cluster, out io.Writer) error {
	trials, err := c.runTrials(ctx, nil)
	return errors.Join(err, writeTrials(out, trials, nil))
}

func failLoaded(ctx context.Context, c *cluster, out io.Writer) error {
	var trials []trial
	report, err := c.underLoad(ctx, func(l *load) (err error) {
		trials, err = c.runTrials(ctx, l)
		return err
	})
	err = errors.Join(err, writeTrials(out, trials, &report), writeWaits(out, trials, &report), writeChecks(out, report))
	if c.opts.chart != "" && len(trials) > 0 {
		err = errors.Join(err, saveChart(c.opts.chart, c.opts.nodes, trials, &report))
	}
	return err
}

// runTrials takes the kinds in turn, so that none always meets the oldest cluster.
// It returns the trials that finished. l is nil when there is no traffic.
func (c *cluster) runTrials(ctx context.Context, l *load) (trials []trial, err error) {
	for round := range c.opts.trials {
		for i, k := range kinds {
			if !slices.Contains(c.opts.kinds, k.name) {
				continue
			}
			// With the seed in it, runs of one trial cover both targets between them.
			system := (uint64(round+i)+c.opts.seed)%2 == 0
			t, err := c.runTrial(ctx, k, system, l)
			if err != nil {
				return trials, fmt.Errorf("trial %d of %s: %w", round+1, k.name, err)
			}
			log.Printf("%s %d: %d system and %d user leases regained in %d ms, caught up in %d ms, home in %d ms", k.name, round+1,
				t.failure.Orphaned.System, t.failure.Orphaned.User, max(t.failure.Recovery.User, t.failure.Recovery.System).Milliseconds(),
				t.catchUp.Milliseconds(), t.back.Home.Milliseconds())
			trials = append(trials, t)
		}
	}
	return trials, nil
}

func (c *cluster) runTrial(ctx context.Context, k kind, system bool, l *load) (t trial, err error) {
	t.kind = k.name
	if err := sleep(ctx, inFlight+time.Duration(c.rand.Int64N(int64(time.Second)))); err != nil {
		return t, err
	}
	before, err := c.leased(ctx)
	if err != nil {
		return t, err
	}
	held := holdersOf(before)
	victims := []lab.NodeID{c.target(before, held, system, l)}
	if k.regional {
		if victims, err = c.layout.InRegion(c.layout.Nodes[victims[0]-1].Region); err != nil {
			return t, err
		}
	}
	restored := func() {}
	if l != nil {
		slow := l.Report().All.Over1s
		defer func() { t.slow = l.Report().All.Over1s - slow }()
		stop := l.bystanders.observe(func(m ledger.Merchant) bool { return !slices.Contains(victims, held.of(m)) })
		restored = func() { t.untouched = stop() }
	}

	if t.failure, err = k.strike(ctx, c, before, victims); err != nil {
		return t, err
	}
	if err := sleep(ctx, c.opts.hold); err != nil {
		return t, err
	}
	restored()
	if t.back, t.catchUp, err = c.restore(ctx, victims); err != nil {
		return t, err
	}
	err = sleep(ctx, c.opts.watch)
	t.ended = time.Now()
	return t, err
}

// target returns the holder of the most system ranges, or else of the hottest
// range. With no traffic the holder of the most ranges stands in for that.
func (c *cluster) target(census lab.Census, held holders, system bool, l *load) lab.NodeID {
	switch {
	case system:
		return census.Busiest(c.layout.IDs())
	case l != nil:
		return held.of(l.Hottest())
	default:
		return slices.MaxFunc(c.layout.IDs(), func(a, b lab.NodeID) int { return len(census[a]) - len(census[b]) })
	}
}

// restore ends the failure, and waits until the victims have caught up and 99% of
// the leases are home.
func (c *cluster) restore(ctx context.Context, victims []lab.NodeID) (back drill.Return, catchUp time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	both, ctx := errgroup.WithContext(ctx)
	var caught time.Time
	both.Go(func() (err error) {
		back, err = drill.Restore(ctx, c.Lab)
		return err
	})
	both.Go(func() (err error) {
		caught, err = c.awaitCatchUp(ctx, victims)
		return err
	})
	err = both.Wait()
	return back, max(caught.Sub(back.At), 0), err
}

// awaitCatchUp returns when the victims began to say that they have caught up.
// They must keep saying so, since a node that has just returned does not yet know
// what it has missed.
func (c *cluster) awaitCatchUp(ctx context.Context, victims []lab.NodeID) (since time.Time, err error) {
	const every, steady = 100 * time.Millisecond, 400 * time.Millisecond
	for {
		// A node that cannot be read is not back yet.
		r, readErr := c.read(ctx, victims)
		switch {
		case readErr != nil || int(r.sums[caughtUp]) < len(victims):
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		case time.Since(since) >= steady:
			return since, nil
		}
		if err := sleep(ctx, every); err != nil {
			return since, fmt.Errorf("nodes %v have not caught up: %w", victims, errors.Join(err, readErr))
		}
	}
}
