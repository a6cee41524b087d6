package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const (
	// DefaultMaxClients leaves most of a usual limit on open files to the store.
	// Peers do not count, so clients cannot crowd out other nodes.
	DefaultMaxClients = 16384
	// maxOrdinary bounds those that speak gRPC, each of which costs far more memory.
	maxOrdinary = 4096
	// Connections past the limit are told so, and closed after about refusalTime.
	// Past maxRefused of those, they are closed without a word.
	// A low limit on clients lowers it, and maxUngreeted, to a quarter of that limit.
	maxRefused = 256
	// maxUngreeted bounds the connections that have yet to say what they are.
	maxUngreeted = 1024
	refusalTime  = time.Second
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
		c.conns = slices.DeleteFunc(c.conns, rpc.IsClosed)
	}
	if len(c.conns) >= limit {
		return false
	}
	c.conns = append(c.conns, conn)
	return true
}

// displace adds conn, and closes the oldest connection if there is no room.
func (c *connCount) displace(conn *net.TCPConn, limit int) {
	for !c.add(conn, limit) {
		c.mu.Lock()
		if len(c.conns) >= limit {
			c.conns[0].Close()
		}
		c.mu.Unlock()
	}
}

func (c *connCount) remove(conn *net.TCPConn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.conns, conn); i >= 0 {
		c.conns = slices.Delete(c.conns, i, i+1)
	}
}

// Bound returns a listener that keeps at most limit connections open. A new one
// displaces the oldest, so idle callers cannot lock a probe out.
func Bound(listener *net.TCPListener, limit int) net.Listener {
	return &boundListener{TCPListener: listener, limit: limit}
}

type boundListener struct {
	*net.TCPListener
	limit int
	open  connCount
}

func (l *boundListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.open.displace(conn, l.limit)
	return conn, nil
}

// admit reports whether there was room for a client. Those that speak in frames leave an eighth
// of it to the others, so that they cannot lock an operator out.
func (e *Endpoint) admit(conn *net.TCPConn, g greeting) bool {
	limit := e.opts.MaxClients
	if g.lane == sessionLane {
		return e.clients.add(conn, limit-limit/8)
	}
	if !e.clients.add(conn, limit) {
		return false
	}
	if !g.insists && !e.ordinary.add(conn, maxOrdinary) {
		e.clients.remove(conn)
		return false
	}
	return true
}

// TurnAway has the node close its gRPC clients' connections, and each new one unless the caller
// insists. That alone sends etcd's client elsewhere, which repeats no write for a server's error.
func (e *Endpoint) TurnAway() {
	e.TurnNewAway(true)
	e.ordinary.closeAll()
}

// TurnNewAway is TurnAway for new connections only. With false it ends either.
func (e *Endpoint) TurnNewAway(on bool) { e.turningAway.Store(on) }

func (c *connCount) closeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.conns = nil
}

// newRefuser returns the server of the connections that are past the limit.
func (e *Endpoint) newRefuser() *grpc.Server {
	refusal := rpc.AtLimit(min(e.opts.MaxClients, maxOrdinary), "client connections")
	return rpc.NewServer(e.opts.ServeClients,
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return refusal }),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: refusalTime, MaxConnectionAgeGrace: refusalTime}))
}
