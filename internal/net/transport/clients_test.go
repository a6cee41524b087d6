package transport

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestClientsPastTheLimitAreToldAndLinksAreNot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	addr := listener.Addr().String()
	e, err := NewEndpoint(listener, Options{Advertise: addr, MaxClients: 1, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer e.Close()
	servers := e.NewServers(func(string, string) {})
	grpc_health_v1.RegisterHealthServer(servers.Clients, health.NewServer())
	grpc_health_v1.RegisterHealthServer(servers.Nodes, health.NewServer())
	servers.Start()
	defer servers.Stop(0)
	first, second := rpc.NewPool(nil), rpc.NewPool(nil)
	defer second.Close()
	call := func(pool *rpc.Pool) error {
		conn, err := pool.Conn(addr)
		must(t, err)
		_, err = grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return err
	}

	must(t, call(first))
	if err := call(second); !strings.Contains(rpc.Refusal(err).GetMessage(), "limit of 1 client connections") {
		t.Fatalf("a second client got %v", err)
	}
	link, err := e.Stranger(addr)
	must(t, err)
	if _, err := grpc_health_v1.NewHealthClient(link).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err == nil || !strings.Contains(err.Error(), "not serving yet") {
		t.Errorf("a node got %v, want the answer of the nodes' server", err)
	}
	must(t, first.Close())
	for deadline := time.Now().Add(time.Minute); call(second) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the second client never got the first one's place")
		}
	}
}
