package router

// Every retry is paid for with credit that results earn. So retries can multiply the
// load for a moment, as a failover needs, and cannot keep a cluster overloaded.
const (
	// A repeat asks a node that has said it is overloaded, or follows one that it has
	// not answered. Each of that node's results earns one, and so does each sweep.
	maxRepeats = 4096
	stuckCost  = 10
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

// debt is what a call must pay before it is sent again. The zero value is paid.
type debt struct {
	to    *credit
	limit int
}

func (d *debt) settle() bool {
	if d.to != nil && d.to.spend(1, d.limit) {
		d.to = nil
	}
	return d.to == nil
}
