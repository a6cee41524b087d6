package rpc

import (
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc"
)

// Pool keeps one connection for each address. It is safe for concurrent use.
type Pool struct {
	security Security
	extra    []grpc.DialOption

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn // nil once closed
}

// NewPool returns a pool that calls Dial with these arguments.
func NewPool(security Security, extra ...grpc.DialOption) *Pool {
	return &Pool{security: security, extra: extra, conns: map[string]*grpc.ClientConn{}}
}

// Conn returns the connection to addr. The pool closes it.
func (p *Pool) Conn(addr string) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, net.ErrClosed
	}
	if conn := p.conns[addr]; conn != nil {
		return conn, nil
	}
	conn, err := Dial(addr, p.security, p.extra...)
	if err == nil {
		p.conns[addr] = conn
	}
	return conn, err
}

// Close closes every connection.
func (p *Pool) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	var err error
	for _, conn := range p.conns {
		err = errors.Join(err, conn.Close())
	}
	p.conns = nil
	return err
}
