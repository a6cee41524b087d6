package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// fullLab is a scale model of full stores: the data, the cache, the write buffers and the engine's
// levels are all smaller than a full node's. It is filled once, and kept from one run to the next.
type fullLab struct {
	*options
	dir                           string
	nodes, ranges, entries, scale int
	cold                          bool
	// fullCacheMiB and fullMemTableMiB are the sizes that scale divides.
	fullCacheMiB, fullMemTableMiB int
}

// addFlags takes the present sizes for their defaults.
func (c *fullLab) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.IntVar(&c.nodes, "nodes", c.nodes, "the nodes that the lab has")
	f.StringVar(&c.dir, "dir", "", "a directory for the lab, which is filled if it is missing, and kept for the next run")
	f.IntVar(&c.ranges, "ranges", c.ranges, "user ranges of 75 merchants, a multiple of 3")
	f.IntVar(&c.entries, "entries", c.entries, "the entries that each merchant starts with, of about 750 bytes")
	f.IntVar(&c.scale, "scale", c.scale, "what the cache, the write buffers and the levels are divided by")
	f.IntVar(&c.fullCacheMiB, "full-cache-mib", 3072, "the cache of a full node; the default is that for 8 GiB of memory")
	f.IntVar(&c.fullMemTableMiB, "full-memtable-mib", 512, "the write buffer of a full node")
	f.BoolVar(&c.cold, "cold", c.cold, "keep the tables out of the kernel's page cache, as on a machine with far more data than memory")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
}

// use fills the lab if it is missing, and keeps its nodes running during run.
func (c *fullLab) use(ctx context.Context, run func(context.Context) error) error {
	if c.scale < 1 {
		return errors.New("--scale must be at least 1")
	}
	if _, err := os.Stat(c.dir); errors.Is(err, os.ErrNotExist) {
		if err := c.withLab(ctx, 1, "0", c.fill); err != nil {
			return errors.Join(err, os.RemoveAll(c.dir))
		}
	}
	return c.withLab(ctx, c.scale, c.rtt.String(), func(ctx context.Context) error {
		running, stop := context.WithCancel(ctx)
		var cooling errgroup.Group
		if c.cold {
			cooling.Go(func() error { return c.keepCold(running) })
		}
		err := run(ctx)
		stop()
		return errors.Join(err, cooling.Wait())
	})
}

// keepCold runs until ctx ends.
func (c *fullLab) keepCold(ctx context.Context) error {
	for {
		if err := dropFromPageCache(c.dir); err != nil || sleep(ctx, 500*time.Millisecond) != nil {
			return err
		}
	}
}

// program runs one of the measured program's commands on the lab, and returns its output.
func (c *fullLab) program(ctx context.Context, group, command string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, c.binary, append([]string{group, command, "--dir", c.dir}, args...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w\n%s", group, command, err, exit.Stderr)
	}
	return out, err
}

func (c *fullLab) withLab(ctx context.Context, scale int, rtt string, use func(context.Context) error) error {
	_, err := c.program(ctx, "lab", "up", "--nodes", fmt.Sprint(c.nodes), "--ranges", fmt.Sprint(c.ranges),
		"--port", fmt.Sprint(cmp.Or(c.port, lab.DefaultPort)), "--rtt", rtt, "--tls",
		"--", "--cache", fmt.Sprint(c.fullCacheMiB<<20/scale), "--memtable", fmt.Sprint(c.fullMemTableMiB<<20/scale))
	if err == nil {
		err = use(ctx)
	}
	_, downErr := c.program(context.WithoutCancel(ctx), "lab", "down")
	return errors.Join(err, downErr)
}

// fill runs with the full sizes, with which the engine rewrites the least, and with no delays.
func (c *fullLab) fill(ctx context.Context) error {
	log.Printf("posting %d entries", c.ranges*lab.MerchantsPerRange*c.entries)
	_, err := c.program(ctx, "workload", "ledger", "--preload", fmt.Sprint(c.entries), "--rate", "1", "--duration", "1s", "--timeout", "2m")
	return err
}
