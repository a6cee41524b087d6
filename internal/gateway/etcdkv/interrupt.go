package etcdkv

import (
	"context"
	"sync"
	"time"
)

// FlushTime is how long answers are given to reach a connection's socket before it is closed.
// gRPC writes them after their handlers have returned, and does not say when.
const FlushTime = 50 * time.Millisecond

var errInterrupted = unavailable("this node cannot serve, so use another")

// Interrupter lets a node answer the writes in flight before it closes their connections. The npm
// client etcd3 takes a broken connection to mean that a write did not happen, and sends it again.
// The zero value is ready, and it is safe for concurrent use.
type Interrupter struct {
	mu      sync.Mutex
	running map[*write]struct{}
	// closed is nil unless writes are interrupted. It is closed once their connections are.
	closed chan struct{}
}

// write is a call in flight.
type write struct {
	cancel context.CancelFunc
	ended  chan struct{}
}

// Interrupt ends the writes in flight, which get "outcome unknown" if they may have happened, and
// then calls closeConnections. No write starts from now until Resume.
func (in *Interrupter) Interrupt(closeConnections func()) {
	in.mu.Lock()
	if in.closed != nil {
		in.mu.Unlock()
		return
	}
	closed, running := make(chan struct{}), in.running
	in.closed, in.running = closed, nil
	in.mu.Unlock()

	for w := range running {
		w.cancel()
	}
	for w := range running {
		<-w.ended
	}
	time.Sleep(FlushTime)
	closeConnections()
	close(closed)
}

// Resume lets writes start again.
func (in *Interrupter) Resume() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = nil
}

// begin returns the context for a write, and a function to call when it has its answer.
func (in *Interrupter) begin(ctx context.Context) (_ context.Context, end func(), _ error) {
	in.mu.Lock()
	if closed := in.closed; closed != nil {
		in.mu.Unlock()
		// A caller that was refused at once would keep choosing this node until its connection closed.
		select {
		case <-closed:
		case <-ctx.Done():
		}
		return nil, nil, errInterrupted
	}
	defer in.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	w := &write{cancel: cancel, ended: make(chan struct{})}
	if in.running == nil {
		in.running = map[*write]struct{}{}
	}
	in.running[w] = struct{}{}
	return ctx, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.running, w)
		cancel()
		close(w.ended)
	}, nil
}
