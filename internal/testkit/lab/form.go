package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

// form turns started nodes into a cluster with a lease for every range.
func (l *Lab) form(ctx context.Context, c *Cluster, progress func(string)) error {
	healthy := slices.IndexFunc(c.Nodes, func(n Node) bool { return !c.Disabled(n.ID) })
	if healthy < 0 {
		return fmt.Errorf("no node can serve under the faults %v: run \"lab heal\"", c.Faults)
	}
	security, err := certs.AdminDialing(c.Certs)
	if err != nil {
		return err
	}
	conn, err := rpc.Dial(c.Nodes[healthy].Addr, security, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return err
	}
	defer conn.Close()
	cluster := api.NewAdminClient(conn)

	if !c.Created {
		progress(fmt.Sprintf("creating %d ranges", c.Ranges))
		if _, err := admin.SendInit(ctx, cluster, c.initRequest()); err != nil {
			return fmt.Errorf("creating the ranges: %w", cmp.Or(context.Cause(ctx), err))
		}
		err := l.change(func(c *Cluster) error {
			c.Created = true
			return l.save(c)
		})
		if err != nil {
			return err
		}
	}

	want, report := Counts{User: c.Ranges, System: 1}, progress
	if len(c.Faults) > 0 {
		report = func(text string) { progress(fmt.Sprintf("%s, under faults until \"lab heal\": %v", text, c.Faults)) }
	}
	// Only the cluster knows how many system ranges it has, and whether user ranges
	// have split. It can tell once most of it is up.
	return poll(ctx, leasePollEvery, func() (string, error) {
		if len(c.Faults) == 0 {
			want.Home = want.User
		}
		if _, err := l.await(ctx, func() Counts { return want }, report); err != nil {
			return "", err
		}
		status, err := cluster.Status(ctx, &api.StatusRequest{})
		if err != nil {
			return fmt.Sprintf("asking for the cluster's status: %v", err), nil
		}
		all := Counts{User: int(status.GetUser().GetTotal()), System: int(status.GetSystem().GetTotal())}
		if want.covers(all) {
			l.formed = want
			return "", nil
		}
		want = Counts{User: max(want.User, all.User), System: max(want.System, all.System)}
		return "counting ranges", nil
	})
}

// initRequest cuts the merchants into ranges, and gives each region's a home.
func (c *Cluster) initRequest() *api.InitRequest {
	req := &api.InitRequest{Nodes: uint32(len(c.Nodes))}
	perRegion := c.Ranges / len(Regions)
	var starts []string
	for r := range c.Ranges {
		start := Regions[r/perRegion] + "/"
		// A region's first range starts where its policy does, or the range before it
		// would have two homes, and be split.
		if r%perRegion > 0 {
			start += fmt.Sprintf("{%08d}", r*MerchantsPerRange)
		}
		starts = append(starts, start)
	}
	slices.Sort(starts)
	// The first range starts at the start of all keys.
	for _, start := range starts[1:] {
		req.SplitKeys = append(req.SplitKeys, []byte(start))
	}
	// With no delay all regions are equally near, and the usual layout is kept.
	rtt := cmp.Or(c.RTT, DefaultRTT)
	for i, home := range Regions {
		nearest := slices.Clone(Regions[:])
		nearest = slices.Delete(nearest, i, i+1)
		slices.SortStableFunc(nearest, func(a, b string) int { return cmp.Compare(rtt.OneWay(home, a), rtt.OneWay(home, b)) })
		req.Policies = append(req.Policies, &api.PlacementPolicy{Prefix: []byte(home + "/"), Regions: slices.Insert(nearest, 0, home)})
		for _, other := range Regions[i+1:] {
			req.RoundTrips = append(req.RoundTrips, &api.RegionRoundTrip{A: home, B: other, Nanos: int64(2 * rtt.OneWay(home, other))})
		}
	}
	return req
}
