package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// laneListener is one server's share of the endpoint's connections.
type laneListener struct {
	addr     net.Addr
	accepted <-chan net.Conn
	closed   chan struct{}
	close    func()

	mu sync.Mutex
	// recent has every connection that may be in gRPC's handshake, oldest first.
	recent []arrival
	hungUp bool
}

type arrival struct {
	conn net.Conn
	at   time.Time
}

func newLaneListener(addr net.Addr, accepted <-chan net.Conn) *laneListener {
	closed := make(chan struct{})
	return &laneListener{addr: addr, accepted: accepted, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

func (l *laneListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		l.note(conn)
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *laneListener) note(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hungUp {
		conn.Close()
		return
	}
	now := time.Now()
	l.recent = append(l.recent, arrival{conn, now})
	first := slices.IndexFunc(l.recent, func(a arrival) bool { return now.Sub(a.at) < 2*rpc.HandshakeTimeout })
	clear(l.recent[:first])
	l.recent = l.recent[first:]
}

// hangUp closes the connections that a gRPC server's Stop cannot. It waits for those
// that are in their handshake, so one caller that stalls would hold a node up for 10 s.
func (l *laneListener) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.recent {
		a.conn.Close()
	}
	l.recent, l.hungUp = nil, true
}

func (l *laneListener) Close() error {
	l.close()
	return nil
}

func (l *laneListener) Addr() net.Addr { return l.addr }
