package transport

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/rpc"
)

const (
	// maxQueued bounds the bytes that wait for one node, and so one message. When
	// it is passed the older frames are dropped: Raft sends again what matters.
	maxQueued = rpc.MaxMessage / 4
	// The pause before a redial doubles up to the maximum. It is short, because a
	// node that returns is useless until its peers' frames reach it.
	minRedial, maxRedial = 20 * time.Millisecond, 200 * time.Millisecond
	// idleAfter closes a stream that has been unused for that long, or twice it.
	idleAfter = time.Minute
)

// frameKeepalive sends next to no pings, whose answers a one-way cut would lose.
// It is here because gRPC makes Timeout the socket's TCP_USER_TIMEOUT. Without
// that, TCP backs off during a partition, and is silent long after the heal.
var frameKeepalive = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 24 * time.Hour, Timeout: 2 * time.Second})

// frameSender is the frames for one node, and the goroutine that sends them.
type frameSender struct {
	t    *Transport
	to   ranges.NodeID
	wake chan struct{}

	// Guarded by t.mu.
	queue  [][]byte
	queued int
}

// Send takes a frame. It is dropped if the connection is down or far behind.
func (t *Transport) Send(to ranges.NodeID, frame []byte) {
	t.mu.Lock()
	s := t.senders[to]
	if s == nil {
		s = &frameSender{t: t, to: to, wake: make(chan struct{}, 1)}
		t.senders[to] = s
		go s.run()
	}
	if s.queued+len(frame) > maxQueued {
		s.queue, s.queued = nil, 0
	}
	s.queue, s.queued = append(s.queue, frame), s.queued+len(frame)
	t.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// take empties the queue, which goes on in spare's memory.
func (s *frameSender) take(spare [][]byte) [][]byte {
	clear(spare)
	s.t.mu.Lock()
	defer s.t.mu.Unlock()
	frames := s.queue
	s.queue, s.queued = spare[:0], 0
	return frames
}

// retire removes the sender, unless a frame is waiting.
func (s *frameSender) retire() bool {
	s.t.mu.Lock()
	defer s.t.mu.Unlock()
	if len(s.queue) > 0 {
		return false
	}
	delete(s.t.senders, s.to)
	return true
}

func (s *frameSender) run() {
	pause, reported := minRedial, ""
	for {
		began := time.Now()
		err := s.stream()
		if err == nil || s.t.ctx.Err() != nil {
			return
		}
		if time.Since(began) > idleAfter {
			pause, reported = minRedial, ""
		}
		if err.Error() != reported {
			reported = err.Error()
			s.t.endpoint.opts.Logger.Warn("cannot send to a peer", "peer", s.to, "error", err)
		}
		select {
		case <-s.wake:
		default:
		}
		s.take(nil)
		time.Sleep(pause)
		pause = min(2*pause, maxRedial)
		if !s.await() {
			return
		}
	}
}

// await reports whether a frame came before the sender was retired.
func (s *frameSender) await() bool {
	select {
	case <-s.wake:
		return true
	case <-time.After(idleAfter):
		return !s.retire()
	case <-s.t.ctx.Done():
		return false
	}
}

// stream sends on a new connection until it fails, or the sender is retired.
func (s *frameSender) stream() error {
	e := s.t.endpoint
	peer, err := s.t.reach(s.to, func(addr string) (*grpc.ClientConn, error) {
		return rpc.Dial(addr, e.opts.DialNodes, e.dialer(frameLane), frameKeepalive)
	})
	if err != nil {
		return err
	}
	defer peer.conn.Close()
	ctx, fail := context.WithCancelCause(s.t.ctx)
	defer fail(nil)
	// With retries on, gRPC would keep the first frames for replay.
	stream, err := peerpb.NewPeerClient(peer).Stream(ctx, grpc.MaxRetryRPCBufferSize(0))
	if err != nil {
		return err
	}
	go func() { fail(stream.RecvMsg(new(peerpb.Done))) }()

	idle := time.NewTicker(idleAfter)
	defer idle.Stop()
	var batch peerpb.Frames
	for used := false; ; {
		batch.Frames = s.take(batch.Frames)
		if len(batch.Frames) > 0 {
			used = true
			if stream.Send(&batch) != nil {
				<-ctx.Done() // RecvMsg has the reason.
				return context.Cause(ctx)
			}
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-idle.C:
			if !used && s.retire() {
				return nil
			}
			used = false
		}
	}
}
