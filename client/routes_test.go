package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

// manyRanges has them all on nodes 2 and 1, and so none on the node that clients dial.
func manyRanges(t *testing.T, n int) (c *cluster, key func(int) string) {
	t.Parallel()
	c = newCluster()
	t.Cleanup(c.close)
	c.moveReplicas("", 2, 1)
	key = func(i int) string { return fmt.Sprintf("%05d", i) }
	for i := n - 1; i > 0; i-- {
		c.split(key(i), 2)
	}
	c.publish()
	return c, key
}

// wentDirect reads key, and reports whether the node that clients dial was left out of it.
func wentDirect(t *testing.T, c *cluster, kv *client.Client, key string) bool {
	t.Helper()
	c.nodes[3].requests()
	_, err := kv.Get(t.Context(), key)
	wantError(t, err, client.ErrNotFound)
	return len(c.nodes[3].requests()) == 0
}

func TestARequestWithNoRouteGoesThroughANodeAndLearnsTheWay(t *testing.T) {
	c, key := manyRanges(t, 1000)
	other := c.dialWith(client.Options{Lazy: true})
	defer other.Close()
	wantError(t, other.Preload(t.Context(), client.Span{}), nil) // which fills the node's cache
	c.change(func() { c.directory = nil })

	kv := c.dialWith(client.Options{Lazy: true, Region: "west"})
	defer kv.Close()
	want(t, "the first went direct", wentDirect(t, c, kv, key(900)), false)
	want(t, "the second went direct", wentDirect(t, c, kv, key(900)), true)
}

// A node with no replica would send the request where the client has just been, and then ask the directory.
func TestAfterAMoveTheOtherReplicasAreAskedTheWay(t *testing.T) {
	c, key := manyRanges(t, 1)
	kv := c.dialWith(client.Options{Lazy: true, Region: "west"})
	defer kv.Close()
	wantError(t, kv.Preload(t.Context(), client.Span{}), nil)
	c.moveReplicas("", 4, 1)
	want(t, "the first went direct", wentDirect(t, c, kv, key(0)), true)
	c.nodes[2].requests()
	want(t, "the second went direct", wentDirect(t, c, kv, key(0)), true)
	want(t, "requests to the old holder", len(c.nodes[2].requests()), 0)
}

// The directory answers only once every request has missed, so no router can learn a page early.
func TestMissesShareTheirPages(t *testing.T) {
	c, key := manyRanges(t, 1000)
	kv := c.dialWith(client.Options{Lazy: true})
	defer kv.Close()
	var pages atomic.Int32
	released := make(chan struct{})
	c.change(func() {
		c.beforeLocate = func(req *api.LocateRequest) {
			if req.Limit == router.PageSize {
				pages.Add(1)
			}
			<-released
		}
	})
	var wg sync.WaitGroup
	for i := 512; i < 1000; i++ {
		wg.Add(1)
		kv.Start(t.Context(), client.Batch{Then: []client.Op{client.Get(key(i))}}, func(_ client.Result, err error) {
			defer wg.Done()
			if err != nil {
				t.Error(err)
			}
		})
	}
	for pages.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(200 * time.Millisecond)
	if asked := int(pages.Load()); asked > len(c.nodes) {
		t.Errorf("488 misses at %d nodes asked for %d pages", len(c.nodes), asked)
	}
	close(released)
	wg.Wait()
}

func TestPreloadOutlastsTheDirectory(t *testing.T) {
	c, key := manyRanges(t, 1100)
	kv := c.dialWith(client.Options{Lazy: true})
	defer kv.Close()
	wantError(t, kv.Preload(context.Background(), client.Span{}), nil)
	c.change(func() { c.directory = nil })
	want(t, "went direct", wentDirect(t, c, kv, key(1099)), true)
}

// Its second lookup is then exactly the one with which the client of 0.1 dials.
func TestPreloadOverGRPCSucceedsIfTheNodesCachesFillBetweenItsLookups(t *testing.T) {
	c, key := manyRanges(t, 1100)
	asIfCold := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, conn, opts...)
		if lookup, is := req.(*api.LocateRequest); is && lookup.Cached && len(lookup.Key) == 0 {
			reply.(*api.LocateResponse).Routes = nil
		}
		return err
	}
	kv := c.dialWith(client.Options{Lazy: true, DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(asIfCold)}})
	defer kv.Close()
	wantError(t, kv.Preload(t.Context(), client.Span{}), nil)
	c.change(func() { c.directory = nil })
	want(t, "went direct", wentDirect(t, c, kv, key(0)), true)
}

func TestPreloadStopsAtTheEndOfItsSpan(t *testing.T) {
	c, key := manyRanges(t, 2000)
	kv := c.dialWith(client.Options{Lazy: true})
	defer kv.Close()
	// A page that is slow to come is asked of other nodes too, and counts once.
	pages := make(map[string]bool)
	c.change(func() {
		c.beforeLocate = func(req *api.LocateRequest) { c.change(func() { pages[string(req.Key)] = true }) }
	})
	wantError(t, kv.Preload(t.Context(), client.Span{Start: key(600), End: key(1200)}), nil)
	c.change(func() { want(t, "pages", len(pages), 2) })
}

