package balance

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// This file models 90 nodes that run the real planner and keeper, with no Raft, disk or network.
// Requests are Poisson, merchants follow Zipf's law, machines differ by a factor of two, readings
// of the CPU are noisy, and reports and leases take two ticks to arrive.

var (
	modelRanges = flag.Int("ranges", 9000, "how many ranges the model has")
	modelSeed   = flag.Uint64("seed", 1, "the model's seed")
)

const (
	modelNodes = 90
	// hottest is the most that one merchant is asked in a second.
	hottest = 25_000
	// writeShare of the requests are followed by four other nodes.
	writeShare = 0.2
	transit    = 2 * health.Tick
)

var policies = [][]string{{"east", "central", "west"}, {"central", "east", "west"}, {"west", "central", "east"}}

type model struct {
	now    clock.Mono
	random *rand.Rand
	// nodes is by ID, from 1.
	nodes  []*modelNode
	ranges []*modelRange
	// moves counts planned ones, and changes the times that a lease got other heirs.
	moves, changes int
}

type modelNode struct {
	Planner
	Node   ranges.NodeID
	budget keeper.Budget
	held   []*modelRange
	// cost is the CPU seconds of one request, and cores is how many the node can have.
	cost, cores float64
	// replicated is the true load of all the ranges of which it has a replica.
	replicated float64
	down       bool
	measuredAt clock.Mono
	// sent has its reports to each peer on the last three ticks, oldest first.
	sent [3][modelNodes + 1]health.Work
}

type modelRange struct {
	Lease
	// rate is its true load.
	rate                            float64
	meter                           Meter
	requests                        uint64
	holder                          *modelNode
	countedAt, acquiredAt, reviewAt clock.Mono
}

// newModel starts with even numbers of leases. Each request costs from one to two times cost.
func newModel(t *testing.T, load float64, cost time.Duration) *model {
	m := &model{now: clock.Mono(time.Hour), random: rand.New(rand.NewPCG(*modelSeed, 0)), nodes: []*modelNode{nil}}
	var seats []placement.Node
	for i := range modelNodes {
		n := &modelNode{cost: cost.Seconds() * (1 + m.random.Float64()), cores: 2.5 + m.random.Float64()}
		n.Node, n.Region, n.measuredAt = ranges.NodeID(i+1), policies[i%3][0], m.now
		m.nodes, seats = append(m.nodes, n), append(seats, placement.Node{ID: n.Node, Region: n.Region, Seat: uint32(i / 3)})
	}
	topology, err := placement.NewTopology(seats, nil)
	if err != nil {
		t.Fatal(err)
	}
	dealer := topology.NewDealer()
	for i := range *modelRanges {
		r := &modelRange{countedAt: m.now, reviewAt: m.now.Add(time.Second + time.Duration(m.random.Int64N(int64(5*time.Second))))}
		r.Desc, r.Preferred = &ranges.Descriptor{ID: ranges.ID(i), Replicas: dealer.Deal(policies[i%3])}, policies[i%3]
		r.holder = m.nodes[r.Desc.Replicas[0].Node]
		m.ranges = append(m.ranges, r)
	}
	m.offer(load)
	return m
}

// offer scatters three million merchants over each region's ranges.
func (m *model) offer(load float64) {
	const named, sumOfWeights = 100_000, 16.7
	perRegion := len(m.ranges) / 3
	for region := range 3 {
		rest := load / 3
		for rank := range named {
			rate := min(load/3/sumOfWeights/math.Pow(float64(rank+1), 0.99), hottest)
			m.ranges[3*m.random.IntN(perRegion)+region].rate += rate
			rest -= rate
		}
		for i := range perRegion {
			m.ranges[3*i+region].rate += rest / float64(perRegion)
		}
	}
	for _, r := range m.ranges {
		for _, member := range r.Desc.Replicas {
			m.nodes[member.Node].replicated += r.rate
		}
	}
}

// run returns how many leases moved meanwhile.
func (m *model) run(d time.Duration) int {
	before := m.moves
	for end := m.now.Add(d); m.now < end; {
		m.now = m.now.Add(health.Tick)
		m.gather()
		for _, n := range m.nodes[1:] {
			n.sent[0], n.sent[1] = n.sent[1], n.sent[2]
		}
		for _, n := range m.nodes[1:] {
			if !n.down {
				m.tick(n)
			}
		}
	}
	return m.moves - before
}

// gather gives each node the leases that have reached it.
func (m *model) gather() {
	for _, n := range m.nodes[1:] {
		n.held, n.Leases, n.Load = n.held[:0], 0, 0
	}
	for _, r := range m.ranges {
		if n := r.holder; r.acquiredAt <= m.now {
			n.held = append(n.held, r)
			n.Hold(r.Desc, r.Load, +1)
		}
	}
}

func (m *model) tick(n *modelNode) {
	if n.peers == nil {
		m.meet(n)
	}
	for _, p := range n.peers {
		p.Away, p.Reported = m.nodes[p.Node].down, m.nodes[p.Node].sent[0][n.Node]
	}
	n.Survey(n.peers, m.now)
	if n.Due(m.now, m.random.Float64) {
		m.plan(n)
	}
	m.review(n)
	for _, p := range n.peers {
		n.sent[2][p.Node] = n.ReportTo(p)
	}
}

func (m *model) meet(n *modelNode) {
	for _, r := range m.ranges {
		if _, shared := r.Desc.On(n.Node); !shared {
			continue
		}
		for _, member := range r.Desc.Replicas {
			if member.Node != n.Node && n.peer(member.Node) == nil {
				n.peers = append(n.peers, &Peer{Node: member.Node, Region: member.Region})
			}
		}
	}
}

