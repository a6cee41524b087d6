package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// cost measures the servers' CPU for each request on a model of full stores: the data, the
// cache, the write buffers and the engine's levels are all smaller by about one factor.
//
// It drives the lab and the traffic through the measured program's own commands, so that it
// can measure any release.
type cost struct {
	*options
	dir                    string
	ranges, entries, scale int
	// fullCacheMiB and fullMemTableMiB are the sizes that scale divides.
	fullCacheMiB, fullMemTableMiB int
	profiles                      []string
	warmup, duration              time.Duration
}

func costCommand(opts *options) *cobra.Command {
	c := cost{options: opts}
	cmd := &cobra.Command{
		Use: "cost", Short: "Measure the servers' CPU for each request on full stores", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.scale < 1 || c.duration < time.Second {
				return errors.New("--scale must be at least 1, and --duration at least 1s")
			}
			return c.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.dir, "dir", "", "a directory for the lab, which is filled if it is missing, and kept for the next run")
	f.IntVar(&c.ranges, "ranges", 60, "user ranges of 75 merchants, a multiple of 3")
	f.IntVar(&c.entries, "entries", 500, "the entries that each merchant starts with, of about 750 bytes")
	f.IntVar(&c.scale, "scale", 256, "what the cache, the write buffers and the levels are divided by")
	f.IntVar(&c.fullCacheMiB, "full-cache-mib", 3072, "the cache of a full node; the default is that for 8 GiB of memory")
	f.IntVar(&c.fullMemTableMiB, "full-memtable-mib", 256, "the write buffer of a full node")
	f.StringSliceVar(&c.profiles, "profiles", []string{"night", "day"}, "the traffic to measure; night runs at half of --rate")
	f.DurationVar(&c.warmup, "warmup", 30*time.Second, "traffic before each measurement, for compactions to become steady")
	f.DurationVar(&c.duration, "duration", time.Minute, "how long each measurement lasts")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func (c *cost) run(ctx context.Context) error {
	if _, err := os.Stat(c.dir); errors.Is(err, os.ErrNotExist) {
		if err := c.withLab(ctx, 1, "0", c.fill); err != nil {
			return errors.Join(err, os.RemoveAll(c.dir))
		}
	}
	return c.withLab(ctx, c.scale, c.rtt.String(), func(ctx context.Context) error {
		for _, profile := range c.profiles {
			if err := c.measure(ctx, profile); err != nil {
				return err
			}
		}
		return nil
	})
}

// program runs one of the measured program's commands on the lab, and returns its output.
func (c *cost) program(ctx context.Context, group, command string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, c.binary, append([]string{group, command, "--dir", c.dir}, args...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w\n%s", group, command, err, exit.Stderr)
	}
	return out, err
}

func (c *cost) withLab(ctx context.Context, scale int, rtt string, use func(context.Context) error) error {
	_, err := c.program(ctx, "lab", "up", "--nodes", fmt.Sprint(lab.MinNodes), "--ranges", fmt.Sprint(c.ranges),
		"--port", fmt.Sprint(cmp.Or(c.port, lab.DefaultPort)), "--rtt", rtt, "--tls",
		"--", "--cache", fmt.Sprint(c.fullCacheMiB<<20/scale), "--memtable", fmt.Sprint(c.fullMemTableMiB<<20/scale))
	if err == nil {
		err = use(ctx)
	}
	_, downErr := c.program(context.WithoutCancel(ctx), "lab", "down")
	return errors.Join(err, downErr)
}

// fill runs with the full sizes, with which the engine rewrites the least, and with no delays.
func (c *cost) fill(ctx context.Context) error {
	log.Printf("posting %d entries", c.ranges*lab.MerchantsPerRange*c.entries)
	_, err := c.program(ctx, "workload", "ledger", "--preload", fmt.Sprint(c.entries), "--rate", "1", "--duration", "1s", "--timeout", "2m")
	return err
}

func (c *cost) measure(ctx context.Context, profile string) error {
	rate := c.rate
	if profile == "night" {
		rate /= 2
	}
	out, err := c.program(ctx, "workload", "ledger", "--json", "--profile", profile, "--rate", fmt.Sprint(rate),
		"--warmup", c.warmup.String(), "--duration", c.duration.String())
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
