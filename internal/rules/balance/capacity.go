package balance

import (
	"math"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

const (
	// overhead is how many cores a node spends on waking up, syncing and sending frames, once it has a few
	// requests in every round. More requests share those rounds, and add nothing to it.
	overhead = 0.3
	// leastWork is the least work, in tasks a second, that a node's CPU time is divided by. An idle node
	// spends its time on heartbeats and renewals, which say nothing of what a request costs.
	leastWork = 1000
	// leastGranted is the share of its cores that a node can count on. The kernel and other programs may need the rest.
	// A sound machine also has that share of its neighbours' capacity.
	leastGranted = 2.0 / 3

	// A node with several cores cannot use them all, since one goroutine drives it. Those with four had queues once about
	// mostUnusable was left idle. See journal/full-nodes.md.
	unusablePerCore, mostUnusable = 1.0 / 6, 0.5

	// While a node's work stays within the share steady of its average, a change in its use of CPU is
	// probably a compaction or a garbage collection. It is then averaged over longMemory, so that it moves no lease.
	steady     = 0.1
	longMemory = 15 * time.Second
)

// Usage is what a node did in some interval, and what that cost.
type Usage struct {
	// Served counts the requests that it answered as holder, and Followed the other holders' writes
	// that it stored. Both are for each second.
	Served, Followed float64
	// Used is how many cores it kept busy, and Spare how many more it could have had.
	Used, Spare float64
	// Cores is how many it would have had if nothing else had taken any.
	Cores float64
	// Quota is the most cores that its control group may use, or zero if there is no such limit.
	Quota float64
}

// Gauge estimates a node's capacity from its Usage. The zero value knows of none.
type Gauge struct {
	// These are averages. busy is the share that its work took of the cores that it could have had for that.
	served, followed, busy float64
	// pressed means that in the last interval it was busy, and deprived that it was denied much of its CPU.
	pressed, deprived bool
	// capped means that it then used most of a quota by itself, so that no other process had time to give up.
	capped bool
	used   float64
}

// Add takes the usage in the time that has elapsed since the last.
func (g *Gauge) Add(u Usage, elapsed time.Duration) {
	if u.Used <= 0 {
		return
	}
	working := max(u.Used-overhead, u.Used/2)
	usable := max(u.Spare-min(max(u.Cores-1, 0)*unusablePerCore, mostUnusable), 0)
	busy := working / (working + usable)
	pressed, deprived := busy > keeper.Busy, u.Used+u.Spare < leastGranted*u.Cores
	capped := u.Quota > 0 && u.Used > leastGranted*u.Quota
	if g.busy == 0 {
		*g = Gauge{u.Served, u.Followed, busy, pressed, deprived, capped, u.Used}
		return
	}
	memory := shortMemory
	if work := g.served + g.followed; math.Abs(u.Served+u.Followed-work) < steady*work {
		memory = longMemory
	}
	*g = Gauge{smooth(g.served, u.Served, elapsed, memory), smooth(g.followed, u.Followed, elapsed, memory), smooth(g.busy, busy, elapsed, memory), pressed, deprived, capped, u.Used}
}

// Cores returns how many the node kept busy in the last interval.
func (g *Gauge) Cores() float64 { return g.used }

// Capacity returns the load at which the node would have no CPU to spare, or zero if that is not known.
//
// It takes a followed write to cost as much as a request, and more requests to cost what the present ones do.
func (g *Gauge) Capacity() int {
	if g.busy == 0 {
		return 0
	}
	room := max(g.served+g.followed, leastWork) * (1 - g.busy) / g.busy
	if g.capped {
		return max(int(g.served+room), 1)
	}
	return max(int(g.served+room), health.LeastCapacity)
}
