package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

type metric string

const (
	resident     metric = "process_resident_memory_bytes"
	cpuSeconds   metric = "process_cpu_seconds_total"
	acquisitions metric = "leasekeeper_lease_acquisitions_total"
	moves        metric = "leasekeeper_lease_moves_total"
	failedMoves  metric = "leasekeeper_lease_failed_moves_total"
	splits       metric = "leasekeeper_splits_total"
	queued       metric = "leasekeeper_snapshots_queued"
	installed    metric = "leasekeeper_snapshots_installed_total"
	failed       metric = "leasekeeper_snapshots_failed_total"
	logBytes     metric = "leasekeeper_log_bytes"
	caughtUp     metric = "leasekeeper_caught_up"
	// slowSyncs is read as the count over slowSync. It tells a long wait that came
	// from the disk, which the nodes share, from one that came from a lease.
	slowSyncs metric = "leasekeeper_log_sync_seconds"
)

const slowSync = 200 * time.Millisecond

var allMetrics = []metric{resident, cpuSeconds, acquisitions, moves, failedMoves, splits, queued, installed, failed, logBytes, caughtUp, slowSyncs}

// reading is the metrics of some nodes at about one instant.
type reading map[lab.NodeID]map[metric]float64

func (r reading) sum(m metric) (total int) {
	for _, node := range r {
		total += int(node[m])
	}
	return total
}

func (r reading) most(m metric) (most int) {
	for _, node := range r {
		most = max(most, int(node[m]))
	}
	return most
}

// takeovers counts the leases that were acquired without being handed over. It is
// too low while a move is under way.
func (r reading) takeovers() int { return r.sum(acquisitions) - r.sum(moves) }

// read takes in every node but those given.
func (c *cluster) read(ctx context.Context, but ...lab.NodeID) (reading, error) {
	r := reading{}
	for _, id := range c.layout.IDs(but...) {
		n, err := c.layout.Node(id)
		if err == nil {
			r[id], err = scrape(ctx, n)
		}
		if err != nil {
			return nil, fmt.Errorf("reading node %d's metrics: %w", id, err)
		}
	}
	return r, nil
}

func scrape(ctx context.Context, n lab.Node) (map[metric]float64, error) {
	all, err := n.Metrics(ctx)
	if err != nil {
		return nil, err
	}
	values := map[metric]float64{}
	for _, name := range allMetrics {
		if values[name], err = all.Sum(string(name)); err != nil {
			return nil, err
		}
	}
	syncs := all[string(slowSyncs)].GetMetric()[0].GetHistogram()
	for _, b := range syncs.GetBucket() {
		if b.GetUpperBound() <= slowSync.Seconds() {
			values[slowSyncs] = float64(syncs.GetSampleCount() - b.GetCumulativeCount())
		}
	}
	return values, nil
}

// diskBytes returns the size of the files under dir.
func diskBytes(dir string) (total int, err error) {
	err = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += int(info.Size())
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil // A compaction has just deleted it.
		}
		return err
	})
	return total, err
}

// loadAverage tells the reader how busy the machine was over the last minute.
func loadAverage() string {
	text, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return "unknown"
	}
	average, _, _ := strings.Cut(string(text), " ")
	return average
}
