package transport

import (
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestWordOfATrustedDiskPrecedesAllElse(t *testing.T) {
	a, b := pair(t)
	var heardByA, heardByB atomic.Uint64
	knowing := func(start ranges.ProcessID, heard *atomic.Uint64) Trust {
		return Trust{func() ranges.ProcessID { return start }, func(start ranges.ProcessID) { heard.Store(uint64(start)) }}
	}
	a.revive(t, ranges.HighWater{}, knowing(7, &heardByA))
	b.revive(t, ranges.HighWater{}, knowing(8, &heardByB))
	b.servers.Stop(0)
	b.servers = b.NewServers(b)
	grpc_health_v1.RegisterHealthServer(b.servers.Nodes, health.NewServer())
	b.servers.Start()
	conn, err := a.Conn(2)
	must(t, err)
	expect := func(after string, err error, answer uint64) {
		t.Helper()
		if must(t, err); heardByB.Swap(0) != 7 || heardByA.Swap(0) != answer {
			t.Errorf("the word has not come with %s", after)
		}
	}

	client := grpc_health_v1.NewHealthClient(conn)
	_, err = client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	expect("a call", err, 8)
	stream, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	must(t, err)
	_, err = stream.Recv()
	expect("a stream", err, 8)
	a.Send(2, []byte("frame"))
	b.expect(t, []byte("frame"))
	expect("a frame", nil, 0)
}
