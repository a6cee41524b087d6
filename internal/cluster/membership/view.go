package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const viewFormat = 1

// View is what a node knows of its cluster: enough, once saved, to restart and
// find the system ranges. A View never changes once it is shared.
type View struct {
	Cluster string `json:"cluster"`
	// Nodes is sorted by ID, and includes those that are gone.
	Nodes []Node `json:"nodes"`
	// Version is that of the latest change in Nodes.
	Version uint64          `json:"version"`
	Rules   placement.Rules `json:"rules"`
	// System covers the system space. After a split, a parent stays until both
	// halves are known, so look keys up with SystemRange.
	System []*ranges.Descriptor `json:"system"`
}

type savedView struct {
	Format int `json:"format"`
	*View
}

// Encode returns v as it is saved, and sent to a joining node.
func (v *View) Encode() []byte {
	data, err := json.Marshal(savedView{viewFormat, v})
	if err != nil {
		panic(fmt.Sprintf("encoding the view of cluster %s: %v", v.Cluster, err))
	}
	return data
}

// DecodeView is the inverse of Encode.
func DecodeView(data []byte) (*View, error) {
	saved := savedView{View: &View{}}
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, fmt.Errorf("cluster view: %w", err)
	}
	if saved.Format != viewFormat {
		return nil, fmt.Errorf("cluster view has format %d, and this version reads %d", saved.Format, viewFormat)
	}
	return saved.View, nil
}

// Node returns the record with the given ID.
func (v *View) Node(id ranges.NodeID) (Node, bool) {
	if i, found := v.index(id); found {
		return v.Nodes[i], true
	}
	return Node{}, false
}

// nodeIn returns the node that a directory is. That is its last, since a recovery enlists
// a directory that has not heard the answer to its join.
func (v *View) nodeIn(directory string) (Node, bool) {
	for _, node := range slices.Backward(v.Nodes) {
		if node.Directory == directory {
			return node, true
		}
	}
	return Node{}, false
}

// Successor returns the node that now has the place of one that is gone, which may
// have been replaced several times over.
func (v *View) Successor(node Node) Node {
	for i := 0; node.Gone() && i < len(v.Nodes); i++ {
		next, _ := v.Node(node.ReplacedBy)
		next.ID = node.ReplacedBy // Its record may be yet to come.
		node = next
	}
	return node
}

// Predecessors returns the nodes that are gone, and whose place or directory the given one has
// taken, at first hand or not. Its directory may keep their files.
func (v *View) Predecessors(id ranges.NodeID) []ranges.NodeID {
	line := []ranges.NodeID{id}
	for i := 0; i < len(line); i++ {
		next, _ := v.Node(line[i])
		for _, old := range v.Nodes {
			if old.Gone() && (old.ReplacedBy == line[i] || old.ID == next.Former) && !slices.Contains(line, old.ID) {
				line = append(line, old.ID)
			}
		}
	}
	return line[1:]
}

func (v *View) index(id ranges.NodeID) (int, bool) {
	return slices.BinarySearchFunc(v.Nodes, id, func(n Node, id ranges.NodeID) int { return cmp.Compare(n.ID, id) })
}

// Vacated reports whether the cluster has decommissioned a node at addr, and keeps none there.
func (v *View) Vacated(addr string) bool {
	return slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Addr == addr && n.Decommissioning }) &&
		!slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Addr == addr && n.Staying() })
}

// Size counts the nodes that are staying.
func (v *View) Size() (n int) {
	for i := range v.Nodes {
		if v.Nodes[i].Staying() {
			n++
		}
	}
	return n
}

// Regions returns the regions that have a staying node, sorted.
func (v *View) Regions() []string {
	var regions []string
	for _, node := range v.Nodes {
		if node.Staying() && !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	slices.Sort(regions)
	return regions
}

// Topology arranges the nodes that are staying, but for those listed as dead.
func (v *View) Topology(dead ...ranges.NodeID) (*placement.Topology, error) {
	var nodes []placement.Node
	for _, node := range v.Nodes {
		if node.Staying() && !slices.Contains(dead, node.ID) {
			nodes = append(nodes, placement.Node{ID: node.ID, Region: node.Region, Zone: node.Zone, Seat: node.Seat})
		}
	}
	topology, err := placement.NewTopology(nodes, v.Rules.Nearness)
	if err == nil {
		topology.Measured = v.Rules.Measured
	}
	return topology, err
}

// checkPolicy refuses a policy that the staying nodes cannot carry out.
func (v *View) checkPolicy(p placement.Policy) error {
	if err := p.Within(v.Regions()); err != nil || !p.Only {
		return err
	}
	topology, err := v.Topology()
	if err != nil {
		return err
	}
	return cmp.Or(p.Validate(), topology.CheckNodes(p), topology.CheckZones(p))
}

// SystemRange returns the newest system descriptor that has key, or with before
// the keys just below it.
func (v *View) SystemRange(key []byte, before bool) (newest *ranges.Descriptor) {
	for _, d := range v.System {
		has := before && d.Span.ContainsBefore(key) || !before && d.Span.Contains(key)
		if has && (newest == nil || d.Generation > newest.Generation) {
			newest = d
		}
	}
	return newest
}

// WithoutAddresses returns the view that a copied directory starts from. The addresses
// are those of the cluster that it was copied from, which it must not call on its own.
func (v *View) WithoutAddresses() *View {
	next := new(*v)
	next.Nodes = slices.Clone(v.Nodes)
	for i := range next.Nodes {
		next.Nodes[i].Addr, next.Nodes[i].MovedFrom = "", ""
	}
	return next
}

func (n Node) newsTo(known Node) bool {
	return n.Version > known.Version || n.Version == known.Version && known.Addr == "" && n.Addr != ""
}

// withNodes returns v with the records that are news to it, or v itself if none is.
func (v *View) withNodes(records []Node) *View {
	next := v
	for _, record := range records {
		i, found := next.index(record.ID)
		if found && !record.newsTo(next.Nodes[i]) {
			continue
		}
		if next == v {
			next = new(*v)
			next.Nodes = slices.Clone(v.Nodes)
		}
		if found {
			next.Nodes[i] = record
		} else {
			next.Nodes = slices.Insert(next.Nodes, i, record)
		}
		next.Version = max(next.Version, record.Version)
	}
	return next
}

// withSystem returns v with d if that is news, and without what d supersedes.
func (v *View) withSystem(d *ranges.Descriptor) *View {
	if !d.System() {
		return v
	}
	all := &View{System: append(slices.Clip(v.System), d)}
	// The newest descriptor can change only where one starts or ends.
	var kept []*ranges.Descriptor
	for _, each := range all.System {
		for _, edge := range [][]byte{each.Span.Start, each.Span.End} {
			if newest := all.SystemRange(edge, false); newest != nil && !slices.Contains(kept, newest) {
				kept = append(kept, newest)
			}
		}
	}
	if !slices.Contains(kept, d) || slices.Contains(v.System, d) {
		return v
	}
	slices.SortStableFunc(kept, func(a, b *ranges.Descriptor) int { return slices.Compare(a.Span.Start, b.Span.Start) })
	next := new(*v)
	next.System = kept
	return next
}
