package cli

import (
	"context"
	"net"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// idle is a node that does not serve. With no cluster, it waits to join one.
type idle struct {
	health.UnimplementedHealthServer
	cluster string
	delay   time.Duration
	// opens is when it stops closing the connections that it accepts.
	opens time.Time
}

type turningAway struct {
	net.Listener
	until time.Time
}

func (l turningAway) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && time.Now().Before(l.until) {
		err = conn.Close()
	}
	return conn, err
}

func (n idle) Check(ctx context.Context, _ *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	time.Sleep(n.delay)
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_NOT_SERVING}, rpc.NameCluster(ctx, n.cluster)
}

func (n idle) serve(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := rpc.NewServer(nil)
	health.RegisterHealthServer(s, n)
	go func() { _ = s.Serve(turningAway{listener, n.opens}) }()
	t.Cleanup(s.Stop)
	return listener.Addr().String()
}

func TestInAnOutageAMemberIsChosenOverANodeThatWaitsToJoin(t *testing.T) {
	pool := rpc.NewPool(nil)
	defer pool.Close()
	const late = 50 * time.Millisecond
	for _, nodes := range [][2]idle{{{}, {cluster: "a", delay: late}}, {{delay: late}, {cluster: "a"}}} {
		if best, _ := hearOut(t.Context(), pool, []string{nodes[0].serve(t), nodes[1].serve(t)}, ""); best.cluster != "a" {
			t.Errorf("of %+v the choice was %+v", nodes, best)
		}
	}
}

func TestACommandThatHasReachedANodeOutlastsProbesThatAreTurnedAway(t *testing.T) {
	node := idle{cluster: "a", opens: time.Now().Add(300 * time.Millisecond)}
	c := &cluster{timeout: time.Minute}
	c.addrs.list = []string{node.serve(t), node.serve(t)}
	if err := c.checkAllIn(t.Context(), "a"); err != nil {
		t.Error(err)
	}
}
