package driver

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// startHurrying is in calls to Hurry a second. It is well above those of the first reads on new connections.
	startHurrying = 200
	// The short tick is tried for one review in every trialEvery. It is kept for promptFor if requests then come trialGain times as fast.
	trialEvery, trialGain = 500 * time.Millisecond, 1.5
	// leastTrialRate is below what one caller gets from the long tick. A lower rate is too noisy to compare.
	leastTrialRate = 700
)

// pace chooses the length of a tick. The long one costs least CPU. But a read that needs a peer's clock waits
// for passes on two nodes, and a caller that waits for each answer is held to one request a tick.
type pace struct {
	short bool
	// before is the rate of requests just ahead of a trial of the short tick, and is zero outside one.
	before              float64
	trialAt, shortUntil clock.Mono
}

// Hurry says that a frame has come for which a read was waiting. Any goroutine may call it.
func (d *Driver) Hurry() { d.hurried.Add(1) }

func (p *pace) tick() time.Duration {
	if p.short {
		return shortTick
	}
	return tick
}

// review takes the rates of requests, and of calls to Hurry, since the last one.
func (p *pace) review(now clock.Mono, requests, hurries float64) {
	switch {
	case p.before > 0 && requests >= trialGain*p.before:
		p.before, p.shortUntil = 0, now.Add(promptFor)
	case !p.short && now >= p.trialAt && requests >= leastTrialRate:
		p.before, p.trialAt = requests, now.Add(trialEvery)
	default:
		p.before = 0
	}
	p.short = p.before > 0 || now < p.shortUntil || hurries >= startHurrying
}
