//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// fillWithEntries gives each range about 8 MB of records, each the size of a ledger entry.
func (c cluster) fillWithEntries(t *testing.T) {
	const batches, perBatch, valueBytes = 400, 100, 160
	kv := c.connect(t)
	var filling errgroup.Group
	for i := range vaultRanges {
		filling.Go(func() error {
			for b := range batches {
				var batch client.Batch
				for k := range perBatch {
					value := make([]byte, valueBytes)
					_, _ = rand.Read(value)
					batch.Then = append(batch.Then, client.Put(fmt.Sprintf("%s/%06d", vaultKey(i), b*perBatch+k), value))
				}
				if _, err := kv.Do(c.ctx, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(t, filling.Wait())
}

// The command reads ten times as fast as the daily scrub of a full node, so this is its worst case.
func TestScrubUnderLoadFindsNothingAndCostsNoLease(t *testing.T) {
	c := newClusterOf(t, 5, vaultRanges)
	c.fillWithEntries(t)
	c.hold(t, deferredApplyTime)
	check(t, c.AwaitHome(c.ctx, vaultRanges))
	const window = 12 * time.Second
	measure := func(name string, meanwhile func(context.Context)) {
		traffic, _ := c.load(t, workload.Day, nil)
		c.within(t, settleTimeout, func(context.Context) error {
			if phase := traffic.Report().Phase; phase != workload.Sending {
				return fmt.Errorf("the load is %s", phase)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(c.ctx, window)
		defer cancel()
		before := must(c.Nodes[0].Meter(c.ctx))(t)
		meanwhile(ctx)
		used := must(must(c.Nodes[0].Meter(c.ctx))(t).Since(before))(t)
		traffic.Stop()
		report := traffic.Wait()
		check(t, report.Err())
		t.Logf("%s: node 1 uses %.2f cores; balance p50 %.2f ms, p99 %.2f ms; post p50 %.1f ms, p99 %.1f ms",
			name, used.Cores, report.Balance.P50, report.Balance.P99, report.Post.P50, report.Post.P99)
	}
	measure("without the command", func(ctx context.Context) { <-ctx.Done() })
	acquisitions, since := c.metric(t, "lease_acquisitions_total", c.Nodes...), time.Now()
	measure("with the command", func(ctx context.Context) {
		for ctx.Err() == nil {
			began := time.Now()
			// Writes land between the replicas' checksums, and must not make them differ.
			if report := must(c.scrub(t))(t); len(report.Nodes)+len(report.Findings) > 0 {
				t.Errorf("the scrub of a sound cluster gave %+v", report)
			}
			t.Logf("a scrub of %d MB a node took %v", tableBytes(c.Nodes[0])/1e6, round(time.Since(began)))
		}
	})
	// The keeper evens out the load within a region, scrub or no scrub.
	moved := c.metric(t, "lease_acquisitions_total", c.Nodes...) - acquisitions
	if causes := c.causesOfReleases(t, since); moved > causes[string(keeper.Balancing)] {
		t.Errorf("%d leases moved during the scrub, of which these were released: %v", moved, causes)
	} else {
		t.Logf("leases were released for these reasons: %v", causes)
	}
}

func (c cluster) causesOfReleases(t *testing.T, since time.Time) map[string]int {
	causes := map[string]int{}
	for i := range vaultRanges {
		var lease struct{ History []explain.LeaseChange }
		check(t, json.Unmarshal([]byte(must(c.runCLI("lease", "explain", "--json", "--key", vaultKey(i)))(t)), &lease))
		for _, change := range lease.History {
			if change.Event == "released" && change.Time.After(since) {
				causes[change.Cause]++
			}
		}
	}
	return causes
}
