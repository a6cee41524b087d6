package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"tallybrook.example/leasekeeper/internal/rpc"
)

const (
	// defaultMaxClients leaves most of a usual limit on open files to the store.
	// Peers do not count, so clients cannot connCount out other nodes.
	defaultMaxClients = 4096
	// Connections past the limit are told so, and closed after about refusalTime.
	// Past maxRefused of those, they are closed without a word.
	maxRefused  = 256
	refusalTime = time.Second
	// maxCalls bounds one connection's open calls. gRPC makes further ones wait.
	maxCalls = 4096
)

// connCount counts open connections. It looks for closed ones only when it seems
// full, since gRPC sets no socket options on a connection that is wrapped.
type connCount struct {
	mu    sync.Mutex
	conns []*net.TCPConn
}

// add reports whether there was room for conn.
func (c *connCount) add(conn *net.TCPConn, limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.conns) >= limit {
		c.conns = slices.DeleteFunc(c.conns, isClosed)
	}
	if len(c.conns) >= limit {
		return false
	}
	c.conns = append(c.conns, conn)
	return true
}

func isClosed(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}

// newRefuser returns the server of the connections that are past the limit.
func (e *Endpoint) newRefuser() *grpc.Server {
	refusal := rpc.AtLimit(e.opts.MaxClients, "client connections")
	return rpc.NewServer(e.opts.ServeClients,
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return refusal }),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: refusalTime, MaxConnectionAgeGrace: refusalTime}))
}
