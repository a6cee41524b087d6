package kvframes

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/meter"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const (
	// spareFor is how long a connection is kept after a lookup, for the next one or for a stream.
	spareFor = 2 * time.Second
	// clientBuffer holds the frames of a busy stream.
	clientBuffer = 512 << 10
)

// ErrTurnedAway means that something took the connection, and then did not answer in frames.
// No request was sent.
var ErrTurnedAway = errors.New("the address does not take frames")

// Dialer is a client's way to nodes. It is safe for concurrent use.
type Dialer struct {
	security rpc.Security
	connect  func(ctx context.Context, addr string) (net.Conn, error)

	mu     sync.Mutex
	spares map[string]*spare // nil once closed
}

// link is a connection that this end has dialled.
type link struct {
	*framed.Conn
	meter *meter.Meter
}

func (l *link) stream() *Stream {
	return &Stream{Meter: l.meter, in: receiver{conn: l.Conn, keep: clientBuffer}}
}

type spare struct {
	conn   *link
	expiry *time.Timer
}

// NewDialer returns a dialer, which the caller must Close. A nil connect means plain TCP.
func NewDialer(security rpc.Security, connect func(context.Context, string) (net.Conn, error)) *Dialer {
	if connect == nil {
		connect = dial.TCP
	}
	return &Dialer{security: security, connect: connect, spares: map[string]*spare{}}
}

// Locate is KV.Locate.
func (d *Dialer) Locate(ctx context.Context, addr, cluster string, req *api.LocateRequest) (*api.LocateResponse, error) {
	conn := d.take(addr, nil)
	if conn == nil {
		var err error
		if conn, err = d.dial(ctx, addr); err != nil {
			return nil, err
		}
	}
	stop := context.AfterFunc(ctx, conn.Close)
	body, err := begin(ctx, &receiver{conn: conn.Conn}, callHead(kindLocate, cluster), req)
	page := &api.LocateResponse{}
	if err == nil {
		err = page.UnmarshalVT(body)
	}
	if stop() && err == nil {
		d.keep(addr, conn)
		return page, nil
	}
	conn.Close()
	return page, err
}

// Open is KV.Stream. The stream and its connection end when ctx does.
func (d *Dialer) Open(ctx context.Context, addr, cluster string) (*Stream, error) {
	head := append(callHead(kindStream, cluster), version.Release...)
	if conn := d.take(addr, nil); conn != nil {
		// It has just answered a lookup, so requests need not wait a round trip to see that it works.
		context.AfterFunc(ctx, conn.Close)
		return conn.stream(), conn.Send(head)
	}
	conn, err := d.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	// Nothing is sent before the node's first frame. Otherwise a write to an address that only
	// hangs up would have to count as one that may have happened.
	s := conn.stream()
	body, err := begin(ctx, &s.in, head, &api.Requests{})
	if err == nil {
		s.first, err = decodeResponses(body)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

func callHead(k kind, cluster string) []byte {
	return append(binary.AppendUvarint([]byte{byte(k)}, uint64(len(cluster))), cluster...)
}

// begin sends a call's first frame, and returns the message that answers it.
func begin(ctx context.Context, in *receiver, head []byte, m message) ([]byte, error) {
	if err := send(in.conn, head, m); err != nil {
		return nil, turnedAway(ctx, err)
	}
	k, body, err := in.next()
	if err == nil && k != kindMessage && k != kindError {
		err = errMalformed
	}
	if err != nil {
		return nil, turnedAway(ctx, err)
	}
	return messageIn(k, body)
}

func turnedAway(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: %w", ErrTurnedAway, err)
}

func (d *Dialer) dial(ctx context.Context, addr string) (*link, error) {
	raw, err := d.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	if _, err := raw.Write([]byte{framed.ClientGreeting}); err != nil {
		return nil, turnedAway(ctx, errors.Join(err, raw.Close()))
	}
	var config *tls.Config
	if d.security != nil {
		config = d.security()
	}
	conn := &link{meter: new(meter.Meter)}
	if conn.Conn, err = framed.Client(ctx, conn.meter.Wrap(raw), config, addr); err != nil {
		return nil, turnedAway(ctx, err)
	}
	return conn, nil
}

// keep makes conn the spare for addr, unless there is one.
func (d *Dialer) keep(addr string, conn *link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spares == nil || d.spares[addr] != nil {
		conn.Close()
		return
	}
	s := &spare{conn: conn}
	s.expiry = time.AfterFunc(spareFor, func() {
		if d.take(addr, s) != nil {
			conn.Close()
		}
	})
	d.spares[addr] = s
}

// take returns the spare connection to addr, or nil. If only is set, no other spare will do.
func (d *Dialer) take(addr string, only *spare) *link {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.spares[addr]
	if s == nil || only != nil && s != only {
		return nil
	}
	s.expiry.Stop()
	delete(d.spares, addr)
	return s.conn
}

// Close closes the connections that no call is using, now and later.
func (d *Dialer) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.spares {
		s.expiry.Stop()
		s.conn.Close()
	}
	d.spares = nil
}

// Stream is the client's end of KV.Stream. One goroutine may send while another receives.
type Stream struct {
	*meter.Meter
	in    receiver
	first *api.Responses
}

// Send returns once the socket has taken the frame. After an error, Recv fails too.
func (s *Stream) Send(frame *api.Requests) error {
	err := send(s.in.conn, messageHead, frame)
	if err != nil {
		s.in.conn.Close()
	}
	return err
}

// Recv waits for the next frame.
func (s *Stream) Recv() (*api.Responses, error) {
	if first := s.first; first != nil {
		s.first = nil
		return first, nil
	}
	k, body, err := s.in.next()
	if err == nil {
		body, err = messageIn(k, body)
	}
	if err != nil {
		return nil, err
	}
	return decodeResponses(body)
}
