package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// command runs the program as an operator would, and writes what it prints to out.
func (c *cluster) command(ctx context.Context, in io.Reader, out io.Writer, args ...string) error {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, c.Binary(), args...)
	cmd.Env = append(os.Environ(), "LEASEKEEPER_ADDR="+strings.Join(c.layout.Addrs(), ","))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = in, out, &complaint
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%q: %w\n%s", args, err, complaint.Bytes()[max(0, complaint.Len()-2000):])
	}
	return nil
}

// prints returns a step's work: a command whose output must have the given text.
func (c *cluster) prints(want string, args ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		var out strings.Builder
		if err := c.command(ctx, nil, &out, args...); err != nil {
			return err
		}
		return contains(out.String(), want)
	}
}

func contains(text, want string) error {
	if !strings.Contains(text, want) {
		return fmt.Errorf("the answer lacks %q: %.1000s", want, text)
	}
	return nil
}

// lineCount counts output that is too large to keep.
type lineCount int

func (n *lineCount) Write(p []byte) (int, error) {
	*n += lineCount(bytes.Count(p, []byte("\n")))
	return len(p), nil
}

// printsLines is prints for a command that must print so many lines.
func (c *cluster) printsLines(want int, args ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		var got lineCount
		if err := c.command(ctx, nil, &got, args...); err != nil {
			return err
		}
		return expect("lines", int(got), want)
	}
}

func expect(what string, got, want int) error {
	if got != want {
		return fmt.Errorf("there were %d %s, and should be %d", got, what, want)
	}
	return nil
}

// scans returns a step's work: a scan that must find so many keys, in order.
func (c *cluster) scans(want int, span client.Span, opts client.ScanOptions) func(context.Context) error {
	return func(ctx context.Context) error {
		var last []byte
		got := 0
		for kv, err := range c.kv.All(ctx, span, opts) {
			if err != nil {
				return err
			}
			if order := bytes.Compare(last, kv.Key); got > 0 && (order == 0 || order > 0 != opts.Reverse) {
				return fmt.Errorf("%q came after %q", kv.Key, last)
			}
			last, got = kv.Key, got+1
		}
		return expect("keys", got, want)
	}
}

// restarts has the steps that stop and start nodes, with the data that they have.
func (c *cluster) restarts() []step {
	return []step{
		{"kill a node", 0, func(ctx context.Context) error {
			return c.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{leaver}})
		}},
		{"start a killed node, until ready", 1, func(ctx context.Context) error {
			if err := c.Start(ctx, leaver); err != nil {
				return err
			}
			return c.layout.Nodes[leaver-1].AwaitReady(ctx)
		}},
		{"kill all nodes", 0, c.Down},
		{"start all, until leases are home", 1, func(ctx context.Context) error {
			_, err := lab.Up(ctx, lab.Options{Dir: c.Dir(), Binary: c.opts.binary})
			return err
		}},
	}
}

// rebuild has the steps that give a node an empty disk, and fill it by snapshots.
func (c *cluster) rebuild() []step {
	var lost uint32
	return []step{
		{"wipe a node", 0, func(ctx context.Context) (err error) {
			if lost, err = c.clusterID(ctx, leaver); err != nil {
				return err
			}
			return c.Wipe(ctx, leaver)
		}},
		{"rebuild a node from snapshots", 1, func(ctx context.Context) error {
			if err := c.Start(ctx, leaver); err != nil {
				return err
			}
			return until(ctx, "no range names the lost node", time.Second, func(ctx context.Context) (bool, error) { return c.emptied(ctx, lost) })
		}},
	}
}

// backupAndRestore leaves the data in a new cluster, with c connected to it.
func (c *cluster) backupAndRestore() []step {
	dir := filepath.Join(c.Dir(), backupDir)
	return []step{
		{"backup", 1, c.prints("backup", "backup", dir)},
		{"restore --check", repeats, c.prints("is whole", "restore", "--check", dir)},
		{"lose every disk", 0, func(ctx context.Context) (err error) {
			for _, id := range c.layout.IDs() {
				err = errors.Join(err, c.Wipe(ctx, id))
			}
			for _, id := range c.layout.IDs() {
				err = errors.Join(err, c.Start(ctx, id))
			}
			return err
		}},
		{"restore", 1, c.prints("restored", "restore", dir)},
		{"dial the new cluster", 0, c.dial},
	}
}
