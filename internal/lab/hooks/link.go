package hooks

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	// window bounds the bytes on their way on one connection, as TCP's does. A
	// Write waits for room. At the longest default delay it passes
	// 8 MiB / 37.5 ms = 220 MB/s.
	window = 8 << 20
	// keptBuffer is the most memory that a connection keeps once it has drained.
	keptBuffer = 1 << 20
	// linger is how long a closed connection goes on trying to deliver its last
	// bytes and its end. After that the peer learns of the close, cut or no cut.
	linger = time.Minute
)

// WrapLink returns a connection to the node at the address peer that is as long,
// cut or slow as the lab says.
//
// A cut holds bytes back until the heal, as TCP's retransmissions would. So the
// peer then gets old frames, which a real node has to bear too.
func (h *Hooks) WrapLink(conn net.Conn, peer string) net.Conn {
	l := &link{Conn: conn, hooks: h, peer: peer, abandoned: make(chan struct{})}
	l.room.L = &l.mu
	l.timer = time.AfterFunc(time.Hour, l.deliver)
	l.timer.Stop()
	return l
}

// link delays what is written to a connection. It has no goroutine of its own: a
// Write only appends, and a timer sends all that has come due in one call.
type link struct {
	net.Conn
	hooks *Hooks
	peer  string
	timer *time.Timer
	// abandoned is closed at the end of linger.
	abandoned chan struct{}
	// sending is owned by deliver.
	sending []byte

	mu   sync.Mutex
	room sync.Cond
	// busy is whether deliver is running or its timer is set. Until it is false a
	// Write must queue, to stay in order.
	busy    bool
	queued  bytes.Buffer
	packets []packet // their sizes add up to queued's
	closed  bool
	// broken is the error of a delayed write, and of every Write after it.
	broken error
}

type packet struct {
	size int
	due  time.Time
}

func (l *link) Write(p []byte) (int, error) {
	l.mu.Lock()
	for l.queued.Len() >= window && l.broken == nil {
		l.room.Wait()
	}
	path, impaired := l.hooks.present.Load().outbound[l.peer]
	if l.broken == nil && !impaired && !l.busy {
		l.mu.Unlock()
		return l.Conn.Write(p)
	}
	defer l.mu.Unlock()
	if l.broken != nil {
		return 0, l.broken
	}
	l.enqueue(p, path.Delay)
	return len(p), nil
}

func (l *link) enqueue(p []byte, delay time.Duration) {
	l.queued.Write(p)
	l.packets = append(l.packets, packet{len(p), time.Now().Add(delay)})
	if !l.busy {
		l.busy = true
		l.timer.Reset(delay)
	}
}

// deliver sends what is due, and sets the timer for the rest.
func (l *link) deliver() {
	if !l.awaitPath() {
		return
	}
	l.takeDue()
	_, err := l.Conn.Write(l.sending)

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.broken, l.packets = err, nil
		l.queued.Reset()
	}
	l.room.Broadcast()
	if len(l.packets) > 0 {
		l.timer.Reset(time.Until(l.packets[0].due))
		return
	}
	l.busy = false
	if l.queued.Cap() > keptBuffer {
		l.queued, l.sending = bytes.Buffer{}, nil
	}
	if l.closed || err != nil {
		_ = l.Conn.Close() // Close has returned already, or Write will report err.
	}
}

// awaitPath blocks while the link is cut, and reports false if it is abandoned.
func (l *link) awaitPath() bool {
	for {
		w := l.hooks.present.Load()
		if !w.outbound[l.peer].Drop {
			return true
		}
		select {
		case <-w.over:
		case <-l.abandoned:
			return false
		}
	}
}

func (l *link) takeDue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, size := time.Now(), 0
	for len(l.packets) > 0 && !l.packets[0].due.After(now) {
		size += l.packets[0].size
		l.packets = l.packets[1:]
	}
	l.sending = append(l.sending[:0], l.queued.Next(size)...)
}

// Read takes from the rate that all of the node's links share.
func (l *link) Read(p []byte) (int, error) {
	if limit := l.hooks.present.Load().inbound; limit != nil {
		p = p[:min(len(p), limit.Burst())]
	}
	n, err := l.Conn.Read(p)
	// The limit may have been set during the read, which can then exceed a burst.
	w := l.hooks.present.Load()
	for owed := n; w.inbound != nil && owed > 0; w = l.hooks.present.Load() {
		part := min(owed, w.inbound.Burst())
		owed -= part
		if wait := w.inbound.ReserveN(time.Now(), part).Delay(); wait > 0 {
			w.outlasts(wait)
		}
	}
	return n, err
}

// Close ends the connection here at once. The peer learns of it as it learns of
// anything else: after the delay, and not through a cut.
func (l *link) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.closed, l.broken = true, net.ErrClosed
	l.room.Broadcast()
	path, impaired := l.hooks.present.Load().outbound[l.peer]
	if !impaired && !l.busy {
		return l.Conn.Close()
	}
	l.enqueue(nil, path.Delay)
	conn, abandoned := l.Conn, l.abandoned
	time.AfterFunc(linger, func() {
		close(abandoned)
		_ = conn.Close() // Most often deliver has closed it.
	})
	// A deadline in the past ends a Read that is waiting.
	return l.SetReadDeadline(time.Unix(1, 0))
}
