// Package transport connects a node to other nodes: frames, snapshots and calls.
//
// One port serves clients and nodes. A peer connection, which is one between
// nodes, opens with a few bytes that say who is calling, and then carries either
// gRPC or plain frames. Each call, and each connection for frames, names its cluster
// and the node that it is meant for, and is refused anywhere else, so an address that
// has changed hands does no harm. It also carries the caller's history, so an old or
// copied directory does none either.
//
// Frames to one node may be lost, and are overtaken only when they change to another connection.
// Sending never blocks.
package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// lane says which of a node's servers a connection is for. The numbers of the lanes between
// nodes are the wire format.
type lane byte

const (
	clientLane lane = iota
	callLane
	frameLane
	heartbeatLane
	// sessionLane is for clients that speak in frames.
	sessionLane
	// refusedLane is for clients past the limit. No caller can ask for it.
	refusedLane
	lanes
)

const (
	// peerMagic opens a peer connection, and is followed by the lane, the length of
	// the caller's address, and that address. Neither HTTP/2 nor TLS starts with it.
	peerMagic = 0
	// greetTimeout frees a connection that never says what it is.
	greetTimeout = 10 * time.Second
	// minSpare lets a few peers connect at once, however few clients may.
	minSpare = 16
	// callsIdleAfter closes a connection for calls that has had none. One command that asks
	// every node would otherwise leave its node connected to them all.
	callsIdleAfter = time.Minute
	// acceptPause waits out a shortage of file descriptors.
	acceptPause = 50 * time.Millisecond
)

// Options describe a node's port.
type Options struct {
	// Advertise is where other nodes reach the listener.
	Advertise string
	// Version holds the node's stage, which decides the programs that it talks to. Nil is the oldest.
	Version *version.Gate
	// WrapLink may be nil.
	WrapLink WrapLink
	Logger   *slog.Logger
	// ServeClients, ServeNodes and DialNodes secure those connections. Nil is
	// plain text.
	ServeClients, ServeNodes, DialNodes rpc.Security
	// MaxClients bounds clients' connections. Zero is DefaultMaxClients.
	MaxClients int
	// Accepts, if set, reports whether a certificate with these verified chains is still good.
	// A connection is closed once its other end's is not.
	Accepts func(chains [][]*x509.Certificate) bool
	// Authorize, if set, may refuse each of a client's calls, and otherwise returns its context. It must not block.
	Authorize func(ctx context.Context, method string) (context.Context, error)
	// ClientOptions apply to every server for clients.
	ClientOptions []grpc.ServerOption
}

// Endpoint is a node's port. It outlives any one identity of the node.
type Endpoint struct {
	opts     Options
	listener net.Listener
	accepted [lanes]chan net.Conn
	closed   chan struct{}
	// calls has the connections of Transport.Conn, and control those of Transport.ControlConn.
	calls, control *rpc.Pool

	// ordinary has those of the clients that may be turned away. strangers have yet to say
	// what they are, or to prove it with a certificate.
	clients, ordinary, refused, strangers connCount
	certified                             certified
	turningAway                           atomic.Bool
}

// NewEndpoint takes over a TCP listener. Connections wait until Serve.
func NewEndpoint(listener net.Listener, opts Options) (*Endpoint, error) {
	if len(opts.Advertise) > math.MaxUint8 {
		return nil, fmt.Errorf("advertised address %q is longer than %d bytes", opts.Advertise, math.MaxUint8)
	}
	if opts.WrapLink == nil {
		opts.WrapLink = func(conn net.Conn, _ string) net.Conn { return conn }
	}
	opts.Version = cmp.Or(opts.Version, version.NewGate(version.Oldest))
	opts.MaxClients = cmp.Or(opts.MaxClients, DefaultMaxClients)
	e := &Endpoint{opts: opts, listener: listener, closed: make(chan struct{})}
	for i := range e.accepted {
		e.accepted[i] = make(chan net.Conn)
	}
	e.calls, e.control = e.newPool(), e.newPool()
	if opts.ServeClients != nil || opts.ServeNodes != nil || opts.DialNodes != nil {
		go e.reviewCertificates()
	}
	go e.accept()
	return e, nil
}

func (e *Endpoint) newPool() *rpc.Pool {
	return rpc.NewPeerPool(e.opts.DialNodes, e.dialer(callLane), grpc.WithTransportCredentials(e.opts.DialNodes.Vetted(e.certified.proved)),
		grpc.WithIdleTimeout(callsIdleAfter))
}

// Close frees the port, and ends the calls that this node has made.
func (e *Endpoint) Close() error {
	close(e.closed)
	return errors.Join(e.listener.Close(), e.calls.Close(), e.control.Close())
}

// Stranger returns a connection to whatever node is at addr, for the Formation service.
func (e *Endpoint) Stranger(addr string) (grpc.ClientConnInterface, error) {
	conn, err := e.calls.Conn(addr)
	return introduced{conn: conn, handshake: e.asStranger()}, err
}

func (e *Endpoint) asStranger() handshake {
	return handshake{addr: e.opts.Advertise, stage: e.opts.Version.Stage()}
}

