package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A node gives up work in steps as its backlog grows, so that what keeps leases alive goes
// last. Renewals share each range's log with the writes, so it is the leaders that must hold
// back, before a majority has to drop anything.
const (
	// Past BusyBacklog it takes no leases, which it could not serve until then, its catching
	// up is slowed, and it and its peers start long writes one at a time.
	BusyBacklog = 2 << 20
	// Past strainedBacklog it starts no long writes, and a range refuses all writes unless it
	// has a majority without such nodes.
	strainedBacklog = 8 << 20
	// Past maxHolderBacklog it starts no writes. Nor does it once they would wait
	// maxHolderWait to be applied, which outlasts a hiccup.
	maxHolderBacklog = 16 << 20
	maxHolderWait    = 500 * time.Millisecond
	// Past MaxFollowerBacklog it drops user ranges' appends. Their leaders go on without it,
	// and send them again once it answers a ping.
	MaxFollowerBacklog = 32 << 20
)

// Backlog is the writes that a node has taken on, as holder or as follower, and not stored.
type Backlog struct {
	// Bytes wait for its log or its engine, and the oldest of the latter has waited for Age.
	Bytes int
	Age   time.Duration
	// Deferred is the part of Bytes that a new write would go ahead of. It does not count in Age.
	Deferred int
	// PeersBusy means that at least half of its live peers report strain.
	PeersBusy bool
}

// Strain is what the node tells its peers of its backlog.
func (b Backlog) Strain() health.Strain {
	switch {
	case b.Bytes > strainedBacklog:
		return health.Strained
	case b.Bytes > BusyBacklog:
		return health.Busy
	default:
		return health.AtEase
	}
}

func (b Backlog) takesWrite(window int64) bool {
	return window < writeWindow && b.Bytes-b.Deferred <= maxHolderBacklog && b.Age <= maxHolderWait
}

func (b Backlog) takesLongWrite(window int64) bool {
	switch {
	case b.Bytes > strainedBacklog || b.Age > maxHolderWait:
		return false
	case b.Bytes > BusyBacklog || b.PeersBusy:
		return window == 0
	default:
		return true
	}
}

// SetBacklog follows each turn of the store's loop.
func (c *Controller) SetBacklog(b Backlog) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog = b
	c.dispatch()
}
