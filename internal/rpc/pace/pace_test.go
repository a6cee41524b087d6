package pace

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"tallybrook.example/leasekeeper/internal/rpc"
)

// slow names a call that is answered only when its caller gives up.
const slow = "slow"

// probe answers SERVING if the caller's connection is busy.
type probe struct {
	health.UnimplementedHealthServer
	waiting chan struct{}
}

func (s probe) Check(ctx context.Context, r *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	if r.Service == slow {
		s.waiting <- struct{}{}
		<-ctx.Done()
	}
	p, _ := peer.FromContext(ctx)
	if a, paced := p.LocalAddr.(addr); paced && a.load.busy.Load() {
		return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, nil
	}
	return new(health.HealthCheckResponse), nil
}

type caller struct {
	testing.TB
	probe
	client health.HealthClient
}

func connect(t testing.TB, security rpc.Security, opts []grpc.ServerOption) caller {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, p := rpc.NewServer(security, opts...), probe{waiting: make(chan struct{})}
	health.RegisterHealthServer(server, p)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	t.Cleanup(server.Stop)
	conn, err := rpc.Dial(listener.Addr().String(), security)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return caller{t, p, health.NewHealthClient(conn)}
}

// leave returns once the server has n more calls that it will not answer.
func (c caller) leave(n int) {
	for range n {
		go c.client.Check(c.Context(), &health.HealthCheckRequest{Service: slow}) //nolint:errcheck // It ends with the test.
		<-c.waiting
	}
}

// call sends size bytes, and reports whether the connection was busy.
func (c caller) call(size int) bool {
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	resp, err := c.client.Check(ctx, &health.HealthCheckRequest{Service: strings.Repeat("x", size)})
	if err != nil {
		c.Error(err)
	}
	return resp.GetStatus() == health.HealthCheckResponse_SERVING
}

// rush calls from several goroutines until the connection is busy.
func (c caller) rush() {
	var callers sync.WaitGroup
	var busy atomic.Bool
	giveUp := time.Now().Add(30 * time.Second)
	for range 8 {
		callers.Go(func() {
			for !busy.Load() && time.Now().Before(giveUp) {
				busy.CompareAndSwap(false, c.call(1))
			}
		})
	}
	if callers.Wait(); !busy.Load() {
		c.Fatal("the connection never became busy")
	}
}

func loopbackTLS() rpc.Security {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	cfg := &tls.Config{Certificates: lender.TLS.Certificates, RootCAs: x509.NewCertPool()}
	cfg.RootCAs.AddCert(lender.Certificate())
	return cfg.Clone
}

func TestABusyConnectionMissesNoRequest(t *testing.T) {
	for name, security := range map[string]rpc.Security{"plain": nil, "TLS": loopbackTLS()} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, security, Options(security.Credentials()))
			c.leave(busyCalls)
			for _, size := range []int{1, mutedBytes - 100, mutedBytes, 2 << 20} {
				for _, silence := range []time.Duration{0, 5 * readRound} {
					c.rush()
					time.Sleep(silence)
					c.call(size)
				}
			}
		})
	}
}

func TestFewCallsMakeNoConnectionBusy(t *testing.T) {
	c := connect(t, nil, Options(rpc.Security(nil).Credentials()))
	c.leave(busyCalls - 2)
	for i := range 500 {
		if c.call(1) {
			t.Fatalf("call %d found the connection busy", i)
		}
	}
}

func TestTheLastAnswerEndsARest(t *testing.T) {
	l := &load{reading: newRest(), writing: newRest()}
	var resting sync.WaitGroup
	_, _ = count(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: addr{load: l}}), nil, nil, func(context.Context, any) (any, error) {
		for _, r := range []rest{l.reading, l.writing} {
			resting.Go(func() { r.take(time.Hour, &l.calls) })
		}
		time.Sleep(time.Millisecond)
		return nil, nil
	})
	resting.Wait()
}

// BenchmarkClosedLoop shows what pacing costs callers that wait for each answer, alone
// and while slow calls keep their connection from ever having none.
func BenchmarkClosedLoop(b *testing.B) {
	for _, left := range []int{0, busyCalls} {
		for _, callers := range []int{1, 8, 64} {
			for _, opts := range [][]grpc.ServerOption{nil, Options(rpc.Security(nil).Credentials())} {
				b.Run(fmt.Sprintf("slow=%d/callers=%d/paced=%t", left, callers, opts != nil), func(b *testing.B) {
					c := connect(b, nil, opts)
					c.leave(left)
					var all sync.WaitGroup
					for range callers {
						all.Go(func() {
							for range b.N/callers + 1 {
								c.call(1)
							}
						})
					}
					all.Wait()
					b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				})
			}
		}
	}
}
