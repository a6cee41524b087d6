package server_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/gateway/server"
)

var everyKey = &ranges.Descriptor{ID: 1, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}

// soleHolder is node 1, which holds every key.
type soleHolder struct{ *store }

func (soleHolder) Lookup(api.Space, []byte, bool) (*ranges.Descriptor, ranges.NodeID) {
	return everyKey, 1
}

func TestACallDoesNotWaitBehindAnotherConnectionsFlood(t *testing.T) {
	const flood = 640
	var started, place atomic.Int64
	s := &store{submit: func(req *api.Request, done func(*api.Response)) {
		if n := started.Add(1); string(req.Batch.ThenOps[0].GetGet().Key) == "steady" {
			place.Store(n)
		}
		succeed(req, done)
	}}
	routes := router.New(router.Config{Node: 1, Store: soleHolder{s}, Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
		return &api.LocateResponse{Ranges: []*api.LocatedRange{{Range: everyKey.Proto(), Holder: 1}}}, nil
	}})
	defer routes.Close()
	cfg := server.Config{Store: s, Router: routes}
	flooding, steady := serve(t, cfg), serve(t, cfg)

	// The node's loop is late from now on, so only a few requests start in each of its rounds.
	controller := s.Admission()
	now := controller.NewClient(nil).Now
	controller.EndRound(admission.Round{Ended: now(), Next: -time.Second, KeptUp: true})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var calls sync.WaitGroup
	get := func(kv api.KVClient, key string) {
		calls.Go(func() {
			_, _ = kv.Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}})
		})
	}
	for range flood {
		get(flooding, "flood")
	}
	time.Sleep(100 * time.Millisecond)
	get(steady, "steady")
	time.Sleep(50 * time.Millisecond)
	before := started.Load()
	for place.Load() == 0 && ctx.Err() == nil {
		controller.EndRound(admission.Round{Ended: now()})
		time.Sleep(time.Millisecond)
	}
	cancel()
	calls.Wait()

	if place.Load() == 0 {
		t.Errorf("it never ran, while %d of the flood's calls did", started.Load())
	} else if passed := place.Load() - before - 1; passed > flood/4 {
		t.Errorf("it waited for %d of the flood's calls", passed)
	}
}

func TestOnlyANodeMayNameARequestsCaller(t *testing.T) {
	const claimed = 2
	for _, fromNode := range []bool{false, true} {
		var seen atomic.Uint32
		s := &store{submit: func(req *api.Request, done func(*api.Response)) {
			seen.Store(req.Caller)
			succeed(req, done)
		}}
		stream := must(serve(t, server.Config{Store: s, System: fromNode}).Stream(t.Context()))
		must(0, stream.Send(&api.Requests{Requests: []*api.Request{{Caller: claimed}}}))
		collect(stream, 1)
		if got := seen.Load(); got == 0 || (got == claimed) != fromNode {
			t.Errorf("with System %v, the store saw caller %d", fromNode, got)
		}
	}
}
