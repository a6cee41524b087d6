package follow

import (
	"errors"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// A feed goes on without a call whose first response, which must also wait for a connection, takes over firstSilence.
	firstSilence = 2 * time.Second
	// maxPatience is the longest that any call waits for its first response.
	maxPatience = 30 * time.Second
)

var errLate = errors.New("the node has not answered in time")

// patience learns how long each node takes to answer a new call. A fixed wait would never be enough for a node
// that is short of CPU, and one that doubled with each failure would hold keys up at a node that is dead. So one call
// to each node stays open after the feed has gone on without it, and only its answer makes the feed more patient.
// It is safe for concurrent use.
type patience struct {
	mu sync.Mutex
	// took is from each node's last first response.
	took map[ranges.NodeID]time.Duration
	// lingering has the nodes to which such a call is open.
	lingering map[ranges.NodeID]bool
}

func newPatience() *patience {
	return &patience{took: map[ranges.NodeID]time.Duration{}, lingering: map[ranges.NodeID]bool{}}
}

// opening is the wait for one call's first response.
type opening struct {
	*patience
	node  ranges.NodeID
	began time.Time
	timer *time.Timer
	// patience.mu guards these.
	lingers, over bool
}

// open starts the wait. If that is too long it calls cancel, or else late if the call is to stay open for now.
func (p *patience) open(node ranges.NodeID, late, cancel func()) *opening {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := &opening{patience: p, node: node, began: time.Now()}
	o.timer = time.AfterFunc(min(max(2*p.took[node], firstSilence), maxPatience), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		switch {
		case o.over:
		case p.lingering[node]:
			cancel()
		default:
			o.lingers, p.lingering[node] = true, true
			o.timer.Reset(maxPatience - time.Since(o.began))
			late()
		}
	})
	return o
}

// end ends the wait, and reports whether the feed has gone on without the call. It must be called once.
func (o *opening) end(answered bool) (late bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.over = true
	o.timer.Stop()
	if answered {
		o.took[o.node] = time.Since(o.began)
	}
	if o.lingers {
		delete(o.lingering, o.node)
	}
	return o.lingers
}
