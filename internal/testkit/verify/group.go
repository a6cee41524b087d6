package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// A write of unknown outcome doubles the checker's search for good. Past maxOpen
// of them, only callers that wait out a failover still write to a group. Past
// maxOpenUnmarked, every write has a mark, which can settle it afterwards.
const maxOpen, maxOpenUnmarked = 10, 4

// group is a key group that one round's callers contend for.
type group struct {
	// name is the key group proper.
	name string
	// holder served it when the round began.
	holder lab.NodeID

	mu      sync.Mutex
	history checker.History
	// open counts the writes that are in flight or of unknown outcome.
	open     int
	lastMark checker.Mark
	seen     checker.State
}

func newGroup(name string, holder lab.NodeID) *group {
	return &group{name: name, holder: holder, history: checker.History{Group: checker.Group(name + "/")}}
}

// probeKey is in the group, and no part of its history.
func (g *group) probeKey() string { return g.name + "-probe" }

// draw returns a caller's next request, which it must pass to call.
func (g *group) draw(r *rand.Rand, c caller) checker.Request {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r.Float64() >= c.writes || !c.patient() && g.open >= maxOpen {
		return checker.DrawRead(r)
	}
	req := checker.DrawWrite(r, g.seen)
	if g.open++; g.open > maxOpenUnmarked || r.IntN(2) == 0 {
		g.lastMark++
		req.Mark = g.lastMark
	}
	return req
}

// call makes a request, and records it in the history and the watch.
func (g *group) call(ctx context.Context, w *watch, c caller, send sender, req checker.Request) checker.Op {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	op := checker.Op{Client: c.number, Request: req, Sent: w.log.now()}
	resp := send(ctx, g.history.Group, req)
	op.Returned, op.Answer = w.log.now(), req.Answer(g.history.Group, resp)
	if resp.GetResult() != nil {
		op.By = fmt.Sprintf("node %d, range %d, lease %d", resp.NodeId, resp.RangeId, resp.LeaseSequence)
		w.served(checker.Sighting{
			Range: ranges.ID(resp.RangeId), Sequence: resp.LeaseSequence, Node: ranges.NodeID(resp.NodeId),
			Group: g.history.Group, Sent: op.Sent, Returned: op.Returned,
		})
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.history.Ops = append(g.history.Ops, op)
	if req.Writes() && op.Answer.Outcome != checker.Unknown {
		g.open--
	}
	if req.If == nil && req.Then[0].Verb == checker.Scan && len(op.Answer.Results) == 1 {
		g.seen = op.Answer.Results[0].Found
	}
	return op
}

// readBack ends the history with a read of every key and mark. The group's callers
// must have finished.
func (g *group) readBack(ctx context.Context, w *watch, kv *client.Client) error {
	op := g.call(ctx, w, caller{timeout: requestTimeout}, throughClient(kv), checker.ReadAll)
	if op.Answer.Outcome == checker.Refused {
		return fmt.Errorf("reading back %s: %s", g.name, op.Answer.Error)
	}
	g.history.Marks = checker.Marks{}
	start, end := g.history.Group.MarkSpan()
	for found, err := range kv.All(ctx, client.Span{Start: start, End: end}, client.ScanOptions{}) {
		if err == nil {
			err = g.history.Marks.Add(g.history.Group, found)
		}
		if err != nil {
			return fmt.Errorf("reading back %s: %w", g.name, err)
		}
	}
	return nil
}

// forget keeps only what a later readBack is judged by: the keys as they were read
// back, and the writes that may yet happen. It bounds a long run's memory.
func (g *group) forget() {
	open := slices.DeleteFunc(g.history.Ops, func(op checker.Op) bool {
		return op.Answer.Outcome != checker.Unknown || !op.Request.Writes()
	})
	g.history = checker.History{Group: g.history.Group, Start: g.seen, Ops: slices.Clone(open)}
}

// caller is one of a group's closed loops.
type caller struct {
	number  int
	timeout time.Duration
	// writes is their share of its requests.
	writes float64
	// choose returns the way to send the next request.
	choose func(*rand.Rand) sender
}

func (c caller) patient() bool { return c.timeout == requestTimeout }
