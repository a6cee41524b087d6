package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// handedOn is an address that is in one cluster for each health check, and then stays in the last.
type handedOn struct {
	health.UnimplementedHealthServer
	clusters chan string
	last     string
}

func (h handedOn) Check(ctx context.Context, _ *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	cluster := h.last
	select {
	case cluster = <-h.clusters:
	default:
	}
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, rpc.NameCluster(ctx, cluster)
}

func serveIn(t *testing.T, first, last string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, probe := rpc.NewServer(nil), handedOn{clusters: make(chan string, 1), last: last}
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

func TestACommandDoesNotActWhileAnAddressHasNamedNoCluster(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = silent.Close() })
	args := []string{"node", "drain", "1", "--wait=false", "--addr", silent.Addr().String() + "," + serveIn(t, "b", "b")}
	var bug error
	if Run(t.Context(), args, strings.NewReader(""), io.Discard, io.Discard) == 0 {
		bug = errors.New("a node of the second address's cluster was drained, though the first may be in another")
	}
	known.Failure(t, "command-reaches-another-cluster", bug)
}
