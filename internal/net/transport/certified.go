package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// reviewEvery is how long a connection can outlast its certificate.
const reviewEvery = time.Second

var errNoPlace = errors.New("the node has no place for the connection")

// certified follows the node's TLS connections, in both directions, from before their
// handshake until they are closed.
type certified struct {
	mu sync.Mutex
	// conns is keyed by the value of RemoteAddr. That is a pointer which each socket has
	// to itself, and which every wrapper passes on.
	conns map[net.Addr]certifiedConn
}

type certifiedConn struct {
	tcp socket
	// admit is called once the other end has proved who it is, and may refuse it.
	admit func() bool
	// chains is nil until then.
	chains [][]*x509.Certificate
}

// expect must come before the connection's handshake.
func (c *certified) expect(tcp socket, admit func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		c.conns = map[net.Addr]certifiedConn{}
	}
	c.conns[tcp.RemoteAddr()] = certifiedConn{tcp: tcp, admit: admit}
}

// proved is an rpc.Vet.
func (c *certified) proved(remote net.Addr, state tls.ConnectionState) error {
	c.mu.Lock()
	conn, expected := c.conns[remote]
	if expected {
		conn.chains = state.VerifiedChains
		c.conns[remote] = conn
	}
	c.mu.Unlock()
	if !expected || !conn.admit() {
		return errNoPlace
	}
	return nil
}

// review closes the connections whose certificates are no longer accepted, and counts them.
func (c *certified) review(accepts func([][]*x509.Certificate) bool) (closed int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for remote, conn := range c.conns {
		if rpc.IsClosed(conn.tcp) {
			delete(c.conns, remote)
		} else if conn.chains != nil && accepts != nil && !accepts(conn.chains) {
			conn.tcp.Close()
			closed++
		}
	}
	return closed
}

// reviewCertificates runs until the endpoint is closed.
func (e *Endpoint) reviewCertificates() {
	tick := time.NewTicker(reviewEvery)
	defer tick.Stop()
	for {
		select {
		case <-e.closed:
			return
		case <-tick.C:
		}
		if closed := e.certified.review(e.opts.Accepts); closed > 0 {
			e.opts.Logger.Warn("closed connections whose certificate has expired or been revoked, or whose authority is no longer trusted", "connections", closed)
		}
		e.clients.prune()
		e.strangers.prune()
	}
}
