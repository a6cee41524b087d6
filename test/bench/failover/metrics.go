package main

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

type metric string

const (
	cpuSeconds   metric = "process_cpu_seconds_total"
	resident     metric = "process_resident_memory_bytes"
	renewals     metric = "leasekeeper_lease_renewal_entries_total"
	acquisitions metric = "leasekeeper_lease_acquisitions_total"
	moves        metric = "leasekeeper_lease_moves_total"
	syncs        metric = "leasekeeper_disk_syncs_total"
	frameBytes   metric = "leasekeeper_frame_bytes_total"
	caughtUp     metric = "leasekeeper_caught_up"
)

var allMetrics = []metric{cpuSeconds, resident, renewals, acquisitions, moves, syncs, frameBytes, caughtUp}

// reading is some nodes' metrics, added up.
type reading struct {
	at   time.Time
	sums map[metric]float64
}

func (c *cluster) read(ctx context.Context, ids []lab.NodeID) (reading, error) {
	r := reading{at: time.Now(), sums: map[metric]float64{}}
	for _, id := range ids {
		n, err := c.layout.Node(id)
		if err == nil {
			err = r.add(ctx, n)
		}
		if err != nil {
			return r, fmt.Errorf("reading node %d's metrics: %w", id, err)
		}
	}
	return r, nil
}

func (r reading) add(ctx context.Context, n lab.Node) error {
	all, err := n.Metrics(ctx)
	if err != nil {
		return err
	}
	for _, name := range allMetrics {
		sum, err := all.Sum(string(name))
		if err != nil {
			return err
		}
		r.sums[name] += sum
	}
	return nil
}

// interval is the time between two readings of the same processes.
type interval struct{ from, to reading }

// across reads all nodes before and after during.
func (c *cluster) across(ctx context.Context, during func() error) (i interval, err error) {
	if i.from, err = c.read(ctx, c.layout.IDs()); err != nil {
		return i, err
	}
	if err = during(); err != nil {
		return i, err
	}
	i.to, err = c.read(ctx, c.layout.IDs())
	return i, err
}

func (i interval) seconds() float64      { return i.to.at.Sub(i.from.at).Seconds() }
func (i interval) rise(m metric) float64 { return i.to.sums[m] - i.from.sums[m] }
func (i interval) rate(m metric) float64 { return i.rise(m) / i.seconds() }
