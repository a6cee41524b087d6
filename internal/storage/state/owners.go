package state

import (
	"sync"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// owners remembers every range that the store has had since it was opened, with all the keys that
// it has had. Apart from a few general ones, no commit concerns any other range or key. So a snapshot
// of those may become durable ahead of earlier commits, which saves it a flush.
//
// It is safe for concurrent use.
type owners struct {
	mu    sync.Mutex
	spans map[ranges.ID]extent
	// loaded means that spans includes the ranges that were stored before the store was opened.
	loaded bool
	// general counts the commits up to the latest that may concern any range.
	general uint64
}

// note must be called before desc can be found in the store.
func (o *owners) note(desc *ranges.Descriptor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.spans == nil {
		o.spans = make(map[ranges.ID]extent)
	}
	o.spans[desc.ID] = o.spans[desc.ID].with(dataExtent(extent{}, desc.Space, desc.Span))
}

// noteGeneral follows a change that may concern any range. commits is the count that includes it.
func (o *owners) noteGeneral(commits uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.general = max(o.general, commits)
}

func (o *owners) markLoaded() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.loaded = true
}

// commitsBefore returns how many of the commits so far must be durable before a snapshot of desc is.
func (o *owners) commitsBefore(desc *ranges.Descriptor, commits uint64) uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, known := o.spans[desc.ID]; known || !o.loaded {
		return commits
	}
	wanted := dataExtent(extent{}, desc.Space, desc.Span)
	for _, owned := range o.spans {
		if owned.overlaps(wanted) {
			return commits
		}
	}
	return o.general
}
