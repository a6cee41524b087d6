package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

const (
	// chunkBytes arrive within progressTimeout at 2.2 KB/s, which is each snapshot's share of
	// a link of 100 KB/s when a node receives as many as it will.
	chunkBytes = 32 << 10
	// burstBytes makes up for the sleeps of the rate limit, which overrun.
	burstBytes = 256 << 10
	// progressTimeout frees a snapshot's slot, at both ends, when the other end or
	// the network has stopped. It also bounds the install, which moves no data.
	progressTimeout = 15 * time.Second
	// answerEvery spaces the receiver's signs of progress, each of which costs a packet and wakes the sender.
	answerEvery = 100 * time.Millisecond
)

var errNoProgress = errors.New("the snapshot has stopped making progress")

// SendSnapshot streams snap from a new goroutine. It calls done once it has
// finished with snap, with nil if the receiver installed it.
func (t *Transport) SendSnapshot(to ranges.NodeID, snap io.WriterTo, done func(error)) {
	t.sending.Go(func() {
		ctx, cancel := context.WithCancelCause(t.ctx)
		defer cancel(nil)
		stuck := time.AfterFunc(progressTimeout, func() { cancel(errNoProgress) })
		defer stuck.Stop()
		err := t.sendSnapshot(ctx, to, snap, stuck)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		done(err)
	})
}

// AwaitSnapshots returns once every SendSnapshot has called its done. Close hastens that.
func (t *Transport) AwaitSnapshots() { t.sending.Wait() }

func (t *Transport) sendSnapshot(ctx context.Context, to ranges.NodeID, snap io.WriterTo, stuck *time.Timer) error {
	peer, err := t.reach(to, t.snapshots.Conn)
	if err != nil {
		return err
	}
	stream, err := peerpb.NewPeerClient(peer).Snapshot(ctx)
	if err != nil {
		return err
	}
	// On a slow link a whole window can be on its way for minutes, with gRPC's ping behind it.
	// The receiver's answers are the only sign of progress, for the timer and for keepalive.
	result := make(chan error, 1)
	go func() {
		_, err := stream.Recv()
		for ; err == nil; _, err = stream.Recv() {
			stuck.Reset(progressTimeout)
		}
		result <- err
	}()
	w := bufio.NewWriterSize(chunkWriter(func(data []byte) error {
		stuck.Stop()
		if err := t.outgoing.wait(ctx, len(data)); err != nil {
			return err
		}
		stuck.Reset(progressTimeout)
		return stream.Send(&peerpb.Chunk{Data: data})
	}), chunkBytes)
	if _, err = snap.WriteTo(w); err == nil {
		err = w.Flush()
	}
	// Send gives io.EOF when the receiver has answered early.
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_ = stream.CloseSend() // Its errors are reported by Recv.
	if err := <-result; !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// chunkWriter is called with at most chunkBytes at a time.
type chunkWriter func([]byte) error

func (send chunkWriter) Write(data []byte) (n int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := send(chunk); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

// peerServer passes members' snapshots to the store.
type peerServer struct {
	peerpb.UnimplementedPeerServer
	store            Receiver
	incoming, urgent *pacer
}

func (p *peerServer) Snapshot(stream peerpb.Peer_SnapshotServer) error {
	stuck := time.NewTimer(progressTimeout)
	defer stuck.Stop()
	result := make(chan error, 1)
	p.store.ReceiveSnapshot(&chunkReader{stream: stream, stuck: stuck, pacer: p.incoming, urgent: p.urgent}, func(err error) { result <- err })
	// Returning ends the stream, and with it any read that the store is waiting on.
	select {
	case err := <-result:
		if err != nil {
			return status.Error(codes.Aborted, err.Error())
		}
		return nil
	case <-stuck.C:
		return status.Error(codes.DeadlineExceeded, errNoProgress.Error())
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

type chunkReader struct {
	stream     peerpb.Peer_SnapshotServer
	stuck      *time.Timer
	chunk      peerpb.Chunk
	unread     []byte
	answeredAt time.Time
	// Reading slowly holds the sender back, once it has filled the stream's window.
	pacer, urgent *pacer
}

// Expedite is for a snapshot that a range may need for its majority.
func (r *chunkReader) Expedite() { r.pacer = r.urgent }

func (r *chunkReader) Read(buf []byte) (int, error) {
	for len(r.unread) == 0 {
		r.chunk.Data = r.chunk.Data[:0]
		if err := r.stream.RecvMsg(&r.chunk); err != nil {
			return 0, err
		}
		r.stuck.Reset(progressTimeout)
		if err := r.pacer.wait(r.stream.Context(), min(len(r.chunk.Data), burstBytes)); err != nil {
			return 0, err
		}
		if time.Since(r.answeredAt) >= answerEvery {
			r.answeredAt = time.Now()
			if err := r.stream.Send(new(peerpb.Done)); err != nil {
				return 0, err
			}
		}
		r.unread = r.chunk.Data
	}
	n := copy(buf, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
