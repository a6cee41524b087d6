package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// steady keeps full ranges under load. Besides the ledger's traffic, which only
// adds data, it rewrites and reads the filler, so that there is garbage to collect
// and reads miss the cache.
type steady struct {
	*cluster
	ranges, rangeMB, churnMB int
	duration                 time.Duration
}

// level is the most that any node used during a minute.
type level struct{ resident, disk, log int }

func steadyCommand(opts *options) *cobra.Command {
	var s steady
	cmd := &cobra.Command{
		Use: "steady", Short: "Show that memory and disk level off under load, and that no lease is lost", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if s.duration < 4*time.Minute || s.churnMB < 1 || s.rangeMB < 1 {
				return errors.New("--duration must be at least 4m, and --churn-mb and --range-mb at least 1")
			}
			return onCluster(cmd.Context(), opts, lab.MinNodes, s.ranges, s.run)
		},
	}
	f := cmd.Flags()
	f.IntVar(&s.ranges, "ranges", 12, "user ranges, a multiple of 3")
	f.IntVar(&s.rangeMB, "range-mb", 64, "the data that each range starts with")
	f.IntVar(&s.churnMB, "churn-mb", 2, "how much of that data is written again, and how much is read, each second")
	f.DurationVar(&s.duration, "duration", 2*batch.IDLifetime, "how long the load lasts")
	return cmd
}

func (s *steady) run(ctx context.Context, c *cluster) error {
	s.cluster = c
	data := s.fullRanges(s.rangeMB * MB)
	if err := data.write(ctx, s.kv); err != nil {
		return err
	}
	var levels []level
	var before, after reading
	_, err := s.underLoad(ctx, workload.Day, func(traffic *workload.Run) (err error) {
		if before, err = s.read(ctx); err != nil {
			return err
		}
		both, running := errgroup.WithContext(ctx)
		both.Go(func() error { return s.churn(running, data) })
		both.Go(func() (err error) {
			levels, after, err = s.watch(running, traffic)
			return err
		})
		return both.Wait()
	})
	if err != nil {
		return err
	}

	// Disk use is a saw, so peaks are compared. The ledger's posts are real growth.
	quarter := len(levels) / 4
	earlier, last := peak(levels[len(levels)-2*quarter:len(levels)-quarter]), peak(levels[len(levels)-quarter:])
	posted := int(s.opts.rate*workload.Day.Posts) * 60 * quarter * storedBytes
	var v verdict
	v.claim(last.resident <= earlier.resident*11/10, "memory peaked at %d MB in the third quarter, and %d MB in the last", earlier.resident/MB, last.resident/MB)
	v.claim(last.disk <= earlier.disk*11/10+posted, "disk use peaked at %d MB and %d MB, with about %d MB posted in between", earlier.disk/MB, last.disk/MB, posted/MB)
	takeovers := after.takeovers() - before.takeovers() - (after.sum(splits) - before.sum(splits))
	v.claim(takeovers <= 0, "%d leases were lost, and %d log syncs took over %v", takeovers, after.sum(slowSyncs)-before.sum(slowSyncs), slowSync)
	return errors.Join(v.err(), data.verify(ctx, s.kv))
}

func (s *steady) churn(ctx context.Context, data filler) error {
	tick := time.NewTicker(time.Second * blockBytes / time.Duration(s.churnMB*MB))
	defer tick.Stop()
	for began := time.Now(); time.Since(began) < s.duration; <-tick.C {
		if err := errors.Join(data.put(ctx, s.kv, rand.N(data.blocks)), data.compare(ctx, s.kv, rand.N(data.blocks))); err != nil {
			return err
		}
	}
	return nil
}

// watch prints a line each minute, and returns the last reading too.
func (s *steady) watch(ctx context.Context, traffic *workload.Run) (levels []level, r reading, err error) {
	fmt.Println("minute  memory MB  disk MB  log MB  splits  moves  worst wait  load average")
	for minute := range int(s.duration.Minutes()) {
		var seen []level
		began := time.Now()
		for time.Since(began) < time.Minute {
			if err := sleep(ctx, time.Second); err != nil {
				return nil, nil, err
			}
			if r, err = s.read(ctx); err != nil {
				return nil, nil, err
			}
			for _, n := range s.layout.Nodes {
				disk, err := diskBytes(n.Dir)
				if err != nil {
					return nil, nil, err
				}
				seen = append(seen, level{int(r[n.ID][resident]), disk, int(r[n.ID][logBytes])})
			}
		}
		l, worst := peak(seen), traffic.Report().WorstBetween(began, time.Now())
		levels = append(levels, l)
		fmt.Printf("%6d %10d %8d %7d %7d %6d %8d ms %13s\n",
			minute+1, l.resident/MB, l.disk/MB, l.log/MB, r.sum(splits), r.sum(moves), worst.Milliseconds(), loadAverage())
	}
	return levels, r, nil
}

func peak(levels []level) (most level) {
	for _, l := range levels {
		most = level{max(most.resident, l.resident), max(most.disk, l.disk), max(most.log, l.log)}
	}
	return most
}
