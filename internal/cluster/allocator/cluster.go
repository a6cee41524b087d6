package allocator

import (
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// restAfter is the silence at which a node is given no more replicas.
const restAfter = membership.BreakAfter

// cluster is what this node makes of all the nodes, at one survey.
type cluster struct {
	self ranges.NodeID
	view *membership.View
	// topology is nil if too few nodes are staying.
	topology *placement.Topology
	// nodes has those that are staying, with the counts that they last reported.
	nodes map[ranges.NodeID]placement.Standing
	// unsettled has the regions whose counts say little, because a node has yet to
	// report or repairs are filling some. Evening those out would overfill a node.
	unsettled map[string]bool
	// heirs has the working node that took each lost disk's place.
	heirs map[ranges.NodeID]ranges.NodeID
	// unreached has the nodes that this one has lately failed to fill, and does not hear.
	// Their heartbeats may be timely all the same.
	unreached unreached
	// limits are those at which ranges split.
	limits placement.Weight
	// hot means that this node has been overheated for long enough to move replicas, and
	// unweighed that some node has not said how many bytes it has.
	hot, unweighed bool
}

// assess puts together the list of nodes, their heartbeats and what this node hears
// of its peers.
func assess(self ranges.NodeID, view *membership.View, live membership.Liveness, peers []stats.PeerStatus, deadAfter time.Duration) *cluster {
	c := &cluster{
		self: self, view: view,
		nodes: map[ranges.NodeID]placement.Standing{}, unsettled: map[string]bool{}, heirs: map[ranges.NodeID]ranges.NodeID{},
	}
	c.topology, _ = view.Topology()

	heard := map[ranges.NodeID]bool{self: true}
	for _, peer := range peers {
		heard[peer.Node] = peer.Healthy
	}
	// What this node hears is fresher than any heartbeat.
	silentFor := func(node membership.Node, d time.Duration) bool { return !heard[node.ID] && live.Silence(node) > d }
	willing := func(node membership.Node) bool {
		return node.Staying() && !live.Unread[node.ID] && !silentFor(node, restAfter) && !node.Draining && !live.Heartbeats[node.ID].Full
	}
	regions := map[string]*region{}
	for _, node := range view.Nodes {
		if regions[node.Region] == nil {
			regions[node.Region] = new(region)
		}
		switch r := regions[node.Region]; {
		case !node.Staying(), live.Unread[node.ID]:
		case !silentFor(node, restAfter):
			r.countLive(node, live)
		case silentFor(node, deadAfter):
			r.dead++
		}
	}
	for _, node := range view.Nodes {
		// An heir that is not heard may have only just become a peer.
		if heir, _ := view.Node(node.ReplacedBy); willing(heir) {
			c.heirs[node.ID] = heir.ID
		}
		if !node.Staying() {
			continue
		}
		if live.Unread[node.ID] {
			// If it were only resting, a lost region's decommissioned nodes would wait for it for ever.
			c.nodes[node.ID] = placement.Standing{Condition: placement.Resting}
			if regions[node.Region].live == 0 {
				c.nodes[node.ID] = placement.Standing{Condition: placement.Lost}
			}
			continue
		}
		heartbeat, reported := live.Heartbeats[node.ID]
		region := regions[node.Region]
		standing := placement.Standing{
			Replicas: heartbeat.Replicas, Weight: placement.Weight{Bytes: heartbeat.Bytes, Load: int(heartbeat.Load)}, Peers: len(heartbeat.Peers),
			Burdened: heartbeat.Tight || region.overburdens(heartbeat.Vitals),
		}
		if standing.Room = math.MaxInt64; heartbeat.Room != nil {
			standing.Room = *heartbeat.Room
		}
		switch healthy, peer := heard[node.ID]; {
		// In a lost region nothing is rebuilt, so calling its nodes lost early only
		// spares the decommissioning of one a wait for the others.
		case region.live == 0, silentFor(node, deadAfter) && !region.rebuilds(deadAfter):
			standing.Condition = placement.Lost
		case silentFor(node, deadAfter):
			standing.Condition = placement.Dead
		case heartbeat.Full && !silentFor(node, restAfter):
			standing.Condition = placement.Full
		case !willing(node), peer && !healthy:
			standing.Condition = placement.Resting
		case !reported:
			c.unsettled[node.Region] = true
		}
		c.nodes[node.ID] = standing
		c.unweighed = c.unweighed || standing.Condition == placement.Usable && heartbeat.Room == nil
	}

	// A node has replicas left for as long as a working one names it as a peer.
	for _, node := range view.Nodes {
		if standing, staying := c.nodes[node.ID]; staying && standing.Condition < placement.Dead || c.unsettled[node.Region] {
			continue
		}
		for id, heartbeat := range live.Heartbeats {
			if witness, staying := c.nodes[id]; staying && witness.Condition == placement.Usable && slices.Contains(heartbeat.Peers, node.ID) {
				c.unsettled[node.Region] = true
			}
		}
	}
	return c
}

// troubled reports whether a peer is silent or leaving.
func troubled(view *membership.View, peers []stats.PeerStatus) bool {
	return slices.ContainsFunc(peers, func(peer stats.PeerStatus) bool {
		node, _ := view.Node(peer.Node)
		return !peer.Healthy || !node.Staying()
	})
}

// knows reports whether the view has a record of each of the range's nodes. One that
// joined since would otherwise pass for one that has left.
func (c *cluster) knows(desc *ranges.Descriptor) bool {
	return !slices.ContainsFunc(desc.Replicas, func(r ranges.Replica) bool {
		node, _ := c.view.Node(r.Node)
		return node.Version == 0
	})
}

// heirIn returns the heir of one of the range's nodes, or zero. Spreading those
// replicas over its neighbours would only move them twice.
func (c *cluster) heirIn(desc *ranges.Descriptor) (heir ranges.NodeID) {
	for _, r := range desc.Replicas {
		heir = max(heir, c.heirs[r.Node])
	}
	return heir
}

// subject returns a range as placement sees it. A system range is small, and needed whatever the disks have left.
func (c *cluster) subject(r *stats.Report) placement.Range {
	subject := c.view.Rules.Table.Range(r.Desc)
	if !r.Desc.System() {
		subject.Bytes, subject.Load, subject.Holder, subject.Limits = r.Size, r.Load, c.self, c.limits
		// A lease that is away brings its load only for a while.
		subject.ForLoad, subject.ForBytes = c.hot && r.Preferred, !c.unweighed && !r.Unmeasured
	}
	return subject
}

// suits reports whether a learner's node is still fit for it. One that has its snapshot has taken its room.
func (c *cluster) suits(r *stats.Report, learner stats.FollowerReport) bool {
	node := learner.Replica.Node
	return learner.Healthy && c.usable(node) && (learner.CaughtUp || c.nodes[node].Room >= c.subject(r).Bytes)
}

// usable reports whether the node may be given replicas.
func (c *cluster) usable(id ranges.NodeID) bool {
	standing, staying := c.nodes[id]
	return staying && standing.Condition == placement.Usable
}
