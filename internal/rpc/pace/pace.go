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
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

const (
	readRound = 2 * time.Millisecond
	writeGap  = time.Millisecond
	// writeBuffer holds a round's replies. gRPC lends it only while it writes.
	writeBuffer = 256 << 10
	// workers keep their grown stacks from call to call. Further calls get goroutines.
	workers = 128

	// A connection is busy with busyCalls unanswered, and two reads within closeReads.
	busyCalls  = 4
	closeReads = time.Millisecond
	// While a connection is busy, the kernel reports nothing less than mutedBytes.
	mutedBytes = 32 << 10
)

// Options returns the options of a server that is secured by creds, and that is
// given only TCP connections.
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

// ServerHandshake paces reads below TLS, where the socket is, and writes above it,
// where they have not been cut into records.
func (p pacing) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, nil, err
	}
	load := &load{reading: newRest(), writing: newRest()}
	secured, info, err := p.TransportCredentials.ServerHandshake(&reader{Conn: conn, socket: socket, load: load})
	if err != nil {
		return nil, nil, err
	}
	return writer{secured, load}, info, nil
}

// load is what a connection's reader, writer and calls share.
type load struct {
	// calls counts the unary calls that are being served.
	calls atomic.Int32
	// busy means that the socket is muted. Only the reader sets it.
	busy             atomic.Bool
	reading, writing rest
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
	defer func() {
		if l.calls.Add(-1) == 0 {
			l.reading.end()
			l.writing.end()
		}
	}()
	return next(ctx, req)
}

// rest is one goroutine's pause.
type rest struct {
	timer *time.Timer
	ended chan struct{}
}

func newRest() rest { return rest{time.NewTimer(0), make(chan struct{}, 1)} }

// take pauses for d, or until no calls are left. A client that sends only when it
// has an answer would gain no company by waiting longer.
func (r rest) take(d time.Duration, calls *atomic.Int32) {
	select {
	case <-r.ended:
	default:
	}
	if calls.Load() == 0 {
		return
	}
	r.timer.Reset(d)
	select {
	case <-r.timer.C:
	case <-r.ended:
		r.timer.Stop()
	}
}

func (r rest) end() {
	select {
	case r.ended <- struct{}{}:
	default:
	}
}

// epoch lines up the rounds of all connections, so that they share a wake-up.
var epoch = time.Now()

type reader struct {
	net.Conn
	socket syscall.RawConn
	load   *load

	// last is when the latest read ended, and drained means that it left nothing.
	last    time.Duration
	drained bool
	// close means that it followed the one before within closeReads.
	close bool
}

func (r *reader) Read(p []byte) (n int, err error) {
	if busy := r.load.calls.Load() >= busyCalls && (r.close || r.load.busy.Load()); busy {
		r.mute(true)
		if r.drained {
			r.load.reading.take((r.last/readRound+1)*readRound-time.Since(epoch), &r.load.calls)
		}
		// The read below meets any failure again, or the end that it leaves.
		_ = r.socket.Control(func(fd uintptr) { n, _ = syscall.Read(int(fd), p) })
	}
	if n <= 0 {
		if err := r.mute(false); err != nil {
			return 0, err
		}
		n, err = r.Conn.Read(p)
	}
	now := time.Since(epoch)
	r.last, r.drained, r.close = now, n < len(p), now-r.last < closeReads
	return n, err
}

// mute keeps each packet from waking a thread, as it would even with nobody reading.
// A read that waits must not be muted, or it would miss a small request.
func (r *reader) mute(on bool) (err error) {
	if r.load.busy.Swap(on) == on {
		return nil
	}
	least := 1
	if on {
		least = mutedBytes
	}
	if closed := r.socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, least)
	}); closed != nil {
		return closed
	}
	return err
}

type writer struct {
	net.Conn
	load *load
}

func (w writer) LocalAddr() net.Addr { return addr{w.Conn.LocalAddr(), w.load} }

// Write pauses after it has written, so gRPC gathers the next replies meanwhile.
func (w writer) Write(p []byte) (int, error) {
	n, err := w.Conn.Write(p)
	if n < writeBuffer && w.load.busy.Load() {
		w.load.writing.take(writeGap, &w.load.calls)
	}
	return n, err
}
