package rpc

import (
	"errors"
	"net"
	"sync"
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

	mu    sync.Mutex
	conns map[string]*pooled // nil once closed
}

type pooled struct {
	conn  *grpc.ClientConn
	asked time.Time
}

// NewPool returns a pool that calls Dial with these arguments.
func NewPool(security Security, extra ...grpc.DialOption) *Pool {
	return &Pool{security: security, extra: extra, conns: map[string]*pooled{}}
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
	conn, err := Dial(addr, p.security, p.extra...)
	if err == nil {
		p.conns[addr] = &pooled{conn, time.Now()}
	}
	return conn, err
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
