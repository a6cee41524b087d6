package router

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// Every retry is paid for with credit that results earn. So retries can multiply the
// load for a moment, as a failover needs, and cannot keep a cluster overloaded.
//
// There are three accounts. Repeats must slow down for one node and not for the others.
// Copies cannot share theirs, or a node that is cut off would look overloaded. And the
// reserve that a failover needs for reroutes would, as copies, double a slow cluster's load.
const (
	// A repeat asks a node that has said it is overloaded. Each of that node's results
	// earns two, and each sweep one. Once half is spent new requests pay as well, since
	// even refusing them takes the node's CPU. It is then sent about twice what it answers.
	maxRepeats = 4096
	// A copy goes elsewhere when a node that works has not answered. Each result earns
	// a tenth of one.
	maxCopies, copyCost = 4096, 10
	// A reroute follows a redirect, a silence or a range with no holder. The busiest
	// merchant's failover needs two for each of 30,000 requests. A result earns one, and
	// two if it was retried, so that a backlog drains ever faster.
	maxReroutes      = 64 << 10
	reroutesPerSweep = 20
)

// credit counts retries. Its zero value is full.
type credit struct{ spent int }

func (c *credit) earn(n int) { c.spent = max(c.spent-n, 0) }

func (c *credit) spend(n, limit int) bool {
	if c.spent+n > limit {
		return false
	}
	c.spent += n
	return true
}

// bearer returns the node that bears the load of an attempt at dest. A replica passes it on to a
// holder that works, so detours must not each give an overloaded holder a new reserve of repeats.
func (r *Router) bearer(dest *destination, hint *routes.Hint) *destination {
	if hint != nil && hint.Holder != dest.node && hint.Holder != 0 {
		if holder := r.destination(hint.Holder); !holder.suspect {
			return holder
		}
	}
	return dest
}

// earnForResult follows the result of attempt a.
func (r *Router) earnForResult(a *attempt) {
	r.bearer(a.dest, a.hint).repeats.earn(2)
	r.copies.earn(1)
	r.reroutes.earn(1 + min(a.call.retries, 1))
}

// earnForSweep lets a few retries go when there are no results at all.
func (r *Router) earnForSweep() {
	for _, dest := range r.destinations {
		dest.repeats.earn(1)
	}
	r.copies.earn(1)
	r.reroutes.earn(reroutesPerSweep)
}

// throttled holds c back if dest's node has lately refused much more than it answered. Of a node's
// callers it holds back only those that are being refused, since the holder has a turn for each.
func (r *Router) throttled(c *call, dest *destination, now clock.Mono) bool {
	exempt := c.overloads > 0 || c.relayed || c.req.Space != api.Space_SPACE_USER || c.req.Caller != 0 && r.overloaded[c.req.Caller] == 0
	if exempt || dest.repeats.spent <= maxRepeats/2 || dest.repeats.spend(1, maxRepeats) {
		return false
	}
	c.fault = fault{code: api.Code_CODE_OVERLOADED, message: "not sent, since the node is refusing most requests", node: dest.node}
	r.backOff(c, dest, now)
	return true
}

// debt is what a call must pay before it is sent again. The zero value is paid.
type debt struct {
	owed bool
	// refuser is the node that said it was overloaded, or nil for a reroute.
	refuser *destination
}

// pay reports whether c is free of debt, or now is. A node that is no longer the one
// to ask earns nothing, so what was owed to it becomes a reroute.
func (r *Router) pay(c *call, now clock.Mono) bool {
	if !c.debt.owed {
		return true
	}
	if refuser := c.debt.refuser; refuser != nil {
		if rt := r.find(c, now); refuser.suspect || rt.Hint().Holder != refuser.node {
			c.owe(debt{owed: true})
		}
	}
	account, limit := &r.reroutes, maxReroutes
	if c.debt.refuser != nil {
		account, limit = &c.debt.refuser.repeats, maxRepeats
	}
	if !account.spend(1, limit) {
		return false
	}
	c.owe(debt{})
	return true
}
