package router

// Windows bound what a node is sent, but retries go first there. So those that no node asked
// for are paid for with credit that results earn. They can multiply the load for a moment, as a
// failover needs, and cannot go on taking the place of requests that would be served.
//
// There are two accounts, since the reserve that a failover needs for reroutes would, as
// copies, double a slow cluster's load.
const (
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

// earnForResult follows the result of attempt a.
func (r *Router) earnForResult(a *attempt) {
	r.copies.earn(1)
	r.reroutes.earn(1 + min(a.call.retries, 1))
}

// earnForSweep lets a few retries go when there are no results at all.
func (r *Router) earnForSweep() {
	r.copies.earn(1)
	r.reroutes.earn(reroutesPerSweep)
}

// pay reports whether c owes nothing for its next attempt, or now does.
func (r *Router) pay(c *call) bool {
	c.owes = c.owes && !r.reroutes.spend(1, maxReroutes)
	return !c.owes
}
