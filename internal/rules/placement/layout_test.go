package placement

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var regionNames = []string{"east", "central", "west", "north", "south", "moon"}

// model is a cluster reduced to its descriptors.
type model struct {
	t        *testing.T
	nodes    []Node
	lastNode ranges.NodeID
	descs    []*ranges.Descriptor
	homes    [][]string
	replicas map[ranges.NodeID]int
}

// newModel gives the i'th region sizes[i] nodes, and each an equal run of ranges.
func newModel(t *testing.T, count int, sizes ...int) *model {
	m := &model{t: t, replicas: map[ranges.NodeID]int{}}
	for i, size := range sizes {
		for range size {
			m.join(regionNames[i])
		}
	}
	dealer := m.topology().NewDealer()
	for i := range count {
		home := []string{regionNames[i*len(sizes)/count]}
		desc := &ranges.Descriptor{ID: ranges.ID(i + 1), Replicas: dealer.Deal(home)}
		m.descs, m.homes = append(m.descs, desc), append(m.homes, home)
		for _, r := range desc.Replicas {
			m.replicas[r.Node]++
		}
	}
	return m
}

func (m *model) join(region string) {
	m.lastNode++
	node := Node{ID: m.lastNode, Region: region}
	for slices.ContainsFunc(m.nodes, func(n Node) bool { return n.Region == region && n.Seat == node.Seat }) {
		node.Seat++
	}
	m.nodes = append(m.nodes, node)
}

func (m *model) topology() *Topology {
	topology, err := NewTopology(m.nodes, nil)
	if err != nil {
		m.t.Fatal(err)
	}
	return topology
}

// settle makes every move that Next asks for, repairs first, and returns how many.
func (m *model) settle() int { return m.makeMoves(Surplus) + m.makeMoves(Uneven) }

func (m *model) makeMoves(upTo Reason) (moves int) {
	topology := m.topology()
	for range 200 {
		before := moves
		for i, desc := range m.descs {
			move, needed := topology.Next(Range{Desc: desc, Preferred: m.homes[i]}, func(id ranges.NodeID) Standing { return Standing{Replicas: m.replicas[id]} })
			if !needed || move.Reason > upTo {
				continue
			}
			if _, on := desc.On(move.Add.ID); on {
				m.t.Fatalf("%+v adds a node that %v already has", move, desc.Replicas)
			}
			moves++
			desc.Replicas = slices.DeleteFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Node == move.Remove })
			m.replicas[move.Remove]--
			if move.Add.ID != 0 {
				desc.Replicas = append(desc.Replicas, ranges.Replica{Node: move.Add.ID, Region: move.Add.Region})
				m.replicas[move.Add.ID]++
			}
		}
		if moves == before {
			return moves
		}
	}
	m.t.Fatal("replicas are still moving after 200 passes")
	return moves
}

// figures are the worst over all nodes or regions.
type figures struct {
	fewestPeers, mostPeers int
	// spread is the gap between a region's fullest and emptiest nodes.
	spread, fullest int
	// heirs is how many nodes at home can take a node's leases.
	heirs int
}

