package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// steadyNode gives every request the same refusal, or a result if that is nil.
type steadyNode struct {
	ctx     context.Context
	node    ranges.NodeID
	refusal *api.Error
	tags    chan uint64
}

func (n *steadyNode) Send(frame *api.Requests) error {
	for _, req := range frame.Requests {
		n.tags <- req.Tag
	}
	return nil
}

func (n *steadyNode) Recv() (*api.Responses, error) {
	frame := &api.Responses{SpareWindow: 2}
	select {
	case tag := <-n.tags:
		frame.Responses = []*api.Response{{Tag: tag, NodeId: uint32(n.node), Error: n.refusal}}
	case <-time.After(50 * time.Millisecond):
	case <-n.ctx.Done():
		return nil, ErrClosed
	}
	return frame, nil
}

// The pause outlasts each call, so none of them gets a second attempt.
func TestPacedCallsDoNotAllGoThroughOneReplicaThatIsCutOffFromItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{
			Open: func(ctx context.Context, node ranges.NodeID, _ string) (Stream, error) {
				n := &steadyNode{ctx: ctx, node: node, tags: make(chan uint64, 8)}
				if node != 3 {
					n.refusal = &api.Error{Code: api.Code_CODE_UNAVAILABLE}
				}
				return n, nil
			},
			Locate:      func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) { return nil, ErrClosed },
			SystemPause: func() time.Duration { return 10 * time.Second },
		})
		defer r.Close()
		time.Sleep(time.Hour - time.Duration(clock.Monotonic()))
		r.mu.Lock()
		r.learn(&ranges.Descriptor{ID: 1, Space: api.Space_SPACE_SYSTEM, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}, {ID: 3, Node: 3}}})
		r.mu.Unlock()
		var err error
		for range 3 {
			routine := readOf("system")
			routine.Space = api.Space_SPACE_SYSTEM
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			ended := make(chan error, 1) // Do's own channels are pooled, and would outlive the fake clock.
			r.Start(ctx, routine, func(_ *api.Response, err error) { ended <- err })
			err = <-ended
			cancel()
		}
		if err != nil {
			t.Errorf("the third call to three replicas gives %v", err)
		}
	})
}
