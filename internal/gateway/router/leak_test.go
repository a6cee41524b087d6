package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// synctest also fails this test if any goroutine is left once the router has been closed.
func TestCallsThatEndUnansweredLeaveNothingBehind(t *testing.T) {
	const calls, timeout = 60, 3 * firstTimeout
	for _, cause := range []error{context.DeadlineExceeded, context.Canceled} {
		t.Run(cause.Error(), func(t *testing.T) {
			// A channel that was made on one fake clock cannot be used by a later test.
			defer func() { waiters = sync.Pool{New: waiters.New} }()
			withScriptedNode(t, func(n *scriptedNode) {
				r := n.router
				r.cfg.ShareGets = true
				r.cfg.Locate = func(ctx context.Context, _ *api.LocateRequest) (*api.LocateResponse, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				var ended sync.WaitGroup
				done := func(_ *api.Response, err error) {
					if !errors.Is(err, cause) {
						n.t.Errorf("a call ended with %v", err)
					}
					ended.Done()
				}
				for i := range calls {
					req := readOf(fmt.Sprint(i % 5))
					req.Caller = uint32(i % 3)
					if ended.Add(1); i%2 == 0 {
						r.Start(ctx, req, done)
					} else {
						go func() { done(r.Do(ctx, req)) }()
					}
					synctest.Wait()
				}
				time.Sleep(timeout - sweepEvery)
				if h := holdingsOf(r); min(h.Joined, h.Left, h.Flying, h.Held, h.Backlog, h.Windows, h.Deadlines) == 0 {
					n.t.Errorf("the calls are not waiting in every way that they can: %+v", h)
				}
				if errors.Is(cause, context.Canceled) {
					cancel()
				}
				ended.Wait()
				time.Sleep(lookupTimeout + 2*lookupRest)
				if h := holdingsOf(r); h != (holdings{}) {
					n.t.Errorf("every call has ended, and the router still has %+v", h)
				}

				n.mu.Lock()
				n.received = nil
				n.mu.Unlock()
				n.read("a", "b", "c")
				n.expect("with the whole window free again", "a", "b")
			})
		})
	}
}

// holdings counts what a router keeps for its calls.
type holdings struct {
	Calls, Joined, Left, Pending, Queued    int
	Flying, Held, Backlog, Windows, Lookups int
	Deadlines                               int
	Sweeping                                bool
}

func holdingsOf(r *Router) holdings {
	r.mu.Lock()
	defer r.mu.Unlock()
	dest := r.destinations[1]
	ws := &dest.windows
	h := holdings{
		Calls: len(r.calls) + r.resting.count + len(r.unsent), Pending: len(dest.pending), Queued: len(dest.queue),
		Flying: ws.flying, Held: ws.held, Backlog: len(ws.own.backlog.flows) + ws.own.backlog.turns.Len() + ws.own.backlog.late.Len(), Windows: len(ws.others),
		Lookups: len(r.spaces[api.Space_SPACE_USER].lookups), Sweeping: r.sweeper.due != 0,
	}
	for _, c := range slices.Concat(r.calls, slices.Concat(r.resting.slots[:]...)) {
		h.Joined += len(c.joiners)
		h.Left += len(c.left)
	}
	h.Deadlines = len(slices.Concat(r.deadlines.slots[:]...))
	return h
}
