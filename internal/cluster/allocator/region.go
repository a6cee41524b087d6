package allocator

import (
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// Below these differences from its region's mean, a node is not worth avoiding.
const (
	replicaSlack = 16
	loadSlack    = 1000
)

// region sums up the nodes of one region that are staying, and in this node's neighbourhood.
type region struct {
	live, dead int
	// upFor is the longest that a live node has been up without a break.
	upFor time.Duration
	// replicas and load are totals over the live nodes.
	replicas int
	load     float64
}

func (r *region) countLive(node membership.Node, live membership.Liveness) {
	heartbeat := live.Heartbeats[node.ID]
	r.live, r.replicas, r.load = r.live+1, r.replicas+heartbeat.Replicas, r.load+heartbeat.Load
	// A node that is heard here, and has no recent heartbeat, has only just come back.
	if live.Silence(node) <= restAfter {
		r.upFor = max(r.upFor, live.Now-heartbeat.Since)
	}
}

// rebuilds reports whether the region's live nodes should take over from its dead ones.
//
// After an outage every node has been silent for long, so the first to boot would be given the
// whole region's replicas. The others get as long to follow it as any node gets to restart. If
// most stay away, the rest still cannot hold it all, and an operator has to decide. As many
// failures as a range can survive are always repaired.
func (r *region) rebuilds(deadAfter time.Duration) bool {
	return r.upFor > deadAfter && r.dead <= max(r.live, placement.Replicas/2)
}

// overburdens reports whether a node has far more than its share of the region's replicas or load.
func (r *region) overburdens(v membership.Vitals) bool {
	if r.live < 2 {
		return false
	}
	othersLoad := (r.load - v.Load) / float64(r.live-1)
	return v.Replicas > 3*r.replicas/(2*r.live)+replicaSlack || v.Load > 2*othersLoad+loadSlack
}
