package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

const (
	// An end speaks up once it has read quietBytes, and quietTime has passed, since it last wrote.
	// That meets a keepalive's timeout of 2 s from 16 kbit/s. Short messages never cause it.
	quietBytes = 4 << 10
	quietTime  = time.Second

	// These are HTTP/2's (RFC 9113).
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9
	headersFrame       = 0x1
	windowUpdateFrame  = 0x8
	continuationFrame  = 0x9
	endHeadersFlag     = 0x4
)

// filler widens the connection's window by one byte, which every sender of a long message expects
// and none answers. gRPC does not hold its peer to that window, and at one byte a second the
// window would take 67 years to overflow.
//
// A ping would not do: its answers would pile up behind the long message, and gRPC stops reading
// while it owes many. Nor would a frame of an unassigned type, which .NET takes for an error.
var filler = [frameHeaderBytes + 4]byte{2: 4, 3: windowUpdateFrame, frameHeaderBytes + 3: 1}

// audible makes connections that send a filler now and then while a long message arrives.
//
// A keepalive ping waits behind whatever its sender has already written, and gRPC writes nothing
// until it has read a quarter of a window. So over a slow link the sender of a long message would
// hear nothing, and close the connection. Any frame satisfies it as well as the ping's answer.
type audible struct {
	credentials.TransportCredentials
}

func (a audible) Clone() credentials.TransportCredentials {
	return audible{a.TransportCredentials.Clone()}
}

func (a audible) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := &speaker{written: framePosition{rest: clientPrefaceBytes}}
	return s.over(a.TransportCredentials.ClientHandshake(ctx, authority, hearer{conn, s}))
}

func (a audible) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := &speaker{serving: true}
	return s.over(a.TransportCredentials.ServerHandshake(hearer{conn, s}))
}

// hearer goes below TLS, which gives out only whole records.
type hearer struct {
	net.Conn
	speaker *speaker
}

func (h hearer) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	h.speaker.hear(n)
	return n, err
}

// speaker goes above TLS, where it can see gRPC's frames.
type speaker struct {
	// Conn is nil during the handshake, when written allows no filler.
	net.Conn
	// unanswered is how many bytes have been read since the last write.
	unanswered atomic.Int64
	// serving is set at a server's end, which delays its answers to some pings: see sizingDelay.
	serving bool

	// mu is held during each write, and guards the rest.
	mu      sync.Mutex
	wrote   time.Time
	written framePosition
	held    heldAnswer
}

func (s *speaker) over(secured net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	s.Conn = secured
	return s, info, nil
}

func (s *speaker) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.serving {
		return s.writeHoldingAnswer(p)
	}
	return s.write(p)
}

func (s *speaker) write(p []byte) (int, error) {
	s.unanswered.Store(0)
	n, err := s.Conn.Write(p)
	s.wrote = time.Now()
	s.written.advance(p[:n])
	return n, err
}

// hear never waits for a write, since two ends that both did could stop for good.
func (s *speaker) hear(n int) {
	if s.unanswered.Add(int64(n)) < quietBytes || !s.mu.TryLock() {
		return
	}
	if time.Since(s.wrote) < quietTime || !s.written.allowsFrame() {
		s.mu.Unlock()
		return
	}
	go func() {
		defer s.mu.Unlock()
		_, _ = s.write(filler[:]) // gRPC finds a broken connection by itself.
	}()
}

// framePosition follows one direction of an HTTP/2 connection.
type framePosition struct {
	// header has the first seen bytes of a frame's header. rest is what must pass before the next.
	header     [frameHeaderBytes]byte
	seen, rest int
	// followable is false before the first frame, which must be the settings, and within a block of headers.
	followable bool
}

func (f *framePosition) allowsFrame() bool { return f.followable && f.seen == 0 && f.rest == 0 }

func (f *framePosition) advance(p []byte) {
	for len(p) > f.rest {
		p, f.rest = p[f.rest:], 0
		n := copy(f.header[f.seen:], p)
		if p, f.seen = p[n:], f.seen+n; f.seen == frameHeaderBytes {
			kind, flags := f.header[3], f.header[4]
			f.seen, f.rest = 0, int(f.header[0])<<16|int(f.header[1])<<8|int(f.header[2])
			f.followable = kind != headersFrame && kind != continuationFrame || flags&endHeadersFlag != 0
		}
	}
	f.rest -= len(p)
}
