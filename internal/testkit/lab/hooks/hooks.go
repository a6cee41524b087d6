// Package hooks puts a lab's distances and faults in force inside one node. It
// wraps the node's disk, clock and links, and the node cannot tell the wrappers
// from the real things. With no delay and no fault they only pass calls on.
//
// It reads the lab's cluster.json at its start, and again whenever its control
// port is dialled. Neither goes through the disk that it stalls.
package hooks

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// Hooks is safe for concurrent use.
type Hooks struct {
	present atomic.Pointer[weather]
	claim   io.Closer
	control net.Listener
	cache   pageCache
	clock   *stoppable
}

// weather is all that is being done to the node. It never changes once made.
type weather struct {
	lab.Conditions
	paths
	// inbound and written are nil when there is no limit.
	inbound, written *rate.Limiter
	// over is closed when another weather has taken this one's place.
	over chan struct{}
}

// paths are the node's links, by the peer's address.
type paths struct {
	cutTo      map[string]bool
	delayFrom  map[string]time.Duration
	deadBefore map[string]time.Time
}

// Start attaches the calling process to the lab, as the node whose data
// directory is dir and whose true clock is inner. The node's faults are in force
// when it returns.
func Start(dir string, inner clock.Clock) (*Hooks, error) {
	h := &Hooks{clock: newStoppable(inner)}
	self, err := h.load(dir)
	if err != nil {
		return nil, err
	}
	if h.claim, err = self.Claim(); err != nil {
		return nil, err
	}
	if h.control, err = net.Listen("tcp", self.Control); err != nil {
		return nil, errors.Join(err, h.claim.Close())
	}
	// The lab tells only claimed nodes of a change, so one may have been missed.
	if _, err := h.load(dir); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	if h.present.Load().Paused {
		if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	go h.serve(dir)
	return h, nil
}

// Close detaches the process from the lab, which then takes it for dead.
func (h *Hooks) Close() error { return errors.Join(h.control.Close(), h.claim.Close()) }

func (h *Hooks) serve(dir string) {
	for {
		conn, err := h.control.Accept()
		if err != nil {
			return
		}
		answer := lab.InForce
		if _, err := h.load(dir); err != nil {
			answer = err.Error()
		} else if h.present.Load().PowerLost {
			answer = h.losePower(dir).Error()
		}
		// The lab dials again if it gets no answer.
		_, _ = io.WriteString(conn, answer)
		_ = conn.Close()
	}
}

// load reads the lab's file and puts it in force.
func (h *Hooks) load(dir string) (lab.Node, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return lab.Node{}, err
	}
	c, err := lab.Read(filepath.Dir(dir))
	if err != nil {
		return lab.Node{}, err
	}
	i := slices.IndexFunc(c.Nodes, func(n lab.Node) bool { return n.Dir == dir })
	if i < 0 {
		return lab.Node{}, fmt.Errorf("%s is not the directory of any of the lab's nodes", dir)
	}
	self := c.Nodes[i]
	conditions := c.Conditions(self.ID)
	links := paths{map[string]bool{}, map[string]time.Duration{}, map[string]time.Time{}}
	for _, peer := range c.Nodes {
		// A frozen node runs for a moment before it stops, and again before it reads
		// this file. It sends nothing then, or it would pass a cut that was set meanwhile.
		links.cutTo[peer.Addr] = c.Link(self, peer).Drop || conditions.MonoStopped
		links.deadBefore[peer.Addr] = c.Link(self, peer).DeadBefore
		links.delayFrom[peer.Addr] = c.Link(peer, self).Delay
	}
	h.clock.setStopped(conditions.MonoStopped, conditions.WallStopped)
	h.set(conditions, links)
	if conditions.StopFor > 0 {
		return self, h.present.Load().throttle()
	}
	return self, nil
}

func (h *Hooks) set(conditions lab.Conditions, links paths) {
	next := &weather{Conditions: conditions, paths: links, over: make(chan struct{})}
	next.inbound, next.written = limiter(conditions.InboundRate), limiter(conditions.DiskRate)
	if last := h.present.Swap(next); last != nil {
		close(last.over)
	}
}

// limiter has a burst of 10 ms, so that small frames and writes are not held up long by bulk.
func limiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond/100)+1)
}
