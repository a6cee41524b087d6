package router

import (
	"math"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A request that has waited for less than waitWorthTelling does not say so, which keeps the usual one short.
	waitWorthTelling = 50 * time.Millisecond
	// From trailWorthTelling on, it also lists its earlier attempts for the node's log of slow requests.
	trailWorthTelling = 4 * waitWorthTelling
)

// noteEnd adds an attempt that has come to nothing to its call's trail. code is zero if it had no answer.
func (a *attempt) noteEnd(code api.Code, now clock.Mono) {
	c := a.call
	// Attempts that have been sent share the list, so its items are never overwritten.
	c.trail = append(c.trail[max(len(c.trail)+1-admission.LongestTrail, 0):],
		&api.Attempt{NodeId: uint32(a.dest.node), Code: code, SentMillis: c.millisAt(a.at), EndedMillis: c.millisAt(now)})
}

func (c *call) millisAt(t clock.Mono) uint32 {
	return uint32(min(max(t.Sub(c.started).Milliseconds(), 0), math.MaxUint32))
}

// tellWait has an attempt that is about to be sent say where its call's time has gone.
func (a *attempt) tellWait(now clock.Mono) {
	waited := now.Sub(a.call.started)
	if waited >= waitWorthTelling {
		a.req.WaitedMillis = a.call.millisAt(now)
	}
	if waited >= trailWorthTelling {
		a.req.Earlier = a.call.trail
	}
}