func TestDialLoadsRoutesInTheBackground(t *testing.T) {
	c, key := manyRanges(t, 1100)
	kv := c.dial()
	defer kv.Close()
	// Each try is of another key, so none can have learned the way from an earlier one.
	for i := 1099; !wentDirect(t, c, kv, key(i)); i-- {
		if i == 1024 {
			t.Fatal("the last page was never loaded")
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestOnlyABusyClientLoadsTheRoutesOfALargeCluster(t *testing.T) {
	const ranges = 11_000 // more than a page of such short keys
	c, key := manyRanges(t, ranges)
	other := c.dialWith(client.Options{Lazy: true})
	defer other.Close()
	wantError(t, other.Preload(t.Context(), client.Span{}), nil)
	kv := c.dialWith(client.Options{Region: "west"})
	defer kv.Close()
	time.Sleep(500 * time.Millisecond) // for a page that must not come
	for i := range 20 {
		want(t, "a quiet client's request went direct", wentDirect(t, c, kv, key(ranges-1-i)), false)
	}
	for i := 20; !wentDirect(t, c, kv, key(ranges-1-i)); i++ {
		if i > 100 {
			time.Sleep(20 * time.Millisecond)
		}
		if i == 600 {
			t.Fatal("a busy client has not loaded the page that it needs")
		}
	}
}

// wires is a client's connections, which a test can count and silence.
type wires struct {
	mu    sync.Mutex
	addrs []string
	// Connections made before the present era take bytes and deliver none.
	era atomic.Int32
}

type wire struct {
	net.Conn
	of  *wires
	era int32
}

func (w *wires) connect(ctx context.Context, addr string) (net.Conn, error) {
	w.mu.Lock()
	w.addrs = append(w.addrs, addr)
	w.mu.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return wire{conn, w, w.era.Load()}, err
}

func (w *wires) reached(addr string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.addrs, addr)
}

func (w wire) Write(p []byte) (int, error) {
	if w.era != w.of.era.Load() {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func TestASilentConnectionIsRedialled(t *testing.T) {
	for _, protocol := range []string{"frames", "gRPC"} {
		t.Run(protocol, func(t *testing.T) {
			c, _ := start(t)
			c.moveReplicas("", 3)
			c.publish()
			var w wires
			opts := client.Options{Timeout: 10 * time.Second, Connect: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != c.nodes[3].addr {
					return nil, net.ErrClosed
				}
				return w.connect(ctx, addr)
			}}
			if protocol == "gRPC" {
				opts.DialOptions = []grpc.DialOption{grpc.WithUserAgent("test")}
			}
			kv := c.dialWith(opts)
			defer kv.Close()
			incrementVia(t, kv, 3, 1)
			w.era.Add(1)
			incrementVia(t, kv, 3, 2)
		})
	}
}

func TestAQuietClientKeepsToOneNodeOfARegion(t *testing.T) {
	c, _ := start(t)
	var w wires
	kv := must(client.Dial(t.Context(), []string{c.nodes[4].addr}, client.Options{Lazy: true, Connect: w.connect}))
	defer kv.Close()
	incrementVia(t, kv, 1, 1)
	want(t, "connected to the holder after one request", w.reached(c.nodes[1].addr), false)
	for sum := range int64(10) {
		incrementVia(t, kv, 1, sum+2)
	}
	want(t, "connected to the holder after many", w.reached(c.nodes[1].addr), true)
}

// Each node that such a client went through would open a stream to every holder.
func TestABusyClientWaitsForItsRoutesAndSendsNothingThroughOtherNodes(t *testing.T) {
	const ranges, relayedAtMost = 300, 64
	c, key := manyRanges(t, ranges)
	other := c.dialWith(client.Options{Lazy: true})
	defer other.Close()
	wantError(t, other.Preload(t.Context(), client.Span{}), nil)
	kv := c.dialWith(client.Options{Lazy: true, Region: "west"})
	defer kv.Close()
	released := make(chan struct{})
	c.change(func() { c.beforeLocate = func(*api.LocateRequest) { <-released } })
	c.nodes[3].requests()
	var wg sync.WaitGroup
	for i := range ranges {
		wg.Add(1)
		kv.Start(t.Context(), client.Batch{Then: []client.Op{client.Get(key(i))}}, func(_ client.Result, err error) {
			defer wg.Done()
			if err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(200 * time.Millisecond) // for requests that must not come
	relayed := map[string]bool{}
	for _, req := range c.nodes[3].requests() {
		relayed[string(req.Batch.ThenOps[0].GetGet().Key)] = true
	}
	if len(relayed) > relayedAtMost {
		t.Errorf("%d requests went through a node with no replica", len(relayed))
	}
	close(released)
	wg.Wait()
}

// A page starts at the key that was missed, and a reverse scan needs the range before that key.
func TestABusyClientDoesNotWaitForARouteThatNoPageBrings(t *testing.T) {
	const ranges = 11_000
	c, key := manyRanges(t, ranges)
	other := c.dialWith(client.Options{Lazy: true})
	defer other.Close()
	wantError(t, other.Preload(t.Context(), client.Span{}), nil)
	for _, span := range []client.Span{{End: key(ranges - 500)}, {}} {
		kv := c.dialWith(client.Options{Lazy: true, Region: "west"})
		defer kv.Close()
		for i := range 100 {
			wentDirect(t, c, kv, key(i))
		}
		_, err := kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Scan(span, client.ScanOptions{Reverse: true})}})
		wantError(t, err, nil)
	}
}
