package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// cost measures the servers' CPU for each request on full stores. It drives the traffic through
// the measured program's own command, so that it can measure any release.
type cost struct {
	fullLab
	profiles         []string
	clients          int
	warmup, duration time.Duration
}

func costCommand(opts *options) *cobra.Command {
	c := cost{fullLab: fullLab{options: opts, nodes: lab.MinNodes, ranges: 60, entries: 500, scale: 256}}
	cmd := &cobra.Command{
		Use: "cost", Short: "Measure the servers' CPU for each request on full stores", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.duration < time.Second {
				return errors.New("--duration must be at least 1s")
			}
			return c.use(cmd.Context(), func(ctx context.Context) error {
				for _, profile := range c.profiles {
					if err := c.measure(ctx, profile); err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
	c.addFlags(cmd)
	f := cmd.Flags()
	f.IntVar(&c.clients, "clients", 1, "the clients that share the traffic, each with its own connections")
	f.StringSliceVar(&c.profiles, "profiles", []string{"night", "day"}, "the traffic to measure; night runs at half of --rate")
	f.DurationVar(&c.warmup, "warmup", 30*time.Second, "traffic before each measurement, for compactions to become steady")
	f.DurationVar(&c.duration, "duration", time.Minute, "how long each measurement lasts")
	return cmd
}

func (c *cost) measure(ctx context.Context, profile string) error {
	rate := c.rate
	if profile == "night" {
		rate /= 2
	}
	out, err := c.program(ctx, "workload", "ledger", "--json", "--profile", profile, "--rate", fmt.Sprint(rate),
		"--clients", fmt.Sprint(c.clients), "--warmup", c.warmup.String(), "--duration", c.duration.String())
	if err != nil {
		return err
	}
	type waits struct {
		P99 float64 `json:"p99_ms"`
	}
	var report struct {
		Rate                float64
		ServerCores         float64 `json:"server_cores"`
		Balance, Post, List waits
	}
	if err := json.Unmarshal(out, &report); err != nil {
		return err
	}
	stored, err := diskBytes(filepath.Join(c.dir, "n1", "state"))
	if err != nil {
		return err
	}
	fmt.Printf("%s: %.0f µs a request at %.0f a second, with %d MB a node; p99 of balance %.1f ms, list %.1f ms, post %.1f ms; load average %s\n",
		profile, report.ServerCores/report.Rate*1e6, report.Rate, stored/MB, report.Balance.P99, report.List.P99, report.Post.P99, loadAverage())
	return nil
}
