package placement

import (
	"strings"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Dealer places the ranges of a new cluster, one after another. The same calls
// give the same nodes everywhere. It is not safe for concurrent use.
type Dealer struct {
	topology *Topology
	replicas map[ranges.NodeID]int
	homed    map[string]int     // ranges so far, by home region
	shares   map[string][]Share // by confinement and preferred regions
	// anywhere lists each node's region, so that ranges without a preference go
	// to each in proportion to its size.
	anywhere []string
	dealt    uint64
	scratch  []*spot
}

// NewDealer starts with every node empty.
func (t *Topology) NewDealer() *Dealer {
	d := &Dealer{topology: t, replicas: map[ranges.NodeID]int{}, homed: map[string]int{}, shares: map[string][]Share{}}
	for rank := 0; len(d.anywhere) < len(t.spots); rank++ {
		for _, region := range t.regions {
			if rank < len(t.rings[region]) {
				d.anywhere = append(d.anywhere, region)
			}
		}
	}
	return d
}

// Deal returns the voters of the next range, with replica IDs from 1 and those at
// home first. Each home node is first equally often.
func (d *Dealer) Deal(preferred []string) []ranges.Replica { return d.DealWithin(nil, preferred) }

// DealWithin is Deal for a range that may be confined. Its regions must have the nodes, as CheckNodes says.
func (d *Dealer) DealWithin(only Confinement, preferred []string) []ranges.Replica {
	t, shares := d.topology.Within(only), d.sharesFor(only, preferred)
	if shares == nil && only != nil {
		shares = d.sharesFor(only, only)
	} else if shares == nil {
		shares = d.sharesFor(nil, []string{d.anywhere[d.dealt%uint64(len(d.anywhere))]})
	}
	d.dealt++
	home := t.rings[shares[0].Region]
	turn := d.homed[shares[0].Region]
	d.homed[shares[0].Region]++

	members := append(make([]*spot, 0, Replicas), home[turn%len(home)])
	count := func(id ranges.NodeID) int { return d.replicas[id] }
	for i, share := range shares {
		for n := range share.Replicas {
			if i == 0 && n == 0 {
				continue
			}
			d.scratch = t.closest(d.scratch[:0], share.Region, members, wholeRing, func(*spot) bool { return true })
			if i == 0 && n == 1 {
				// The second at home inherits the lease when the first dies, so
				// each lap of the ring pairs a node with another neighbour.
				members = append(members, d.scratch[turn/len(home)%len(d.scratch)])
			} else {
				members = append(members, emptiest(d.scratch, count, d.dealt))
			}
		}
	}
	replicas := make([]ranges.Replica, len(members))
	for i, s := range members {
		d.replicas[s.ID]++
		replicas[i] = ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: s.ID, Region: s.Region}
	}
	return replicas
}

func (d *Dealer) sharesFor(only Confinement, preferred []string) []Share {
	key := strings.Join(only, ",") + " " + strings.Join(preferred, ",")
	shares, known := d.shares[key]
	if !known {
		shares = d.topology.Within(only).Shares(preferred)
		d.shares[key] = shares
	}
	return shares
}