// measure also checks that every range has its shares, on live nodes.
func (m *model) measure() figures {
	type set = map[ranges.NodeID]bool
	topology, peers, heirs := m.topology(), map[ranges.NodeID]set{}, map[ranges.NodeID]set{}
	for _, n := range m.nodes {
		peers[n.ID], heirs[n.ID] = set{}, set{}
	}
	shares := map[string][]Share{}
	for _, region := range topology.Regions() {
		shares[region] = topology.Shares([]string{region})
	}
	for i, desc := range m.descs {
		home, got := m.homes[i][0], map[string]int{}
		for j, a := range desc.Replicas {
			got[a.Region]++
			for _, b := range desc.Replicas[:j] {
				if a.Node == b.Node || peers[a.Node] == nil || peers[b.Node] == nil {
					m.t.Fatalf("range %d is on %v", desc.ID, desc.Replicas)
				}
				peers[a.Node][b.Node], peers[b.Node][a.Node] = true, true
				if a.Region == home && b.Region == home {
					heirs[a.Node][b.Node], heirs[b.Node][a.Node] = true, true
				}
			}
		}
		if len(desc.Replicas) != Replicas || slices.ContainsFunc(shares[home], func(s Share) bool { return got[s.Region] != s.Replicas }) {
			m.t.Fatalf("range %d has %v, want %v", desc.ID, got, shares[home])
		}
	}
	f := figures{fewestPeers: len(m.nodes), heirs: len(m.nodes)}
	counts := map[string][]int{}
	for _, n := range m.nodes {
		f.fewestPeers, f.mostPeers = min(f.fewestPeers, len(peers[n.ID])), max(f.mostPeers, len(peers[n.ID]))
		f.heirs = min(f.heirs, len(heirs[n.ID]))
		counts[n.Region] = append(counts[n.Region], m.replicas[n.ID])
	}
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		if c := counts[region]; slices.Max(c)-slices.Min(c) >= f.spread {
			f.spread, f.fullest = slices.Max(c)-slices.Min(c), slices.Max(c)
		}
	}
	return f
}

func TestNewClusterIsEvenWithFewPeers(t *testing.T) {
	for _, c := range []struct {
		sizes                []int
		ranges, peers, heirs int
	}{
		{[]int{2, 2, 1}, 3000, 4, 0},
		{[]int{3, 3, 3}, 12_000, 8, 2},
		{[]int{8, 8, 8}, 3000, 14, 4},
		{[]int{30, 30, 30}, 12_000, 14, 4},
		{[]int{334, 333, 333}, 30_000, 16, 4},
		{[]int{40, 30, 20}, 12_000, 20, 4},
		{[]int{90}, 6000, 16, 6},
		{[]int{45, 45}, 6000, 16, 6},
		{[]int{20, 20, 20, 20, 20}, 6000, 24, 4},
	} {
		t.Run(fmt.Sprint(c.sizes), func(t *testing.T) {
			f := newModel(t, c.ranges, c.sizes...).measure()
			t.Logf("%+v", f)
			if f.mostPeers > c.peers || f.heirs < c.heirs || f.spread > Replicas {
				t.Errorf("got %+v, want at most %d peers, at least %d heirs, and counts within 5", f, c.peers, c.heirs)
			}
		})
	}
}

func TestEverySmallClusterCanBeLaidOut(t *testing.T) {
	for sizes := range 7 * 7 * 7 {
		if east, central, west := 1+sizes%7, 1+sizes/7%7, 1+sizes/49; east+central+west >= Replicas {
			newModel(t, 30, east, central, west).measure()
		}
	}
}

func TestPeersStayFewAsNodesComeAndGo(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	m := newModel(t, 1800, 16, 16, 16)
	for step := range 12 {
		// Each region in turn loses a random node, and then each gains two.
		region := regionNames[step%3]
		if step/3%2 == 0 {
			for i := random.IntN(len(m.nodes)); ; i = (i + 1) % len(m.nodes) {
				if m.nodes[i].Region == region {
					m.nodes = slices.Delete(m.nodes, i, i+1)
					break
				}
			}
		} else {
			m.join(region)
			m.join(region)
		}
		m.settle()
		// A window allows 4 peers at home, and 7 in a region that is a little larger.
		if f := m.measure(); f.mostPeers > 18 || f.spread > f.fullest/4 {
			t.Fatalf("step %d: %+v", step, f)
		}
	}
}

func TestReplacementTakesOnlyWhatWasLost(t *testing.T) {
	m := newModel(t, 3000, 12, 12, 12)
	dead := m.nodes[5]
	lost := m.replicas[dead.ID]
	m.nodes = slices.Delete(m.nodes, 5, 6)
	m.join(dead.Region)
	if moves := m.settle(); moves < lost || moves > lost+lost/10 {
		t.Errorf("%d moves to replace %d replicas", moves, lost)
	}
	m.measure()
}

func TestNewHomeMovesReplicas(t *testing.T) {
	m := newModel(t, 300, 10, 10, 10)
	for i := range m.homes {
		m.homes[i] = []string{"west"}
	}
	m.settle()
	m.measure()
	// Without a preference they then stay where they are.
	clear(m.homes)
	if moves := m.settle(); moves != 0 {
		t.Errorf("%d moves after the policy was removed", moves)
	}
}

