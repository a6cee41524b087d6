package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

// eventually is how long a test waits for what should take milliseconds.
const eventually = 30 * time.Second

// node is a loop and a queue of requests, each of which runs the functions that a test sends it.
type node struct {
	Driver
	// unannounced is mail that does not wake the loop.
	mail, unannounced, queue chan func()
	// started counts the requests that were left to workers.
	started atomic.Int64
	failure error
	ended   chan error
}

func startNode(t *testing.T) *node {
	n := &node{mail: make(chan func(), 1024), unannounced: make(chan func(), 1), queue: make(chan func(), 1024), ended: make(chan error, 1)}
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
	for _, mail := range []chan func(){n.mail, n.unannounced} {
		for range len(mail) {
			(<-mail)()
		}
	}
	return time.Hour, n.failure
}

func (n *node) Brief() bool                               { return rand.N(2) == 0 }
func (n *node) Woken() bool                               { return len(n.mail) > 0 }
func (n *node) EndRound(_, _ time.Duration) time.Duration { return 50 * time.Microsecond }

func (n *node) RunQueued(int, time.Duration) bool {
	n.drain(func(f func()) { f() })
	return false
}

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

// diskJobs are the ways in which a turn can start work on the disk.
var diskJobs = map[string]func(*Driver, func()){"a commit": (*Driver).Commit, "a sync": (*Driver).Sync}

func TestTheLoopGoesOnWhileItsJobsWaitOnTheDisk(t *testing.T) {
	n, disk, waiting := startNode(t), make(chan struct{}), make(chan struct{})
	defer close(disk)
	for name, start := range diskJobs {
		n.post(func() {
			start(&n.Driver, func() {
				waiting <- struct{}{}
				<-disk
			})
		})
		receive(t, waiting, name)
		for range 3 {
			time.Sleep(tick)
			receive(t, n.post(func() {}), "a turn during "+name)
		}
	}
}

func TestEachSyncIsFollowedByATurn(t *testing.T) {
	n, finished := startNode(t), make(chan struct{})
	left := 2000
	var sync func()
	sync = func() {
		if left--; left == 0 {
			close(finished)
			return
		}
		n.Sync(func() { n.unannounced <- sync })
	}
	n.post(sync)
	for range 500 {
		receive(t, n.post(func() {}), "another turn") // So the loop is often taken when a sync ends.
	}
	receive(t, finished, "the turn after a sync")
}

func TestTheLastTurnsJobsStillRun(t *testing.T) {
	for name, start := range diskJobs {
		n, ran, broken := startNode(t), make(chan struct{}), errors.New("the disk has failed")
		n.post(func() {
			start(&n.Driver, func() { close(ran) })
			n.failure = broken
		})
		if err := receive(t, n.ended, "the end of Run"); !errors.Is(err, broken) {
			t.Errorf("Run returned %v", err)
		}
		receive(t, ran, name)
	}
}
