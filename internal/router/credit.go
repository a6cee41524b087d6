package router

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
)

// Every retry is paid for with credit that results earn. So retries can multiply the
// load for a moment, as a failover needs, and cannot keep a cluster overloaded.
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

// throttled holds c back if dest's node has lately refused much more than it answered.
func (c *call) throttled(dest *destination, now clock.Mono) bool {
	if c.overloads > 0 || c.oneHop || c.req.Space != api.Space_SPACE_USER || dest.repeats.spent <= maxRepeats/2 || dest.repeats.spend(1, maxRepeats) {
		return false
	}
	c.fault = fault{code: api.Code_CODE_OVERLOADED, message: "not sent, since the node is refusing most requests", node: dest.node}
	c.backOff(dest, now)
	return true
}

// debt is what a call must pay before it is sent again. The zero value is paid.
type debt struct {
	owed bool
	// refuser is the node that said it was overloaded, or nil for a reroute.
	refuser *destination
}

// settle reports whether c could pay. A node that is no longer the one to ask earns
// nothing, so what was owed to it becomes a reroute.
func (r *Router) settle(c *call, now clock.Mono) bool {
	d := &c.debt
	if dest := d.refuser; dest != nil {
		if rt := r.find(c, now); dest.suspect || rt == nil || rt.holder != dest.node {
			d.refuser = nil
		}
	}
	if d.refuser != nil && d.refuser.repeats.spend(1, maxRepeats) || d.refuser == nil && d.owed && r.reroutes.spend(1, maxReroutes) {
		*d = debt{}
	}
	return !d.owed
}
