package router

// Every retry is paid for with credit that results earn. So retries can multiply the
// load for a moment, as a failover needs, and cannot keep a cluster overloaded.
const (
	// A repeat asks a node that has said it is overloaded, or has not answered yet.
	// Each result earns one, and so does each sweep: 50 a second.
	maxRepeats = 4096
	stuckCost  = 10
	// A reroute follows a redirect, a silence or a range with no holder. The busiest
	// merchant's failover needs two for each of 30,000 requests. A result earns one, and
	// two if it was retried, so that a backlog drains ever faster.
	maxReroutes      = 64 << 10
	reroutesPerSweep = 20
)

type credit struct{ repeats, reroutes int }

// debt is what a call must pay before it is sent again.
type debt uint8

const (
	paid debt = iota
	overloaded
	rerouted
)

func (b *credit) earn(repeats, reroutes int) {
	b.repeats, b.reroutes = min(b.repeats+repeats, maxRepeats), min(b.reroutes+reroutes, maxReroutes)
}

// settle reports whether c's debt could be paid.
func (b *credit) settle(c *call) bool {
	if c.debt == overloaded && spend(&b.repeats, 1) || c.debt == rerouted && spend(&b.reroutes, 1) {
		c.debt = paid
	}
	return c.debt == paid
}

func spend(balance *int, cost int) bool {
	if *balance < cost {
		return false
	}
	*balance -= cost
	return true
}
