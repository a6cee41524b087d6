package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tallybrook.example/leasekeeper/internal/lab"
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

var web = http.Client{Transport: &http.Transport{}, Timeout: 5 * time.Second}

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
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+"/metrics", nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return err
	}
	for _, name := range allMetrics {
		if families[string(name)] == nil {
			return fmt.Errorf("there is no %s", name)
		}
		for _, m := range families[string(name)].GetMetric() {
			r.sums[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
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
