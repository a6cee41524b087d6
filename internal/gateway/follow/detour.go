package follow

import (
	"context"
	"slices"
	"strconv"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// RelayHeader has the ID of a node to which a Pull call is to be passed on. A node that does so sends it back, since release 0.4 requires that.
const RelayHeader = "leasekeeper-relay-to"

// detours chooses the way to each node. Only a leaseholder can start a feed, so one that cannot
// be reached directly is tried every other time through a node that can.
type detours struct {
	// failures counts the calls to each node that have failed since it last answered.
	failures map[ranges.NodeID]int
	// reachable has the nodes that have answered directly, and not failed since.
	reachable []ranges.NodeID
}

// entry returns the node to call in order to reach the given one.
func (d *detours) entry(node ranges.NodeID) ranges.NodeID {
	if n := d.failures[node]; n%2 == 1 && len(d.reachable) > 0 {
		return d.reachable[n/2%len(d.reachable)]
	}
	return node
}

func (d *detours) answered(c *call) {
	if delete(d.failures, c.node); c.entry == c.node && !slices.Contains(d.reachable, c.node) {
		d.reachable = append(d.reachable, c.node)
	}
}

func (d *detours) failed(node ranges.NodeID) {
	d.failures[node]++
	d.reachable = slices.DeleteFunc(d.reachable, func(other ranges.NodeID) bool { return other == node })
}

// open starts the call at its entry.
func (c *call) open(ctx context.Context, cluster Cluster) (api.Feed_PullClient, error) {
	if c.entry != c.node {
		ctx = metadata.AppendToOutgoingContext(ctx, RelayHeader, strconv.FormatUint(uint64(c.node), 10))
	}
	return cluster.Pull(ctx, c.entry, c.addr)
}
