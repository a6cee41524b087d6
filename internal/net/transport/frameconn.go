package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// On a connection for frames the caller sends its handshake, and the callee answers with its
// versions and a gRPC status. From then on the caller sends frames, and the callee may too: see
// duplex.go. An empty one is the caller's ping, which the callee sends back.
const (
	// A connection that goes dead is pinged within pingEvery and a tick, and is silent after
	// silentAfter more. With the jitter, three round trips and lastChance, that is under 2 s.
	pingEvery   = 400 * time.Millisecond
	silentAfter = 800 * time.Millisecond

	// TCP repeats its first packet after 1 s and then 3 s. Starting again before that finds
	// a healed network sooner.
	dialTimeout = 1500 * time.Millisecond
	// openTimeout also covers TLS and the handshake, on a busy machine in the farthest region.
	openTimeout = 3 * time.Second
	// maxHandshake leaves room for a long history.
	maxHandshake = 1 << 20
)

// frameConn is the calling end of a connection for frames.
type frameConn struct {
	*framed.Conn
	addr string
	// newest is the callee's newest version, and version is this node's gate.
	newest  version.Cluster
	version *version.Gate
	// ended gets the reason why the connection has.
	ended chan error
	// unanswered means that the ping of pingedAt has yet to return. The sender's mu guards pingedAt.
	unanswered atomic.Bool
	pingedAt   time.Time
}

// connect returns a connection on which the node has accepted this one's handshake.
func (t *Transport) connect(to destination) (*frameConn, error) {
	addr, err := t.address(to.to)
	if err != nil {
		return nil, err
	}
	// A starting node waits for this attempt. The lookup gets both timeouts, which outlast one silent name server.
	lookup, giveUp := context.WithTimeout(t.ctx, openTimeout)
	dial.Prepare(lookup, addr)
	giveUp()
	ctx, cancel := context.WithTimeout(t.ctx, openTimeout)
	defer cancel()
	raw, err := t.endpoint.dialer(to.lane)(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn, err := framed.Client(ctx, raw, t.endpoint.opts.DialNodes.Config(), addr)
	if err == nil {
		err = conn.Vet(t.endpoint.certified.proved)
	}
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, conn.Close)
	theirs, err := introduceOn(conn, t.handshake(to.to))
	if !stop() {
		err = errors.New("the node does not answer a new connection")
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	c := &frameConn{Conn: conn, addr: addr, newest: theirs.newest, version: t.endpoint.opts.Version, ended: make(chan error, 1)}
	go c.receive(t, to)
	return c, nil
}

// introduceOn returns the callee's versions, or its refusal as the error that a call would have got.
func introduceOn(conn *framed.Conn, h handshake) (versions, error) {
	if err := conn.Send(h.encode(speaking(h.stage))); err != nil {
		return versions{}, err
	}
	answer, err := conn.Receive(nil, maxHandshake)
	if err != nil {
		return versions{}, err
	}
	r := wire.NewReader(answer)
	theirs := readVersions(&r)
	verdict := status.New(0, "").Proto()
	if err := errors.Join(proto.Unmarshal(r.Rest(), verdict), r.Err()); err != nil {
		return versions{}, err
	}
	return theirs, status.ErrorProto(verdict)
}

// receive takes what comes back, until the connection ends.
func (c *frameConn) receive(t *Transport, from destination) {
	var reader *driver.Driver
	if from.lane == frameLane && t.cfg.Node < from.to {
		reader = t.cfg.Driver
	}
	c.ended <- c.Each(reader, rpc.MaxMessage, func(frame []byte) bool {
		if len(frame) == 0 {
			c.unanswered.Store(false)
		} else if !shutsOut(c.version, c.newest) {
			t.deliverReturned(from, frame)
		}
		return true
	})
}

// send writes frame unless it is nil, and a ping if one is due. An error closes the
// connection, which receive reports.
func (c *frameConn) send(frame []byte, now time.Time) {
	if shutsOut(c.version, c.newest) {
		c.Close()
		return
	}
	var both [2][]byte
	frames := both[:0]
	if now.Sub(c.pingedAt) >= pingEvery && c.unanswered.CompareAndSwap(false, true) {
		c.pingedAt, frames = now, append(frames, nil)
	}
	if frame != nil {
		frames = append(frames, frame)
	}
	if len(frames) > 0 {
		_ = c.Send(frames...)
	}
}

func (c *frameConn) silent(now time.Time) bool {
	return c.unanswered.Load() && now.Sub(c.pingedAt) >= silentAfter
}
