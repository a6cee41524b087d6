package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
)

// clusterAhead is how far the fake cluster's time is from this machine's.
const clusterAhead = 3 * time.Hour

// cluster is five real servers and routers on loopback. In place of stores they
// share one engine, and the test says who holds each lease.
type cluster struct {
	id     string
	nodes  map[ranges.NodeID]*node
	conns  *rpc.Pool
	engine *state.Engine
	ports  []net.Listener

	mu        sync.Mutex
	state     replica.State
	ranges    []*fakeRange
	directory []*api.LocatedRange // nil while it is down
	// beforeLocate, if set, may hold up a lookup.
	beforeLocate func(*api.LocateRequest)
	parked       []func()
}

type fakeRange struct {
	desc   *ranges.Descriptor
	holder ranges.NodeID // zero parks its requests
}

// intercept stands between a node and its requests. serve is the usual course.
type intercept func(req *api.Request, done func(*api.Response), serve func(done func(*api.Response)))

type node struct {
	id      ranges.NodeID
	cluster *cluster
	addr    string
	port    net.Listener // a second handle, which outlives the server
	server  *grpc.Server
	router  *router.Router
	slow    atomic.Bool

	// Guarded by the cluster's lock.
	stalled   bool
	intercept intercept
	seen      []*api.Request
}

var regions = map[ranges.NodeID]string{1: "east", 2: "central", 3: "west", 4: "east", 5: "central"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newCluster has one range, on every node and held by node 1.
func newCluster() *cluster {
	c := &cluster{id: rand.Text(), nodes: map[ranges.NodeID]*node{}, conns: rpc.NewPool(nil)}
	c.engine = must(state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20}))
	c.state = replica.Initial(nil, 0)
	c.ranges = []*fakeRange{{desc: &ranges.Descriptor{ID: 1, Generation: 1}}}
	c.moveReplicas("", 1, 2, 3, 4, 5)
	for id := range regions {
		n := &node{id: id, cluster: c}
		n.router = router.New(router.Config{Locate: c.locate, Open: c.open, Region: regions[id], Node: id, Store: n})
		c.nodes[id] = n
		n.listen()
	}
	c.publish()
	return c
}

// listen starts the node's server on a new port.
func (n *node) listen() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	file := must(listener.(*net.TCPListener).File())
	defer file.Close()
	n.port = must(net.FileListener(file))
	n.cluster.ports = append(n.cluster.ports, n.port)
	n.server = rpc.NewServer(nil, grpc.WaitForHandlers(true))
	kv := server.New(server.Config{Cluster: n.cluster.id, Store: n, Router: n.router, Locate: n.locate, Slow: n.slow.Load})
	api.RegisterKVServer(n.server, kv)
	api.RegisterFeedServer(n.server, oneChange{})
	n.cluster.change(func() { n.addr = listener.Addr().String() })
	go func(s *grpc.Server) { _ = s.Serve(newSharedPort(listener, kv)) }(n.server)
}

// kill keeps the node's port, and hangs up on whoever calls. A freed port would
// soon be another test's, and retries would land in that test's cluster.
func (n *node) kill() {
	n.server.Stop()
	go func(port net.Listener) {
		for {
			conn, err := port.Accept()
			if err != nil {
				return
			}
			_ = conn.Close()
		}
	}(n.port)
}

func (c *cluster) close() {
	_ = c.conns.Close()
	for _, n := range c.nodes {
		n.router.Close()
		n.server.Stop()
	}
	for _, port := range c.ports {
		_ = port.Close()
	}
	c.change(func() {
		c.ranges = nil // stragglers must not reach the engine
		_ = c.engine.Close()
	})
}

func (c *cluster) dial() *client.Client { return c.dialWith(client.Options{}) }

func (c *cluster) dialWith(opts client.Options) *client.Client {
	return must(client.Dial(context.Background(), []string{c.nodes[3].addr}, opts))
}

func (c *cluster) open(ctx context.Context, id ranges.NodeID, _ string) (router.Stream, error) {
	c.mu.Lock()
	conn, err := c.conns.Conn(c.nodes[id].addr)
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return api.NewKVClient(conn).Stream(ctx)
}

// change runs f under the lock, and then lets parked requests look again.
func (c *cluster) change(f func()) {
	c.mu.Lock()
	f()
	parked := c.parked
	c.parked = nil
	c.mu.Unlock()
	for _, retry := range parked {
		retry()
	}
}

func (c *cluster) find(shape batch.Shape) *fakeRange {
	// A test may have thousands of ranges, and every request of every node comes here under one lock.
	i := sort.Search(len(c.ranges), func(i int) bool {
		span := c.ranges[i].desc.Span
		return shape.In(span) || (!shape.Before || len(shape.Key) > 0) && bytes.Compare(span.Start, shape.Key) >= 0
	})
	if i < len(c.ranges) {
		return c.ranges[i]
	}
	return nil
}

func (c *cluster) at(key string) *fakeRange { return c.find(batch.Shape{Key: []byte(key)}) }

func (c *cluster) setHolder(key string, holder ranges.NodeID) {
	c.change(func() { c.at(key).holder = holder })
}

// moveReplicas gives the lease to the first node.
func (c *cluster) moveReplicas(key string, nodes ...ranges.NodeID) {
	c.change(func() {
		r := c.at(key)
		desc := *r.desc
		desc.Generation, desc.Replicas = desc.Generation+1, nil
		for _, id := range nodes {
			desc.Replicas = append(desc.Replicas, ranges.Replica{Node: id, Region: regions[id]})
		}
		r.desc, r.holder = &desc, nodes[0]
	})
}

