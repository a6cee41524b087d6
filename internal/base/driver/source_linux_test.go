package driver

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// caller is a socket on which each byte stands for the next of its requests.
type caller struct {
	*Source
	t         *testing.T
	node      *node
	near, far int
	requests  chan func()
	flushed   chan struct{}
	// floods means that there is always more to read.
	floods atomic.Bool
}

func (n *node) connect(t *testing.T, kind Kind) *caller {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := &caller{t: t, node: n, near: ends[0], far: ends[1], requests: make(chan func(), 1024), flushed: make(chan struct{}, 1)}
	c.Source = n.NewSource(kind, c)
	t.Cleanup(func() {
		c.Finish()
		if err := errors.Join(syscall.Close(c.near), syscall.Close(c.far)); err != nil {
			t.Error(err)
		}
	})
	if err := c.Watch(c.near); err != nil {
		t.Fatal(err)
	}
	receive(t, c.flushed, "the first flush")
	return c
}

func (c *caller) Read(clock.Mono, bool) Outcome {
	if c.floods.Load() {
		time.Sleep(tick / 10)
		return Outcome{Frames: 1, Requests: 10}
	}
	count, _ := syscall.Read(c.near, make([]byte, cap(c.requests))) // It fails if nothing has come.
	for range count {
		c.node.queue <- <-c.requests
	}
	return Outcome{Frames: max(count, 0), Requests: max(count, 0), Again: clock.Never}
}

func (c *caller) Flush(clock.Mono) clock.Mono {
	select {
	case c.flushed <- struct{}{}:
	default:
	}
	return clock.Never
}

func (c *caller) send(request func()) {
	c.requests <- request
	if _, err := syscall.Write(c.far, []byte{0}); err != nil {
		c.t.Fatal(err)
	}
}

// call returns once a request has run, and the caller has been flushed.
func (c *caller) call() {
	c.t.Helper()
	c.send(c.Wake)
	receive(c.t, c.flushed, "the answer")
}

func TestEverythingGoesOnWhileRequestsWaitOnTheDisk(t *testing.T) {
	const stuck = 20
	n, disk, reading := startNode(t), make(chan struct{}), make(chan struct{})
	defer close(disk)
	c := n.connect(t, Client)
	for range stuck {
		c.send(func() {
			reading <- struct{}{}
			<-disk
		})
		receive(t, reading, "a request")
	}
	receive(t, n.post(func() {}), "a turn")
	c.call()
	if left := n.started.Load(); left < stuck {
		t.Errorf("%d of %d requests were left to workers, want all but the first", left, stuck+1)
	}
}

func TestRequestsAreAnsweredDuringALongTurn(t *testing.T) {
	n, failover := startNode(t), make(chan struct{})
	c := n.connect(t, Client)
	receive(t, n.post(func() { <-failover }), "the turn")
	next := n.post(func() {})
	c.call()
	select {
	case <-next:
		t.Error("two turns ran at once")
	default:
	}
	close(failover)
	receive(t, next, "the next turn")
}

func TestABusyDriverHandsBackItsBusiestClientAndNoPeer(t *testing.T) {
	n := startNode(t)
	peer, quiet, busy := n.connect(t, Peer), n.connect(t, Client), n.connect(t, Client)
	for _, c := range []*caller{peer, busy} {
		c.floods.Store(true)
		c.send(func() {})
	}
	receive(t, busy.Released(), "the release of the busy client")
	if !busy.Finish() || peer.isReleased.Load() || quiet.isReleased.Load() {
		t.Errorf("released for load: busy %t, peer %t, quiet %t", busy.Finish(), peer.Finish(), quiet.Finish())
	}
}

func TestSocketsComeBackWhenTheyEndOrTheDriverDoes(t *testing.T) {
	n := startNode(t)
	leaving, staying := n.connect(t, Client), n.connect(t, Peer)
	if err := syscall.Shutdown(leaving.far, syscall.SHUT_WR); err != nil {
		t.Fatal(err)
	}
	receive(t, leaving.Released(), "the release of a socket that has ended")
	staying.call()
	n.post(func() { n.failure = errors.ErrUnsupported })
	receive(t, staying.Released(), "the release of the other")
	if n.Accepts(Peer) {
		t.Error("a driver that has stopped accepts sockets")
	}
}

func TestAWarningRelievesTheDriverWithoutTheAlarm(t *testing.T) {
	n, disk, reading := startNode(t), make(chan struct{}), make(chan struct{})
	defer close(disk)
	c := n.connect(t, Client)
	n.watchdog.alarm.Stop()
	c.send(func() {
		n.ExpectWait()
		close(reading)
		<-disk
	})
	receive(t, reading, "the request")
	c.call()
}
