package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	// absentee is the only node in the west, so a third of the leases belong on it.
	absentee lab.NodeID = 3
	// pastRetention is more than a node logs for a peer that is away, which is 1 GiB.
	pastRetention = 1300 * MB
	// homeLimit is the target for leases to go home once a node has caught up.
	homeLimit = 15 * time.Second
	// overheadMB is what a node may use besides its cache: up to four write buffers,
	// the collector's headroom, and the snapshots' windows.
	overheadMB = 768
)

// lagging brings a preferred node back on a slow link, when it needs a snapshot of
// every range.
type lagging struct {
	*cluster
	ranges, rangeMB, linkMB int
	stretch                 time.Duration

	mostQueued, mostResident int
	// Each time counts from the node's start. systemAt is when it had the system
	// ranges, and toComeThen how many snapshots were still to come.
	systemAt, caughtUpAt, homeAt time.Duration
	toComeThen                   int
}

func laggingCommand(opts *options) *cobra.Command {
	var l lagging
	cmd := &cobra.Command{
		Use: "lagging", Short: "Return a preferred node on a slow link, behind a queue of snapshots", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if l.rangeMB < 1 || l.linkMB < 1 {
				return errors.New("--range-mb and --link-mb must be at least 1")
			}
			return onCluster(cmd.Context(), opts, lab.MinNodes, l.ranges, l.run)
		},
	}
	f := cmd.Flags()
	f.IntVar(&l.ranges, "ranges", 54, "user ranges, a multiple of 3")
	f.IntVar(&l.rangeMB, "range-mb", 64, "the data in each range")
	f.IntVar(&l.linkMB, "link-mb", 40, "what the node can receive each second")
	f.DurationVar(&l.stretch, "stretch", 15*time.Second, "how long traffic is timed before the return, for comparison")
	return cmd
}

func (l *lagging) run(ctx context.Context, c *cluster) error {
	l.cluster = c
	target, err := l.clusterID(ctx, absentee)
	if err != nil {
		return err
	}
	if err := l.Stop(ctx, absentee); err != nil {
		return err
	}
	data := l.fullRanges(l.rangeMB * MB)
	for written := 0; written < pastRetention; written += data.bytes() {
		if err := data.write(ctx, l.kv); err != nil {
			return err
		}
	}
	fmt.Println("While the node is away:")
	if _, err := l.underLoad(ctx, workload.Day, func(*workload.Run) error { return sleep(ctx, l.stretch) }); err != nil {
		return err
	}

	fmt.Println("Through its return:")
	var op *operator
	var before, after reading
	report, err := l.underLoad(ctx, workload.Day, func(*workload.Run) (err error) {
		if op, err = newOperator(ctx, l.admin, target); err != nil {
			return err
		}
		if before, err = l.read(ctx, absentee); err != nil {
			return err
		}
		if err := l.bringBack(ctx, op); err != nil {
			return err
		}
		after, err = l.read(ctx)
		return err
	})
	if err != nil {
		return err
	}

	fmt.Printf("%d MB at %d MB/s: caught up after %.1f s, with %d snapshots installed and %d failed; load average %s\n",
		data.bytes()/MB, l.linkMB, l.caughtUpAt.Seconds(), after.sum(installed), after.sum(failed), loadAverage())
	rise := func(m metric) int { return after.sum(m) - before.sum(m) }
	var v verdict
	v.claim(l.mostQueued >= l.ranges, "%d snapshots were queued at once", l.mostQueued)
	v.claim(l.toComeThen > l.ranges/2, "the system ranges had caught up after %.1f s, with %d snapshots to come", l.systemAt.Seconds(), l.toComeThen)
	v.claim(op.refused > 0 && op.early == 0, "%d transfers to a lagging replica were refused, and %d leases were sent to one", op.refused, op.early)
	v.claim(rise(failedMoves) == 0, "%d moves were called off, of %d", rise(failedMoves), rise(moves))
	v.claim(after.takeovers() <= before.takeovers(), "%d leases were lost", after.takeovers()-before.takeovers())
	v.claim(report.WorstWait.Duration() <= plannedWait, "the worst wait was %.0f ms, and %d log syncs took over %v", report.WorstWait, rise(slowSyncs), slowSync)
	v.claim(l.mostResident <= l.opts.cacheMiB<<20+overheadMB*MB, "a node used at most %d MB of memory", l.mostResident/MB)
	v.claim(l.homeAt-l.caughtUpAt <= homeLimit, "all leases were home %.1f s after it had caught up", (l.homeAt - l.caughtUpAt).Seconds())
	return errors.Join(v.err(), data.verify(ctx, l.kv))
}

func (l *lagging) bringBack(ctx context.Context, op *operator) error {
	if err := l.Inject(ctx, lab.Fault{Kind: lab.SlowLink, Nodes: []lab.NodeID{absentee}, Rate: int64(l.linkMB) * MB}); err != nil {
		return err
	}
	began := time.Now()
	all, running := errgroup.WithContext(ctx)
	var ended atomic.Bool
	all.Go(func() error { return l.watchQueue(running, &ended) })
	all.Go(func() error {
		defer ended.Store(true)
		if err := l.Start(ctx, absentee); err != nil {
			return err
		}
		all.Go(func() error { return op.pester(running) })
		return l.awaitSnapshots(running, op, began)
	})
	if err := all.Wait(); err != nil {
		return err
	}
	err := until(ctx, "all leases are home", 100*time.Millisecond, func(ctx context.Context) (bool, error) {
		counts, err := l.Counts(ctx)
		total := lab.Total(counts)
		return total.User >= l.ranges && total.Home == total.User, err
	})
	l.homeAt = time.Since(began)
	return errors.Join(err, sleep(ctx, warmup))
}

// watchQueue notes the most snapshots that are queued at once. That peak lasts under a second,
// and starting the node or asking it a question can take longer. So this waits only for its peers.
func (l *lagging) watchQueue(ctx context.Context, ended *atomic.Bool) error {
	return until(ctx, "the snapshots have been sent", 100*time.Millisecond, func(ctx context.Context) (bool, error) {
		r, err := l.read(ctx, absentee)
		l.mostQueued = max(l.mostQueued, r.sum(queued))
		return ended.Load(), err
	})
}

func (l *lagging) awaitSnapshots(ctx context.Context, op *operator, began time.Time) error {
	var logged time.Time
	var someQueued bool
	return until(ctx, "the node has caught up", 100*time.Millisecond, func(ctx context.Context) (bool, error) {
		hasSystem := l.systemAt != 0 || op.hasAll(ctx, api.Space_SPACE_SYSTEM)
		r, err := l.read(ctx)
		if err != nil {
			return false, err
		}
		if hasSystem && l.systemAt == 0 {
			// The queue would not tell, since leaders may not yet have noticed that the node needs them.
			needed := len(op.start[api.Space_SPACE_SYSTEM]) + len(op.start[api.Space_SPACE_USER])
			l.systemAt, l.toComeThen = time.Since(began), needed-r.sum(installed)
		}
		someQueued, l.mostResident = someQueued || r.sum(queued) > 0, max(l.mostResident, r.most(resident))
		l.caughtUpAt = time.Since(began)
		if time.Since(logged) > 10*time.Second {
			logged = time.Now()
			log.Printf("%d snapshots queued, %d installed, %d failed; at most %d MB resident", r.sum(queued), r.sum(installed), r.sum(failed), r.most(resident)/MB)
		}
		return someQueued && r.sum(queued) == 0 && r[absentee][caughtUp] == 1, nil
	})
}
