package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// handedOn is an address that is in one cluster for each health check, and then stays in the last.
type handedOn struct {
	health.UnimplementedHealthServer
	clusters chan string
	last     string
	// members are the addresses of its cluster's nodes.
	members []string
}

func (h handedOn) Check(ctx context.Context, _ *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	cluster := h.last
	select {
	case cluster = <-h.clusters:
	default:
	}
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, errors.Join(rpc.NameCluster(ctx, cluster), rpc.NameAddresses(ctx, func() []string { return h.members }))
}

func serveIn(t *testing.T, first, last string, peers ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, probe := rpc.NewServer(nil), handedOn{clusters: make(chan string, 1), last: last, members: append(peers, listener.Addr().String())}
	probe.clusters <- first
	health.RegisterHealthServer(s, probe)
	api.RegisterAdminServer(s, &ailing{})
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Stop)
	return listener.Addr().String()
}

func TestACommandKeepsToOneCluster(t *testing.T) {
	ours, alsoOurs, theirs := serveIn(t, "a", "a"), serveIn(t, "a", "a"), serveIn(t, "b", "b")
	drain := "node drain 1 --wait=false --addr "
	runSteps(t,
		step{args: drain + ours + "," + alsoOurs, out: "node 1 is draining\n"},
		step{args: drain + ours + "," + theirs, code: exitFailed, err: "correct --addr"},
		step{args: drain + serveIn(t, "a", "b"), code: exitFailed, err: "is now in cluster b"},
	)
}

func TestACommandActsOnlyOnAClusterThatHasMostOfItsAddresses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	silent, starting := listener.Addr().String(), serveIn(t, "", "")
	const deadAddr = "127.0.0.1:1"
	drain := func(addrs ...string) string { return "node drain 1 --wait=false --addr " + strings.Join(addrs, ",") }
	pool := rpc.NewPool(nil)
	defer pool.Close()
	for name, other := range map[string]string{"silent": silent, "starting": starting, "dead": deadAddr} {
		if best := bestNode(t.Context(), pool, []string{other, serveIn(t, "b", "b")}, ""); !errors.Is(best.err, errNoMajority) {
			t.Errorf("beside a %s address that may be in another cluster, the choice was %+v", name, best)
		}
	}
	var large []string // These come before the other addresses, and fill several pages.
	for i := range 1000 {
		large = append(large, fmt.Sprintf("10.0.%d.%d:7001", i/250, i%250))
	}
	const drained = "node 1 is draining\n"
	runSteps(t,
		step{args: drain(serveIn(t, "", "b"), serveIn(t, "b", "b")), out: drained},
		step{args: drain(deadAddr, starting, serveIn(t, "b", "b", deadAddr, starting)), out: drained},
		step{args: drain(deadAddr, serveIn(t, "b", "b", strings.Replace(deadAddr, "127.0.0.1", "localhost", 1))), out: drained},
		step{args: drain(deadAddr, serveIn(t, "b", "b", append(large, deadAddr)...)), out: drained},
		step{args: drain(":1", serveIn(t, "b", "b", deadAddr)), out: drained},
		step{args: drain(deadAddr, serveIn(t, "b", "b"), serveIn(t, "b", "b")), out: drained},
	)
}
