package balance

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

const (
	// slack is how much better, in utilization, another heir must be for the plan to change.
	// Followers disagree for as long as a change is on its way to them, so noise must not cause one.
	slack = 0.1
	// Below idleLoad a range keeps to its policy's order, since its going elsewhere would relieve nobody.
	idleLoad = 0.2
)

// Lease is one that the planning node holds.
type Lease struct {
	Desc *ranges.Descriptor
	// Preferred lists the regions where it belongs, best first.
	Preferred []string
	Load      float64
	// Heirs has the last plan's, until Plan revises them.
	Heirs lease.Heirs
}

// Plan takes the leases that the node holds, and revises their heirs. It sorts them, busiest first.
//
// It plans for two failures: of the node alone, and of its whole region. In each, a lease goes to
// the first survivor in its policy's order that has room. If none has, it goes to the least utilized.
func (p *Planner) Plan(leases []Lease) {
	peers := p.peers
	// The busiest are turned away from a full peer first, so that few leases leave their policy's order.
	slices.SortFunc(leases, func(a, b Lease) int { return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(a.Desc.ID, b.Desc.ID)) })
	all := make([]candidate, 0, 4*len(leases))
	estates := make([]estate, 0, len(leases))
	p.Load = 0
	for i := range leases {
		l, from := &leases[i], len(all)
		if p.Load += l.Load; l.Load >= idleLoad && !l.Desc.System() {
			all = appendCandidates(all, l, p.Region, peers)
		}
		if len(all) > from {
			estates = append(estates, estate{lease: l, named: l.Heirs, candidates: all[from:]})
		}
		l.Heirs = lease.Heirs{}
	}

	work := make([]health.Work, len(peers))
	for i, peer := range peers {
		work[i] = p.WorkOf(peer)
	}
	newFailure(work, false).divide(estates)
	for i := range estates {
		estates[i].loseRegion()
	}
	region := newFailure(work, true)
	region.divide(estates)
	for i := range estates {
		estates[i].name()
	}
	for i := range peers {
		peers[i].bequest = int(region.inherited[i])
	}
}

// candidate is a replica that could inherit a lease.
type candidate struct {
	replica *ranges.Replica
	// peer is the index of its node among the peers.
	peer int
	// abroad means that it is not in the holder's region.
	abroad bool
	// outpaced means that it is in arrears, or that another candidate in its region has lately been much quicker. A node that keeps up with its
	// own leases, but only just, would take the longest to work off the requests that wait for a successor.
	outpaced bool
}

// appendCandidates appends those of a lease that is held in the given region, in the order of its policy.
func appendCandidates(all []candidate, l *Lease, region string, peers []*Peer) []candidate {
	from := len(all)
	for i := range l.Desc.Replicas {
		member := &l.Desc.Replicas[i]
		if peer := slices.IndexFunc(peers, func(p *Peer) bool { return p.Node == member.Node && !p.Away }); peer >= 0 && keeper.MayHold(*member) {
			all = append(all, candidate{replica: member, peer: peer, abroad: member.Region != region})
		}
	}
	for i := from; i < len(all); i++ {
		all[i].outpaced = peers[all[i].peer].InArrears || slices.ContainsFunc(all[from:], func(other candidate) bool {
			return other.replica.Region == all[i].replica.Region && peers[other.peer].usually.Outpaces(peers[all[i].peer].usually, 0)
		})
	}
	slices.SortFunc(all[from:], func(a, b candidate) int {
		return keeper.CompareByPolicy(l.Desc.ID, l.Preferred, *a.replica, *b.replica)
	})
	return all
}

// estate is one lease while its heirs are being chosen.
type estate struct {
	lease *Lease
	// named has the last plan's heirs.
	named lease.Heirs
	// candidates are those that survive the failure which is being planned for, and heir is the index of the chosen one.
	candidates []candidate
	heir       int
	// first is the heir if the holder fails alone, and passedOver means that the policy prefers another.
	first      ranges.ReplicaID
	passedOver bool
}

// lastHeir returns the index of the candidate that the last plan would have had campaign first.
func (e *estate) lastHeir() int {
	for _, id := range e.named {
		if i := slices.IndexFunc(e.candidates, func(c candidate) bool { return c.replica.ID == id }); i >= 0 {
			return i
		}
	}
	return 0
}

// loseRegion goes on from the holder's failure to its region's. Followers do not wait to learn
// which of the two has happened, so a first heir that survives both inherits in both.
func (e *estate) loseRegion() {
	first := e.candidates[e.heir]
	e.first, e.passedOver = first.replica.ID, e.heir > 0
	if first.abroad {
		e.candidates = e.candidates[e.heir : e.heir+1]
	} else {
		e.candidates = slices.DeleteFunc(e.candidates, func(c candidate) bool { return !c.abroad })
	}
	e.heir = 0
}

// name gives the lease its heirs, unless they are its policy's own.
func (e *estate) name() {
	if e.passedOver || e.heir > 0 {
		e.lease.Heirs[0] = e.first
	}
	if e.heir > 0 {
		e.lease.Heirs[1] = e.candidates[e.heir].replica.ID
	}
}

// failure is what one fault would add to each peer's load.
type failure struct {
	work []health.Work
	// ofRegion means that the node's neighbours fail with it, and leave their load to the same peers.
	ofRegion bool
	// inherited is what each peer would have from this node.
	inherited []float64
}

func newFailure(work []health.Work, ofRegion bool) *failure {
	return &failure{work, ofRegion, make([]float64, len(work))}
}

// divide starts from the last plan, and reconsiders one estate at a time.
func (f *failure) divide(estates []estate) {
	for i := range estates {
		if e := &estates[i]; len(e.candidates) > 0 {
			e.heir = e.lastHeir()
			f.inherited[e.candidates[e.heir].peer] += e.lease.Load
		}
	}
	for i := range estates {
		if e := &estates[i]; len(e.candidates) > 1 {
			f.inherited[e.candidates[e.heir].peer] -= e.lease.Load
			e.heir = f.choose(e)
			f.inherited[e.candidates[e.heir].peer] += e.lease.Load
		}
	}
}

// choose returns the index of the candidate that should inherit the estate.
func (f *failure) choose(e *estate) int {
	present := f.utilization(e, e.heir)
	// A peer that has been passed over must have room to spare before it is the heir again.
	limit := keeper.Full - slack
	if present > keeper.Full {
		limit = keeper.Full
	}
	best, least := e.heir, present-slack
	for i := range e.candidates {
		switch u := f.utilization(e, i); {
		case u <= limit, i == e.heir && u <= keeper.Full:
			return i
		case u < least && present > keeper.Full:
			best, least = i, u
		}
	}
	return best
}

// utilization returns that of the candidate's node, if it inherited the estate too. One that is outpaced has no room.
func (f *failure) utilization(e *estate, candidate int) float64 {
	peer := e.candidates[candidate].peer
	work, more := f.work[peer], f.inherited[peer]+e.lease.Load
	if f.ofRegion {
		more += float64(work.Inheritance)
	}
	if e.candidates[candidate].outpaced {
		return max(work.Utilization(more), 1)
	}
	return work.Utilization(more)
}
