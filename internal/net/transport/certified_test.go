package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func newAuthority(t *testing.T) (dir string) {
	dir = t.TempDir()
	_, err := certs.CreateAuthority(dir, time.Now().Add(time.Hour))
	must(t, err)
	return dir
}

// identity is a keyring with its directory.
type identity struct {
	*certs.Keyring
	dir string
}

func issue(t *testing.T, authority string, role certs.Role, life time.Duration) identity {
	ca, err := certs.OpenAuthority(authority)
	must(t, err)
	id := identity{dir: t.TempDir()}
	_, err = ca.Issue(id.dir, certs.Identity{Role: role, Hosts: []string{"127.0.0.1"}}, time.Now().Add(life))
	must(t, err)
	id.Keyring, err = certs.Load(id.dir, role, "")
	must(t, err)
	return id
}

func (id identity) trust(t *testing.T, authorities ...string) {
	var bundle []byte
	for _, dir := range authorities {
		one, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
		must(t, err)
		bundle = slices.Concat(bundle, one)
	}
	must(t, os.WriteFile(filepath.Join(id.dir, "ca.crt"), bundle, 0o600))
	_, err := id.Reload()
	must(t, err)
}

// serveTLS returns an endpoint that has the health service, and echoes clients' frames.
func serveTLS(t *testing.T, id identity, maxClients int) (*Endpoint, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	e, err := NewEndpoint(listener, Options{
		Advertise: listener.Addr().String(), MaxClients: maxClients, Logger: slog.New(slog.DiscardHandler),
		ServeClients: func() *tls.Config { return id.Serving(certs.Client) },
		ServeNodes:   func() *tls.Config { return id.Serving(certs.Node) },
		DialNodes:    id.Dialing, Accepts: id.Accepts,
	})
	must(t, err)
	servers := e.NewServers(func(string, string) {})
	grpc_health_v1.RegisterHealthServer(servers.Clients, health.NewServer())
	servers.Sessions = func(_ context.Context, conn *framed.Conn) {
		for frame, err := conn.Receive(nil, 1); err == nil; frame, err = conn.Receive(nil, 1) {
			_ = conn.Send(frame)
		}
	}
	servers.Start()
	t.Cleanup(func() {
		servers.Stop(0)
		e.Close()
	})
	return e, e.opts.Advertise
}

func greet(t *testing.T, addr string, greeting ...byte) net.Conn {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write(greeting)
	must(t, err)
	return conn
}

func echo(conn *framed.Conn) error {
	if err := conn.Send([]byte{1}); err != nil {
		return err
	}
	_, err := conn.Receive(nil, 1)
	return err
}

// connectBoth returns two connections that have each been answered.
func connectBoth(t *testing.T, addr string, as identity) (*grpc.ClientConn, *framed.Conn) {
	calls, err := rpc.Dial(addr, as.Dialing)
	must(t, err)
	t.Cleanup(func() { calls.Close() })
	_, err = grpc_health_v1.NewHealthClient(calls).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	must(t, err)
	frames, err := framed.Client(t.Context(), greet(t, addr, framed.ClientGreeting), as.Dialing(), addr)
	must(t, err)
	must(t, echo(frames))
	return calls, frames
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func TestHandshakesTakeNoClientsPlaceAndAreBounded(t *testing.T) {
	t.Parallel()
	const maxClients, each = 4, 2 * minSpare
	ca := newAuthority(t)
	_, addr := serveTLS(t, issue(t, ca, certs.Node, time.Hour), maxClients)
	const startsTLS = 0x16
	greetings := [][]byte{{startsTLS}, {rpc.InsistGreeting}, {framed.ClientGreeting}, {peerMagic, byte(frameLane), 0}, {peerMagic, byte(callLane), 0}}
	closed := make(chan struct{}, each*len(greetings))
	for _, greeting := range slices.Repeat(greetings, each) {
		conn := greet(t, addr, greeting...)
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			closed <- struct{}{}
		}()
	}
	began := time.Now()
	await(t, "the surplus is closed", func() bool { return cap(closed)-len(closed) <= minSpare+maxClients })
	if time.Since(began) > rpc.HandshakeTimeout*9/10 {
		t.Error("the surplus was closed only when its handshakes timed out")
	}
	connectBoth(t, addr, issue(t, ca, certs.Client, time.Hour))
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	old, next := newAuthority(t), newAuthority(t)
	node, oldNode, oldClient := issue(t, next, certs.Node, time.Hour), issue(t, old, certs.Node, time.Hour), issue(t, old, certs.Client, time.Hour)
	for _, id := range []identity{node, oldNode, oldClient} {
		id.trust(t, old, next)
	}
	e, addr := serveTLS(t, node, 0)
	oldEndpoint, oldAddr := serveTLS(t, oldNode, 0)
	link := func(from *Endpoint, to string) *grpc.ClientConn {
		conn, err := from.calls.Conn(to)
		must(t, err)
		conn.Connect()
		await(t, "the nodes are connected", func() bool { return conn.GetState() == connectivity.Ready })
		return conn
	}
	dialled, accepted := link(e, oldAddr), link(oldEndpoint, addr)
	goodCalls, goodFrames := connectBoth(t, addr, issue(t, next, certs.Client, time.Hour))
	oldCalls, oldFrames := connectBoth(t, addr, oldClient)
	briefCalls, briefFrames := connectBoth(t, addr, issue(t, next, certs.Client, 8*time.Second))

	node.trust(t, next)
	for name, conn := range map[string]*grpc.ClientConn{"dialled": dialled, "accepted": accepted, "old client's": oldCalls, "expired": briefCalls} {
		await(t, "the "+name+" connection is closed", func() bool { return conn.GetState() != connectivity.Ready })
	}
	await(t, "those in frames are closed", func() bool { return echo(oldFrames) != nil && echo(briefFrames) != nil })
	if err := echo(goodFrames); err != nil || goodCalls.GetState() != connectivity.Ready {
		t.Errorf("a good client's connections got %v, and are %v", err, goodCalls.GetState())
	}
}
