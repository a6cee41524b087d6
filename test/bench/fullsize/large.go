package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// A step fails if it grows more than twice as fast as its input. One that takes
	// less than noticeable is too quick for the ratio to mean anything.
	allowedGrowth = 2
	noticeable    = time.Second
	// repeats is for steps that change nothing. The median is kept.
	repeats = 3
)

// part is a list of steps whose input grows in one way.
type part struct {
	name string
	// usual is the input at a scale of 1, counted in units.
	usual int
	units string
	// shape gives the cluster for an input.
	shape func(input int) (nodes, ranges int)
	steps func(c *cluster, input int) []step
}

func allParts(ranges int) []part {
	return []part{
		{"ranges", ranges, "ranges", func(input int) (int, int) { return 9, input }, manyRanges},
		{"data", 100, "MB", smallest, muchData},
		{"values", 100, "KB a value", smallest, largeValues},
	}
}

func smallest(int) (nodes, ranges int) { return lab.MinNodes, len(lab.Regions) }

// step does something and checks the answer.
type step struct {
	name string
	// times is how often it is timed. A step that only prepares or checks has zero.
	times int
	run   func(context.Context) error
}

// timing is how long a step took at each scale.
type timing struct {
	name string
	took []time.Duration
}

func largeCommand(opts *options) *cobra.Command {
	var names []string
	var scales []int
	var ranges int
	cmd := &cobra.Command{
		Use: "large", Short: "Time what users and operators do, at its usual size and at ten times that", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chosen := slices.DeleteFunc(allParts(ranges), func(p part) bool { return !slices.Contains(names, p.name) })
			if len(chosen) != len(names) {
				return errors.New("--parts takes any of ranges, data and values")
			}
			if len(scales) == 0 || !slices.IsSorted(scales) || scales[0] < 1 || slices.Max(scales) > 10 {
				return errors.New("--scales takes rising numbers from 1 to 10")
			}
			if ranges < 300 {
				return errors.New("--ranges must be at least 300")
			}
			var v verdict
			for _, p := range chosen {
				timings, err := p.measure(cmd.Context(), opts, scales)
				if err != nil {
					return err
				}
				p.report(&v, scales, timings)
			}
			return v.err()
		},
	}
	cmd.Flags().StringSliceVar(&names, "parts", []string{"ranges", "data", "values"}, "the inputs to enlarge")
	cmd.Flags().IntVar(&ranges, "ranges", 12_000, "the usual number of ranges, a multiple of 3; five cores cannot carry ten times the default")
	cmd.Flags().IntSliceVar(&scales, "scales", []int{1, 10}, "multiples of the usual size, each on a new cluster")
	return cmd
}

func (p part) measure(ctx context.Context, opts *options, scales []int) (timings []timing, err error) {
	record := func(name string, took time.Duration) {
		log.Printf("%s: %.3f s", name, took.Seconds())
		i := slices.IndexFunc(timings, func(t timing) bool { return t.name == name })
		if i < 0 {
			i, timings = len(timings), append(timings, timing{name: name})
		}
		timings[i].took = append(timings[i].took, took)
	}
	for _, scale := range scales {
		input, began := p.usual*scale, time.Now()
		nodes, ranges := p.shape(input)
		err := onCluster(ctx, opts, nodes, ranges, func(ctx context.Context, c *cluster) error {
			record("start and init", time.Since(began))
			for _, s := range p.steps(c, input) {
				took, err := s.time(ctx)
				if err != nil {
					return fmt.Errorf("%s, with %d %s: %w", s.name, input, p.units, err)
				}
				if s.times > 0 {
					record(s.name, took)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return timings, nil
}

func (s step) time(ctx context.Context) (median time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	took := make([]time.Duration, max(s.times, 1))
	for i := range took {
		began := time.Now()
		if err := s.run(ctx); err != nil {
			return 0, err
		}
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	return took[len(took)/2], nil
}

func (p part) report(v *verdict, scales []int, timings []timing) {
	last := len(scales) - 1
	limit := float64(allowedGrowth*scales[last]) / float64(scales[0])
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "seconds")
	for _, scale := range scales {
		fmt.Fprintf(table, "\t%d %s", p.usual*scale, p.units)
	}
	fmt.Fprintln(table, "\tratio")
	var steep []string
	for _, t := range timings {
		fmt.Fprint(table, t.name)
		for _, took := range t.took {
			fmt.Fprintf(table, "\t%.3f", took.Seconds())
		}
		ratio := t.took[last].Seconds() / t.took[0].Seconds()
		fmt.Fprintf(table, "\t%.1f\n", ratio)
		if ratio > limit && t.took[last] > noticeable {
			steep = append(steep, t.name)
		}
	}
	_ = table.Flush()
	v.claim(len(steep) == 0, "%s: %d steps took over %.0f times as long %q; load average %s", p.name, len(steep), limit, steep, loadAverage())
}
