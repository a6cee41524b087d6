package driver

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// eventually is how long a test waits for what should take milliseconds.
const eventually = 30 * time.Second

// node is a loop and a queue of requests, each of which runs the functions that a test sends it.
type node struct {
	Driver
	mail, queue chan func()
	// started counts the requests that were left to workers.
	started atomic.Int64
	failure error
	ended   chan error
}

func startNode(t *testing.T) *node {
	n := &node{mail: make(chan func(), 1024), queue: make(chan func(), 1024), ended: make(chan error, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		defer n.Close()
		n.ended <- n.Run(ctx, n, n)
	}()
	t.Cleanup(func() {
		cancel()
		receive(t, closed, "the end of the driver")
	})
	receive(t, n.post(func() {}), "the first turn")
	return n
}

// post has the loop run f, and returns a channel that is closed just before it does.
func (n *node) post(f func()) <-chan struct{} {
	reached := make(chan struct{})
	n.mail <- func() {
		close(reached)
		f()
	}
	n.Wake()
	return reached
}

func (n *node) Turn() (time.Duration, error) {
	for range len(n.mail) {
		(<-n.mail)()
	}
	return time.Hour, n.failure
}

func (n *node) Woken() bool                               { return len(n.mail) > 0 }
func (n *node) EndRound(_, _ time.Duration) time.Duration { return 50 * time.Microsecond }

func (n *node) RunQueued(int, time.Duration) { n.drain(func(f func()) { f() }) }

func (n *node) Start() {
	n.drain(func(f func()) {
		n.started.Add(1)
		go f()
	})
}

func (n *node) drain(run func(func())) {
	for {
		select {
		case f := <-n.queue:
			run(f)
		default:
			return
		}
	}
}

func receive[T any](t *testing.T, from <-chan T, what string) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(eventually):
		t.Fatalf("%s never came", what)
		panic("unreachable")
	}
}

func TestNoWakeIsLost(t *testing.T) {
	n := startNode(t)
	for i := range 1000 {
		// The pauses make the mail come at every point of a pass, and of a wait.
		for began := time.Now(); time.Since(began) < time.Duration(i%100)*time.Microsecond; {
		}
		receive(t, n.post(func() {}), "a turn")
	}
}

func TestTheLoopGoesOnWhileACommitWaitsOnTheDisk(t *testing.T) {
	n, disk, committing := startNode(t), make(chan struct{}), make(chan struct{})
	defer close(disk)
	n.post(func() {
		n.AfterTurn(func() {
			close(committing)
			<-disk
		})
	})
	receive(t, committing, "the commit")
	receive(t, n.post(func() {}), "a turn during the commit")
	if n.Counts().Reliefs == 0 {
		t.Error("no relief was counted")
	}
}

func TestTheLastTurnsCommitStillRuns(t *testing.T) {
	for name, length := range map[string]time.Duration{"a short turn": 0, "a turn whose driver is relieved": 10 * patience} {
		t.Run(name, func(t *testing.T) {
			n, committed, broken := startNode(t), make(chan struct{}), errors.New("the disk has failed")
			n.post(func() {
				time.Sleep(length)
				n.AfterTurn(func() { close(committed) })
				n.failure = broken
			})
			if err := receive(t, n.ended, "the end of Run"); !errors.Is(err, broken) {
				t.Errorf("Run returned %v", err)
			}
			receive(t, committed, "the commit")
		})
	}
}
