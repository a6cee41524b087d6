// Package framed carries length-prefixed frames over TCP or TLS, for callers that
// cannot wait and cannot afford a goroutine hand-off for each frame.
//
// A frame is four bytes of length, least significant first, and that many bytes.
// Sending never blocks: the sender's own goroutine encrypts and writes, and only what
// the socket does not take is left to another. The package sets no limit on that
// backlog, so a caller must bound it, by Backlog or AwaitBacklog.
//
// Receiving needs a goroutine for each connection, unless that lends the connection to a driver.
package framed

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// ClientGreeting is the first byte that a client sends to a node's port to speak in
// frames, before any TLS. Neither HTTP/2, TLS nor a connection between nodes starts with it.
const ClientGreeting = 1

const (
	prefixBytes = 4
	// readBuffer is small, since a node may have ten thousand connections. Longer frames are
	// read straight into their own memory.
	readBuffer = 8 << 10
	// trustedBytes is the most that is allocated on the word of a length alone.
	trustedBytes = 256 << 10
)

// ErrTooLong means that the other end has announced a frame over the receiver's limit.
var ErrTooLong = errors.New("the frame is too long")

// Conn is one end of a connection. One goroutine at a time may receive, and any may send.
type Conn struct {
	spool *spool
	// stream is the spool, or TLS on top of it.
	stream net.Conn
	in     *bufio.Reader
	// partial is the start of a frame of partialSize bytes, if Receive has run dry in the middle of one.
	partial     []byte
	partialSize int
	received    atomic.Int64
	// lendAt is the earliest that the connection is lent to a driver again, which is absence after its last loan.
	lendAt  clock.Mono
	absence time.Duration
}

// Client takes over the dialling end of conn, and closes it on failure. A nil config means
// plain text. Unless config names the server, its certificate must name the host of addr.
func Client(ctx context.Context, conn net.Conn, config *tls.Config, addr string) (*Conn, error) {
	if config != nil && config.ServerName == "" {
		host, _, err := net.SplitHostPort(addr)
		if err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		config = config.Clone()
		config.ServerName = host
	}
	return open(ctx, conn, config, tls.Client)
}

// Server is Client for the accepting end.
func Server(ctx context.Context, conn net.Conn, config *tls.Config) (*Conn, error) {
	return open(ctx, conn, config, tls.Server)
}

func open(ctx context.Context, conn net.Conn, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) (*Conn, error) {
	c := &Conn{spool: newSpool(Direct(conn))}
	c.stream = c.spool
	if config != nil {
		// Each record is a system call, and short ones help only a reader that can use part of a frame.
		config = config.Clone()
		config.DynamicRecordSizingDisabled = true
		secured := secure(c.spool, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			c.Close()
			return nil, err
		}
		c.stream = secured
	}
	c.in = bufio.NewReaderSize(c.stream, readBuffer)
	return c, nil
}

var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Send writes the frames together, and keeps none of their memory. After an error the
// connection is closed, and any of them may have arrived.
func (c *Conn) Send(frames ...[]byte) error {
	buf := sendBuffers.Get().(*[]byte)
	out := (*buf)[:0]
	for _, frame := range frames {
		out = append(binary.LittleEndian.AppendUint32(out, uint32(len(frame))), frame...)
	}
	// Both the spool and TLS keep one Write whole among concurrent ones.
	_, err := c.stream.Write(out)
	if cap(out) <= trustedBytes {
		*buf = out
	}
	sendBuffers.Put(buf)
	return err
}

// Headroom is how many bytes SendInPlace needs before a frame.
const Headroom = prefixBytes

// SendInPlace is Send for the one frame that starts at buf[Headroom], and saves copying it.
func (c *Conn) SendInPlace(buf []byte) error {
	binary.LittleEndian.PutUint32(buf, uint32(len(buf)-Headroom))
	_, err := c.stream.Write(buf)
	return err
}

// Receive waits for the next frame, which may have at most limit bytes. It uses buf's memory
// if the frame fits there. After ErrDry, or after ErrTooLong with a higher limit, the next call
// goes on with the same frame. After any other error the connection must be closed.
func (c *Conn) Receive(buf []byte, limit int) ([]byte, error) {
	frame, size := c.partial, c.partialSize
	if c.partial, c.partialSize = nil, 0; size == 0 {
		announced, err := c.NextLength()
		if err != nil {
			return nil, err
		}
		if int64(announced) > int64(limit) {
			return nil, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrTooLong, announced, limit)
		}
		_, _ = c.in.Discard(prefixBytes) // Peek has buffered them.
		frame, size = buf[:0], int(announced)
	}
	for len(frame) < size {
		have := len(frame)
		if have == 0 || have == cap(frame) {
			frame = slices.Grow(frame, min(size-have, max(3*have, trustedBytes)))
		}
		n, err := c.in.Read(frame[have:min(size, cap(frame))])
		c.received.Add(int64(n))
		switch frame = frame[:have+n]; {
		case err == nil || len(frame) == size:
		case errors.Is(err, io.EOF):
			return nil, io.ErrUnexpectedEOF
		default:
			c.partial, c.partialSize = frame, size
			return nil, err
		}
	}
	return frame, nil
}

// NextLength waits for the length of the next frame, and leaves that to be received. The last must be whole.
func (c *Conn) NextLength() (uint32, error) {
	prefix, err := c.in.Peek(prefixBytes)
	if err != nil {
		return 0, err
	}
	return binary.LittleEndian.Uint32(prefix), nil
}

// Received counts the bytes of frames that have arrived, whole or not.
func (c *Conn) Received() int64 { return c.received.Load() }

// Drained counts the bytes that have left the backlog.
func (c *Conn) Drained() int64 { return c.spool.drained.Load() }

// Backlog returns how many bytes have been sent that the socket has yet to take.
func (c *Conn) Backlog() int { return int(c.spool.backlog.Load()) }

// AwaitBacklog blocks until Backlog is at most limit, or the connection has ended.
func (c *Conn) AwaitBacklog(limit int) error { return c.spool.await(limit) }

// Close drops the backlog, and ends a Receive that is waiting. It never blocks, and may be repeated.
func (c *Conn) Close() { c.spool.fail(net.ErrClosed) }

// SetReadDeadline is that of net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.spool.SetReadDeadline(t) }

// Vet passes the outcome of the TLS handshake, if there was one, to vet. An error closes the connection.
func (c *Conn) Vet(vet func(remote net.Addr, state tls.ConnectionState) error) error {
	secured, ok := c.stream.(*tls.Conn)
	if !ok {
		return nil
	}
	err := vet(c.RemoteAddr(), secured.ConnectionState())
	if err != nil {
		c.Close()
	}
	return err
}

// RemoteAddr is that of net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.spool.RemoteAddr() }

// NetConn returns the connection below TLS. It must not be read or written.
func (c *Conn) NetConn() net.Conn { return c.spool.Conn }
