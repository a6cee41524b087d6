package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// scriptedNode holds every key, and answers only when the test says so.
type scriptedNode struct {
	t      *testing.T
	router *Router
	frames chan *api.Responses

	mu       sync.Mutex
	received []*api.Request
	failures map[string]error // by key
}

// withScriptedNode runs test on a fake clock, once the node has announced a spare window of two.
func withScriptedNode(t *testing.T, test func(*scriptedNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &scriptedNode{t: t, frames: make(chan *api.Responses), failures: map[string]error{}}
		n.router = New(Config{
			Open:   func(context.Context, ranges.NodeID, string) (Stream, error) { return n, nil },
			Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) { return nil, ErrClosed },
		})
		defer n.router.Close()
		everyKey := &ranges.Descriptor{ID: 1, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}
		if _, err := n.router.Learn(api.Space_SPACE_USER, &api.LocateResponse{Ranges: []*api.LocatedRange{{Range: everyKey.Proto(), Holder: 1}}}); err != nil {
			t.Fatal(err)
		}
		// The fake clock starts long before the process did, and the router takes times to be positive.
		time.Sleep(time.Hour - time.Duration(clock.Monotonic()))
		n.router.Enter(1)
		n.tell(&api.Responses{})
		test(n)
	})
}

func (n *scriptedNode) Send(frame *api.Requests) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.received = append(n.received, frame.Requests...)
	return nil
}

func (n *scriptedNode) Recv() (*api.Responses, error) {
	select {
	case frame := <-n.frames:
		return frame, nil
	case <-time.After(50 * time.Millisecond):
		return &api.Responses{SpareWindow: 2}, nil
	case <-n.router.ctx.Done():
		return nil, ErrClosed
	}
}

func (n *scriptedNode) tell(frame *api.Responses) {
	frame.SpareWindow = 2
	n.frames <- frame
	synctest.Wait()
}

// answer gives each request a result, or the refusal if that is not nil.
func (n *scriptedNode) answer(refusal *api.Error, requests ...*api.Request) {
	frame := new(api.Responses)
	for _, req := range requests {
		frame.Responses = append(frame.Responses, &api.Response{Tag: req.Tag, NodeId: 1, Error: refusal})
	}
	n.tell(frame)
}

func readOf(key string) *api.Request {
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}}
}

func keyOf(req *api.Request) string { return string(req.Batch.ThenOps[0].GetGet().Key) }

func (n *scriptedNode) noteFailure(req *api.Request) func(*api.Response, error) {
	return func(_ *api.Response, err error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.failures[keyOf(req)] = err
	}
}

func (n *scriptedNode) start(timeout time.Duration, req *api.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	n.t.Cleanup(cancel)
	n.router.Start(ctx, req, n.noteFailure(req))
	time.Sleep(time.Microsecond)
}

func (n *scriptedNode) read(keys ...string) {
	for _, key := range keys {
		n.start(time.Minute, readOf(key))
	}
}

// expect checks which requests the node has been sent since the last call, and returns them.
func (n *scriptedNode) expect(when string, want ...string) []*api.Request {
	n.t.Helper()
	time.Sleep(2 * frameGap)
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	received := n.received
	n.received = nil
	var got []string
	for _, req := range received {
		got = append(got, keyOf(req))
	}
	if !slices.Equal(got, want) {
		n.t.Fatalf("%s: the node was sent %q, want %q", when, got, want)
	}
	return received
}

func (n *scriptedNode) expectOverloaded(key string) {
	n.t.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	if failure, ok := errors.AsType[*Error](n.failures[key]); !ok || failure.Code != api.Code_CODE_OVERLOADED {
		n.t.Errorf("%s ended with %v, want a refusal for load", key, n.failures[key])
	}
}

func TestABacklogWaitsInTheRouterAndEachAnswerWidensTheWindow(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a", "b", "c", "d", "e", "f")
		sent := n.expect("at first", "a", "b")
		n.answer(nil, sent[0])
		later := n.expect("after one answer", "c", "d")
		time.Sleep(4 * admission.WindowTime)
		n.answer(nil, sent[1])
		n.expect("once the first answer has been forgotten", "e")
		n.answer(nil, later...)
		n.expect("at last", "f")
	})
}

