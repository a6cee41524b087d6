package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// abandonedAfter is how long a connection that is down must go unasked for before a
// pool may close it. Otherwise a pool would keep one for every node that ever left.
const abandonedAfter = 10 * time.Minute

// Pool keeps one connection for each address. It is safe for concurrent use.
type Pool struct {
	security Security
	extra    []grpc.DialOption
	// connect is nil unless the connections are between nodes.
	connect Connector

	mu    sync.Mutex
	conns map[string]*pooled // nil once closed
}

type pooled struct {
	conn  *grpc.ClientConn
	asked time.Time
	// socket is the last that the pool's connect has opened for conn.
	socket atomic.Pointer[net.Conn]
}

// NewPool returns a pool that calls Dial with these arguments.
func NewPool(security Security, extra ...grpc.DialOption) *Pool {
	return &Pool{security: security, extra: extra, conns: map[string]*pooled{}}
}

// NewPeerPool returns a pool that calls DialPeer with these arguments.
func NewPeerPool(security Security, connect Connector, extra ...grpc.DialOption) *Pool {
	return &Pool{security: security, connect: connect, extra: extra, conns: map[string]*pooled{}}
}

// Redial breaks a peer pool's connection to addr, which then connects again. Calls in
// progress fail as they would on any broken connection.
func (p *Pool) Redial(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if kept := p.conns[addr]; kept != nil && kept.socket.Load() != nil {
		(*kept.socket.Load()).Close()
	}
}

// Conn returns the connection to addr. The pool closes it, with Close or when it
// is long abandoned, so ask again for each call.
func (p *Pool) Conn(addr string) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, net.ErrClosed
	}
	if kept := p.conns[addr]; kept != nil {
		kept.asked = time.Now()
		return kept.conn, nil
	}
	p.dropAbandoned()
	kept := &pooled{asked: time.Now()}
	var err error
	if kept.conn, err = p.dial(addr, kept); err == nil {
		p.conns[addr] = kept
	}
	return kept.conn, err
}

func (p *Pool) dial(addr string, kept *pooled) (*grpc.ClientConn, error) {
	if p.connect == nil {
		return Dial(addr, p.security, p.extra...)
	}
	return DialPeer(addr, p.security, func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := p.connect(ctx, addr)
		if err == nil {
			kept.socket.Store(&socket)
		}
		return socket, err
	}, p.extra...)
}

func (p *Pool) dropAbandoned() {
	for addr, kept := range p.conns {
		if time.Since(kept.asked) > abandonedAfter && kept.conn.GetState() != connectivity.Ready {
			kept.conn.Close()
			delete(p.conns, addr)
		}
	}
}

// Close closes every connection.
func (p *Pool) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	var err error
	for _, kept := range p.conns {
		err = errors.Join(err, kept.conn.Close())
	}
	p.conns = nil
	return err
}
