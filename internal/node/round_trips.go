package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	tripsEvery = time.Second
	// remeasureEvery is how often a region's first node looks for a shorter round trip than the stored one.
	remeasureEvery = 10 * time.Minute
	// A round trip is the least of tripsTimed calls to each of nodesTimed nodes.
	tripsTimed, nodesTimed = 5, 3
)

// measureRoundTrips finds how far the node's region is from the others, if init was given round trips and not those.
// A new region shares no range with any other, so no peer's heartbeats can tell.
func (m *member) measureRoundTrips(ctx context.Context) {
	remeasuredAt := time.Now()
	system.Repeat(ctx, m.log, "measuring round trips to other regions", tripsEvery, func(ctx context.Context) (err error) {
		view, own := m.tracker.View(), m.id.Region
		if given := view.Rules.Nearness; len(given) == 0 || given.Names(own) || !m.version.Allows(version.MeasuredTrips) {
			return nil
		}
		first := slices.IndexFunc(view.Nodes, func(n membership.Node) bool { return n.Staying() && n.Region == own })
		again := first >= 0 && view.Nodes[first].ID == m.id.Node && time.Since(remeasuredAt) >= remeasureEvery
		if again {
			remeasuredAt = time.Now()
		}
		regions := view.Regions()
		for _, region := range someOf(regions, len(regions)) { // One that is silent must not always come first.
			if _, known := view.Rules.Measured.Between(own, region); region != own && (again || !known) {
				err = errors.Join(err, m.measureRegion(ctx, view, region))
			}
		}
		return err
	})
}

func (m *member) measureRegion(ctx context.Context, view *membership.View, region string) error {
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(n membership.Node) bool { return !n.Staying() || n.Region != region })
	nodes = someOf(nodes, nodesTimed)
	trips := make(chan time.Duration)
	for _, node := range nodes {
		go func() { trips <- m.timeCalls(ctx, contact{node.Addr, node.ID}) }()
	}
	least := time.Duration(math.MaxInt64)
	for range nodes {
		least = min(least, <-trips)
	}
	if least == math.MaxInt64 {
		return fmt.Errorf("no node of %s has answered", region)
	}
	return m.tracker.NoteRoundTrip(ctx, placement.RoundTrip{A: m.id.Region, B: region, Time: least})
}

// timeCalls returns the quickest call's time, or the longest possible if none is answered.
func (m *member) timeCalls(ctx context.Context, c contact) (least time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, 3*gossipTimeout)
	defer cancel()
	least = math.MaxInt64
	err := m.visit(ctx, c, func(_ *peerpb.HelloResponse, client peerpb.FormationClient) error {
		for range tripsTimed {
			began := time.Now()
			if _, err := client.Hello(ctx, &peerpb.HelloRequest{}); err != nil {
				return err
			}
			least = min(least, time.Since(began))
		}
		return nil
	})
	if err != nil {
		m.log.Debug("cannot time a round trip", "addr", c.addr, "error", err)
	}
	return least
}