func TestShares(t *testing.T) {
	const ms = time.Millisecond
	westIsClose := Nearness{{"east", "central", 90 * ms}, {"west", "east", 10 * ms}, {"central", "west", 20 * ms}}
	for name, c := range map[string]struct {
		sizes     []int
		nearness  Nearness
		preferred []string
		want      string
	}{
		"east":                        {[]int{3, 3, 3}, nil, []string{"east"}, "[{east 2} {central 2} {west 1}]"},
		"central":                     {[]int{3, 3, 3}, nil, []string{"central"}, "[{central 2} {east 2} {west 1}]"},
		"west":                        {[]int{3, 3, 3}, nil, []string{"west"}, "[{west 2} {central 2} {east 1}]"},
		"the policy's order":          {[]int{3, 3, 3}, nil, []string{"west", "east"}, "[{west 2} {east 2} {central 1}]"},
		"round trips beat that order": {[]int{3, 3, 3}, westIsClose, []string{"east", "central"}, "[{east 2} {west 2} {central 1}]"},
		"one region":                  {[]int{6}, nil, []string{"east"}, "[{east 5}]"},
		"two regions":                 {[]int{4, 4}, nil, []string{"central"}, "[{central 3} {east 2}]"},
		"a home of one node":          {[]int{2, 2, 1}, nil, []string{"west"}, "[{west 1} {central 2} {east 2}]"},
		"a neighbour of one node":     {[]int{3, 1, 3}, nil, []string{"east"}, "[{east 2} {central 1} {west 2}]"},
		"only home has room":          {[]int{4, 1, 1}, nil, []string{"east"}, "[{east 3} {central 1} {west 1}]"},
		"a fourth region before a third replica": {
			[]int{4, 1, 1, 1}, nil, []string{"east"}, "[{east 2} {central 1} {west 1} {north 1}]",
		},
		"a far second choice gets a replica": {[]int{3, 3, 3, 3}, westIsClose, []string{"east", "north"}, "[{east 2} {west 2} {north 1}]"},
		"home has no nodes":                  {[]int{3, 3}, nil, []string{"west", "central"}, "[{central 3} {east 2}]"},
		"no preference":                      {[]int{3, 3}, nil, nil, "[]"},
	} {
		topology, err := NewTopology(newModel(t, 0, c.sizes...).nodes, c.nearness)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(topology.Shares(c.preferred)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	for want, nearness := range map[string]Nearness{"central": nil, "west": westIsClose} {
		topology, _ := NewTopology(newModel(t, 0, 2, 2, 2).nodes, nearness)
		if got := topology.Central(nil); got != want {
			t.Errorf("with %v the central region is %s, want %s", nearness, got, want)
		}
	}
}

func TestFourNodesAreTooFew(t *testing.T) {
	if _, err := NewTopology(newModel(t, 0, 5).nodes[:4], nil); !errors.Is(err, ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestALaterRegionCountsByItsDistanceWhereAPolicyNamesIt(t *testing.T) {
	const ms = time.Millisecond
	topology := newModel(t, 0, 2, 2, 2, 2).topology()
	topology.nearness = Nearness{{"east", "central", 30 * ms}, {"east", "west", 75 * ms}, {"central", "west", 45 * ms}}
	topology.Measured = Nearness{{"north", "east", 80 * ms}, {"north", "central", 50 * ms}, {"north", "west", 5 * ms}}
	for policy, want := range map[string]string{
		"west,north,central": "[{west 2} {north 2} {central 1}]",
		"east,north,central": "[{east 2} {central 2} {north 1}]",
		"north,east":         "[{north 2} {west 2} {east 1}]",
		"west":               "[{west 2} {central 2} {east 1}]",
	} {
		if got := fmt.Sprint(topology.Shares(strings.Split(policy, ","))); got != want {
			t.Errorf("%s: got %s, want %s", policy, got, want)
		}
	}
}
