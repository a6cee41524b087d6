package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	// giant is the key group of a merchant in the east, who gets ledger traffic too.
	giant = "east/{00000001}"
	// leaver is the second node in the east.
	leaver lab.NodeID = 4
)

// group grows one key group far past a range's size, and replaces one of its nodes.
type group struct {
	*cluster
	sizeMB       int
	mostResident int
}

func groupCommand(opts *options) *cobra.Command {
	var g group
	cmd := &cobra.Command{
		Use: "group", Short: "Rebuild a giant key group on a new node, and serve it from there", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if g.sizeMB < 100 {
				return errors.New("--size-mb must be at least 100")
			}
			return onCluster(cmd.Context(), opts, lab.MinNodes, len(lab.Regions), g.run)
		},
	}
	cmd.Flags().IntVar(&g.sizeMB, "size-mb", 1000, "the data in the key group")
	return cmd
}

func (g *group) run(ctx context.Context, c *cluster) error {
	g.cluster = c
	data := giantGroup(g.sizeMB * MB)
	if err := data.write(ctx, g.kv); err != nil {
		return err
	}
	var newcomer uint32
	var took time.Duration
	var before, after reading
	report, err := g.underLoad(ctx, workload.Day, func(*workload.Run) (err error) {
		if before, err = g.read(ctx); err != nil {
			return err
		}
		began := time.Now()
		if newcomer, err = g.replace(ctx); err != nil {
			return err
		}
		took = time.Since(began)
		if err := errors.Join(g.serveFrom(ctx, newcomer), sleep(ctx, warmup)); err != nil {
			return err
		}
		after, err = g.read(ctx)
		return err
	})
	if err != nil {
		return err
	}
	var v verdict
	rate := float64(data.blocks*blockKeys*valueBytes) / took.Seconds()
	fmt.Printf("%d MB were rebuilt in %.1f s, at %.0f MB/s; load average %s\n", g.sizeMB, took.Seconds(), rate/MB, loadAverage())
	v.claim(report.WorstWait.Duration() <= plannedWait, "the worst wait was %.0f ms, and %d log syncs took over %v",
		report.WorstWait, after.sum(slowSyncs)-before.sum(slowSyncs), slowSync)
	v.claim(g.mostResident <= g.opts.cacheMiB<<20+overheadMB*MB, "a node used at most %d MB of memory", g.mostResident/MB)
	if err := errors.Join(g.serveFrom(ctx, newcomer), data.verify(ctx, g.kv)); err != nil {
		return errors.Join(v.err(), err)
	}

	left, began := 0, time.Now()
	err = until(ctx, "the old node has freed its disk", time.Second, func(context.Context) (done bool, err error) {
		left, err = diskBytes(filepath.Join(g.layout.Nodes[leaver-1].Dir, "state"))
		return left < data.bytes()/20 || time.Since(began) > time.Minute, err
	})
	v.claim(left < data.bytes()/20, "the old node's state is down to %d MB", left/MB)
	return errors.Join(v.err(), err)
}

// replace adds a node and decommissions another, and returns the new one's ID.
func (g *group) replace(ctx context.Context) (uint32, error) {
	added, err := g.Add(ctx, lab.Regions[0])
	if err != nil {
		return 0, err
	}
	if g.layout, err = g.Cluster(); err != nil {
		return 0, err
	}
	old, err := g.clusterID(ctx, leaver)
	if err != nil {
		return 0, err
	}
	newcomer, err := g.clusterID(ctx, added.ID)
	if err != nil {
		return 0, err
	}
	if _, err := g.admin.MarkNode(ctx, &api.MarkNodeRequest{NodeId: old, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING}); err != nil {
		return 0, err
	}
	return newcomer, until(ctx, "the old node has no replicas", 250*time.Millisecond, func(ctx context.Context) (bool, error) {
		r, err := g.read(ctx)
		if err != nil {
			return false, err
		}
		g.mostResident = max(g.mostResident, r.most(resident))
		return g.emptied(ctx, old)
	})
}

// serveFrom waits out refusals, since a node is on probation when it is new.
func (g *group) serveFrom(ctx context.Context, node uint32) error {
	var refusal error
	err := until(ctx, "the new node holds the lease", 250*time.Millisecond, func(ctx context.Context) (bool, error) {
		_, refusal = g.admin.Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Key: []byte(giant)}, To: node})
		return refusal == nil, nil
	})
	return errors.Join(err, refusal)
}
