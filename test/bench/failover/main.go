// Failover measures what a failing node costs the callers of a leasekeeper
// cluster, and what the cluster costs while nothing fails.
//
// It runs real processes of any leasekeeper binary, and sees them only from
// outside. Every answer is checked. It exits with 1 if an answer was wrong, a
// request failed or a figure could not be taken. A slow figure is only reported.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

type options struct {
	binary, profile, chart string
	parts, kinds           []string
	nodes, cores           int
	ranges, trials, port   int
	rtt                    lab.RTT
	rate                   float64
	seed                   uint64
	hold, watch, stretch   time.Duration
}

// A part writes its figures to out, even if it then returns an error.
type part func(ctx context.Context, c *cluster, out io.Writer) error

var parts = map[string]part{"quiet": measureQuiet, "idle": failIdle, "loaded": failLoaded}

func main() {
	opts := options{rtt: lab.DefaultRTT}
	cmd := &cobra.Command{
		Use: "failover", Short: "Time a cluster through failures", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error { return run(cmd.Context(), opts, cmd.OutOrStdout()) },
	}
	f := cmd.Flags()
	f.StringVar(&opts.binary, "binary", "", "the leasekeeper program to measure (default: build this checkout's)")
	f.StringSliceVar(&opts.parts, "parts", []string{"quiet", "idle", "loaded"}, "quiet: no failure; idle: failures with no traffic; loaded: failures under load")
	f.StringSliceVar(&opts.kinds, "kinds", kindNames(), "kinds of failure")
	f.IntVar(&opts.trials, "trials", 10, "trials of each kind")
	f.IntVar(&opts.nodes, "nodes", 9, "nodes, dealt to three regions")
	f.IntVar(&opts.cores, "cores", 0, "confine each node to this many cores, with taskset (default: share them all)")
	f.IntVar(&opts.ranges, "ranges", 12_000, "user ranges, a multiple of 3")
	f.Var(&opts.rtt, "rtt", "round trips: east-central, east-west, central-west")
	f.Float64Var(&opts.rate, "rate", 40_000, "ledger requests a second")
	f.StringVar(&opts.profile, "profile", workload.Day.Name, "traffic profile: day, night or marketplace")
	f.Uint64Var(&opts.seed, "seed", 0, "decides the traffic and the moments of failure (default: a new one)")
	f.DurationVar(&opts.hold, "hold", time.Second, "how long a failure goes on once every range has a lease again")
	f.DurationVar(&opts.watch, "watch", 3*time.Second, "how long a trial goes on once the leases are home")
	f.DurationVar(&opts.stretch, "stretch", 15*time.Second, "the length of each quiet stretch")
	f.StringVar(&opts.chart, "chart", "", "write the waits through the worst loaded trial to this SVG file")
	f.IntVar(&opts.port, "port", 0, "the cluster's first port (default: free ones)")

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o options) check() error {
	for _, name := range o.parts {
		if parts[name] == nil {
			return fmt.Errorf("there is no part %q: use %q", name, slices.Sorted(maps.Keys(parts)))
		}
	}
	for _, name := range o.kinds {
		if !slices.Contains(kindNames(), name) {
			return fmt.Errorf("there is no kind %q: use %q", name, kindNames())
		}
	}
	switch {
	case len(o.parts) == 0 || len(o.kinds) == 0 || o.trials < 1:
		return errors.New("there is nothing to measure: give at least one part, kind and trial")
	case o.hold < 0 || o.watch < 0 || o.stretch < time.Second:
		return errors.New("--hold and --watch cannot be negative, and --stretch must be at least 1s")
	case o.chart != "" && !slices.Contains(o.parts, "loaded"):
		return errors.New("--chart draws a loaded trial: add loaded to --parts")
	}
	_, err := o.traffic()
	return err
}

func (o options) traffic() (workload.Config, error) {
	profile, err := workload.ProfileNamed(o.profile)
	if err != nil {
		return workload.Config{}, err
	}
	cfg := workload.Config{Merchants: o.ranges * lab.MerchantsPerRange, Rate: o.rate, Profile: profile, Seed: o.seed}
	return cfg, cfg.Validate()
}

func run(ctx context.Context, opts options, out io.Writer) error {
	if err := opts.check(); err != nil {
		return err
	}
	if opts.seed == 0 {
		opts.seed = uint64(rand.Uint32())
	}
	if opts.binary == "" {
		dir, err := os.MkdirTemp("", "leasekeeper-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		opts.binary = filepath.Join(dir, "leasekeeper")
		build := exec.CommandContext(ctx, "go", "build", "-o", opts.binary, "tallybrook.example/leasekeeper/cmd/leasekeeper")
		if text, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("building leasekeeper (give --binary, or run from the checkout): %w\n%s", err, text)
		}
	}

	// Progress goes out as it happens, and the figures together at the end.
	figures := fmt.Appendf(nil, "%d nodes, %d ranges, rtt %v, %s at %.0f/s, seed %d\n", opts.nodes, opts.ranges, opts.rtt, opts.profile, opts.rate, opts.seed)
	var errs []error
	for _, name := range opts.parts {
		text, err := onNewCluster(ctx, opts, parts[name])
		figures = append(figures, text...)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	}
	_, err := out.Write(figures)
	return errors.Join(append(errs, err)...)
}
