//go:build faults

package faults

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/hooks"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// newcomer dials, and reads the balances of some merchants from the last third, whose home is west.
func (c cluster) newcomer(addrs []string, opts client.Options, reads int) (kv *client.Client, err error) {
	if kv, err = client.Dial(c.ctx, addrs, opts); err != nil {
		return nil, err
	}
	for range reads {
		merchant := ledger.Merchant{Region: "west", Number: uint32(c.Merchants - 1 - rand.N(c.Merchants/3))}
		if _, err := ledger.New(kv).Balance(c.ctx, merchant); err != nil {
			return nil, errors.Join(err, kv.Close())
		}
	}
	return kv, nil
}

// together runs do n times, with at most atOnce under way, and fails the test if any fails.
func together(t *testing.T, n, atOnce int, do func(i int) error) {
	t.Helper()
	var next, failed atomic.Int64
	var wg sync.WaitGroup
	for range atOnce {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(i); err != nil && failed.Add(1) == 1 {
					t.Errorf("client %d: %v", i, err)
				}
			}
		})
	}
	wg.Wait()
	if failed.Load() > 0 {
		t.Fatalf("%d of %d clients failed", failed.Load(), n)
	}
}

//lanes:quiet
func TestNewClientsDoNotWaitForTheDirectory(t *testing.T) {
	c := newClusterOf(t, 5, 12_000)
	c.hold(t, 3*time.Second) // Nodes mirror the directory in the seconds after it has a lease.
	fromWest := client.Options{Connect: hooks.ConnectFrom(c.Cluster, "west")}
	for range 5 {
		began := time.Now()
		kv := must(c.newcomer(c.Addrs(), fromWest, 1))(t)
		took := time.Since(began)
		check(t, kv.Close())
		if t.Logf("first answer after %v", round(took)); took > 300*time.Millisecond {
			t.Error("that is over 300 ms")
		}
	}

	run := must(workload.Start(c.ctx, c.ledger(t), workload.Config{Merchants: c.Merchants, Rate: 2000, Profile: workload.Day, Seed: newSeed(t, "traffic")}))(t)
	together(t, 100, 100, func(int) error {
		kv, err := c.newcomer(c.Addrs()[:1], fromWest, 20)
		if err != nil {
			return err
		}
		return kv.Close()
	})
	run.Stop()
	check(t, run.Wait().Err())
}

// swallowing is a connection through a proxy that, once dead is set, takes bytes and delivers none.
type swallowing struct {
	net.Conn
	dead *atomic.Bool
}

func (s swallowing) Write(p []byte) (int, error) {
	if s.dead.Load() {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestClientsRedialSilentConnections(t *testing.T) {
	c := newClusterOf(t, 5, 30)
	var open atomic.Pointer[atomic.Bool] // what the connections made from now on obey
	open.Store(new(atomic.Bool))
	connect := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return swallowing{conn, open.Load()}, err
	}
	for name, opts := range map[string]client.Options{
		"frames": {Connect: connect},
		"gRPC":   {DialOptions: []grpc.DialOption{grpc.WithContextDialer(connect)}},
	} {
		kv := must(c.newcomer(c.Addrs(), opts, 0))(t)
		run := must(workload.Start(c.ctx, ledger.New(kv), workload.Config{Merchants: c.Merchants, Rate: 500, Profile: workload.Day, Seed: newSeed(t, "traffic")}))(t)
		c.hold(t, 2*time.Second)
		open.Swap(new(atomic.Bool)).Store(true)
		c.hold(t, 4*time.Second)
		run.Stop()
		report := run.Wait()
		check(t, errors.Join(report.Err(), kv.Close()))
		// The redial may take 2 s, and the request is then still to be sent.
		worst := report.WorstBetween(report.Start, time.Now())
		if t.Logf("%s: the worst wait was %v", name, round(worst)); worst > 2500*time.Millisecond {
			t.Error("that is over 2.5 s")
		}
	}
}

//lanes:wide
func TestThousandsOfClientsOutlastARestartAndLeaveRoomForAnOperator(t *testing.T) {
	c := newClusterOf(t, 5, 30)
	west := must(c.Node(must(c.InRegion("west"))(t)[0]))(t)
	others := slices.DeleteFunc(c.Addrs(), func(addr string) bool { return addr == west.Addr })
	clients := make([]*client.Client, *clientCount)
	together(t, len(clients), 64, func(i int) (err error) {
		addr := west.Addr
		if i >= crowd {
			addr = others[i%len(others)]
		}
		clients[i], err = c.newcomer([]string{addr}, client.Options{Lazy: true}, 1)
		if err == nil {
			t.Cleanup(func() { check(t, clients[i].Close()) })
		}
		return err
	})
	must(c.runCLI("status", "--addr", west.Addr))(t)

	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{west.ID}}))
	check(t, c.Heal(c.ctx))
	together(t, len(clients), 1000, func(i int) error {
		_, err := ledger.New(clients[i]).Balance(c.ctx, ledger.Merchant{Region: "west", Number: uint32(c.Merchants - 1)})
		return err
	})
}

// crowd is how many clients dial one node. It takes them if it may open 20,000 files.
const crowd = 4500

var clientCount = flag.Int("clients", crowd, "how many clients the test of thousands starts")
