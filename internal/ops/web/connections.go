package web

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// settleTime is how long a connection is left alone after it was opened or last had a call. Its first request
// may be on its way, or the end of its last response may have yet to be written.
const settleTime = time.Second

// connections keeps the number of open connections within a limit, and never closes one that has a call.
//
// At the limit a new caller waits for a place. Responses then ask their callers to hang up, and the connection
// that has been idle for longest is closed. So neither busy callers nor idle ones can lock a probe out.
type connections struct {
	net.Listener
	limit int
	// changed is signalled when a connection closes, and stopped is closed with the listener.
	changed, stopped chan struct{}
	stop             func()

	mu   sync.Mutex
	open map[net.Conn]*connection
	// idle has the connections with no call, in the order of their idleSince.
	idle list.List
	// crowded means that a caller is waiting for a place.
	crowded bool
}

// connection is guarded by connections.mu.
type connection struct {
	net.Conn
	calls     int
	idleSince time.Time
	// place is in connections.idle, or is nil.
	place *list.Element
	// secured is from its first call over TLS.
	secured *tls.ConnectionState
}

func newConnections(listener net.Listener, limit int) *connections {
	stopped := make(chan struct{})
	return &connections{
		Listener: listener, limit: limit, open: map[net.Conn]*connection{},
		changed: make(chan struct{}, 1), stopped: stopped, stop: sync.OnceFunc(func() { close(stopped) }),
	}
}

// Accept holds one caller beyond the limit. The others wait in the kernel's queue.
func (cs *connections) Accept() (net.Conn, error) {
	conn, err := cs.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for wait := cs.add(conn); wait > 0; wait = cs.add(conn) {
		select {
		case <-cs.changed:
		case <-time.After(wait):
		case <-cs.stopped:
			conn.Close()
			return nil, net.ErrClosed
		}
	}
	return conn, nil
}

func (cs *connections) Close() error {
	cs.stop()
	return cs.Listener.Close()
}

// add returns zero if it has found room for conn, or else how long to wait before trying again.
func (cs *connections) add(conn net.Conn) (wait time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.crowded = len(cs.open) >= cs.limit; cs.crowded {
		if cs.idle.Len() == 0 {
			return settleTime
		}
		oldest := cs.idle.Front().Value.(*connection)
		if wait := settleTime - time.Since(oldest.idleSince); wait > 0 {
			return wait
		}
		cs.drop(oldest)
		cs.crowded = false
	}
	c := &connection{Conn: conn}
	cs.open[conn] = c
	cs.rest(c)
	return 0
}

func (cs *connections) rest(c *connection) { c.idleSince, c.place = time.Now(), cs.idle.PushBack(c) }

func (cs *connections) wake(c *connection) {
	if c.place != nil {
		cs.idle.Remove(c.place)
		c.place = nil
	}
}

func (cs *connections) drop(c *connection) {
	cs.wake(c)
	delete(cs.open, c.Conn)
	c.Close()
}

// socketOf returns what Accept returned.
func socketOf(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

type socketKey struct{}

// attach has server tell cs of its connections and calls.
func (cs *connections) attach(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, socketKey{}, socketOf(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			cs.forget(socketOf(conn))
		}
	}
	pages := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, crowded := cs.begin(r)
		if c == nil {
			panic(http.ErrAbortHandler) // The request met the closing of its connection, so it must have no effect.
		}
		defer cs.end(c)
		if crowded {
			w.Header().Set("Connection", "close") // HTTP/2 lets the other calls finish first.
		}
		pages.ServeHTTP(w, r)
	})
}

func (cs *connections) forget(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.open[conn]; c != nil {
		cs.drop(c)
		cs.signal()
	}
}

func (cs *connections) signal() {
	select {
	case cs.changed <- struct{}{}:
	default:
	}
}

func (cs *connections) begin(r *http.Request) (_ *connection, crowded bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.open[r.Context().Value(socketKey{}).(net.Conn)]
	if c != nil {
		cs.wake(c)
		c.calls, c.secured = c.calls+1, r.TLS
	}
	return c, cs.crowded
}

func (cs *connections) end(c *connection) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.calls--; c.calls == 0 && cs.open[c.Conn] == c {
		cs.rest(c)
	}
}

// review closes each TLS connection, idle or streaming, within a second of when check would refuse it.
// It returns once the listener has been closed.
func (cs *connections) review(check func(*tls.ConnectionState) error) {
	for {
		select {
		case <-time.After(time.Second):
		case <-cs.stopped:
			return
		}
		var all []connection
		cs.mu.Lock()
		for _, c := range cs.open {
			all = append(all, *c)
		}
		cs.mu.Unlock()
		for _, c := range all {
			if check(c.secured) != nil {
				cs.forget(c.Conn)
			}
		}
	}
}
