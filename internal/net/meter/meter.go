// Package meter counts the bytes that cross a connection, so that a long frame on a slow
// link can be told from silence. It goes below TLS, which gives out only whole records.
package meter

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/credentials"

	"tallybrook.example/leasekeeper/internal/net/framed"
)

// pieceBytes is the most that is written at a time, where only a write's return shows progress.
const pieceBytes = 8 << 10

// Counts are the kernel's, for what one connection has sent.
type Counts struct {
	// Acknowledged is in bytes.
	Acknowledged int64
	// Packets had data. Lost were sent again, less those that the other end says it got twice.
	Packets, Lost int64
}

// Meter follows the connection that it last wrapped. It is safe for concurrent use, and its zero value is ready.
type Meter struct{ conn atomic.Pointer[counted] }

// Received returns how many bytes have been read.
func (m *Meter) Received() int64 {
	if c := m.conn.Load(); c != nil {
		return c.received.Load()
	}
	return 0
}

// Sent returns how many bytes have been written, and how many of those have left. A socket can
// hold seconds' worth, so if the kernel tells, only those that were acknowledged have left.
func (m *Meter) Sent() (written, left int64) {
	c := m.conn.Load()
	if c == nil {
		return 0, 0
	}
	if written = c.written.Load(); c.acknowledged == nil {
		return written, written
	}
	return written, c.acknowledged()
}

// Wrap returns a connection to use in place of conn, as framed.Direct does.
func (m *Meter) Wrap(conn net.Conn) net.Conn {
	c := m.count(conn)
	c.Conn = framed.Direct(conn)
	if try, ok := c.Conn.(framed.TryWriter); ok {
		return trying{c, try}
	}
	return c
}

func (m *Meter) count(conn net.Conn) *counted {
	c := &counted{Conn: conn}
	// A kernel that keeps the count has already counted the SYN.
	if before := Kernel(conn).Acknowledged; before > 0 {
		c.acknowledged = func() int64 { return Kernel(conn).Acknowledged - before }
	}
	m.conn.Store(c)
	return c
}

// Below returns credentials that meter each connection that they dial. Unlike a dialer, they
// stay in force when the caller gives gRPC a dialer of its own.
func (m *Meter) Below(inner credentials.TransportCredentials) credentials.TransportCredentials {
	return metered{inner, m}
}

type metered struct {
	credentials.TransportCredentials
	meter *Meter
}

func (m metered) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return m.TransportCredentials.ClientHandshake(ctx, authority, m.meter.count(conn))
}

func (m metered) Clone() credentials.TransportCredentials { return m }

type counted struct {
	net.Conn
	received, written atomic.Int64
	// acknowledged is nil if the kernel does not tell.
	acknowledged func() int64
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func (c *counted) Write(p []byte) (done int, err error) {
	size := pieceBytes
	if c.acknowledged != nil {
		size = max(size, len(p))
	}
	for piece := range slices.Chunk(p, size) {
		n, err := c.Conn.Write(piece)
		c.written.Add(int64(n))
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

type trying struct {
	*counted
	try framed.TryWriter
}

func (t trying) TryWrite(p []byte) (int, error) {
	n, err := t.try.TryWrite(p)
	t.written.Add(int64(n))
	return n, err
}
