package transport

import (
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
	// A low limit on clients lowers it, and maxStrangers, to a quarter of that limit.
	maxRefused = 256
	// maxStrangers bounds the connections that have yet to say and prove what they are.
	maxStrangers = 1024
	refusalTime  = time.Second
	// maxCalls bounds one connection's open calls. gRPC makes further ones wait.
	maxCalls = 4096
	// Clients that are turned away dial again, so a full node would do little but search for closed
	// connections. After a search it rests for restPerConn each, about twenty times what that took.
	restPerConn = 2 * time.Microsecond
)

// connCount counts open connections. It looks for closed ones only when it seems
// full, since gRPC sets no socket options on a connection that is wrapped.
type connCount struct {
	mu    sync.Mutex
	conns []socket
	// searchAfter is when a node that seems full may next look for closed connections.
	searchAfter time.Time
}

// add reports whether there was room for conn.
func (c *connCount) add(conn socket, limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := c.under(limit)
	if room {
		c.conns = append(c.conns, conn)
	}
	return room
}

func (c *connCount) hasRoom(limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.under(limit)
}

// under needs the lock.
func (c *connCount) under(limit int) bool {
	if len(c.conns) >= limit && !time.Now().Before(c.searchAfter) {
		c.search()
	}
	return len(c.conns) < limit
}

// search needs the lock.
func (c *connCount) search() {
	c.conns = slices.DeleteFunc(c.conns, func(conn socket) bool { return rpc.IsClosed(conn) })
	c.searchAfter = time.Now().Add(time.Duration(len(c.conns)) * restPerConn)
}

// prune forgets the connections that have been closed, which count includes until then.
func (c *connCount) prune() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.search()
}

func (c *connCount) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.conns)
}

// push adds conn, and closes the oldest connection if there is no room. It does not search for closed ones, which a flood would make it repeat.
func (c *connCount) push(conn socket, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.conns) >= limit {
		c.conns[0].Close()
		c.conns[0], c.conns = nil, c.conns[1:]
	}
	c.conns = append(c.conns, conn)
}

func (c *connCount) remove(conn socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.conns, conn); i >= 0 {
		c.conns = slices.Delete(c.conns, i, i+1)
	}
}

// clientLimit has those that speak in frames leave an eighth of the room to the others, so
// that they cannot lock an operator out.
func (e *Endpoint) clientLimit(g greeting) int {
	if g.lane == sessionLane {
		return e.opts.MaxClients - e.opts.MaxClients/8
	}
	return e.opts.MaxClients
}

func (g greeting) ordinary() bool { return g.lane == clientLane && !g.insists }

// hasRoom reports whether admit would take a client now.
func (e *Endpoint) hasRoom(g greeting) bool {
	return e.clients.hasRoom(e.clientLimit(g)) && (!g.ordinary() || e.ordinary.hasRoom(maxOrdinary))
}

// admit reports whether there was room for a client.
func (e *Endpoint) admit(conn socket, g greeting) bool {
	if !e.clients.add(conn, e.clientLimit(g)) {
		return false
	}
	if g.ordinary() && !e.ordinary.add(conn, maxOrdinary) {
		e.clients.remove(conn)
		return false
	}
	return true
}

func (e *Endpoint) turnsAway(g greeting) bool { return g.ordinary() && e.turningAway.Load() }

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
