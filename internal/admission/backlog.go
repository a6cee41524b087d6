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
	// Past strainedBacklog it starts no long writes. It is strained if that much is not arrears, and otherwise only lags.
	strainedBacklog = 8 << 20
	// Past maxHolderBacklog it starts no writes. Nor does it once they would wait
	// maxHolderWait to be applied, which outlasts a hiccup.
	maxHolderBacklog = 16 << 20
	maxHolderWait    = 500 * time.Millisecond
	// Past MaxFollowerBacklog it drops user ranges' appends. Their leaders go on without it,
	// and send them again once it answers a ping.
	MaxFollowerBacklog = 32 << 20
	// MaxArrears do not count towards that, nor towards being strained. They are only in the log, but a restart has to read
	// them all into memory. A follower of 13,000 posts a second that can apply half of them lasts for over two minutes.
	MaxArrears = 512 << 20
)

// Backlog is the writes that a node has taken on, as holder or as follower, and not stored.
type Backlog struct {
	// Bytes wait for its log or its engine, and the oldest of the latter has waited for Age.
	Bytes int
	Age   time.Duration
	// Arrears is the part of Bytes that it has logged for other holders, and can apply later.
	Arrears int
	// PeersBusy means that at least half of its live peers report strain.
	PeersBusy bool
}

// Strain is what the node tells its peers of its backlog.
func (b Backlog) Strain() health.Strain {
	switch {
	case b.pressing() > strainedBacklog:
		return health.Strained
	case b.Bytes > strainedBacklog:
		return health.Lagging
	case b.Bytes > BusyBacklog:
		return health.Busy
	default:
		return health.AtEase
	}
}

// pressing returns the bytes that cannot wait in the log.
func (b Backlog) pressing() int { return b.Bytes - min(b.Arrears, MaxArrears) }

// TakesAppends reports whether the node has room for more of user ranges' entries.
func (b Backlog) TakesAppends() bool { return b.pressing() <= MaxFollowerBacklog }

func (b Backlog) takesWrite(window int64) bool {
	return window < writeWindow && b.Bytes-b.Arrears <= maxHolderBacklog && b.Age <= maxHolderWait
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