// Afresh is Stranger for unary calls that must reach whoever is at addr now. A kept
// connection would stay with one of the nodes behind a balancer.
func (e *Endpoint) Afresh(addr string) grpc.ClientConnInterface {
	return afresh{endpoint: e, addr: addr}
}

func (e *Endpoint) dialer(l lane) rpc.Connector {
	greeting := append([]byte{peerMagic, byte(l), byte(len(e.opts.Advertise))}, e.opts.Advertise...)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		brief, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		conn, err := dial.TCP(brief, addr)
		if err != nil {
			return nil, err
		}
		own := socketFor(l, conn.(*net.TCPConn))
		if e.opts.DialNodes != nil {
			e.certified.expect(own, func() bool { return true })
		}
		wrapped := e.opts.WrapLink(own, addr)
		defer context.AfterFunc(ctx, func() { wrapped.Close() })()
		if _, err := wrapped.Write(greeting); err != nil {
			return nil, errors.Join(err, wrapped.Close())
		}
		return wrapped, nil
	}
}

// socket is a TCP connection below any wrapper.
type socket interface {
	net.Conn
	syscall.Conn
}

// socketFor returns the connection as its lane needs it. Whoever may have to close it later must
// keep the result, since a connection for frames moves to another descriptor when it is lent.
func socketFor(l lane, tcp *net.TCPConn) socket {
	if l == clientLane || l == callLane {
		return tcp // gRPC sets the options of a bare connection only.
	}
	return framed.Direct(tcp).(socket)
}

func (e *Endpoint) accept() {
	for {
		conn, err := e.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			e.opts.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		default:
			// A peer or a client proves itself at once, so those that are displaced are the idle ones.
			e.strangers.push(conn.(*net.TCPConn), e.strangersLimit())
			go e.sort(conn.(*net.TCPConn))
		}
	}
}

// spare scales a limit on connections that do no work to the limit on clients.
func (e *Endpoint) spare(most int) int { return min(most, max(e.opts.MaxClients/4, minSpare)) }

// strangersLimit lends the places that clients are not using to TLS handshakes, so that
// those of a crowd that reconnects all at once do not displace each other.
func (e *Endpoint) strangersLimit() int {
	if e.opts.ServeClients == nil {
		return e.spare(maxStrangers)
	}
	return e.spare(maxStrangers) + e.opts.MaxClients - e.clients.count()
}

// sort hands a new connection to the server of its lane.
func (e *Endpoint) sort(tcp *net.TCPConn) {
	deadlineErr := tcp.SetReadDeadline(time.Now().Add(greetTimeout))
	g, err := readGreeting(tcp)
	l, own, security := g.lane, socketFor(g.lane, tcp), e.opts.ServeClients
	if !g.client() {
		security = e.opts.ServeNodes
	}
	admit := func() bool {
		e.strangers.remove(tcp)
		// It is listed before the check, so that a TurnAway at this moment cannot miss it.
		return !g.client() || e.admit(own, g) && !e.turnsAway(g)
	}
	full := err == nil && g.client() && !e.hasRoom(g)
	switch {
	case errors.Join(deadlineErr, err, tcp.SetReadDeadline(time.Time{})) != nil, e.turnsAway(g):
		e.dismiss(tcp)
		return
	case full && l == clientLane && e.refused.add(tcp, e.spare(maxRefused)):
		e.strangers.remove(tcp)
		l = refusedLane
	case !full && security != nil:
		e.certified.expect(own, admit)
	case full || !admit():
		e.dismiss(tcp)
		return
	}
	conn := net.Conn(own)
	if !g.client() {
		conn = e.opts.WrapLink(conn, g.peer)
	}
	select {
	case e.accepted[l] <- conn:
	case <-e.closed:
		conn.Close()
	}
}

func (e *Endpoint) dismiss(tcp *net.TCPConn) {
	e.strangers.remove(tcp)
	tcp.Close()
}

// greeting is what the first bytes of a connection say.
type greeting struct {
	lane    lane
	insists bool
	// peer is the advertised address of a node that calls.
	peer string
}

func (g greeting) client() bool { return g.lane == clientLane || g.lane == sessionLane }

func readGreeting(conn *net.TCPConn) (greeting, error) {
	var head [3]byte
	switch first, err := peek(conn); {
	case err != nil:
		return greeting{}, err
	case first == framed.ClientGreeting:
		_, err = io.ReadFull(conn, head[:1])
		return greeting{lane: sessionLane}, err
	case first == rpc.InsistGreeting:
		_, err = io.ReadFull(conn, head[:1])
		return greeting{lane: clientLane, insists: true}, err
	case first != peerMagic:
		return greeting{lane: clientLane}, nil
	}
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return greeting{}, err
	}
	l := lane(head[1])
	if l != callLane && l != frameLane && l != heartbeatLane {
		return greeting{}, fmt.Errorf("unknown lane %d", l)
	}
	addr := make([]byte, head[2])
	_, err := io.ReadFull(conn, addr)
	return greeting{lane: l, peer: string(addr)}, err
}

// peek leaves the byte unread, so that gRPC gets the bare connection, whose
// socket options it sets.
func peek(conn *net.TCPConn) (byte, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var first [1]byte
	var readErr error
	err = raw.Read(func(fd uintptr) bool {
		_, _, readErr = syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	return first[0], errors.Join(err, readErr)
}
