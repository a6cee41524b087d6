package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var increment = client.Batch{Then: []client.Op{client.Add("n", 1)}}

// incrementVia checks that one increment gives sum, and comes from holder.
func incrementVia(t *testing.T, kv *client.Client, holder uint32, sum int64) {
	t.Helper()
	result, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "node", result.Node, holder)
	want(t, "sum", result.Ops[0].Number, sum)
}

// incrementAtOnce starts n increments together, and returns how many failed.
func incrementAtOnce(ctx context.Context, kv *client.Client, n int) int {
	var wg sync.WaitGroup
	var failed atomic.Int32
	wg.Add(n)
	for range n {
		kv.Start(ctx, increment, func(_ client.Result, err error) {
			if err != nil {
				failed.Add(1)
			}
			wg.Done()
		})
	}
	wg.Wait()
	return int(failed.Load())
}

// sentInAWave gives n increments a second, and returns how many attempts reached to.
func sentInAWave(t *testing.T, kv *client.Client, n int, to *node) int {
	to.requests()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	incrementAtOnce(ctx, kv, n)
	return len(to.requests())
}

// electOnArrival gives the lease to successor once via has been asked that often.
func electOnArrival(c *cluster, via, successor ranges.NodeID, asked int32) {
	var arrivals atomic.Int32
	c.nodes[via].set(false, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		serve(done)
		if arrivals.Add(1) == asked {
			c.setHolder("n", successor)
		}
	})
}

func TestRedirectIsRemembered(t *testing.T) {
	c, kv := start(t)
	c.setHolder("n", 2)
	incrementVia(t, kv, 2, 1)
	c.nodes[1].requests()
	incrementVia(t, kv, 2, 2)
	want(t, "requests to the old holder", len(c.nodes[1].requests()), 0)
}

// Node 4 shares the holder's region. It goes on naming the silent node for a
// while, as a real store does, and the write that was applied applies once.
func TestSilentHolderIsLeftAndRemembered(t *testing.T) {
	c, kv := start(t)
	c.split("x", 1)
	c.nodes[1].set(true, loseReply)
	electOnArrival(c, 4, 2, 3)
	incrementVia(t, kv, 2, 1)

	c.nodes[1].requests()
	c.setHolder("x", 4)
	wantError(t, kv.Put(t.Context(), "x", nil), nil)
	want(t, "requests to the suspect", len(c.nodes[1].requests()), 0)
}

func TestRequestWaitsAtAReplicaForTheNextHolder(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].kill()
	c.setHolder("n", 0)
	electOnArrival(c, 4, 5, 1)
	incrementVia(t, kv, 5, 1)
}

func TestHolderThatDeniesItIsLeftForItsOwnRegion(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(false, refuse(api.Code_CODE_UNAVAILABLE))
	c.setHolder("n", 4)
	incrementVia(t, kv, 4, 1)
	want(t, "requests to another region", len(c.nodes[2].requests()), 0)
}

func TestWholeRegionSilent(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(true, swallow)
	c.nodes[4].set(true, swallow)
	c.setHolder("n", 5)
	incrementVia(t, kv, 5, 1)
}

// Nodes 1 and 4 hear each other, so both work, and node 4 goes on naming node 1.
func TestRegionThatIsCutOffIsLeftAtOnce(t *testing.T) {
	for _, code := range []api.Code{api.Code_CODE_UNAVAILABLE, api.Code_CODE_OUTCOME_UNKNOWN} {
		t.Run(code.String(), func(t *testing.T) {
			c, kv := start(t)
			c.nodes[1].set(false, refuse(code))
			c.nodes[4].set(false, func(_ *api.Request, done func(*api.Response), _ func(func(*api.Response))) {
				done(&api.Response{Error: &api.Error{Code: api.Code_CODE_NOT_HOLDER, Holder: 1}})
			})
			c.setHolder("n", 5)
			incrementVia(t, kv, 5, 1)
			want(t, "requests to the old holder's neighbour", len(c.nodes[4].requests()), 1)
		})
	}
}

// A node that is cut off may keep sending refusals, which are no sign of life.
func TestStalledNodeThatKeepsAnsweringIsLeft(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(true, refuse(api.Code_CODE_OVERLOADED))
	c.setHolder("n", 4)
	incrementVia(t, kv, 4, 1)
}

func TestStuckRequestAtAWorkingNodeIsLeft(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(false, loseReply)
	electOnArrival(c, 4, 4, 1)
	incrementVia(t, kv, 4, 1)
}

