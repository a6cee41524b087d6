//go:build faults

package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// bystand writes to key, one put after another, until during returns. It returns the longest wait.
func bystand(ctx context.Context, t *testing.T, kv *client.Client, key string, during func()) (worst time.Duration) {
	done, finish := context.WithCancel(ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer finish()
	writing.Go(func() {
		for done.Err() == nil {
			began := time.Now()
			if err := kv.Put(ctx, key, []byte("small")); err != nil {
				t.Errorf("a bystander's put: %v", err)
			}
			worst = max(worst, time.Since(began))
		}
	})
	during()
	finish()
	writing.Wait()
	return worst
}

func TestALargeEntryOnASlowLinkMovesNoLease(t *testing.T) {
	c := newClusterOf(t, 5, 60)
	kv, etcd := c.connect(t), etcdserverpb.NewKVClient(dialNode(t, c.Nodes[0]))
	value := make([]byte, batch.MaxValueBytes)
	// A put that keeps its value logs it again, so these make an entry of 7 MiB.
	var keepAll etcdserverpb.TxnRequest
	for i := range 7 {
		key := fmt.Sprintf("east/{large}%d", i)
		check(t, kv.Put(c.ctx, key, value))
		keep := &etcdserverpb.PutRequest{Key: []byte(key), IgnoreValue: true}
		keepAll.Success = append(keepAll.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: keep}})
	}
	c.hold(t, 11*time.Second) // A new cluster evens its leases out for up to 10 s.
	before := c.leaseChanges(t)
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	for _, large := range []struct {
		name  string
		rate  int64
		least time.Duration
		write func() error
	}{
		{"a put of 1 MiB", 1e6, time.Second, func() error { return kv.Put(ctx, "east/{large}", value) }},
		{"an entry that outlasts a lease", 600e3, 12 * time.Second, func() error { _, err := etcd.Txn(ctx, &keepAll); return err }},
	} {
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowLink, Nodes: c.IDs(), Rate: large.rate}))
		began := time.Now()
		worst := bystand(c.ctx, t, kv, "east/{00000001}", func() { check(t, large.write()) })
		took := time.Since(began)
		t.Logf("%s took %v, and another range's writes at most %v", large.name, round(took), round(worst))
		if worst > time.Second || took < large.least || took > 2*large.least+time.Second {
			t.Errorf("the link needs %v for it, and other ranges should wait under 1 s", large.least)
		}
	}
	c.hold(t, 3*time.Second)
	if after := c.leaseChanges(t); after != before {
		t.Errorf("the counts of lease changes went from %+v to %+v", before, after)
	}
}

func TestHalfOpenConnectionsAreReplaced(t *testing.T) {
	c := newClusterOf(t, 5, 60)
	kv := c.connect(t)
	forwarder := etcdserverpb.NewKVClient(dialNode(t, c.Nodes[0]))
	forwardAll := func(ctx context.Context) error {
		for _, key := range c.spreadKeys(15) {
			if _, err := forwarder.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(key)}); err != nil {
				return err
			}
		}
		return nil
	}
	check(t, forwardAll(c.ctx))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.HalfOpen, Nodes: c.IDs()[:3]}))
	began := time.Now()
	// Every majority needs one of those connections, so no write can commit before a redial.
	check(t, kv.Put(c.ctx, "east/{00000001}", nil))
	t.Logf("a write committed after %v", round(time.Since(began)))
	for _, n := range c.Nodes[:3] {
		c.awaitLogged(t, n.ID, time.Second, "replaced a silent connection")
	}
	if took := time.Since(began); took > 4*time.Second {
		t.Errorf("it took %v: 2 s for the redial, and as long for an election, should be enough", took)
	}
	check(t, c.stillLeased())
	c.within(t, 5*time.Second, forwardAll)
}

