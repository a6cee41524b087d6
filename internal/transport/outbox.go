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

// outbox is the frames for one node, and the goroutine that sends them.
type outbox struct {
	t    *Transport
	to   ranges.NodeID
	wake chan struct{}

	// Guarded by t.mu.
	queue  [][]byte
	queued int
}

// Send takes a frame. It is dropped if the link is down or far behind.
func (t *Transport) Send(to ranges.NodeID, frame []byte) {
	t.mu.Lock()
	o := t.outboxes[to]
	if o == nil {
		o = &outbox{t: t, to: to, wake: make(chan struct{}, 1)}
		t.outboxes[to] = o
		go o.run()
	}
	if o.queued+len(frame) > maxQueued {
		o.queue, o.queued = nil, 0
	}
	o.queue, o.queued = append(o.queue, frame), o.queued+len(frame)
	t.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// take empties the queue, which goes on in spare's memory.
func (o *outbox) take(spare [][]byte) [][]byte {
	clear(spare)
	o.t.mu.Lock()
	defer o.t.mu.Unlock()
	frames := o.queue
	o.queue, o.queued = spare[:0], 0
	return frames
}

// retire removes the outbox, unless a frame is waiting.
func (o *outbox) retire() bool {
	o.t.mu.Lock()
	defer o.t.mu.Unlock()
	if len(o.queue) > 0 {
		return false
	}
	delete(o.t.outboxes, o.to)
	return true
}

func (o *outbox) run() {
	pause, reported := minRedial, ""
	for {
		began := time.Now()
		err := o.stream()
		if err == nil || o.t.ctx.Err() != nil {
			return
		}
		if time.Since(began) > idleAfter {
			pause, reported = minRedial, ""
		}
		if err.Error() != reported {
			reported = err.Error()
			o.t.endpoint.opts.Logger.Warn("cannot send to a peer", "peer", o.to, "error", err)
		}
		select {
		case <-o.wake:
		default:
		}
		o.take(nil)
		time.Sleep(pause)
		pause = min(2*pause, maxRedial)
		if !o.await() {
			return
		}
	}
}

// await reports whether a frame came before the outbox was retired.
func (o *outbox) await() bool {
	select {
	case <-o.wake:
		return true
	case <-time.After(idleAfter):
		return !o.retire()
	case <-o.t.ctx.Done():
		return false
	}
}

// stream sends on a new connection until it fails, or the outbox is retired.
func (o *outbox) stream() error {
	e := o.t.endpoint
	link, err := o.t.link(o.to, func(addr string) (*grpc.ClientConn, error) {
		return rpc.Dial(addr, e.opts.DialNodes, e.dialer(frameLane), frameKeepalive)
	})
	if err != nil {
		return err
	}
	defer link.conn.Close()
	ctx, fail := context.WithCancelCause(o.t.ctx)
	defer fail(nil)
	// With retries on, gRPC would keep the first frames for replay.
	stream, err := peerpb.NewPeerClient(link).Stream(ctx, grpc.MaxRetryRPCBufferSize(0))
	if err != nil {
		return err
	}
	go func() { fail(stream.RecvMsg(new(peerpb.Done))) }()

	idle := time.NewTicker(idleAfter)
	defer idle.Stop()
	var batch peerpb.Frames
	for used := false; ; {
		if batch.Frames = o.take(batch.Frames); len(batch.Frames) > 0 {
			used = true
			if stream.Send(&batch) != nil {
				<-ctx.Done() // RecvMsg has the reason.
				return context.Cause(ctx)
			}
		}
		select {
		case <-o.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-idle.C:
			if !used && o.retire() {
				return nil
			}
			used = false
		}
	}
}
