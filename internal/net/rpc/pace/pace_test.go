package pace

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// slow names a call that is answered only when its caller gives up.
const slow = "slow"

type probe struct {
	health.UnimplementedHealthServer
	// waiting gets the load of each slow call's connection, or nil if it is not paced.
	waiting chan *load
}

func (s probe) Check(ctx context.Context, r *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	if r.Service == slow {
		p, _ := peer.FromContext(ctx)
		a, _ := p.LocalAddr.(addr)
		s.waiting <- a.load
		<-ctx.Done()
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
	server, p := rpc.NewServer(security, opts...), probe{waiting: make(chan *load)}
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
func (c caller) leave(n int) (l *load) {
	for range n {
		go c.client.Check(c.Context(), &health.HealthCheckRequest{Service: slow}) //nolint:errcheck // It ends with the test.
		l = <-c.waiting
	}
	return l
}

func (c caller) call(size int) {
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.client.Check(ctx, &health.HealthCheckRequest{Service: strings.Repeat("x", size)}); err != nil {
		c.Error(err)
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
			l := c.leave(1)
			l.busy.Store(true)
			for _, size := range []int{1, 1, 32 << 10, writeBuffer, 2 << 20, 1} {
				l.started.Store(math.MaxInt32)
				c.call(size)
			}
		})
	}
}

func TestRoundsStopWhenRepliesPileUp(t *testing.T) {
	reply := &health.HealthCheckRequest{Service: strings.Repeat("x", 2*maxUnsent)}
	size := proto.Size(reply)
	for name, test := range map[string]struct {
		before, after int // bytes written
		busy          bool
	}{
		"all is written":                     {0, size + 100, true},
		"the most that may be is left":       {0, size - maxUnsent, true},
		"more is left":                       {0, size - maxUnsent - 1, false},
		"earlier writes make up for nothing": {size, 1, false},
	} {
		l := &load{reading: newRest(), writing: newRest()}
		l.busy.Store(true)
		l.noteWrite(test.before)
		ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: addr{load: l}})
		_, _ = count(ctx, nil, nil, func(context.Context, any) (any, error) { return reply, nil })
		if l.noteWrite(test.after); l.busy.Load() != test.busy {
			t.Errorf("%s: busy is %v", name, !test.busy)
		}
	}
}

func TestOnlyManyCallsMakeAConnectionBusy(t *testing.T) {
	const enough = busyCalls * int64(period/round)
	for name, test := range map[string]struct {
		calls     int64
		within    time.Duration
		was, want bool
	}{
		"enough in a period":              {enough, period, false, true},
		"one too few":                     {enough - 1, period, true, false},
		"a burst, before its period ends": {enough, period - 1, false, false},
		"a burst, and then silence":       {enough, time.Second, true, false},
	} {
		r := reader{load: new(load)}
		r.load.busy.Store(test.was)
		r.load.started.Store(test.calls)
		if r.note(test.within, false); r.load.busy.Load() != test.want {
			t.Errorf("%s: busy is %v", name, !test.want)
		}
	}
}

func TestOnlyAShortReadWaitsForTheNextRound(t *testing.T) {
	const now = 3*round + 1
	for filled, want := range map[bool]time.Duration{true: 0, false: 4 * round} {
		r := reader{load: new(load)}
		if r.note(now, filled); r.due != want {
			t.Errorf("with filled %v the next read is due at %v, want %v", filled, r.due, want)
		}
	}
}

func TestAnswersEndARest(t *testing.T) {
	for name, test := range map[string]struct {
		answers, left int
		want          time.Duration
	}{
		"the last one":        {1, 0, 0},
		"a worthwhile number": {worthwhile, 1, 0},
		"one too few":         {worthwhile - 1, 1, round},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &load{reading: newRest(), writing: newRest()}
			ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: addr{load: l}})
			answer := make(chan struct{})
			defer close(answer)
			for range test.answers + test.left {
				go count(ctx, nil, nil, func(context.Context, any) (any, error) { return <-answer, nil }) //nolint:errcheck // It cannot fail.
			}
			synctest.Wait()
			began := time.Now()
			var resting sync.WaitGroup
			for _, r := range []*rest{l.reading, l.writing} {
				resting.Go(func() { r.take(round, &l.calls) })
			}
			synctest.Wait()
			for range test.answers {
				answer <- struct{}{}
			}
			if resting.Wait(); time.Since(began) != test.want {
				t.Errorf("%s: rested for %v, want %v", name, time.Since(began), test.want)
			}
		})
	}
}

// BenchmarkClosedLoop shows what pacing costs callers that wait for each answer, alone
// and while slow calls keep their connection from ever having none.
func BenchmarkClosedLoop(b *testing.B) {
	for _, left := range []int{0, 4} {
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
