package hooks

import (
	"bytes"
	"net"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/net/framed"
)

const (
	// window bounds the bytes on their way on one connection, as TCP's does. A
	// Write waits for room. At the longest default delay it passes
	// 8 MiB / 37.5 ms = 220 MB/s.
	window = 8 << 20
	// linger is how long a closed connection goes on trying to pass its last bytes
	// and its end through a cut. After that the peer learns of the close, cut or no cut.
	linger = time.Minute
)

// WrapLink returns a connection to the node at the address peer that is as long,
// cut or slow as the lab says.
//
// The sender enforces a cut, and holds bytes back until the heal, as TCP's
// retransmissions would. So the peer then gets old frames, which a real node has to
// bear too. The receiver enforces a delay, so that bytes in flight outlive their sender.
func (h *Hooks) WrapLink(conn net.Conn, peer string) net.Conn {
	l := &link{Conn: conn, hooks: h, peer: peer, opened: time.Now(), abandoned: make(chan struct{})}
	l.room.L = &l.mu
	l.in = newFlight(l.readAtRate, func() time.Duration { return h.present.Load().delayFrom[peer] })
	return l
}

// link is one end of a connection between two nodes.
type link struct {
	net.Conn
	hooks  *Hooks
	peer   string
	opened time.Time
	in     *flight
	loan   loan
	// abandoned is closed at the end of linger.
	abandoned chan struct{}

	mu   sync.Mutex
	room sync.Cond
	// holding is whether release is running. Until it is false a Write must queue, to
	// stay in order.
	holding bool
	held    bytes.Buffer
	closed  bool
	// broken is the error of a held write, and of every Write after it.
	broken error
}

func (l *link) cutIn(w *weather) bool {
	return w.cutTo[l.peer] || l.opened.Before(w.deadBefore[l.peer])
}

func (l *link) Read(p []byte) (int, error) { return l.in.read(p) }

func (l *link) Write(p []byte) (int, error) {
	l.mu.Lock()
	for l.held.Len() >= window && l.broken == nil {
		l.room.Wait()
	}
	if l.broken == nil && !l.hold() {
		l.mu.Unlock()
		return l.send(p)
	}
	defer l.mu.Unlock()
	if l.broken != nil {
		return 0, l.broken
	}
	return l.held.Write(p)
}

// TryWrite implements framed.TryWriter. It leaves a cut, and a failure, to Write.
func (l *link) TryWrite(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	try, ok := l.Conn.(framed.TryWriter)
	if !ok || l.broken != nil || l.holding || l.cutIn(l.hooks.present.Load()) {
		return 0, nil
	}
	n, _ := try.TryWrite(p)
	return n, nil
}

// send hides a failure while the peer's last bytes are on their way here. On loopback a
// write to a dead peer fails at once, and the node would hang up before they arrived.
// The reader learns of the end after them, as it would from a distance.
func (l *link) send(p []byte) (int, error) {
	n, err := l.Conn.Write(p)
	if err != nil && l.in.delaying() {
		return len(p), nil
	}
	return n, err
}

// hold reports whether what is sent now must wait, and if so sees that it is released
// later. The caller holds mu.
func (l *link) hold() bool {
	if !l.holding && l.cutIn(l.hooks.present.Load()) {
		l.holding = true
		go l.release()
	}
	return l.holding
}

// release sends what is held whenever the path is open, until nothing is.
func (l *link) release() {
	for l.awaitPath() {
		l.mu.Lock()
		due := l.held.Bytes()
		l.held = bytes.Buffer{}
		l.room.Broadcast()
		if len(due) == 0 {
			l.holding = false
			if l.closed {
				_ = l.Conn.Close() // Close has returned already.
			}
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()
		if _, err := l.send(due); err != nil {
			l.mu.Lock()
			l.broken = err
			l.held.Reset()
			l.mu.Unlock()
		}
	}
}

// awaitPath blocks while the link is cut, and reports false if it is abandoned.
func (l *link) awaitPath() bool {
	for {
		w := l.hooks.present.Load()
		if !l.cutIn(w) {
			return true
		}
		select {
		case <-w.over:
		case <-l.abandoned:
			return false
		}
	}
}

// readAtRate takes from the rate that all of the node's links share.
func (l *link) readAtRate(p []byte) (int, error) {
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
	l.in.close()
	if !l.hold() {
		return l.Conn.Close()
	}
	conn, abandoned := l.Conn, l.abandoned
	time.AfterFunc(linger, func() {
		close(abandoned)
		_ = conn.Close() // Most often release has closed it.
	})
	// A deadline in the past ends a Read that is waiting.
	return l.SetReadDeadline(time.Unix(1, 0))
}