func TestARefusedRequestKeepsItsRoomForAWhileAndItsPlaceInLine(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a", "b", "c")
		n.answer(&api.Error{Code: api.Code_CODE_OVERLOADED}, n.expect("at first", "a", "b")[0])
		n.expect("just after the refusal")
		time.Sleep(admission.WindowTime)
		n.expect("later", "a")
	})
}

func TestParkedAndUrgentRequestsTakeNoRoom(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a", "b", "c", "d")
		urgent := readOf("u")
		urgent.Urgent = true
		n.start(time.Minute, urgent)
		n.expect("at first", "a", "b", "u")
		n.tell(&api.Responses{Parked: 1})
		n.expect("once one is parked", "c")
	})
}

func TestARequestNearItsDeadlineGoesOnlyIfNoOtherWaits(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a", "b")
		n.start(time.Second, readOf("late"))
		n.start(100*time.Millisecond, readOf("expired"))
		n.read("c", "d")
		sent := n.expect("at first", "a", "b")
		time.Sleep(700 * time.Millisecond)
		n.answer(nil, sent[0])
		n.expect("while others wait", "c", "d")
		n.answer(nil, sent[1])
		n.expect("after them", "late")
		n.expectOverloaded("expired")
	})
}

func TestEachCallerOfANodeHasItsOwnWindow(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		for _, key := range []string{"a1", "a2", "a3", "b1"} {
			req := readOf(key)
			req.Caller = uint32(key[0])
			n.router.Forward(context.Background(), req, &api.Error{Holder: 1}, n.noteFailure(req))
		}
		sent := n.expect("with one caller's window full", "a1", "a2", "b1")
		time.Sleep((&call{}).relayWait() + sweepEvery)
		n.expectOverloaded("a3")

		n.answer(nil, sent...)
		n.read("c")
		time.Sleep(4 * admission.WindowTime)
		n.router.mu.Lock()
		defer n.router.mu.Unlock()
		if ws := &n.router.destination(1).windows; len(ws.others) != 0 || ws.held != 0 || ws.flying != 1 {
			t.Errorf("callers that have gone quiet left %+v", ws)
		}
	})
}

func TestDistanceWidensAWindowByUpToItsEarnedPart(t *testing.T) {
	for roundTrip, want := range map[time.Duration]int{0: 110, admission.WindowTime / 2: 160, time.Minute: 210} {
		ws := windows{spare: 10}
		ws.noteRoundTrip(roundTrip)
		ws.noteRoundTrip(2 * roundTrip) // A queue on the way must not count as distance.
		for ws.own.earned.Add(100, 1); ws.hasRoom(&ws.own, 1); {
			ws.own.flying++
		}
		if ws.own.flying != want {
			t.Errorf("at a round trip of %v the window is %d, want %d", roundTrip, ws.own.flying, want)
		}
	}
}

func TestOnceRequestsAreBeingPassedOverThoseThatGoHaveTimeToSpare(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		const wait = 3 * tooLate
		n.read("a", "b")
		sent := n.expect("at first", "a", "b")
		n.start(wait+tooLate/2, readOf("late"))
		n.start(time.Minute, readOf("c"))
		n.start(wait+3*tooLate/2, readOf("nearly late"))
		n.read("d")
		time.Sleep(firstTimeout / 2)
		n.router.mu.Lock()
		n.router.copies.spent = 2 * maxCopies // A copy would take a turn.
		n.router.mu.Unlock()
		time.Sleep(wait - firstTimeout/2)
		n.answer(nil, sent[0])
		n.expect("after one answer", "c", "d")
	})
}

func TestACopyWaitsLongerWhileItsNodeWorksThroughABacklog(t *testing.T) {
	const now = clock.Mono(time.Hour)
	for name, test := range map[string]struct {
		held             int
		unserved, waited time.Duration
		want             bool
	}{
		"no backlog":                  {0, 0, 2 * firstTimeout, true},
		"a backlog that moves":        {1, 0, backlogTimeout, false},
		"a backlog that does not":     {1, firstTimeout, 2 * firstTimeout, true},
		"a request that is left over": {1, 0, backlogTimeout + 1, true},
	} {
		dest := &destination{windows: windows{held: test.held}, liveness: liveness{served: now.Add(-test.unserved)}}
		a := attempt{call: &call{timeout: firstTimeout}, dest: dest, at: now.Add(-test.waited)}
		if a.overdue(now) != test.want {
			t.Errorf("with %s, overdue is %t", name, !test.want)
		}
	}
}
