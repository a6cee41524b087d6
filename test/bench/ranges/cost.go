package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// settle lets the leases of a new cluster be renewed once.
const settle = 6 * time.Second

// fewMoves is how many leases may move in a phase that counts as idle.
const fewMoves = 20

// A phase is an event and the time after it. Each is long enough for its work to end.
type phase struct {
	name   string
	length time.Duration
	// dead is how many of the first nodes the event kills.
	dead  int
	start func(cluster, context.Context) error
}

var phases = []phase{
	{"renewal", 20 * time.Second, 0, func(cluster, context.Context) error { return nil }},
	{"cut", 10 * time.Second, 0, cluster.isolateEast},
	{"return", 15 * time.Second, 0, func(c cluster, ctx context.Context) error { return c.Heal(ctx) }},
	{"takeover", 5 * time.Second, 1, func(c cluster, ctx context.Context) error {
		return c.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{c.Nodes[0].ID}})
	}},
}

// spent is what some nodes did in one phase. nodeSeconds is its length, times their number.
type spent struct{ cpuSeconds, nodeSeconds, renewals, acquisitions float64 }

func (s spent) less(other spent) spent {
	return spent{s.cpuSeconds - other.cpuSeconds, s.nodeSeconds - other.nodeSeconds, s.renewals - other.renewals, s.acquisitions - other.acquisitions}
}

// cost runs the phases on two clusters, of which one has a tenth of the ranges. The difference
// between them leaves out what a node costs by itself.
func cost(ctx context.Context) error {
	count := cmp.Or(*ranges, 12_000)
	few, err := measurePhases(ctx, count/10)
	if err != nil {
		return err
	}
	many, err := measurePhases(ctx, count)
	if err != nil {
		return err
	}
	fmt.Printf("idle node %.4f cores, and %.4f with a tenth of the ranges\n", many[0].cpuSeconds/many[0].nodeSeconds, few[0].cpuSeconds/few[0].nodeSeconds)
	idle := many[0].less(few[0])
	renewal := idle.cpuSeconds / idle.renewals
	fmt.Printf("renewal %.0f µs\n", 1e6*renewal)
	for i, p := range phases[1:] {
		extra := many[i+1].less(few[i+1])
		// The idle cost goes by time and not by renewals, since a fault makes renewals of its own.
		usual := idle.cpuSeconds / many[0].nodeSeconds * many[i+1].nodeSeconds
		fmt.Printf("%s %.0f µs for each of %.0f acquisitions\n", p.name, 1e6*(extra.cpuSeconds-usual)/extra.acquisitions, extra.acquisitions)
	}
	return nil
}

func measurePhases(ctx context.Context, ranges int) (all []spent, err error) {
	err = withCluster(ctx, cmp.Or(*nodes, 9), ranges, func(c cluster) error {
		if err := sleep(ctx, settle); err != nil {
			return err
		}
		for _, p := range phases {
			s, err := c.measure(ctx, p)
			// A new cluster evens out its leases, and those moves would count as the cost of renewals.
			for err == nil && len(all) == 0 && s.acquisitions > fewMoves {
				fmt.Printf("%.0f of %d leases moved, so the idle phase is repeated\n", s.acquisitions, ranges)
				s, err = c.measure(ctx, p)
			}
			if err != nil {
				return fmt.Errorf("%s with %d ranges: %w", p.name, ranges, err)
			}
			all = append(all, s)
		}
		return nil
	})
	return all, err
}

func (c cluster) measure(ctx context.Context, p phase) (spent, error) {
	living := c.Nodes[p.dead:]
	before, err := read(ctx, living)
	if err != nil {
		return spent{}, err
	}
	began, profiled := time.Now(), profile(ctx, fmt.Sprint(p.name, "-", c.Ranges), living, p.length)
	if err := errors.Join(p.start(c, ctx), sleep(ctx, p.length-time.Since(began))); err != nil {
		return spent{}, err
	}
	after, err := read(ctx, living)
	after.nodeSeconds = time.Since(began).Seconds() * float64(len(living))
	return after.less(before), errors.Join(err, profiled())
}

// read sums what the nodes have done since they started.
func read(ctx context.Context, nodes []lab.Node) (sum spent, err error) {
	for _, n := range nodes {
		m, err := n.Meter(ctx)
		if err != nil {
			return sum, err
		}
		sum.cpuSeconds, sum.renewals, sum.acquisitions = sum.cpuSeconds+m.CPUSeconds, sum.renewals+m.Renewals, sum.acquisitions+m.Acquisitions
	}
	return sum, nil
}
