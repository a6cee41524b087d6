package replicas

import (
	"math"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/cpu"
	"tallybrook.example/leasekeeper/internal/rules/balance"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// promptHeirs is how many leases are renewed early for the sake of one plan. The others name their new heirs
// when they are next extended, which is within 5 s.
const promptHeirs = 64

// balancing has what the node's planner is given to go by.
type balancing struct {
	random *rand.Rand
	// followed counts the other holders' writes that the node has applied.
	followed uint64
	// measured is where the last measurement ended.
	measured totals
}

// totals is what a node had done by some time.
type totals struct {
	at               clock.Mono
	cpu              cpu.Reading
	served, followed uint64
}

func newBalancing(l *loop.Loop) balancing {
	return balancing{random: rand.New(rand.NewPCG(uint64(l.Process), uint64(l.Node)))}
}

// balance runs on each tick.
func (s *Set) balance() {
	s.Peers.SurveyWork()
	if s.Peers.Planner.Due(s.Loop.Now.Mono, s.balancing.random.Float64) {
		s.gaugeCapacity()
		s.chooseHeirs()
	}
}

// PokeHolders has the keeper look at every lease that the node holds.
func (s *Set) PokeHolders() {
	for r := range s.rows.LedBy(s.Loop.Node) {
		r.Poke()
	}
}

func (s *Set) gaugeCapacity() {
	if s.Loop.CPU == nil {
		return
	}
	b := &s.balancing
	last, now := b.measured, totals{s.Loop.Now.Mono, s.Loop.CPU(), s.server.Counts.ReadsFinished.Load() + s.Loop.Counters.Writes, b.followed}
	if b.measured = now; last.at == 0 {
		return
	}
	elapsed := now.at.Sub(last.at)
	u := balance.Usage{Served: float64(now.served-last.served) / elapsed.Seconds(), Followed: float64(now.followed-last.followed) / elapsed.Seconds()}
	u.Used, u.Spare = now.cpu.Since(last.cpu, elapsed)
	u.Cores, u.Quota = float64(now.cpu.Threads), now.cpu.Quota.Cores
	s.Peers.Planner.Add(u, elapsed)
}

// chooseHeirs has the planner revise the heirs of the node's leases, and renews the busiest of those that get new ones.
func (s *Set) chooseHeirs() {
	var leases []balance.Lease
	for r := range s.rows.LedBy(s.Loop.Node) {
		if r.Holding() {
			if t := r.leadership; r.keeping.rate() > 0 || t.heirs != (lease.Heirs{}) {
				leases = append(leases, balance.Lease{Desc: r.State.Desc, Preferred: r.keeping.preferred(), Load: t.counted, Heirs: t.heirs})
			}
		}
	}
	s.Peers.Planner.Plan(leases)
	hastened := 0
	for _, l := range leases {
		if r := s.Get(l.Desc.ID); r.leadership.heirs != l.Heirs {
			// A peer's loss or return changes most heirs at once, just when the node has least CPU for renewals.
			if r.leadership.heirs = l.Heirs; hastened < promptHeirs {
				hastened++
				r.leadership.renewAt = min(r.leadership.renewAt, s.Loop.Now.Mono)
				r.keeping.remind()
			}
		}
	}
}

// rate returns the range's requests a second, as far as this replica has counted them. It keeps the node's
// load in step, or a hot range whose rate had just fallen would seem to leave a busy node behind if it moved.
func (r *keeping) rate() float64 {
	r.meter.Read(r.Shared.Requests.Load(), r.set.Loop.Now.Mono)
	rate := r.meter.Rate()
	if r.Holding() {
		r.set.Peers.Planner.Load += rate - r.leadership.counted
		r.leadership.counted = rate
	}
	return rate
}

// load is rate, rounded.
func (r *keeping) load() int { return int(math.Round(r.rate())) }

// inheritLoad has a new leader start from what the last holder measured, so that its node's load shows the range at once.
func (r *keeping) inheritLoad() {
	if load := float64(r.loggedLease().Load); load > r.rate() {
		r.meter.Restart(load, r.Shared.Requests.Load(), r.set.Loop.Now.Mono)
	}
}