func (n *modelNode) peer(id ranges.NodeID) *Peer {
	if i := slices.IndexFunc(n.peers, func(p *Peer) bool { return p.Node == id }); i >= 0 {
		return n.peers[i]
	}
	return nil
}

// usage is the truth, which may need more cores than the node has.
func (n *modelNode) usage() (u Usage) {
	const idle = 0.075
	for _, r := range n.held {
		u.Served += r.rate
	}
	u.Followed = (n.replicated - u.Served) * writeShare
	u.Used = idle + (u.Served+u.Followed)*n.cost
	return u
}

func (m *model) plan(n *modelNode) {
	u := n.usage()
	u.Used = min(u.Used*(1+0.15*m.random.NormFloat64()), n.cores)
	u.Spare = max(n.cores*(1+0.1*m.random.NormFloat64())-u.Used, 0)
	n.Add(u, m.now.Sub(n.measuredAt))
	n.measuredAt = m.now

	leases := make([]Lease, len(n.held))
	for i, r := range n.held {
		r.requests, r.countedAt = r.requests+m.poisson(r.rate*m.now.Sub(r.countedAt).Seconds()), m.now
		r.meter.Read(r.requests, m.now)
		r.Load = r.meter.Rate()
		leases[i] = r.Lease
	}
	n.Plan(leases)
	for _, l := range leases {
		if r := m.ranges[l.Desc.ID]; r.Heirs != l.Heirs {
			r.Heirs = l.Heirs
			m.changes++
		}
	}
}

func (m *model) poisson(mean float64) (n uint64) {
	if mean > 20 {
		return uint64(max(math.Round(mean+math.Sqrt(mean)*m.random.NormFloat64()), 0))
	}
	for at := m.random.ExpFloat64(); at < mean; at += m.random.ExpFloat64() {
		n++
	}
	return n
}

// review carries out the keeper's decisions.
func (m *model) review(n *modelNode) {
	view := func(id ranges.NodeID) keeper.Node {
		node := m.health(id)
		if node.Work = n.Own(); id != n.Node {
			node.Work, node.FairShare = n.WorkOf(n.peer(id)), n.peer(id).FairShare
		}
		return node
	}
	n.budget.Refill(n.Leases)
	for _, r := range n.held {
		if m.now < r.reviewAt {
			continue
		}
		self, _ := r.Desc.On(n.Node)
		facts := &keeper.Range{
			Desc: r.Desc, Self: self, Leader: self, Preferred: r.Preferred, Load: int(math.Round(r.Load)), Phase: keeper.Holding, AcquiredAt: r.acquiredAt,
			RenewAt: m.now.Add(time.Hour), Lapses: m.now.Add(time.Hour), CaughtUp: func(ranges.ReplicaID) bool { return true },
		}
		switch d := keeper.Decide(facts, view, m.now); {
		case d.Action != keeper.Move:
			r.reviewAt = d.Next
		case n.budget.Spend(d, false):
			n.peer(d.Target.Node).Give(facts.Load, m.now)
			n.Hold(r.Desc, r.Load, -1)
			m.moves++
			m.pass(r, d.Target.Node, m.now.Add(transit))
		}
	}
}

func (m *model) health(id ranges.NodeID) keeper.Node {
	if m.nodes[id].down {
		return keeper.Node{Condition: health.Silent, Quiet: health.Silence}
	}
	return keeper.Node{Condition: health.Fit}
}

func (m *model) pass(r *modelRange, to ranges.NodeID, at clock.Mono) {
	r.holder, r.Heirs, r.acquiredAt, r.reviewAt = m.nodes[to], lease.Heirs{}, at, at
}

// fail stops the chosen nodes, and gives each of their leases to the replica that campaigns at once.
func (m *model) fail(t *testing.T, chosen func(*modelNode) bool) {
	t.Helper()
	for _, n := range m.nodes[1:] {
		n.down = chosen(n)
	}
	for _, r := range m.ranges {
		if !r.holder.down {
			continue
		}
		leader, _ := r.Desc.On(r.holder.Node)
		var standing []ranges.NodeID
		for _, member := range r.Desc.Replicas {
			facts := &keeper.Range{Desc: r.Desc, Self: member, Leader: leader, Preferred: r.Preferred, Heirs: r.Heirs}
			if !m.nodes[member.Node].down && keeper.Decide(facts, m.health, m.now).Action == keeper.Campaign {
				standing = append(standing, member.Node)
			}
		}
		if len(standing) != 1 {
			t.Fatalf("range %d has heirs %v, and nodes %v campaign first", r.Desc.ID, r.Heirs, standing)
		}
		m.pass(r, standing[0], m.now)
	}
	m.gather()
}

// heal starts every node that is down, with nothing remembered.
func (m *model) heal() {
	for _, n := range m.nodes[1:] {
		if n.down {
			n.Planner, n.down = Planner{Region: n.Region}, false
			clear(n.sent[:])
		}
	}
	for _, r := range m.ranges {
		r.reviewAt = max(m.now.Add(transit+health.Tick), r.acquiredAt)
	}
}

// busiest returns the greatest share of its cores that any live node needs.
func (m *model) busiest() (share float64) {
	for _, n := range m.nodes[1:] {
		if !n.down {
			share = max(share, n.usage().Used/n.cores)
		}
	}
	return share
}

// byChoice counts the leases that are in their first, second and third region.
func (m *model) byChoice() (count [3]int) {
	for _, r := range m.ranges {
		count[keeper.Preference(r.Preferred, r.holder.Region)]++
	}
	return count
}

// lacking returns how many more cores the nodes that survive a fault need than they have.
func (m *model) lacking(fails func(*modelNode) bool) (cores float64) {
	for _, n := range m.nodes[1:] {
		if !fails(n) {
			cores += max(n.usage().Used-n.cores, 0)
		}
	}
	return cores
}
