package client_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// The server runs in a child process, so that each side's CPU is its own.
const serveEnv = "LEASEKEEPER_BENCH_SERVER"

func TestMain(m *testing.M) {
	if os.Getenv(serveEnv) != "" {
		serveUntilStdinCloses()
		return
	}
	m.Run()
}

// nullStore answers reads at once, and writes together every 5 ms as a sync would.
type nullStore struct {
	mu     sync.Mutex
	writes []func(*api.Response)
}

var benchValue = make([]byte, 100)

func (*nullStore) Working() bool   { return true }
func (*nullStore) Now() clock.Wall { return clock.System{}.Now().Wall }

func (*nullStore) Admission() *admission.Controller { return admission.New(admission.Config{}) }

func nullResponse() *api.Response {
	return &api.Response{NodeId: 1, Result: &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Value: benchValue}}}}}}
}

func (s *nullStore) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	if req.Id == nil {
		done(nullResponse())
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writes = append(s.writes, done); len(s.writes) == 1 {
		time.AfterFunc(5*time.Millisecond, s.commit)
	}
}

func (s *nullStore) commit() {
	s.mu.Lock()
	writes := s.writes
	s.writes = nil
	s.mu.Unlock()
	for _, done := range writes {
		done(nullResponse())
	}
}

func serveUntilStdinCloses() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s := rpc.NewServer(nil)
	api.RegisterKVServer(s, server.New(server.Config{Store: &nullStore{}, Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
		return &api.LocateResponse{
			Ranges: []*api.LocatedRange{{Holder: 1, Range: &api.Range{Replicas: []*api.Replica{{NodeId: 1}}}}},
			Nodes:  []*api.NodeAddress{{Id: 1, Addr: listener.Addr().String()}},
		}, nil
	}}))
	go func() { _ = s.Serve(listener) }()
	fmt.Println(listener.Addr())
	must(io.Copy(io.Discard, os.Stdin))
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPU reports what each side spends for each of the b.N requests of load.
func measureCPU(b *testing.B, load func(*client.Client)) {
	child := exec.Command(must(os.Executable()))
	child.Env = append(os.Environ(), serveEnv+"=1")
	stdin, stdout := must(child.StdinPipe()), must(child.StdoutPipe())
	must(0, child.Start())
	addr := strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))
	kv := must(client.Dial(b.Context(), []string{addr}, client.Options{}))
	defer kv.Close()
	b.ReportAllocs()
	b.ResetTimer()
	before := ownCPU()
	load(kv)
	b.StopTimer()
	b.ReportMetric(float64((ownCPU()-before).Microseconds())/float64(b.N), "client-µs/op")
	must(0, stdin.Close())
	must(0, child.Wait())
	b.ReportMetric(float64((child.ProcessState.UserTime()+child.ProcessState.SystemTime()).Microseconds())/float64(b.N), "server-µs/op")
}

func BenchmarkClosedLoop(b *testing.B) {
	for _, callers := range []int{1, 8, 256} {
		b.Run(fmt.Sprint(callers, "-callers"), func(b *testing.B) {
			measureCPU(b, func(kv *client.Client) {
				var wg sync.WaitGroup
				for first := range callers {
					wg.Go(func() {
						for i := first; i < b.N; i += callers {
							must(kv.Get(context.Background(), "east/{00000042}/balance"))
						}
					})
				}
				wg.Wait()
			})
		})
	}
}

// pace calls send n times, evenly spaced. It sleeps in the kernel, since Go's
// timers would bunch the calls by the millisecond.
func pace(n, perSecond int, send func(i int, due time.Time)) {
	begin := time.Now()
	for i := range n {
		due := begin.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		if wait := time.Until(due); wait > 0 {
			nap := syscall.NsecToTimespec(int64(wait))
			_ = syscall.Nanosleep(&nap, nil)
		}
		send(i, due)
	}
}

// openLoop returns how long each of n requests took from when it was due.
func openLoop(kv *client.Client, n, perSecond int, batch func(i int) client.Batch) []time.Duration {
	waits := make([]time.Duration, n)
	var wg sync.WaitGroup
	wg.Add(n)
	pace(n, perSecond, func(i int, due time.Time) {
		kv.Start(context.Background(), batch(i), func(_ client.Result, err error) {
			waits[i] = must(time.Since(due), err)
			wg.Done()
		})
	})
	wg.Wait()
	return waits
}

// One request in five is a write. The client's figure includes the pacing.
func BenchmarkOpenLoop(b *testing.B) {
	for _, rate := range []int{4_000, 20_000, 100_000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			measureCPU(b, func(kv *client.Client) {
				waits := openLoop(kv, b.N, rate, func(i int) client.Batch {
					if i%5 == 4 {
						return client.Batch{Then: []client.Op{client.Put("east/{00000042}/entry", benchValue)}}
					}
					return client.Batch{Then: []client.Op{client.Get("east/{00000042}/balance")}}
				})
				slices.Sort(waits)
				b.ReportMetric(float64(waits[b.N*4/10].Microseconds()), "read-median-µs")
			})
		})
	}
}

// BenchmarkFailover reports the worst wait, at 2,000 requests a second, when the
// replicas miss the holder and then have a new one at a real cluster's times.
func BenchmarkFailover(b *testing.B) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		name            string
		fail            func(*node)
		missed, elected time.Duration
	}{
		{"silent", func(n *node) { n.set(true, swallow) }, 750 * ms, 1100 * ms},
		{"killed", func(n *node) { n.kill() }, 750 * ms, 1100 * ms},
		{"stuck-but-working", func(n *node) { n.set(false, swallow) }, 750 * ms, 1100 * ms},
		{"planned-move", func(*node) {}, 0, 250 * ms},
	} {
		b.Run(tc.name, func(b *testing.B) {
			var worst time.Duration
			for trial := 0; b.Loop(); trial++ {
				c := newCluster()
				kv := c.dial()
				time.AfterFunc(200*ms, func() {
					time.AfterFunc(tc.missed, func() { c.setHolder("n", 0) })
					time.AfterFunc(tc.elected, func() { c.setHolder("n", ranges.NodeID(2+trial%4)) })
					tc.fail(c.nodes[1])
				})
				worst = max(worst, slices.Max(openLoop(kv, 3000, 2000, func(int) client.Batch { return increment })))
				must(0, kv.Close())
				c.close()
			}
			b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
		})
	}
}
