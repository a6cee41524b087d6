package allocator

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	deadAfter = membership.DefaultDeadAfter
	heldBytes = 1000
)

// regionOf puts nodes 1, 4, 7... in east, 2, 5, 8... in central and the rest in west.
func regionOf(id ranges.NodeID) string { return []string{"west", "east", "central"}[id%3] }

// world is what node 1 is told of a cluster whose keys belong in east.
type world struct {
	view  *membership.View
	live  membership.Liveness
	peers []stats.PeerStatus
}

func newWorld(nodes int) *world {
	w := &world{view: &membership.View{}, live: membership.Liveness{Now: time.Hour, Heartbeats: map[ranges.NodeID]membership.Heartbeat{}}}
	w.place(placement.Policy{Regions: []string{"east"}})
	for range nodes {
		w.join(100)
	}
	return w
}

func (w *world) place(policies ...placement.Policy) {
	table, err := placement.NewTable(policies)
	if err != nil {
		panic(err)
	}
	w.view.Rules.Table = table
}

func (w *world) join(replicas int) {
	id := ranges.NodeID(len(w.view.Nodes) + 1)
	w.view.Nodes = append(w.view.Nodes, membership.Node{ID: id, Region: regionOf(id), Seat: uint32(id-1) / 3, Version: 1})
	w.live.Heartbeats[id] = membership.Heartbeat{Node: id, At: w.live.Now, Vitals: membership.Vitals{Replicas: replicas}}
}

func (w *world) node(id ranges.NodeID) *membership.Node { return &w.view.Nodes[id-1] }

func (w *world) heartbeat(id ranges.NodeID, edit func(*membership.Heartbeat)) {
	heartbeat := w.live.Heartbeats[id]
	edit(&heartbeat)
	w.live.Heartbeats[id] = heartbeat
}

func (w *world) silence(d time.Duration, ids ...ranges.NodeID) {
	for _, id := range ids {
		w.heartbeat(id, func(b *membership.Heartbeat) { b.At = w.live.Now - d })
	}
}

func (w *world) cluster() *cluster { return assess(1, w.view, w.live, w.peers, deadAfter) }

// held returns node 1's report of a range on the given nodes. A node's number may be
// followed by L for a learner, + for incoming, - for outgoing, and ? if it is behind.
func held(id ranges.ID, nodes string) stats.Report {
	desc := &ranges.Descriptor{ID: id, Span: keys.Span{Start: fmt.Appendf(nil, "%05d", id), End: fmt.Appendf(nil, "%05d", id+1)}, NextReplica: 1}
	for word := range strings.FieldsSeq(nodes) {
		number := strings.TrimRight(word, "L+-?")
		node, err := strconv.Atoi(number)
		if err != nil {
			panic(err)
		}
		role := map[string]api.Role{"L": api.Role_ROLE_LEARNER, "+": api.Role_ROLE_INCOMING, "-": api.Role_ROLE_OUTGOING}[strings.TrimSuffix(word[len(number):], "?")]
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: desc.NextReplica, Node: ranges.NodeID(node), Region: regionOf(ranges.NodeID(node)), Role: role})
		desc.NextReplica++
	}
	return heldAs(desc, func(node ranges.NodeID) bool {
		return !strings.Contains(" "+nodes, fmt.Sprintf(" %d?", node)) && !strings.Contains(" "+nodes, fmt.Sprintf(" %dL?", node))
	})
}

func heldAs(desc *ranges.Descriptor, caughtUp func(ranges.NodeID) bool) stats.Report {
	r := stats.Report{Desc: desc, Serving: true, Size: heldBytes}
	for _, member := range desc.Replicas {
		if member.Node != 1 {
			r.Followers = append(r.Followers, stats.FollowerReport{Replica: member, Healthy: true, CaughtUp: caughtUp(member.Node)})
		}
	}
	return r
}

func (p plan) String() string {
	if p.move.InTheWay != nil {
		return fmt.Sprint("rest ", p.move.InTheWay)
	}
	if p.action != takeStep {
		return []string{"rest", "postpone", "watch"}[p.action]
	}
	return []string{
		ranges.AddLearner:    fmt.Sprintf("add %d for %d", p.step.Node, p.move.Remove),
		ranges.RemoveLearner: fmt.Sprintf("drop %d", p.step.Node),
		ranges.EnterJoint:    fmt.Sprintf("swap %d for %d", p.step.Node, p.step.Outgoing),
		ranges.LeaveJoint:    "leave",
	}[p.step.Kind]
}
