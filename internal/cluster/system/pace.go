package system

import (
	"context"
	"math/rand/v2"
	"time"
)

// perNode has a system range serve at most 50 nodes a second with each routine read.
const perNode = 20 * time.Millisecond

// Spacing returns the mean time between one node's routine reads, in a cluster of so many nodes.
func Spacing(nodes int) time.Duration { return time.Duration(nodes) * perNode }

// RetryPause returns the least pause between a node's attempts at a system range, in a cluster of so many nodes. All call
// the same five replicas, which could never work off a backlog if each node retried as promptly as a client does.
func RetryPause(nodes int) time.Duration { return Spacing(max(nodes-FewNodes, 0)) / 2 }

// FewNodes can all call on one at once.
const FewNodes = 30

// Pace keeps the routine reads of the system ranges from growing with the cluster. Nodes learn of a change
// from their peers' heartbeats, and read otherwise only so that some node is soon the first to know.
// The zero value lets every read through.
type Pace struct {
	// Nodes returns the size of the cluster.
	Nodes func() int
	// Current tells the node's peers how much it has read, and reports whether it hears some and none has read more.
	Current func() bool
}

// Spacing returns how long a read may stand while peers have no news.
func (p Pace) Spacing() time.Duration {
	if p.Nodes == nil {
		return 0
	}
	return Spacing(p.Nodes())
}

// Limit returns a read that does nothing while the last one stands. One goroutine may call it.
// A failure stands too, whatever peers say, or a holder that is short of CPU would be asked by every node at once.
func (p Pace) Limit(read func(context.Context) error) func(context.Context) error {
	if p.Current == nil {
		return read
	}
	var stands time.Time
	var failure error
	return func(ctx context.Context) error {
		began := time.Now()
		if (p.Current() || failure != nil) && began.Before(stands) {
			return failure
		}
		failure = read(ctx)
		// Nodes that have all read for one piece of news must not go on reading together.
		stands = began.Add(p.Spacing()/2 + rand.N(p.Spacing()+1))
		p.Current()
		return failure
	}
}
