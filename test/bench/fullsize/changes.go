package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	// failoverWait is the target for the worst wait when a node fails.
	failoverWait = 600 * time.Millisecond
	// fullNodeBytes is the data of a node with 6,667 full replicas.
	fullNodeBytes = 427e9
	// watchFor is how long traffic is timed with no change, and after a node's failure.
	watchFor = 5 * time.Second
)

// changes fails, rebuilds and adds nodes under load, in a lab whose ranges are full of ledger entries.
type changes struct {
	fullLab
	*cluster
	steps          []string
	diskMB, linkMB int
	verdict        verdict
}

// change is one step, and the longest that it may make a request wait.
type change struct {
	run   func(context.Context) error
	limit time.Duration
}

func changesCommand(opts *options) *cobra.Command {
	c := &changes{fullLab: fullLab{options: opts, nodes: 6, ranges: 42, entries: 800, scale: 8, cold: true}}
	known := map[string]change{
		"none":    {func(ctx context.Context) error { return sleep(ctx, watchFor) }, plannedWait},
		"fail":    {c.failNode, failoverWait},
		"rebuild": {c.rebuildNode, plannedWait},
		"grow":    {c.addNodes, plannedWait},
	}
	cmd := &cobra.Command{
		Use: "changes", Short: "Fail, rebuild and add nodes under load, with full ranges and cold caches", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range c.steps {
				if _, ok := known[name]; !ok {
					return errors.New("--steps takes any of none, fail, rebuild and grow")
				}
			}
			return c.use(cmd.Context(), func(ctx context.Context) error {
				running, err := lab.Open(c.dir)
				if err != nil {
					return err
				}
				c.cluster = &cluster{Lab: running, opts: opts}
				return c.connected(ctx, func(ctx context.Context, _ *cluster) error { return c.run(ctx, known) })
			})
		},
	}
	c.addFlags(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&c.steps, "steps", []string{"none", "fail", "rebuild", "grow"}, "what to do, in order; rebuild needs fail before it")
	f.IntVar(&c.diskMB, "disk-mb", 0, "what the rebuilt node's disk can write each second (default: no limit)")
	f.IntVar(&c.linkMB, "link-mb", 0, "what the rebuilt node can receive each second (default: no limit)")
	return cmd
}

func (c *changes) run(ctx context.Context, known map[string]change) error {
	_, err := c.underLoad(ctx, workload.Day, func(traffic *workload.Run) error {
		for _, name := range c.steps {
			began := time.Now()
			if err := known[name].run(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			ended := time.Now()
			// A request counts from when it was due, so the last ones need time to be answered.
			if err := sleep(ctx, time.Second); err != nil {
				return err
			}
			report := traffic.Report()
			// The change may also have delayed the requests that were under way when it began.
			worst := report.WorstBetween(began.Add(-time.Second), ended)
			c.verdict.claim(worst <= known[name].limit, "%s: the worst wait was %d ms in %.1f s, and %d ms in the median second; load average %s",
				name, worst.Milliseconds(), ended.Sub(began).Seconds(), medianSecond(report, began, ended).Milliseconds(), loadAverage())
		}
		return nil
	})
	return errors.Join(err, c.verdict.err())
}

// medianSecond returns the median of each second's worst wait.
func medianSecond(report workload.Report, from, to time.Time) time.Duration {
	var worst []time.Duration
	for ; from.Before(to); from = from.Add(time.Second) {
		worst = append(worst, report.WorstBetween(from, from.Add(time.Second)))
	}
	slices.Sort(worst)
	return worst[len(worst)/2]
}

// failNode leaves the node dead. Its successors have never read its ranges, so their caches are cold.
func (c *changes) failNode(ctx context.Context) error {
	if err := c.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{leaver}}); err != nil {
		return err
	}
	return sleep(ctx, watchFor)
}

