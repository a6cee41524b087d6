package transport

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/meter"
)

const (
	// maxQueued bounds the bytes that wait for one node. Past it frames are dropped:
	// Raft sends again what matters.
	maxQueued = 16 << 20
	// The pause before a redial doubles up to the maximum. It is short, because a
	// node that returns is useless until its peers' frames reach it.
	minRedial, maxRedial = 20 * time.Millisecond, 200 * time.Millisecond
	// idleAfter closes a connection that has been unused for that long, or twice it.
	idleAfter = time.Minute
	// A silent connection has up to this long to answer after its successor is ready. After a
	// pause or a cut both come to life at once, and a change would lose the frames on their way.
	lastChance = 100 * time.Millisecond
)

// destination is one of the two connections that carry frames to a node.
type destination struct {
	to   ranges.NodeID
	lane lane
}

// frameSender keeps a connection to one destination. Callers write to it themselves, so
// its goroutine runs only to dial.
type frameSender struct {
	t *Transport
	destination
	// wanted asks for a new connection, since there is none or it is silent.
	wanted chan struct{}

	mu   sync.Mutex
	conn *frameConn
	// queue waits for the first connection, or for the one after a failure.
	queue  [][]byte
	queued int
	// used means that a frame has come since the last check for idleness.
	used, retired bool
}

// Send takes a frame, which must not be empty. It is dropped if the connection is down or far behind.
func (t *Transport) Send(to ranges.NodeID, frame []byte) { t.send(destination{to, frameLane}, frame) }

// SendHeartbeat takes a frame for a connection that carries nothing else. At most one waits
// for that connection.
func (t *Transport) SendHeartbeat(to ranges.NodeID, frame []byte) {
	t.send(destination{to, heartbeatLane}, frame)
}

// senderFor returns the one that Send uses, or nil.
func (t *Transport) senderFor(to ranges.NodeID) *frameSender {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.senders[destination{to, frameLane}]
}

// Counts returns the kernel's for the present connection of Send, or nothing.
func (t *Transport) Counts(to ranges.NodeID) meter.Counts {
	s := t.senderFor(to)
	if s == nil {
		return meter.Counts{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return meter.Counts{}
	}
	return meter.Kernel(cmp.Or(s.shared(time.Now()), s.conn.Conn).NetConn())
}

func (t *Transport) send(to destination, frame []byte) {
	for !t.sender(to).send(frame) {
	}
}

func (t *Transport) sender(to destination) *frameSender {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.senders[to]
	if s == nil {
		s = &frameSender{t: t, destination: to, wanted: make(chan struct{}, 1)}
		t.senders[to] = s
		go s.run()
	}
	return s
}

// send reports false if the sender has retired, and has not taken the frame.
func (s *frameSender) send(frame []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retired {
		return false
	}
	s.used = true
	room := maxQueued
	if s.lane == heartbeatLane {
		room = 0
	}
	if s.conn != nil {
		now := time.Now()
		if shared := s.shared(now); shared != nil && (shared.Backlog() > room || shared.Send(frame) == nil) {
			frame = nil // It has been dropped or sent there, and only a ping may be due here.
		}
		if s.conn.Backlog() > room {
			frame = nil
		}
		if s.conn.send(frame, now); !s.conn.silent(now) {
			return true
		}
	} else {
		if s.queued > room {
			s.queue, s.queued = nil, 0
		}
		s.queue, s.queued = append(s.queue, frame), s.queued+len(frame)
	}
	select {
	case s.wanted <- struct{}{}:
	default:
	}
	return true
}

// use makes conn, which may be nil, the sender's connection. What was queued goes on it, or is dropped.
func (s *frameSender) use(conn *frameConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		s.conn.Close()
	}
	if conn != nil {
		for _, frame := range s.queue {
			conn.send(frame, time.Now())
		}
	}
	s.conn, s.queue, s.queued = conn, nil, 0
}

// needsConn reports whether a frame waits for a connection, or the present one is silent.
func (s *frameSender) needsConn() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) > 0 || s.conn != nil && s.conn.silent(time.Now())
}

// retire removes the sender, unless it has been used since the last call.
func (s *frameSender) retire() bool {
	s.t.mu.Lock()
	defer s.t.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retired, s.used = !s.used, false; s.retired {
		delete(s.t.senders, s.destination)
	}
	return s.retired
}

// run alone changes conn, so it reads that without the lock.
func (s *frameSender) run() {
	defer s.use(nil)
	idle := time.NewTicker(idleAfter)
	defer idle.Stop()
	var (
		pause    time.Duration
		failedAt time.Time
		reported string
	)
	for {
		var (
			ended <-chan error
			err   error
		)
		if s.conn != nil {
			ended = s.conn.ended
		}
		select {
		case <-s.t.ctx.Done():
			return
		case <-idle.C:
			if s.retire() {
				return
			}
		case err = <-ended:
			s.use(nil)
		case <-s.wanted:
			err = s.t.Heed(s.redial())
		}
		if err == nil || s.t.ctx.Err() != nil {
			continue
		}
		if time.Since(failedAt) > idleAfter {
			pause, reported = minRedial, ""
		}
		if failedAt = time.Now(); err.Error() != reported && s.lane == frameLane {
			reported = err.Error()
			s.t.endpoint.opts.Logger.Warn("cannot send to a peer", "peer", s.to, "error", err)
		}
		time.Sleep(jitter(pause))
		pause = min(2*pause, maxRedial)
	}
}

// jitter returns between half of d and d, so that a node's peers do not all dial it at once.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }

// redial replaces a connection that is missing or silent. A silent one stays in use until
// another is ready, since only its answers may be lost: otherwise a cut in one direction would
// stop both.
func (s *frameSender) redial() error {
	old := s.conn
	if old != nil {
		time.Sleep(rand.N(maxRedial / 2))
	}
	if !s.needsConn() {
		return nil
	}
	conn, err := s.t.connect(s.destination)
	switch {
	case old == nil:
		s.use(conn)
		return err
	case err != nil:
		return err
	}
	if time.Sleep(lastChance); !s.needsConn() {
		conn.Close()
		return nil
	}
	s.use(conn)
	if s.lane == frameLane {
		s.t.endpoint.opts.Logger.Warn("replaced a silent connection to a peer", "peer", s.to)
		// Whatever swallowed it has probably swallowed these, and gRPC takes 15 s to notice.
		s.t.endpoint.calls.Redial(conn.addr)
		s.t.endpoint.control.Redial(conn.addr)
		s.t.snapshots.Redial(conn.addr)
	}
	return nil
}