// split does not tell the directory.
func (c *cluster) split(key string, rightHolder ranges.NodeID) {
	c.change(func() {
		r := c.at(key)
		left, right, err := r.desc.Split([]byte(key), ranges.ID(len(c.ranges)+1))
		r.desc = must(left, err)
		c.ranges = slices.Insert(c.ranges, slices.Index(c.ranges, r)+1, &fakeRange{right, rightHolder})
	})
}

func (c *cluster) publish() {
	c.change(func() {
		c.directory = nil
		for _, r := range c.ranges {
			c.directory = append(c.directory, &api.LocatedRange{Range: r.desc.Proto(), Holder: uint32(r.holder)})
		}
	})
}

func (c *cluster) locate(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	var before func(*api.LocateRequest)
	if c.change(func() { before = c.beforeLocate }); before != nil {
		before(req)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := slices.IndexFunc(c.directory, func(r *api.LocatedRange) bool {
		return batch.Shape{Key: req.Key, Before: req.Before}.In(ranges.FromProto(r.Range).Span)
	})
	if first < 0 {
		return nil, errors.New("the directory is down")
	}
	page := &api.LocateResponse{Ranges: c.directory[first:min(first+int(req.Limit), len(c.directory))]}
	for id, n := range c.nodes {
		page.Nodes = append(page.Nodes, &api.NodeAddress{Id: uint32(id), Addr: n.addr, Region: regions[id]})
	}
	return page, nil
}

// locate answers clients. A cached page is from the node's router, which learns it just then.
func (n *node) locate(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	page, err := n.cluster.locate(ctx, req)
	if !req.Cached {
		return page, err
	}
	if err == nil {
		must(n.router.Learn(api.Space_SPACE_USER, page))
	}
	answer := &api.LocateResponse{Routes: n.router.Cached(req.Key, req.End)}
	n.cluster.change(func() {
		for id, other := range n.cluster.nodes {
			address := &api.NodeAddress{Id: uint32(id), Addr: other.addr, Region: regions[id]}
			if id == n.id {
				answer.Nodes = slices.Insert(answer.Nodes, 0, address)
			} else {
				answer.Nodes = append(answer.Nodes, address)
			}
		}
	})
	return answer, nil
}

func (n *node) set(stalled bool, i intercept) {
	n.cluster.change(func() { n.stalled, n.intercept = stalled, i })
}

// swallow never answers.
func swallow(*api.Request, func(*api.Response), func(func(*api.Response))) {}

// loseReply applies the request, and never answers.
func loseReply(_ *api.Request, _ func(*api.Response), serve func(func(*api.Response))) {
	serve(func(*api.Response) {})
}

func refuse(code api.Code) intercept {
	return func(_ *api.Request, done func(*api.Response), _ func(func(*api.Response))) {
		done(session.Refusal(code, "refused by the test"))
	}
}

// requests returns what the node has been sent since the last call.
func (n *node) requests() (seen []*api.Request) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	seen, n.seen = n.seen, nil
	return seen
}

func (n *node) Working() bool {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	return !n.stalled
}

func (n *node) Now() clock.Wall { return clock.System{}.Now().Wall.Add(clusterAhead) }

func (n *node) Lookup(_ api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	if r := n.replica(batch.Shape{Key: key, Before: before}); r != nil {
		return r.desc, r.holder
	}
	return nil, 0
}

func (n *node) replica(shape batch.Shape) *fakeRange {
	if r := n.cluster.find(shape); r != nil {
		if _, member := r.desc.On(n.id); member {
			return r
		}
	}
	return nil
}

func (*node) Admission() *admission.Controller { return admission.New(admission.Config{}) }

func (n *node) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	n.cluster.mu.Lock()
	n.seen = append(n.seen, proto.CloneOf(req)) // The server uses its memory again.
	intercept := n.intercept
	n.cluster.mu.Unlock()
	if intercept == nil {
		n.serve(req, done)
		return
	}
	intercept(req, done, func(done func(*api.Response)) { n.serve(req, done) })
}

func (n *node) serve(req *api.Request, done func(*api.Response)) {
	c := n.cluster
	c.mu.Lock()
	resp := n.answer(req)
	if resp == nil {
		c.parked = append(c.parked, func() { n.serve(req, done) })
	}
	c.mu.Unlock()
	if resp != nil {
		done(resp)
	}
}

// answer returns nil while the range has no holder.
func (n *node) answer(req *api.Request) (resp *api.Response) {
	c, shape := n.cluster, must(batch.Check(req))
	r := n.replica(shape)
	switch {
	case r == nil:
		return session.Refusal(api.Code_CODE_WRONG_RANGE, "no replica")
	case r.holder == 0:
		return nil
	case r.holder != n.id:
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_NOT_HOLDER, Range: r.desc.Proto(), Holder: uint32(r.holder)}}
	case shape.Writes:
		c.state.Desc = r.desc
		resp = must(statetest.Write(c.engine, &c.state, req, n.Now()))
	default:
		resp = must(c.engine.Read(req, r.desc))
	}
	resp.NodeId, resp.RangeId = uint32(n.id), uint64(r.desc.ID)
	return resp
}
