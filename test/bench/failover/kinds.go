package main

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

// A kind of failure takes a node out, and times the recovery of its ranges.
type kind struct {
	name string
	// regional failures take the rest of the node's region too.
	regional bool
	strike   strike
}

type strike func(ctx context.Context, c *cluster, before lab.Census, victims []lab.NodeID) (drill.Failure, error)

var kinds = []kind{
	{name: "kill", strike: inject(lab.Kill)},
	{name: "pause", strike: inject(lab.Pause)},
	{name: "isolate", strike: inject(lab.Isolate)},
	{name: "cut-out", strike: cutOutbound},
	{name: "cut-in", strike: cutInbound},
	{name: "stall-disk", strike: inject(lab.StallDisk)},
	{name: "region", regional: true, strike: inject(lab.Kill)},
	{name: "region-cut", regional: true, strike: inject(lab.Isolate)},
	{name: "drain", strike: drain},
}

func kindNames() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func inject(fault lab.Kind) strike {
	return func(ctx context.Context, c *cluster, before lab.Census, victims []lab.NodeID) (drill.Failure, error) {
		return drill.Fail(ctx, c.Lab, before, lab.Fault{Kind: fault, Nodes: victims}, victims...)
	}
}

func cutOutbound(ctx context.Context, c *cluster, before lab.Census, victims []lab.NodeID) (drill.Failure, error) {
	return drill.Fail(ctx, c.Lab, before, lab.Fault{Kind: lab.Cut, Nodes: victims, To: c.layout.IDs(victims...)}, victims...)
}

func cutInbound(ctx context.Context, c *cluster, before lab.Census, victims []lab.NodeID) (drill.Failure, error) {
	return drill.Fail(ctx, c.Lab, before, lab.Fault{Kind: lab.Cut, Nodes: c.layout.IDs(victims...), To: victims}, victims...)
}

// drain's recovery times are how long the handover took. Ranges are served meanwhile.
func drain(ctx context.Context, c *cluster, before lab.Census, victims []lab.NodeID) (f drill.Failure, err error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	f = drill.Failure{At: time.Now(), Orphaned: before.Of(victims...).Counts()}
	stopped := make(chan error, 1)
	go func() { stopped <- c.Stop(ctx, victims[0]) }()
	if f.Recovery, err = c.AwaitRecovery(ctx, before, f.At, victims...); err != nil {
		return f, err
	}
	return f, <-stopped
}
