package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Node 4 shares the dead holder's region, and would be the first choice.
func TestARequestDoesNotWaitAtASlowNodeToBePassedOn(t *testing.T) {
	c, kv := start(t)
	c.split("x", 1)
	c.nodes[1].kill()
	c.nodes[4].slow.Store(true)
	c.nodes[4].set(false, swallow)
	c.setHolder("n", 5)
	c.setHolder("x", 5)
	ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond) // After a second it would be copied anyway.
	defer cancel()
	_, err := kv.Do(ctx, increment)
	wantError(t, err, nil)

	wantError(t, kv.Put(t.Context(), "x", nil), nil)
	for _, req := range c.nodes[4].requests() {
		if req.Batch.ThenOps[0].GetPut() != nil {
			t.Error("a request went through a node that was known to be slow")
		}
	}
}

func TestASlowNodeIsStillTheLastResort(t *testing.T) {
	c, kv := start(t)
	for _, id := range []ranges.NodeID{1, 2, 3, 5} {
		c.nodes[id].kill()
	}
	c.nodes[4].slow.Store(true)
	c.setHolder("n", 4)
	incrementVia(t, kv, 4, 1)
}

func TestARequestThatANodeHasNoRoomToPassOnGoesStraightToTheHolder(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].kill()
	c.setHolder("n", 3)
	var arrivals atomic.Int32
	c.nodes[3].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		if arrivals.Add(1) == 1 {
			refuse(api.Code_CODE_OVERLOADED)(req, done, serve)
		} else {
			serve(done)
		}
	})
	incrementVia(t, kv, 3, 1)
	want(t, "requests through a third region", len(c.nodes[2].requests())+len(c.nodes[5].requests()), 0)
	if last := c.nodes[3].requests()[1]; last.Forward {
		t.Error("the client took the holder for just another replica")
	}
}

func TestASlowRequestTellsOfItsEarlierAttempts(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(true, swallow)
	c.nodes[4].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		time.AfterFunc(200*time.Millisecond, func() { refuse(api.Code_CODE_UNAVAILABLE)(req, done, serve) })
	})
	c.setHolder("n", 2)
	incrementVia(t, kv, 2, 1)
	told := slices.ContainsFunc(slices.Concat(c.nodes[2].requests(), c.nodes[3].requests(), c.nodes[5].requests()), func(req *api.Request) bool {
		e := req.Earlier
		return len(e) >= 2 && e[0].NodeId == 1 && e[0].Code == 0 && e[1].NodeId == 4 && e[1].EndedMillis >= 200
	})
	want(t, "the third attempt told of the first two", told, true)
}
