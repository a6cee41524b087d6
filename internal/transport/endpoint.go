// Package transport connects a node to other nodes: frames, snapshots and calls.
//
// One port serves clients and nodes. A peer connection, which is one between
// nodes, opens with a few bytes that say who is calling, and is then plain gRPC.
// Each call on it names its cluster and the node that it is meant for, and is
// refused anywhere else, so an address that has changed hands does no harm.
//
// Frames to one node arrive in order or not at all. Sending never blocks.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/rpc"
)

// lane says which of a node's gRPC servers a connection is for.
type lane byte

const (
	clientLane lane = iota
	callLane
	frameLane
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
	// acceptPause waits out a shortage of file descriptors.
	acceptPause = 50 * time.Millisecond
)

// Options describe a node's port.
type Options struct {
	// Advertise is where other nodes reach the listener.
	Advertise string
	// WrapLink may be nil.
	WrapLink WrapLink
	Logger   *slog.Logger
	// ServeClients, ServeNodes and DialNodes secure those connections. Nil is
	// plain text.
	ServeClients, ServeNodes, DialNodes rpc.Security
	// MaxClients bounds clients' connections. Zero is 4,096.
	MaxClients int
	// Authorize, if set, may refuse each of a client's calls.
	Authorize func(ctx context.Context, method string) error
}

// Endpoint is a node's port. It outlives any one identity of the node.
type Endpoint struct {
	opts     Options
	listener net.Listener
	accepted [lanes]chan net.Conn
	closed   chan struct{}
	calls    *rpc.Pool

	clients, refused connCount
}

// NewEndpoint takes over a TCP listener. Connections wait until Serve.
func NewEndpoint(listener net.Listener, opts Options) (*Endpoint, error) {
	if len(opts.Advertise) > math.MaxUint8 {
		return nil, fmt.Errorf("advertised address %q is longer than %d bytes", opts.Advertise, math.MaxUint8)
	}
	if opts.WrapLink == nil {
		opts.WrapLink = func(conn net.Conn, _ string) net.Conn { return conn }
	}
	opts.MaxClients = cmp.Or(opts.MaxClients, defaultMaxClients)
	e := &Endpoint{opts: opts, listener: listener, closed: make(chan struct{})}
	for i := range e.accepted {
		e.accepted[i] = make(chan net.Conn)
	}
	e.calls = rpc.NewPool(opts.DialNodes, e.dialer(callLane))
	go e.accept()
	return e, nil
}

// Close frees the port, and ends the calls that this node has made.
func (e *Endpoint) Close() error {
	close(e.closed)
	return errors.Join(e.listener.Close(), e.calls.Close())
}

// Stranger returns a connection to whatever node is at addr, for the Formation service.
func (e *Endpoint) Stranger(addr string) (grpc.ClientConnInterface, error) {
	conn, err := e.calls.Conn(addr)
	return introduced{conn, handshake{addr: e.opts.Advertise}}, err
}

func (e *Endpoint) dialer(l lane) grpc.DialOption {
	greeting := append([]byte{peerMagic, byte(l), byte(len(e.opts.Advertise))}, e.opts.Advertise...)
	return grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		wrapped := e.opts.WrapLink(conn, addr)
		defer context.AfterFunc(ctx, func() { wrapped.Close() })()
		if _, err := wrapped.Write(greeting); err != nil {
			return nil, errors.Join(err, wrapped.Close())
		}
		return wrapped, nil
	})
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
			go e.sort(conn.(*net.TCPConn))
		}
	}
}

// sort hands a new connection to the server of its lane.
func (e *Endpoint) sort(tcp *net.TCPConn) {
	deadlineErr := tcp.SetReadDeadline(time.Now().Add(greetTimeout))
	l, peer, err := readGreeting(tcp)
	if errors.Join(deadlineErr, err, tcp.SetReadDeadline(time.Time{})) != nil {
		tcp.Close()
		return
	}
	var conn net.Conn = tcp
	switch {
	case l != clientLane:
		conn = e.opts.WrapLink(conn, peer)
	case e.clients.add(tcp, e.opts.MaxClients):
	case e.refused.add(tcp, maxRefused):
		l = refusedLane
	default:
		tcp.Close()
		return
	}
	select {
	case e.accepted[l] <- conn:
	case <-e.closed:
		conn.Close()
	}
}

func readGreeting(conn *net.TCPConn) (l lane, peer string, err error) {
	if first, err := peek(conn); err != nil || first != peerMagic {
		return clientLane, "", err
	}
	var head [3]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return 0, "", err
	}
	l = lane(head[1])
	if l != callLane && l != frameLane {
		return 0, "", fmt.Errorf("unknown lane %d", l)
	}
	addr := make([]byte, head[2])
	_, err = io.ReadFull(conn, addr)
	return l, string(addr), err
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
