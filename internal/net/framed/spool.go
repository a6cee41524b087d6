package framed

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// TryWriter is a connection that can write without waiting. On any other, each Send wakes a goroutine.
type TryWriter interface {
	// TryWrite writes as much of p as there is room for, which may be nothing.
	TryWrite(p []byte) (int, error)
}

// spool is a connection whose Write never blocks. It lies below TLS, which cannot resume a
// write that was cut short.
type spool struct {
	net.Conn
	// try is nil if the connection is no TryWriter.
	try TryWriter
	// backlog counts waiting, and what drain is writing. It changes under mu. While it is above
	// zero drain is running, and a Write must queue to stay in order.
	backlog atomic.Int64
	// drained counts what drain has written.
	drained atomic.Int64

	mu      sync.Mutex
	shrunk  sync.Cond
	waiting []byte
	err     error
}

func newSpool(conn net.Conn) *spool {
	s := &spool{Conn: conn}
	s.try, _ = conn.(TryWriter)
	s.shrunk.L = &s.mu
	return s
}

func (s *spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest, idle := p, s.backlog.Load() == 0
	if s.err == nil && idle && s.try != nil {
		n, err := s.try.TryWrite(p)
		if err != nil {
			s.failLocked(err)
		}
		rest = p[n:]
	}
	if s.err != nil {
		return 0, s.err
	}
	if len(rest) > 0 {
		s.waiting = append(s.waiting, rest...)
		s.backlog.Add(int64(len(rest)))
		if idle {
			go s.drain()
		}
	}
	return len(p), nil
}

// drain writes the backlog until there is none.
func (s *spool) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 {
		due := s.waiting
		s.waiting = nil
		s.mu.Unlock()
		err := s.writeInPieces(due)
		s.mu.Lock()
		s.backlog.Add(-int64(len(due)))
		s.shrunk.Broadcast()
		if err != nil {
			s.failLocked(err)
		}
	}
}

// writeInPieces lets drained tell a slow reader from one that has stopped.
func (s *spool) writeInPieces(data []byte) error {
	const pieceBytes = 64 << 10
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, err := s.Conn.Write(piece); err != nil {
			return err
		}
		s.drained.Add(int64(len(piece)))
	}
	return nil
}

func (s *spool) await(limit int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && s.backlog.Load() > int64(limit) {
		s.shrunk.Wait()
	}
	return s.err
}

func (s *spool) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failLocked(err)
}

func (s *spool) failLocked(err error) {
	if s.err != nil {
		return
	}
	s.backlog.Add(-int64(len(s.waiting)))
	s.err, s.waiting = err, nil
	s.shrunk.Broadcast()
	_ = s.Close() // The first error is the one that matters.
}