// balanced returns a client that shares its calls among all the nodes that it can connect to, and
// repeats none. That is how etcd's own client sends writes.
func (c cluster) balanced(t *testing.T) etcdserverpb.KVClient {
	var state resolver.State
	for _, addr := range c.Addrs() {
		state.Endpoints = append(state.Endpoints, resolver.Endpoint{Addresses: []resolver.Address{{Addr: addr}}})
	}
	nodes := manual.NewBuilderWithScheme("lab")
	nodes.InitialState(state)
	conn := must(grpc.NewClient("lab:///", grpc.WithResolvers(nodes), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "round_robin"}`)))(t)
	t.Cleanup(func() { check(t, conn.Close()) })
	return etcdserverpb.NewKVClient(conn)
}

func TestANodeThatCannotServeTurnsClientsAway(t *testing.T) {
	c := newClusterOf(t, 5, 60)
	kv := c.balanced(t)
	putToAll := func(t *testing.T, kv etcdserverpb.KVClient) {
		ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
		defer cancel()
		for range 4 * len(c.Nodes) {
			must(kv.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("central/{00000020}")}))(t)
		}
	}
	expectAvoided := func(t *testing.T, victims []lab.NodeID, why string) {
		putToAll(t, kv)
		putToAll(t, c.balanced(t))
		for _, id := range victims {
			n := must(c.Node(id))(t)
			resp, err := http.Get("http://" + n.HTTP + "/readyz")
			check(t, err)
			check(t, resp.Body.Close())
			if resp.StatusCode == http.StatusOK {
				t.Errorf("node %d says that it is ready", id)
			}
			// An operator still gets in, and learns why.
			if out, _ := c.runCLI("status", "--addr", n.Addr); !strings.Contains(out, why) {
				t.Errorf("status at node %d does not say %q:\n%s", id, why, out)
			}
		}
	}
	putToAll(t, kv)
	east := must(c.InRegion("east"))(t)

	t.Run("in a region that is cut off", func(t *testing.T) {
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Isolate, Nodes: east}))
		c.hold(t, 2*time.Second)
		expectAvoided(t, east, "3 nodes did not answer")
	})
	check(t, c.Heal(c.ctx))
	c.settle(t)
	for _, id := range east {
		c.within(t, 5*time.Second, func(ctx context.Context) error {
			_, err := etcdserverpb.NewKVClient(dialNode(t, must(c.Node(id))(t))).Put(ctx, &etcdserverpb.PutRequest{Key: []byte("back")})
			return err
		})
	}
	t.Run("starting on a stalled disk", func(t *testing.T) {
		c.killNodes(t, east[0])
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.StallDisk, Nodes: east[:1]}))
		c.startNodes(t, east[0])
		expectAvoided(t, east[:1], "opening the data directory")
	})
	check(t, c.Heal(c.ctx))
}

// The npm client etcd3 repeats a write whose connection breaks, and no node can tell that from a new one.
func TestAStuckEtcdWriteIsAnsweredBeforeItsConnectionCloses(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	victim := c.Nodes[0]
	kv, put := etcdserverpb.NewKVClient(dialNode(t, victim)), &etcdserverpb.PutRequest{Key: []byte("k")}
	must(kv.Put(c.ctx, put))(t)

	// The writer goes on until a write fails, so it has one in flight when the node gives up.
	failure := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = kv.Put(c.ctx, put)
		}
		failure <- err
	}()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Isolate, Nodes: []lab.NodeID{victim.ID}}))
	if err := <-failure; !strings.Contains(err.Error(), "desc = leasekeeper: ") {
		t.Errorf("the write had no answer from the node: %v", err)
	}
	check(t, c.Heal(c.ctx))
}

func TestAThrottleLeavesANodeItsShareUntilTheHeal(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	stoppedShare := func() float64 {
		const looks = 300
		stopped := 0
		for range looks {
			if _, state, _ := c.Nodes[0].Process(); state == lab.Paused {
				stopped++
			}
			c.hold(t, 7*time.Millisecond)
		}
		return float64(stopped) / looks
	}
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Throttle, Nodes: c.IDs()[:1], By: 50 * time.Millisecond, Every: 200 * time.Millisecond}))
	if share := stoppedShare(); share < 0.5 || share > 0.9 {
		t.Errorf("it was stopped for %.2f of the time, not 0.75", share)
	}
	check(t, c.Heal(c.ctx))
	c.hold(t, time.Second)
	if share := stoppedShare(); share > 0 {
		t.Errorf("after the heal it was stopped for %.2f of the time", share)
	}
}
