package balance

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// giftCounted is how long a lease that was sent to a peer may take to show in its reports.
	giftCounted = 500 * time.Millisecond
	// tailMemory keeps a peer whose tail comes and goes from changing the heirs in every plan.
	tailMemory = 5 * time.Second
	// mostAssumed bounds the capacity of a peer that reports none. A node of release 0.2 gives its
	// leases away from 4,000 requests a second, and must not look so idle that they are sent back.
	mostAssumed = 10_000
)

// Planner is one node's part in sharing the work out.
type Planner struct {
	Region string
	Gauge
	// Leases counts the node's leases of user ranges. Those of system ranges are never moved for
	// balance, and must not drive the others away.
	Leases int
	// Load is the sum over all its leases. Plan sets it, and the caller keeps it up to date in between.
	Load float64
	// peers are those of the last Survey.
	peers []*Peer
	// dueAt is when the next plan is.
	dueAt clock.Mono
}

// Peer is what a Planner keeps about a node with which its own shares ranges.
type Peer struct {
	// The caller brings these six up to date before each Survey. Away means that it is slow, or not healthy.
	// InArrears means that it would have many writes to apply before it could serve.
	Node            ranges.NodeID
	Region          string
	Away, InArrears bool
	Reported        health.Work
	Tail            time.Duration

	// FairShare is for keeper.Node.
	FairShare float64

	// usually has its Tail, averaged over about tailMemory.
	usually health.Promptness
	// bequest and inheritance are to be reported to it. See health.Forecast.
	bequest, inheritance int
	// gifts are the leases that were sent to it too recently for Reported to show them, oldest first.
	gifts    []gift
	giftLoad int
}

type gift struct {
	at   clock.Mono
	load int
}

// Give notes that a lease with the given load is on its way to the peer.
func (p *Peer) Give(load int, now clock.Mono) {
	p.gifts, p.giftLoad = append(p.gifts, gift{now, load}), p.giftLoad+load
}

// Hold notes that the node has gained a lease with the given load, or with a change of -1 that it has lost one.
func (p *Planner) Hold(desc *ranges.Descriptor, load float64, change int) {
	if p.Load += float64(change) * load; !desc.System() {
		p.Leases += change
	}
}

// Own returns the work of the node itself.
func (p *Planner) Own() health.Work {
	return health.Work{Leases: p.Leases, Load: int(p.Load), Forecast: health.Forecast{Capacity: p.Capacity()}}
}

// ReportTo returns what the node tells a peer of its work.
func (p *Planner) ReportTo(peer *Peer) health.Work {
	work := p.Own()
	work.Bequest, work.Inheritance = peer.bequest, peer.inheritance
	return work
}

// WorkOf returns a peer's, once the leases that are on their way to it have arrived. One that reports
// no capacity is taken to be a machine like this one.
func (p *Planner) WorkOf(peer *Peer) health.Work {
	work := peer.Reported
	work.Leases, work.Load = work.Leases+len(peer.gifts), work.Load+peer.giftLoad
	work.Capacity = cmp.Or(work.Capacity, min(p.Capacity(), mostAssumed))
	return work
}

// Survey takes in the peers' latest reports. It runs on each tick.
func (p *Planner) Survey(peers []*Peer, now clock.Mono) {
	p.peers = peers
	// Leases are evened out within a region. Only those that have no policy cross to another.
	nearby, everywhere := tally{p.Leases, 1}, tally{p.Leases, 1}
	for _, peer := range peers {
		for len(peer.gifts) > 0 && now.Sub(peer.gifts[0].at) >= giftCounted {
			peer.gifts, peer.giftLoad = peer.gifts[1:], peer.giftLoad-peer.gifts[0].load
		}
		peer.usually.Tail = time.Duration(smooth(float64(peer.usually.Tail), float64(peer.Tail), health.Tick, tailMemory))
		held := 0
		if !peer.Away {
			held = p.WorkOf(peer).Leases
		}
		if everywhere.add(held); peer.Region == p.Region {
			nearby.add(held)
		}
	}
	for _, peer := range peers {
		if peer.FairShare = everywhere.mean(); peer.Region == p.Region {
			peer.FairShare = nearby.mean()
		}
		peer.inheritance = 0
		for _, other := range peers {
			if other != peer && !other.Away && other.Region == peer.Region {
				peer.inheritance += other.Reported.Bequest
			}
		}
	}
}

// Saturated reports whether the node is short of CPU in a way that its leases would take with them. Either its own work has
// filled its cores, or it can serve about as much as most of its neighbours, as in a flood or where every machine is crowded.
// Such a node is only full, and gives away no more than it must.
func (p *Planner) Saturated() bool {
	// A node that is alone in its region compares itself with all its peers.
	alone := !slices.ContainsFunc(p.peers, func(peer *Peer) bool { return !peer.Away && peer.Region == p.Region })
	compared, abler := 0, 0
	for _, peer := range p.peers {
		if peer.Away || !alone && peer.Region != p.Region {
			continue
		}
		if compared++; float64(p.Capacity()) < leastGranted*float64(peer.Reported.Capacity) {
			abler++
		}
	}
	return p.pressed && (!p.deprived || 2*abler <= compared)
}

type tally struct{ leases, nodes int }

func (t *tally) add(leases int) { t.leases, t.nodes = t.leases+leases, t.nodes+1 }

func (t *tally) mean() float64 { return float64(t.leases) / float64(t.nodes) }

// Due reports whether it is time to measure and Plan again, given a random share in [0, 1). That varies the
// interval, since neighbours that planned together would all turn from one full peer to the same other one.
func (p *Planner) Due(now clock.Mono, share func() float64) bool {
	due := now >= p.dueAt
	if due {
		p.dueAt = now.Add(Every/2 + time.Duration(share()*float64(Every)))
	}
	return due
}
