package ledger

import "sync"

// maxRemembered is far more merchants than are large enough to archive, or busy enough to need remembering.
const maxRemembered = 1 << 18

// remembered has something that calls have learned about merchants. A value that is stale or
// forgotten costs a call at most one more attempt, since its batch tests the value.
type remembered[V comparable] struct {
	mu sync.RWMutex
	of map[Merchant]V
}

func (c *remembered[V]) get(m Merchant) V {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.of[m]
}

// set takes the latest word, which is lower than an earlier one after a restore.
func (c *remembered[V]) set(m Merchant, value V) {
	if c.get(m) == value {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil || len(c.of) >= maxRemembered {
		c.of = map[Merchant]V{}
	}
	c.of[m] = value
}
