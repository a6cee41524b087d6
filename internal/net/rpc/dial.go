package rpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"

	"tallybrook.example/leasekeeper/internal/net/dial"
)

// InsistGreeting, as the first byte of a connection, asks a node to take it even while it turns
// clients away. Operators need such a node most of all, and our own programs can read its errors.
const InsistGreeting = 2

// Connector opens the socket of a connection.
type Connector func(ctx context.Context, addr string) (net.Conn, error)

// Dial returns a connection to addr, a host and port. It connects on first use,
// insists if it is turned away, and names the release in each call.
func Dial(addr string, security Security, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	return newClient(target{addr: addr, forClient: true}, security, connectClient, append(slices.Clip(extra), grpc.WithPerRPCCredentials(ownRelease{})))
}

// DialPeer is Dial for a connection between nodes, which connect opens.
func DialPeer(addr string, security Security, connect Connector, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	return newClient(target{addr: addr}, security, connect, extra)
}

// target is the host that a connection is for.
type target struct {
	addr      string
	forClient bool
}

// ways lists the ways to reach it. gRPC tries them in order, and starts the next if one has not
// answered in 250 ms. Each names the host, so that every attempt resolves it: gRPC's own resolver
// would take up to 30 s to see a new address.
func (t target) ways() (list []resolver.Address) {
	if !t.forClient {
		return []resolver.Address{{Addr: t.addr}}
	}
	for choice := range dial.Choices(t.addr) {
		shared := &insister{choice: choice}
		for _, insist := range []bool{false, true} {
			list = append(list, resolver.Address{Addr: t.addr, Attributes: attributes.New(wayKey{}, way{shared, insist})})
		}
	}
	return list
}

func (target) Scheme() string { return "leasekeeper" }

// Build holds calls back until the name has been looked up, which can take longer than an
// attempt to connect may.
func (t target) Build(_ resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		dial.Prepare(ctx, t.addr)
		_ = conn.UpdateState(resolver.State{Addresses: t.ways()}) // It fails only on an empty list.
	}()
	return lookup(cancel), nil
}

type lookup context.CancelFunc

func (lookup) ResolveNow(resolver.ResolveNowOptions) {}
func (l lookup) Close()                              { l() }

type wayKey struct{}

// way is how a client makes one attempt to connect.
type way struct {
	*insister
	insist bool
}

func connectClient(ctx context.Context, addr string) (net.Conn, error) {
	w := credentials.ClientHandshakeInfoFromContext(ctx).Attributes.Value(wayKey{}).(way)
	return w.connect(dial.WithChoice(ctx, w.choice), addr, w.insist)
}

// insister greets only after a plain connection has been closed. So it also works through a
// proxy that understands nothing but HTTP/2, and a slow node gets no second connection.
type insister struct {
	// choice says which of the name's addresses it is for.
	choice int

	mu sync.Mutex
	// plain and err are the outcome of the last plain dial, and are both nil during one.
	plain net.Conn
	err   error
}

func (i *insister) note(plain net.Conn, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.plain, i.err = plain, err
}

func (i *insister) connect(ctx context.Context, addr string, insist bool) (net.Conn, error) {
	if !insist {
		i.note(nil, nil)
		conn, err := dial.TCP(ctx, addr)
		i.note(conn, err)
		return conn, err
	}
	i.mu.Lock()
	plain, err := i.plain, i.err
	i.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if tcp, ok := plain.(*net.TCPConn); !ok || !IsClosed(tcp) {
		return nil, errors.New("the node has yet to answer")
	}
	conn, err := dial.TCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte{InsistGreeting}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// IsClosed reports whether this process has closed conn.
func IsClosed(conn syscall.Conn) bool {
	raw, err := conn.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