func TestLateAnswerCounts(t *testing.T) {
	c, kv := start(t)
	left := make(chan struct{})
	c.nodes[1].set(true, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		<-left
		serve(done)
	})
	signal := sync.OnceFunc(func() { close(left) })
	for id := ranges.NodeID(2); id <= 5; id++ {
		c.nodes[id].set(false, func(*api.Request, func(*api.Response), func(func(*api.Response))) { signal() })
	}
	incrementVia(t, kv, 1, 1)
	want(t, "requests to the slow holder", len(c.nodes[1].requests()), 1)
}

func TestReturnAtANewAddressIsNoticed(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].kill()
	c.setHolder("n", 4)
	incrementVia(t, kv, 4, 1)
	c.nodes[1].listen()
	c.setHolder("n", 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for detours := 1; detours > 0; {
		want(t, "node", must(kv.Do(ctx, increment)).Node, 1)
		detours = 0
		for id := ranges.NodeID(2); id <= 5; id++ {
			detours += len(c.nodes[id].requests())
		}
	}
}

func TestSplitsAndMovesWhileTheDirectoryIsDown(t *testing.T) {
	c, kv := start(t)
	c.change(func() { c.directory = nil })
	c.split("m", 2)
	c.moveReplicas("n", 5, 4, 3)
	incrementVia(t, kv, 5, 1)
	wantError(t, kv.Put(t.Context(), "a", nil), nil)
}

func TestRangeThatLeftAllItsNodesIsLocatedAgain(t *testing.T) {
	c, kv := start(t)
	c.moveReplicas("n", 1, 2)
	c.setHolder("n", 2)
	incrementVia(t, kv, 2, 1)
	c.moveReplicas("n", 4, 5)
	c.publish()
	incrementVia(t, kv, 4, 2)
}

func TestOverloadIsRetriedWithTheSameID(t *testing.T) {
	c, kv := start(t)
	var attempts atomic.Int32
	c.nodes[1].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		if attempts.Add(1) <= 3 {
			refuse(api.Code_CODE_OVERLOADED)(req, done, serve)
			return
		}
		serve(done)
	})
	incrementVia(t, kv, 1, 1)
	seen := c.nodes[1].requests()
	for _, req := range seen {
		want(t, "same ID", req.Id.String(), seen[0].Id.String())
	}
}

// Unchecked, backoff alone would send each of these requests five times.
func TestOverloadStartsNoRetryStorm(t *testing.T) {
	c, kv := start(t)
	c.nodes[1].set(false, refuse(api.Code_CODE_OVERLOADED))
	const requests = 10_000
	if sent := sentInAWave(t, kv, requests, c.nodes[1]); sent > 2*requests {
		t.Fatalf("%d requests were sent %d times", requests, sent)
	}
}

func TestResultsDoNotEndTheBackoffOfRequestsThatAreAlwaysRefused(t *testing.T) {
	c, kv := start(t)
	var refused atomic.Int32
	c.nodes[1].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		if req.Id == nil {
			serve(done)
			return
		}
		refused.Add(1)
		refuse(api.Code_CODE_OVERLOADED)(req, done, serve)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	kv.Start(ctx, increment, func(client.Result, error) {})
	for ctx.Err() == nil {
		_, _ = kv.Get(ctx, "n")
	}
	if sent := refused.Load(); sent > 25 {
		t.Errorf("one write was sent %d times in 2 s", sent)
	}
}

func TestNodeThatRefusesEverythingIsSparedNewRequestsUntilItAnswers(t *testing.T) {
	c, kv := start(t)
	// The node is spared once it has refused 2,048 repeats, and is sent at most 4,096 in a burst.
	const early, repeats, requests = 1000, 3072, 10_000
	var refused, unknown atomic.Int64
	provoked := make(chan struct{})
	c.nodes[1].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		refuse(api.Code_CODE_OVERLOADED)(req, done, serve)
		if refused.Add(1) == early+repeats {
			close(provoked)
		}
	})
	wave := func(n int, last func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		wg.Add(n)
		for range n {
			kv.Start(ctx, increment, func(_ client.Result, err error) {
				if errors.Is(err, client.ErrOutcomeUnknown) {
					unknown.Add(1)
				}
				wg.Done()
			})
		}
		last()
		cancel()
		wg.Wait()
	}
	wave(early, func() {
		select {
		case <-provoked:
		case <-time.After(time.Minute):
			t.Errorf("%d requests made only %d attempts", early, refused.Load())
		}
	})
	before := refused.Load()
	wave(requests, func() { time.Sleep(time.Second) })
	if sent := refused.Load() - before; sent > requests/2 {
		t.Errorf("it was sent %d of %d new requests", sent, requests)
	}
	c.nodes[1].set(false, nil)
	result, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "node", result.Node, 1)
	// An increment that was on its way at its deadline may still apply, and no other may.
	if others := result.Ops[0].Number - 1; others < 0 || others > unknown.Load() {
		t.Errorf("%d other increments applied, and %d had an unknown outcome", others, unknown.Load())
	}
}

