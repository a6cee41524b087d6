// Package bootstrap creates a cluster. Init makes one Plan and gives it to every
// node, and each works out its own replicas from that alone. So no range is made
// by a split or a snapshot, and nodes exchange nothing for each range.
package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// The system ranges have IDs from 1, and the user ranges follow in key order.
var systemSplits = [][]byte{[]byte(system.Placement), []byte(system.Directory)}

// Node is one of the cluster's first nodes.
type Node struct {
	ID ranges.NodeID
	// Directory is the random name of the node's data directory.
	Directory    string
	Addr, Region string
	Zone         string `json:",omitzero"`
}

// Plan is a new cluster in full. It has been checked, and never changes.
type Plan struct {
	cluster  string
	nodes    []Node   // by ID
	splits   [][]byte // sorted
	rules    placement.Rules
	source   Source
	version  version.Cluster
	topology *placement.Topology
}

// NewPlan checks its inputs and plans a cluster. Nodes that have no ID are numbered
// from 1 in the order given. Where one of the layout's ranges would fall under two
// policies, it is split between them.
func NewPlan(cluster string, nodes []Node, layout Layout) (*Plan, error) {
	if err := checkSpelling(nodes); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return layOut(cluster, nodes, layout)
}

// layOut is NewPlan without the checks that a plan of an earlier version may fail.
func layOut(cluster string, nodes []Node, layout Layout) (*Plan, error) {
	p := &Plan{cluster: cluster, nodes: slices.Clone(nodes)}
	for i := range p.nodes {
		p.nodes[i].ID = cmp.Or(p.nodes[i].ID, ranges.NodeID(i+1))
	}
	slices.SortFunc(p.nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	if err := p.lay(layout); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return p, nil
}

func (p *Plan) lay(layout Layout) (err error) {
	if p.cluster == "" {
		return errors.New("it has no ID")
	}
	if err := checkNodes(p.nodes); err != nil {
		return err
	}
	if p.rules.Table, p.splits, err = layout.arrange(); err != nil {
		return err
	}
	p.source, p.version = layout.Source, cmp.Or(layout.Version, version.Latest)
	if p.version < version.Residency.Least() {
		// The earlier release's nodes would deal the replicas without them.
		for i := range p.nodes {
			p.nodes[i].Zone = ""
		}
	}
	p.rules.Version, p.rules.Nearness = 1, layout.Nearness
	p.rules.Restore = placement.Restore{
		Backup: p.source.Backup, Cluster: p.source.Cluster, Unfinished: p.source.Backup != "", FirstID: p.source.Began, Revision: p.source.Revision, Planned: p.source.Planned,
	}
	if p.topology, err = p.viewWithoutRanges().Topology(); err != nil {
		return err
	}
	return cmp.Or(p.checkConfinement(), p.checkRegions())
}

func checkNodes(nodes []Node) error {
	addrs, directories := map[string]bool{}, map[string]string{}
	for _, n := range nodes {
		if err := (membership.Applicant{Directory: n.Directory, Addr: n.Addr, Region: n.Region, Zone: n.Zone}).Validate(); err != nil {
			return fmt.Errorf("node %d at %q: %w", n.ID, n.Addr, err)
		}
		if addrs[n.Addr] {
			return fmt.Errorf("two nodes advertise the address %s", n.Addr)
		}
		if other, seen := directories[n.Directory]; seen {
			return fmt.Errorf("the nodes at %s and %s are one node, or run on copies of one data directory", other, n.Addr)
		}
		addrs[n.Addr], directories[n.Directory] = true, n.Addr
	}
	return nil
}

// Cluster returns the cluster's ID.
func (p *Plan) Cluster() string { return p.cluster }

// Version returns the version at which the cluster starts.
func (p *Plan) Version() version.Cluster { return p.version }

// Nodes returns the nodes in order of ID. The caller must not change them.
func (p *Plan) Nodes() []Node { return p.nodes }

// NodeOf returns the node that a data directory is to be, if it is in the plan.
func (p *Plan) NodeOf(directory string) (Node, bool) {
	if i := slices.IndexFunc(p.nodes, func(n Node) bool { return n.Directory == directory }); i >= 0 {
		return p.nodes[i], true
	}
	return Node{}, false
}

// UserRanges returns how many user ranges there are.
func (p *Plan) UserRanges() int { return len(p.splits) + 1 }

// View returns every node's first view of the cluster.
func (p *Plan) View() *membership.View {
	v := p.viewWithoutRanges()
	for desc := range p.Descriptors() {
		if !desc.System() {
			break
		}
		v.System = append(v.System, desc)
	}
	return v
}

func (p *Plan) viewWithoutRanges() *membership.View {
	v := &membership.View{Cluster: p.cluster, Rules: p.rules}
	seats := map[string]uint32{}
	for _, n := range p.nodes {
		v.Version++
		v.Nodes = append(v.Nodes, membership.Node{
			ID: n.ID, Directory: n.Directory, Addr: n.Addr, Region: n.Region, Zone: n.Zone, Seat: seats[n.Region], Version: v.Version,
		})
		seats[n.Region]++
	}
	return v
}

// Descriptors yields every range in order of ID, the system ranges first.
func (p *Plan) Descriptors() iter.Seq[*ranges.Descriptor] {
	return func(yield func(*ranges.Descriptor) bool) {
		dealer, central := p.topology.NewDealer(), []string{p.topology.Central(p.rules.Table)}
		var id ranges.ID
		cut := func(space api.Space, splits [][]byte) bool {
			var start []byte
			for _, end := range append(slices.Clip(splits), nil) {
				id++
				desc := &ranges.Descriptor{
					ID: id, Space: space, Span: keys.Span{Start: start, End: end},
					Generation: directory.FirstGeneration, NextReplica: placement.Replicas + 1,
				}
				preferred := central
				if !desc.System() {
					preferred = p.rules.Table.Preferred(desc)
				}
				desc.Replicas = dealer.DealWithin(p.rules.Table.Confinement(desc), preferred)
				if !yield(desc) {
					return false
				}
				start = end
			}
			return true
		}
		if cut(api.Space_SPACE_SYSTEM, systemSplits) {
			cut(api.Space_SPACE_USER, p.splits)
		}
	}
}
