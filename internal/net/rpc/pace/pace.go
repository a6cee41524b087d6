// Package pace makes a gRPC server work in rounds for a client that keeps it busy
// with unary calls, as etcd's clients do.
//
// Each read or write of a socket wakes a chain of goroutines and threads, which costs
// more than a call. So a busy connection is read once a round, and its calls then share
// their wake-ups, their frames to other nodes, and their replies' writes. No other
// connection waits, and nor does a client once it has had all its answers.
package pace

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
)

const (
	// A call waits up to one round to be read, and its reply up to one to be written.
	round = 2 * time.Millisecond
	// A connection is busy after a period in which it made busyCalls calls a round, which
	// is 5,000 a second. Fewer would save little. And callers that each wait for an
	// answer are held to one call a round, so they must not stay busy unless they are many.
	busyCalls = 10
	period    = 25 * round
	// So many answers share a write well enough, and end a round early.
	worthwhile = 32
	// Rounds also delay the client's flow control, and a window of 64 KiB then carries
	// less than 32 MB/s. So they stop when a write leaves maxUnsent bytes of replies behind.
	maxUnsent = 128 << 10

	// writeBuffer holds a round's replies. gRPC lends it only while it writes.
	writeBuffer = 256 << 10
	// workers keep their grown stacks from call to call. Further calls get goroutines.
	workers = 128
)

// Options returns the options of a server that is secured by creds.
func Options(creds credentials.TransportCredentials) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(pacing{creds}), grpc.ChainUnaryInterceptor(count),
		grpc.WriteBufferSize(writeBuffer), grpc.NumStreamWorkers(workers),
	}
}

// pacing wraps a connection during its handshake, when gRPC has already set the
// socket's options.
type pacing struct {
	credentials.TransportCredentials
}

func (p pacing) Clone() credentials.TransportCredentials {
	return pacing{p.TransportCredentials.Clone()}
}

// ServerHandshake paces reads below TLS and writes above it, so that neither pauses
// after each record.
func (p pacing) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	load := &load{conn: Conn{socket: conn}, reading: newRest(), writing: newRest()}
	secured, info, err := p.TransportCredentials.ServerHandshake(&reader{Conn: conn, load: load})
	if err != nil {
		return nil, nil, err
	}
	return writer{secured, load}, info, nil
}

// load is what a connection's reader, writer and calls share.
type load struct {
	// calls counts the unary calls that are being served, and started those of this period.
	calls, started atomic.Int64
	// unsent is the bytes of replies yet to be written, at the least.
	unsent           atomic.Int64
	busy             atomic.Bool
	reading, writing *rest
	conn             Conn
}

// Conn is a connection as its calls see it.
type Conn struct {
	// Received and Written count its bytes.
	Received, Written atomic.Int64
	socket            net.Conn
}

// ConnOf returns the connection of an incoming call, or nil if its server lacks Options.
func ConnOf(ctx context.Context) *Conn {
	if p, ok := peer.FromContext(ctx); ok {
		if local, paced := p.LocalAddr.(addr); paced {
			return &local.load.conn
		}
	}
	return nil
}

// NetConn returns the connection below TLS. It must not be read or written.
func (c *Conn) NetConn() net.Conn { return c.socket }

// Close never waits, and may be repeated.
func (c *Conn) Close() { _ = c.socket.Close() } // It fails only if it is repeated.

// noteWrite follows a write of n bytes, which may be of more than replies.
func (l *load) noteWrite(n int) {
	switch left := l.unsent.Add(-int64(n)); {
	case left < 0:
		l.unsent.Add(-left)
	case left > maxUnsent:
		l.unsent.Add(-left)
		l.started.Store(0)
		l.busy.Store(false)
	}
}

// addr leads from a call to its connection.
type addr struct {
	net.Addr
	load *load
}

func count(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	p, _ := peer.FromContext(ctx)
	l := p.LocalAddr.(addr).load
	l.calls.Add(1)
	l.started.Add(1)
	defer func() {
		last := l.calls.Add(-1) == 0
		l.reading.noteAnswer(last)
		l.writing.noteAnswer(last)
	}()
	resp, err := next(ctx, req)
	if reply, ok := resp.(proto.Message); ok && l.busy.Load() {
		l.unsent.Add(int64(proto.Size(reply)))
	}
	return resp, err
}

// rest is one goroutine's pause.
type rest struct {
	timer *time.Timer
	ended chan struct{}
	// answers counts those since it began.
	answers atomic.Int64
}

func newRest() *rest { return &rest{timer: time.NewTimer(0), ended: make(chan struct{}, 1)} }

// take pauses for d, or until all the calls or a worthwhile number are answered. Callers
// that send only when they have an answer would gain little company by waiting longer.
func (r *rest) take(d time.Duration, calls *atomic.Int64) {
	r.answers.Store(0)
	select {
	case <-r.ended:
	default:
	}
	if d <= 0 || calls.Load() == 0 {
		return
	}
	r.timer.Reset(d)
	select {
	case <-r.timer.C:
	case <-r.ended:
		r.timer.Stop()
	}
}

func (r *rest) noteAnswer(last bool) {
	if r.answers.Add(1) != worthwhile && !last {
		return
	}
	select {
	case r.ended <- struct{}{}:
	default:
	}
}

// epoch lines up the rounds of all connections, so that they share a wake-up.
var epoch = time.Now()

type reader struct {
	net.Conn
	load *load

	// due is when to read again, if the connection is busy.
	due time.Duration
	// began is when this period did.
	began time.Duration
}

func (r *reader) Read(p []byte) (int, error) {
	if r.load.busy.Load() {
		r.load.reading.take(r.due-time.Since(epoch), &r.load.calls)
	}
	n, err := r.Conn.Read(p)
	r.load.conn.Received.Add(int64(n))
	r.note(time.Since(epoch), n == len(p))
	return n, err
}

// note follows a read. One that filled its buffer has left more to read at once.
func (r *reader) note(now time.Duration, filled bool) {
	if !filled {
		r.due = now.Truncate(round) + round
	}
	if length := now - r.began; length >= period {
		r.began = now
		r.load.busy.Store(r.load.started.Swap(0) >= busyCalls*int64(length/round))
	}
}

type writer struct {
	net.Conn
	load *load
}

func (w writer) LocalAddr() net.Addr { return addr{w.Conn.LocalAddr(), w.load} }

// Write pauses after it has written, so gRPC gathers the next replies meanwhile.
func (w writer) Write(p []byte) (int, error) {
	n, err := w.Conn.Write(p)
	w.load.conn.Written.Add(int64(n))
	w.load.noteWrite(n)
	if n < writeBuffer && w.load.busy.Load() {
		w.load.writing.take(round, &w.load.calls)
	}
	return n, err
}
