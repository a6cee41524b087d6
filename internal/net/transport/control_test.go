package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestAnOperatorsCallPassesABacklogOfRequests(t *testing.T) {
	a, _ := pair(t)
	var backlog sync.RWMutex
	var first sync.Once
	a.endpoint.opts.WrapLink = func(conn net.Conn, _ string) net.Conn {
		first.Do(func() { conn = gated{conn, &backlog} })
		return conn
	}
	// The peer has no such service, so its refusal shows that the call arrived.
	arrives := func(connect func(ranges.NodeID) (grpc.ClientConnInterface, error), within time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		conn, err := connect(2)
		must(t, err)
		_, err = grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
		return status.Code(err) == codes.Unimplemented
	}
	if !arrives(a.Conn, time.Minute) {
		t.Fatal("no call arrives on a sound link")
	}

	backlog.Lock()
	defer backlog.Unlock()
	if arrives(a.Conn, 100*time.Millisecond) {
		t.Fatal("the connection for requests is not held up")
	}
	if !arrives(a.ControlConn, 10*time.Second) {
		t.Error("an operator's call waits behind the requests")
	}
}
