package cli

import (
	"net"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestUpgradeStatusSaysThatOnlyAnEarlierReleaseAnswered(t *testing.T) {
	earlier := serveNode(t, func(*grpc.Server, string) {})
	runSteps(t,
		step{args: "upgrade status --addr " + earlier, code: exitFailed, err: "runs an earlier release"},
		step{args: "upgrade status --addr " + earlier + "," + serveNothing(t), code: exitFailed, err: earlier + " runs an earlier release, and no other node answered"},
	)
}

// serveNothing returns an address at which every call fails.
func serveNothing(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := rpc.NewServer(nil)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Stop)
	return listener.Addr().String()
}
