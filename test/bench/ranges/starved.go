package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	warmup, beforeCut, cutFor, afterHeal = 5 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second
	// A node that has not counted its leases within countWithin has none.
	sampleEvery, countWithin = 500 * time.Millisecond, 3 * time.Second
)

// starved cuts east off under load, lets it return, and samples the leases meanwhile.
func starved(ctx context.Context) error {
	return withCluster(ctx, cmp.Or(*nodes, 18), cmp.Or(*ranges, 1200), func(c cluster) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var result bytes.Buffer
		load := exec.CommandContext(ctx, *binary, "workload", "ledger", "--dir", c.Dir(), "--rate", strconv.Itoa(*rate), "--timeout", "10s",
			"--warmup", warmup.String(), "--duration", (beforeCut + cutFor + afterHeal).String(), "--json")
		load.Stdout = &result
		if err := errors.Join(load.Start(), sleep(ctx, warmup+beforeCut), c.isolateEast(ctx)); err != nil {
			return err
		}
		cut := c.watch(ctx, cutFor)
		if err := c.Heal(ctx); err != nil {
			return err
		}
		profiled := profile(ctx, "return", c.Nodes, afterHeal)
		back := c.watch(ctx, afterHeal)
		_ = load.Wait() // It exits with 1 if a request has failed, which its report shows.
		var r workload.Report
		if err := errors.Join(json.Unmarshal(result.Bytes(), &r), profiled()); err != nil {
			return err
		}
		fmt.Printf("leased %.1f%% in the cut, and %.1f%% after it, at least %.0f%%; %.0f%% home; %d failed; worst wait %.0f ms\n",
			cut.mean, back.mean, back.least, back.home, r.Failed, r.WorstWait)
		if r.Wrong > 0 {
			return fmt.Errorf("%d wrong answers", r.Wrong)
		}
		return nil
	})
}

// shares are percentages of the user ranges: the mean and the least that had a lease, and how many had it at home in the end.
type shares struct{ mean, least, home float64 }

func (c cluster) watch(ctx context.Context, length time.Duration) shares {
	s, samples := shares{least: 100}, 0.0
	for began := time.Now(); time.Since(began) < length && ctx.Err() == nil; time.Sleep(sampleEvery) {
		total := c.count(ctx)
		leased := 100 * float64(total.User) / float64(c.Ranges)
		s, samples = shares{s.mean + leased, min(s.least, leased), 100 * float64(total.Home) / float64(c.Ranges)}, samples+1
	}
	s.mean /= samples
	return s
}

// count asks every node at once, those that are cut off too.
func (c cluster) count(ctx context.Context) (total lab.Counts) {
	ctx, cancel := context.WithTimeout(ctx, countWithin)
	defer cancel()
	var asking sync.WaitGroup
	answers := make([]lab.Counts, len(c.Nodes))
	for i, n := range c.Nodes {
		asking.Go(func() { answers[i], _ = n.Counts(ctx) })
	}
	asking.Wait()
	for _, a := range answers {
		total.User, total.Home = total.User+a.User, total.Home+a.Home
	}
	return total
}
