package directory

import (
	"math/rand/v2"
	"sync"

	"github.com/tidwall/btree"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// maxCached is about 12 MB of descriptors.
const maxCached = 32 << 10

// cache keeps user descriptors that have passed through this node, for use while
// the directory is down. When it is full, a random one makes room.
type cache struct {
	mu      sync.Mutex
	byStart btree.Map[string, *ranges.Descriptor]
}

func (c *cache) add(descs ...*ranges.Descriptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range descs {
		old, found := c.byStart.Get(string(d.Span.Start))
		if found && old.Generation >= d.Generation {
			continue
		}
		if !found && c.byStart.Len() == maxCached {
			c.byStart.DeleteAt(rand.N(maxCached))
		}
		c.byStart.Set(string(d.Span.Start), d)
		if d.Merged != 0 {
			c.dropAbsorbed(d)
		}
	}
}

func (c *cache) dropAbsorbed(d *ranges.Descriptor) {
	var gone []string
	c.byStart.Ascend(string(d.Span.Start), func(start string, other *ranges.Descriptor) bool {
		if d.Absorbs(other) {
			gone = append(gone, start)
		}
		return d.Span.Contains(other.Span.Start)
	})
	for _, start := range gone {
		c.byStart.Delete(start)
	}
}

// around returns the descriptor that has at. Failing that it returns the ones on
// either side, which may be the other half of a split and so on the same nodes.
func (c *cache) around(at position) (near []*ranges.Descriptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, last, found := c.byStart.Max(); found && at.before && len(at.key) == 0 {
		return append(near, last)
	}
	c.byStart.Descend(string(at.key), func(start string, d *ranges.Descriptor) bool {
		if at.before && start == string(at.key) {
			return true
		}
		near = append(near, d)
		return false
	})
	if len(near) == 0 || !at.in(near[0].Span) {
		c.byStart.Ascend(string(at.key), func(_ string, d *ranges.Descriptor) bool {
			near = append(near, d)
			return false
		})
	}
	return near
}

func (c *cache) find(at position) located {
	if near := c.around(at); len(near) > 0 && at.in(near[0].Span) {
		return located{desc: near[0]}
	}
	return located{}
}