// Its credit would let them go at 50 a second.
func TestRequestsThatWaitForAnOverloadedNodeFollowItsSuccessor(t *testing.T) {
	c, kv := start(t)
	const requests = 2000
	var refused atomic.Int32
	c.nodes[1].set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		refuse(api.Code_CODE_OVERLOADED)(req, done, serve)
		if refused.Add(1) == requests+4096 {
			c.setHolder("n", 4)
			c.nodes[1].set(true, swallow)
		}
	})
	want(t, "failed requests", incrementAtOnce(t.Context(), kv, requests), 0)
}

func TestErrorsTellWhetherAWriteMayHaveHappened(t *testing.T) {
	const (
		unknown = api.Code_CODE_OUTCOME_UNKNOWN
		full    = api.Code_CODE_DISK_FULL
		silent  = api.Code_CODE_UNSPECIFIED // no answer, and the caller gives up
	)
	read := client.Batch{Then: []client.Op{client.Get("n")}}
	for name, tc := range map[string]struct {
		batch   client.Batch
		answers []api.Code
		want    error
	}{
		"refused":                    {increment, []api.Code{api.Code_CODE_UNAVAILABLE, full}, client.ErrDiskFull},
		"refused after unknown":      {increment, []api.Code{unknown, full}, client.ErrOutcomeUnknown},
		"undone after unknown":       {increment, []api.Code{unknown, api.Code_CODE_OUT_OF_BOUNDS}, client.ErrOutOfBounds},
		"ID too old":                 {increment, []api.Code{api.Code_CODE_ID_TOO_OLD}, client.ErrOutcomeUnknown},
		"code from a newer version":  {increment, []api.Code{99}, client.ErrOutcomeUnknown},
		"write with no answer":       {increment, []api.Code{silent}, client.ErrOutcomeUnknown},
		"read with no answer":        {read, []api.Code{silent}, client.ErrUnavailable},
		"read refused after unknown": {read, []api.Code{unknown, silent}, client.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c, kv := start(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var attempts atomic.Int32
			for _, n := range c.nodes {
				n.set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
					if code := tc.answers[min(int(attempts.Add(1)), len(tc.answers))-1]; code != silent {
						refuse(code)(req, done, serve)
						return
					}
					cancel()
				})
			}
			_, err := kv.Do(ctx, tc.batch)
			wantError(t, err, tc.want)
			want(t, "may have happened", errors.Is(err, client.ErrOutcomeUnknown), errors.Is(tc.want, client.ErrOutcomeUnknown))
		})
	}
}

func TestAWriteIsNotInvalidBecauseTheClocksDisagree(t *testing.T) {
	c, kv := start(t)
	for _, n := range c.nodes {
		n.set(false, func(req *api.Request, done func(*api.Response), _ func(func(*api.Response))) {
			done(&api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, IdUnixMilli: req.Id.UnixMilli - time.Hour.Milliseconds()}})
		})
	}
	_, err := kv.Do(t.Context(), increment)
	wantError(t, err, client.ErrUnavailable)
}

func TestWriteThatReachedNoNodeDidNotHappen(t *testing.T) {
	c, kv := start(t)
	for _, n := range c.nodes {
		n.kill()
	}
	// Node 3's connection is open, and may take a write before it is seen to be
	// dead. A read finds that out first.
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := kv.Get(ctx, "n")
	wantError(t, err, client.ErrUnavailable)
	ctx, cancel = context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = kv.Do(ctx, increment)
	wantError(t, err, client.ErrUnavailable, context.DeadlineExceeded)
}

// Holders fall silent after applying, one after another, under steady writes.
func TestEveryIncrementAppliesOnceThroughFailovers(t *testing.T) {
	c, kv := start(t)
	const writers, each = 20, 60
	var acknowledged atomic.Int64
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for range each {
				if _, err := kv.Do(t.Context(), increment); err != nil {
					t.Error(err)
					return
				}
				if n := acknowledged.Add(1); n%300 == 0 {
					failed := ranges.NodeID(n / 300)
					c.nodes[failed].set(true, loseReply)
					time.AfterFunc(400*time.Millisecond, func() {
						c.setHolder("n", failed+1)
						c.nodes[failed].set(false, nil)
					})
				}
			}
		})
	}
	wg.Wait()
	want(t, "sum", string(must(kv.Get(t.Context(), "n")).Value), "1200")
}
