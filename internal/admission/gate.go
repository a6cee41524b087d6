package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// Requests may start for grace after the loop's next round is due, which outlasts a garbage collection.
	grace = 100 * time.Millisecond
	// A round that ends LateRound late had more work than longer rounds can save.
	LateRound = 20 * time.Millisecond
	// A starved node still starts trickle requests a round. So few are not what its CPU goes
	// on. A long request counts for longCost of them.
	trickle, longCost = 64, 16

	// Other leaders' writes are held back only when that has not helped for strainedAfter,
	// or one hot range would stop all that share a node with it.
	strainedAfter = 500 * time.Millisecond
)

// gate holds requests back while the node is short of CPU, before its peers take it for
// failed. The store's loop may by then be unable to say so, so the loop says the opposite:
// each round in which it keeps up lets requests start for a little longer.
type gate struct {
	// shutsAt is zero until the loop has ended a round.
	shutsAt clock.Mono
	// passed counts this round's requests since then.
	passed int
	// heldAt is the end of the last round in which the trickle was used up.
	heldAt clock.Mono
	// roundAt and shortOfCPU are from the last round.
	roundAt    clock.Mono
	shortOfCPU bool
}

func (g *gate) shutFor(now clock.Mono) time.Duration {
	if g.shutsAt == 0 {
		return 0
	}
	return max(now.Sub(g.shutsAt), 0)
}

func (g *gate) open(now clock.Mono) bool { return g.passed < trickle || g.shutFor(now) == 0 }

// pass reports whether a request may start, and counts it if so.
func (g *gate) pass(now clock.Mono, k class) bool {
	switch {
	case g.shutFor(now) == 0:
	case g.passed >= trickle:
		return false
	case k.long():
		g.passed += longCost
	default:
		g.passed++
	}
	return true
}

func (g *gate) heldWithin(d time.Duration, now clock.Mono) bool {
	return g.heldAt != 0 && now.Sub(g.heldAt) < d
}

func (g *gate) endRound(r Round) {
	now := r.Ended
	if g.passed >= trickle || r.ShortOfCPU && g.shutFor(now) > 0 {
		g.heldAt = now
	}
	g.passed, g.roundAt, g.shortOfCPU = 0, now, r.ShortOfCPU
	if r.KeptUp {
		g.shutsAt = now.Add(r.Next + grace)
	}
}

func (g *gate) strain(now clock.Mono) health.Strain {
	switch {
	case !g.heldWithin(2*health.Tick, now):
		return health.AtEase
	case g.shutFor(now) > strainedAfter:
		return health.Strained
	default:
		return health.Busy
	}
}

// Round is what the store's loop reports at the end of each of its rounds.
type Round struct {
	Ended clock.Mono
	// Next is the time within which the next is due to end.
	Next time.Duration
	// KeptUp means that this one was on time, and its queues are short. ShortOfCPU means
	// that the loop has often had to wait for a core.
	KeptUp, ShortOfCPU bool
}

// EndRound follows each round of the store's loop.
func (c *Controller) EndRound(r Round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gate.endRound(r)
	c.dispatch()
}

// LoopIsLate reports whether the node is short of CPU, and its loop's rounds are overdue at this moment.
// Applying other holders' writes and compacting then give way, so that it goes on logging.
func (c *Controller) LoopIsLate() bool {
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gate.shortOfCPU && c.gate.shutFor(now.Add(grace-LateRound)) > 0
}

// Starvation says how short of CPU the node is.
func (c *Controller) Starvation(now clock.Mono) health.Strain {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gate.strain(now)
}
