package router

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// answerOne answers the oldest request, long enough after the last for the window to have only its spare part.
func (n *scriptedNode) answerOne(sent []*api.Request) []*api.Request {
	time.Sleep(4 * admission.WindowTime)
	n.answer(nil, sent[0])
	return sent[1:]
}

func (n *scriptedNode) forbidCopies() {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	n.router.copies.spent = 2 * maxCopies // A copy would take a turn.
}

func (n *scriptedNode) swept() (swept, resting int) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	return len(n.router.calls), n.router.resting.count
}

func TestKeyGroupsTakeTurns(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("{hot}1", "{hot}2", "{hot}3", "{hot}4", "{hot}5", "{a}1", "{a}2", "{b}1")
		n.answer(nil, n.expect("at first", "{hot}1", "{hot}2")...)
		n.answer(nil, n.expect("after two answers", "{hot}3", "{a}1", "{b}1", "{hot}4")...)
		n.expect("at last", "{a}2", "{hot}5")
	})
}

func TestAGroupsReadsDoNotWaitBehindItsWrites(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		for i := range 5 {
			write := readOf(fmt.Sprint("{hot}w", i))
			write.Batch.ThenOps = append(write.Batch.ThenOps, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("{hot}")}}})
			n.start(time.Minute, write)
		}
		n.read("{hot}r")
		n.answer(nil, n.expect("at first", "{hot}w0", "{hot}w1")[0])
		n.expect("after one answer", "{hot}w2", "{hot}r")
	})
}

func TestACallThatItsFlowCannotReachInTimeIsRefusedAtOnce(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.forbidCopies()
		for i := range 20 {
			n.read(fmt.Sprint("{hot}", i))
		}
		n.answerOne(n.expect("at first", "{hot}0", "{hot}1"))
		// The flow has had two turns in 0.8 s, and needs 6.4 s more at that pace.
		n.start(time.Second, readOf("{hot}hurried"))
		n.start(2*time.Second, readOf("{hot}too soon to tell"))
		n.start(time.Second, readOf("{other}"))
		n.expectOverloaded("{hot}hurried")
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, key := range []string{"{hot}too soon to tell", "{other}"} {
			if err := n.failures[key]; err != nil {
				t.Errorf("%s ended with %v", key, err)
			}
		}
	})
}

func TestWaitingCallsRestUntilSomethingConcernsThem(t *testing.T) {
	for name, c := range map[string]struct {
		happen  func(*scriptedNode)
		resting int
	}{
		"nothing":            {func(*scriptedNode) {}, 3},
		"a deadline passes":  {func(*scriptedNode) { time.Sleep(100 * time.Millisecond) }, 2},
		"the node falls ill": {func(n *scriptedNode) { n.tell(&api.Responses{Stalled: true}) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withScriptedNode(t, func(n *scriptedNode) {
				n.read("a", "b", "c", "d")
				n.start(700*time.Millisecond, readOf("e"))
				time.Sleep(610 * time.Millisecond)
				c.happen(n)
				time.Sleep(sweepEvery)
				if _, resting := n.swept(); resting != c.resting {
					t.Errorf("%d calls rest, want %d", resting, c.resting)
				}
			})
		})
	}
}

func TestACancelledCallIsNotSentAtItsTurn(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a", "b")
		ctx, cancel := context.WithCancel(context.Background())
		n.router.Start(ctx, readOf("cancelled"), func(*api.Response, error) {})
		n.read("c")
		sent := n.expect("at first", "a", "b")
		time.Sleep(2 * sweepEvery)
		cancel()
		n.answer(nil, sent[0])
		n.expect("after one answer", "c")
	})
}

func TestAWholeFlowFollowsItsLease(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.forbidCopies()
		for i := range 20 {
			n.read(fmt.Sprint("{hot}", i))
		}
		time.Sleep(3 * time.Second)
		n.read("{hot}young")
		time.Sleep(time.Millisecond)
		n.router.mu.Lock()
		n.router.spaces[api.Space_SPACE_USER].Find([]byte("{hot}"), false).Hint().Set(2, n.router.monotonic())
		n.router.mu.Unlock()
		time.Sleep(silence + 2*sweepEvery)
		n.router.mu.Lock()
		defer n.router.mu.Unlock()
		if held := n.router.destination(ranges.NodeID(1)).windows.held; held != 0 {
			t.Errorf("%d calls still wait for the old holder", held)
		}
	})
}

// BenchmarkSweepOfABacklog times the sweeps of one second, while 100,000 calls wait for room.
func BenchmarkSweepOfABacklog(b *testing.B) {
	host := &steppedHost{now: clock.Time{Mono: clock.Mono(time.Hour)}}
	r := New(Config{Host: host, Timeout: 1000 * time.Hour})
	everyKey := &ranges.Descriptor{ID: 1, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}
	if _, err := r.Learn(api.Space_SPACE_USER, &api.LocateResponse{Ranges: []*api.LocatedRange{{Range: everyKey.Proto(), Holder: 1}}}); err != nil {
		b.Fatal(err)
	}
	for i := range 100_000 {
		r.Start(b.Context(), readOf(fmt.Sprint("{hot}", i)), func(*api.Response, error) {})
	}
	for b.Loop() {
		for range time.Second / sweepEvery {
			host.now = host.now.Add(sweepEvery)
			r.copies.spent = 2 * maxCopies
			r.deliver(r.destination(1), new(api.Responses))
			for r.sweep(); r.sweeper.left > 0; {
				r.sweep()
			}
		}
	}
}

// steppedHost has a clock that its user moves, and does nothing that it is asked to.
type steppedHost struct {
	Host
	now clock.Time
}

func (h *steppedHost) Now() clock.Time                            { return h.now }
func (*steppedHost) Int64N(int64) int64                           { return 0 }
func (*steppedHost) After(time.Duration, func())                  {}
func (h *steppedHost) Open(ranges.NodeID, StreamEnd) HostedStream { return h }
func (*steppedHost) Wake()                                        {}
func (*steppedHost) HangUp(error)                                 {}
