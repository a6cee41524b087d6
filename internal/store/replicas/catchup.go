package replicas

import (
	"container/heap"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// A node that was away is owed a ping and some entries in thousands of ranges, by all its
// peers at once. That is seconds of work on both sides, and no request waits for it. So it goes
// in small batches, between which the loop does its other work.
//
// Its cost is counted in bytes of entries. A ping or a load counts for the bytes that take as much CPU.
const (
	pingCost, loadCost = 1 << 10, 4 << 10
	// A follower that has missed only fewBytes, which is a minute of renewals, is sent those in place of a ping.
	// That halves its messages.
	fewBytes = 1 << 10
	// A batch takes its sender about 3 ms. It is larger than any one load, so that the busiest
	// range cannot keep all the others waiting.
	batchCost = 320 << 10
	// A node starts a batch in every batchRounds rounds. Rounds grow longer when it is short of
	// CPU, and catching up then takes about a tenth of a core.
	batchRounds = 2
	// maxBatches may be reading the disk at once. Half of them are kept for urgent ones.
	maxBatches = 8
)

// catchUps pings followers that may be behind, and sends them the entries that their leaders have only on the disk.
type catchUps struct {
	// urgent ones are not paced, since their ranges cannot commit without them.
	urgent []*lack
	// reading counts the batches that are with a worker.
	reading int
	// nextAt is the earliest time for the next batch that is paced.
	nextAt clock.Mono
	// debts has the peers that are owed something, in the order of their turns.
	debts []*debt
}

// debt is all that one peer is owed.
type debt struct {
	link  *peer.Link
	queue lackQueue
}

// debtTo makes one if there is none.
func (c *catchUps) debtTo(l *peer.Link) *debt {
	i := slices.IndexFunc(c.debts, func(d *debt) bool { return d.link == l })
	if i < 0 {
		i, c.debts = len(c.debts), append(c.debts, &debt{link: l})
	}
	return c.debts[i]
}

// payable reports whether the peer would take the first in the queue.
func (d *debt) payable(senders int, now clock.Mono) bool {
	return len(d.queue) > 0 && (d.queue[0].ping && d.link.TakesPings() || d.link.TakesOldEntries(senders, now))
}

// lack is what one follower waits for. The Leadership lists it until that has been sent.
type lack struct {
	replica    *Replica
	leadership *Leadership
	follower   ranges.ReplicaID
	link       *peer.Link
	lackRank
	// An urgent one is in two queues, and taken from whichever reaches it first.
	urgent, taken bool
	// cost is that of its load, beyond the entries' bytes.
	cost int
}

// lackRank orders one link's lacks.
type lackRank struct {
	// ping means that it waits for a ping, and not for entries. Those go first, since a follower
	// that does not know its leader campaigns, and cannot tell clients where to go.
	ping bool
	// homeward means that the lease waits to move home to the follower. Those go next, and
	// the busiest of them first, since each move takes load off this node.
	homeward bool
	load     float64
}

func (a lackRank) before(b lackRank) bool {
	switch {
	case a.ping != b.ping:
		return a.ping
	case a.homeward != b.homeward:
		return a.homeward
	default:
		return a.load > b.load
	}
}

// lackQueue implements heap.Interface.
type lackQueue []*lack

func (q lackQueue) Len() int           { return len(q) }
func (q lackQueue) Less(i, j int) bool { return q[i].before(q[j].lackRank) }
func (q lackQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *lackQueue) Push(any)          { panic("replicas: add appends to the queue by itself") }
func (q *lackQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = nil, (*q)[:last]
	return nil
}

func (q *lackQueue) add(k *lack) {
	*q = append(*q, k)
	heap.Fix(q, len(*q)-1)
}

func (q *lackQueue) take() *lack {
	first := (*q)[0]
	heap.Pop(q)
	return first
}

func (f *Followers) lacks(id ranges.ReplicaID) bool {
	return slices.ContainsFunc(f.lacking, func(k *lack) bool { return k.follower == id })
}

func (k *lack) unlist() {
	f := &k.leadership.Followers
	f.lacking = slices.DeleteFunc(f.lacking, func(other *lack) bool { return other == k })
}

// Lacks implements consensus.Owner.
func (r *Replica) Lacks(follower ranges.ReplicaID) {
	if r.leadership.Followers.queueLack(follower, lackRank{}) {
		r.leadership.Followers.hastenCatchUps()
	}
}

// queuePing has the follower pinged in its turn. The caller must call hastenCatchUps.
func (r *Followers) queuePing(follower ranges.ReplicaID) {
	r.queueLack(follower, lackRank{ping: true})
}

// queueLack completes rank, and reports false if the follower waits for the same already.
func (r *Followers) queueLack(follower ranges.ReplicaID, rank lackRank) bool {
	if slices.ContainsFunc(r.lacking, func(k *lack) bool { return k.follower == follower && k.ping == rank.ping }) {
		return false
	}
	member, preferred := r.Member(follower), r.keeping.preferred()
	rank.homeward = keeper.Preference(preferred, member.Region) < keeper.Preference(preferred, r.Member(r.Self).Region) &&
		keeper.FirstAtHome(r.State.Desc, preferred, member, r.set.schedule.nodes)
	rank.load = r.keeping.meter.Rate()
	k := &lack{replica: r.Replica, leadership: r.leadership, follower: follower, link: r.set.Peers.Link(member.Node), lackRank: rank}
	r.lacking = append(r.lacking, k)
	r.set.catchUps.debtTo(k.link).queue.add(k)
	return true
}

// hastenCatchUps stops pacing a range's followers if it cannot do without them.
func (r *Followers) hastenCatchUps() {
	s := r.set
	if len(r.lacking) == 0 || r.hasQuorumWithin(health.Strained) {
		return
	}
	for _, k := range r.lacking {
		if !k.urgent && k.link.Condition() != health.Silent {
			k.urgent, s.catchUps.urgent = true, append(s.catchUps.urgent, k)
		}
	}
}

// catchUpBatch is the lacks that are served together. Each has the load in the same place.
type catchUpBatch struct {
	lacks []*lack
	loads []*consensus.Load
	cost  int
}

// add sends a ping at once, and plans a load.
func (b *catchUpBatch) add(k *lack, now clock.Mono) {
	if k.taken || k.replica.leadership != k.leadership {
		return
	}
	switch k.taken, k.cost = true, loadCost; {
	case !k.ping:
	case k.link.Latest.Strain < health.Busy && k.replica.Group.Resume(k.follower, fewBytes):
		k.ping, k.cost = false, pingCost
	default:
		k.unlist()
		k.replica.Group.Ping(k.follower)
		k.link.CatchUp.Sent(pingCost, now)
		b.cost += pingCost
		return
	}
	load := k.replica.Group.StartLoad(k.follower)
	if load == nil {
		k.unlist()
		return
	}
	k.link.CatchUp.Reading += k.cost + load.Bytes()
	b.lacks, b.loads, b.cost = append(b.lacks, k), append(b.loads, load), b.cost+k.cost+load.Bytes()
}

// StartCatchUps returns when to call it again, if that is not at the next event.
func (s *Set) StartCatchUps() clock.Mono {
	c, now := &s.catchUps, s.Loop.Now.Mono
	var urgent catchUpBatch
	for ; c.reading < maxBatches && len(c.urgent) > 0 && urgent.cost < batchCost; c.urgent = c.urgent[1:] {
		urgent.add(c.urgent[0], now)
	}
	s.readBack(urgent)
	if len(c.urgent) > 0 && c.reading < maxBatches {
		return now
	}
	if c.reading >= maxBatches/2 {
		return clock.Never
	}
	if now < c.nextAt {
		return c.nextAt
	}

	var paced catchUpBatch
	room := batchCost
	if s.Loop.ShortOfCPU() {
		// It can give a tenth of each of a few cores. If it is full of another region's leases, only this will relieve it.
		room = int(batchCost * min(max(s.Peers.Planner.Cores(), 1), 4))
	}
	for turns := len(c.debts); turns > 0 && paced.cost < room; turns-- {
		d, loads := c.debts[0], len(paced.loads)
		for paced.cost < room && d.payable(len(s.Peers.Links), now) {
			paced.add(d.queue.take(), now)
		}
		if len(paced.loads) > loads {
			d.link.CatchUp.Pause(now)
		}
		if c.debts = slices.Delete(c.debts, 0, 1); len(d.queue) > 0 && d.link.Shared > 0 {
			c.debts = append(c.debts, d)
		}
	}
	if paced.cost == 0 {
		return clock.Never
	}
	s.readBack(paced)
	c.nextAt = now.Add(batchRounds * s.Loop.Pulse.Round * time.Duration(min(paced.cost, 2*room)) / time.Duration(room))
	return c.nextAt
}

// readBack has a worker read the batch's entries, and then sends them.
func (s *Set) readBack(b catchUpBatch) {
	if len(b.loads) == 0 {
		return
	}
	s.catchUps.reading++
	s.Loop.Work(loop.ChoreLane, func() error { return consensus.RunLoads(b.loads) }, func() {
		s.catchUps.reading--
		for i, k := range b.lacks {
			k.unlist()
			if damage := b.loads[i].Damage(); damage != nil && !k.replica.Closed {
				s.LogDamaged(k.replica, damage)
			}
			k.link.CatchUp.Reading -= k.cost + b.loads[i].Bytes()
			k.link.CatchUp.Sent(k.cost+b.loads[i].Finish(), s.Loop.Now.Mono)
		}
	})
}
