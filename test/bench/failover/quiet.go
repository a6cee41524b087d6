package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"text/tabwriter"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// stretch is a time without failures, in which no lease needs to change hands.
type stretch struct {
	name string
	interval
	answered int64
	tail     tail
}

func measureQuiet(ctx context.Context, c *cluster, out io.Writer) error {
	pass := func() error { return sleep(ctx, c.opts.stretch) }
	hiccups := func(kind lab.Kind) func() error {
		return func() error {
			_, err := drill.Hiccup(ctx, c.Lab, kind, c.opts.stretch, c.rand)
			return err
		}
	}
	if err := c.awaitStill(ctx); err != nil {
		return err
	}
	log.Print("idle")
	idle, err := c.across(ctx, pass)
	if err != nil {
		return err
	}
	stretches := []stretch{{name: "idle", interval: idle}}
	report, err := c.underLoad(ctx, func(l *load) error {
		for _, weather := range []struct {
			name   string
			during func() error
		}{
			{"steady", pass},
			{"cpu", func() error { return c.hogCPU(ctx) }},
			{"disk", hiccups(lab.StallDisk)},
			{"network", hiccups(lab.Isolate)},
		} {
			log.Print(weather.name)
			answered, stop := l.Report().Answered, l.bystanders.observe(func(ledger.Merchant) bool { return true })
			i, err := c.across(ctx, weather.during)
			if err != nil {
				return err
			}
			stretches = append(stretches, stretch{weather.name, i, l.Report().Answered - answered, stop()})
		}
		return nil
	})
	return errors.Join(err, writeStretches(out, float64(c.opts.nodes), stretches, report), writeChecks(out, report))
}

// awaitStill waits for a new cluster to finish balancing its leases. One that has
// not by the limit is measured as it is, and its changes show in the figures.
func (c *cluster) awaitStill(ctx context.Context) error {
	// A new lease does not move for balance at once.
	const atLeast, atMost, still = 7 * time.Second, 25 * time.Second, 2 * time.Second
	for began := time.Now(); time.Since(began) < atMost; {
		i, err := c.across(ctx, func() error { return sleep(ctx, still) })
		if err != nil || i.rise(acquisitions) == 0 && time.Since(began) >= atLeast {
			return err
		}
	}
	return nil
}

func (c *cluster) hogCPU(ctx context.Context) error {
	stop, err := drill.HogCPU(ctx)
	if err != nil {
		return err
	}
	defer stop()
	return sleep(ctx, c.opts.stretch)
}

// writeStretches gives cores, MB and syncs for one node, and the rest for all.
// A lease is taken if it was acquired without its holder having moved it.
func writeStretches(out io.Writer, nodes float64, stretches []stretch, traffic workload.Report) error {
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "quiet\tcores\tMB\tsyncs\trenewals\tkB/s\treq/core\tread\tpost\tworst\ttaken\tmoved")
	for _, s := range stretches {
		var wait time.Duration
		if s.answered > 0 {
			wait = traffic.WorstBetween(s.from.at, s.to.at)
		}
		fmt.Fprintf(table, "%s\t%.3f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%d\t%d\t%.0f\t%.0f\n", s.name,
			s.rate(cpuSeconds)/nodes, s.to.sums[resident]/nodes/1e6, s.rate(syncs)/nodes, s.rate(renewals), s.rate(frameBytes)/1e3,
			float64(s.answered)/s.rise(cpuSeconds), milliseconds(s.tail.read), milliseconds(s.tail.post), milliseconds(wait),
			max(s.rise(acquisitions)-s.rise(moves), 0), s.rise(moves))
	}
	return table.Flush()
}