func (c *changes) rebuildNode(ctx context.Context) error {
	lost, err := c.clusterID(ctx, leaver)
	if err != nil {
		return err
	}
	before, err := c.read(ctx, leaver)
	if err != nil {
		return err
	}
	err = c.Wipe(ctx, leaver)
	if c.diskMB > 0 {
		err = errors.Join(err, c.Inject(ctx, lab.Fault{Kind: lab.SlowDisk, Nodes: []lab.NodeID{leaver}, By: time.Millisecond, Rate: int64(c.diskMB) * MB}))
	}
	if c.linkMB > 0 {
		err = errors.Join(err, c.Inject(ctx, lab.Fault{Kind: lab.SlowLink, Nodes: []lab.NodeID{leaver}, Rate: int64(c.linkMB) * MB}))
	}
	if err = errors.Join(err, c.Start(ctx, leaver)); err == nil {
		err = c.watchFilling(ctx, before, []lab.NodeID{leaver}, func(ctx context.Context, _ time.Duration) (bool, error) { return c.emptied(ctx, lost) })
	}
	return errors.Join(err, c.Heal(ctx))
}

// addNodes adds a third more.
func (c *changes) addNodes(ctx context.Context) error {
	// settledAfter outlasts the allocator's pauses between two sets of moves.
	const settledAfter = 12 * time.Second
	before, err := c.read(ctx)
	if err != nil {
		return err
	}
	var added []lab.NodeID
	for i := range (len(c.layout.Nodes) + 2) / 3 {
		n, err := c.Add(ctx, lab.Regions[i%len(lab.Regions)])
		if err != nil {
			return err
		}
		added = append(added, n.ID)
	}
	if c.layout, err = c.Cluster(); err != nil {
		return err
	}
	return c.watchFilling(ctx, before, added, func(_ context.Context, idle time.Duration) (bool, error) { return idle > settledAfter, nil })
}

// filling is the size of a node's state over time.
type filling []sizeAt

type sizeAt struct {
	at    time.Time
	bytes int
}

// steadyRate returns the bytes a second from a quarter to three quarters of the final size. The start
// and the last few snapshots take seconds, which is much of this run and nothing of a full node's.
func (f filling) steadyRate() float64 {
	reached := func(quarters int) sizeAt {
		return f[slices.IndexFunc(f, func(s sizeAt) bool { return 4*s.bytes >= quarters*f[len(f)-1].bytes })]
	}
	from, to := reached(1), reached(3)
	return float64(to.bytes-from.bytes) / to.at.Sub(from.at).Seconds()
}

// watchFilling reports on the snapshots that fill some empty nodes. done is asked, once the first has been
// queued, with the time since any was last seen.
func (c *changes) watchFilling(ctx context.Context, before reading, empty []lab.NodeID, done func(context.Context, time.Duration) (bool, error)) error {
	var first, last time.Time
	var mostQueued int
	growth := map[lab.NodeID]filling{}
	err := until(ctx, "the nodes have their replicas", 100*time.Millisecond, func(ctx context.Context) (bool, error) {
		r, err := c.read(ctx, empty...)
		if r.sum(queued) > 0 {
			first, last, mostQueued = cmp.Or(first, time.Now()), time.Now(), max(mostQueued, r.sum(queued))
		}
		if err != nil || first.IsZero() {
			return false, err
		}
		for _, id := range empty {
			stored, err := diskBytes(filepath.Join(c.layout.Nodes[id-1].Dir, "state"))
			if err != nil {
				return false, err
			}
			growth[id] = append(growth[id], sizeAt{time.Now(), stored})
		}
		return done(ctx, time.Since(last))
	})
	if err != nil {
		return err
	}
	after, err := c.read(ctx)
	if err != nil {
		return err
	}
	took := last.Sub(first).Seconds()
	for _, id := range empty {
		stored, steady := growth[id][len(growth[id])-1].bytes, growth[id].steadyRate()
		fmt.Printf("node %d took in %d MB in %.1f s, with %.1f s of CPU and %.0f MB of memory\n", id, stored/MB, took, after[id][cpuSeconds], after[id][resident]/MB)
		fmt.Printf("the middle half came at %.0f MB/s, which is %.0f minutes for a full node\n", steady/MB, fullNodeBytes/steady/60)
	}
	rise := func(m metric) int { return after.sum(m) - before.sum(m) }
	c.verdict.claim(rise(failed) == 0, "%d snapshots were installed and %d failed, with up to %d queued", rise(installed), rise(failed), mostQueued)
	// A lease that is sent to a replica which is behind is either called back or lost.
	lost := max(after.takeovers()-before.takeovers()-rise(splits), 0)
	c.verdict.claim(rise(failedMoves) == 0 && lost == 0, "%d leases were moved, %d moves were called off, and %d leases were lost",
		rise(moves), rise(failedMoves), lost)
	return nil
}
