package transport

import (
	"context"
	"net"
	"sync"

	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// FrameHandler serves one connection, after TLS. The connection is closed when the handler
// returns, or when ctx ends, after which the handler must return.
type FrameHandler func(ctx context.Context, conn *framed.Conn)

// frameServer serves a lane that speaks in frames.
type frameServer struct {
	accepted <-chan net.Conn
	security rpc.Security
	vet      rpc.Vet

	// accepting ends before serving does.
	accepting, serving  context.Context
	stopAccepting, stop context.CancelFunc
	running             sync.WaitGroup
	turns               framed.Turns
}

func newFrameServer(accepted <-chan net.Conn, security rpc.Security, vet rpc.Vet) *frameServer {
	s := &frameServer{accepted: accepted, security: security, vet: vet}
	s.serving, s.stop = context.WithCancel(context.Background())
	s.accepting, s.stopAccepting = context.WithCancel(s.serving)
	return s
}

// start turns every connection away if handle is nil.
func (s *frameServer) start(handle FrameHandler) {
	s.running.Go(func() {
		for {
			select {
			case <-s.accepting.Done():
				return
			case conn := <-s.accepted:
				if handle == nil {
					conn.Close()
					continue
				}
				s.running.Go(func() { s.serve(conn, handle) })
			}
		}
	})
}

func (s *frameServer) serve(raw net.Conn, handle FrameHandler) {
	ctx, cancel := context.WithTimeout(s.serving, rpc.HandshakeTimeout)
	conn, err := s.turns.Server(ctx, raw, s.security.Config())
	cancel()
	if err != nil || conn.Vet(s.vet) != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(s.serving, conn.Close)()
	handle(s.serving, conn)
}

// abort ends every connection, and returns once every handler has.
func (s *frameServer) abort() {
	s.stop()
	s.running.Wait()
}

// finish takes no more connections, and gives those that it has until ctx ends.
func (s *frameServer) finish(ctx context.Context) {
	s.stopAccepting()
	defer context.AfterFunc(ctx, s.stop)()
	s.running.Wait()
	s.stop()
}
