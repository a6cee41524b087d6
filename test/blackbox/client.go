package main

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/api"
)

// client speaks raw gRPC, by the rules in docs/client.md.
type client struct {
	run     *run
	options []grpc.DialOption
	links   [guest]*link // The guest's is set when it first joins.
	liar    *liar
	cluster string
	epoch   int64    // The cluster's time when now() was 0.
	ids     sync.Map // A node's ID in the cluster, to its labNode.
	// outages is odd while a fault may take a range's majority.
	outages atomic.Int64
	// roomy is set while one disk is nearly full, and the others have room.
	roomy atomic.Bool
}

func dial(ctx context.Context, r *run) (*client, error) {
	c := &client{run: r}
	c.options = []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption) error {
			return invoke(c.bind(ctx), method, req, reply, conn, o...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(c.bind(ctx), desc, conn, method, o...)
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64 << 20)),
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 5 * time.Second,
			Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond}}),
	}
	if r.lie {
		c.liar = &liar{}
		c.options = append(c.options, grpc.WithUnaryInterceptor(c.liar.etcd))
	}
	for _, n := range r.lab.nodes {
		if err := c.connect(n); err != nil {
			return nil, err
		}
	}
	page, err := c.links[0].kv.Locate(ctx, &api.LocateRequest{Key: []byte("east/"), Limit: 1})
	c.cluster, c.epoch = page.GetClusterId(), page.GetUnixMilli()-now().Milliseconds()
	return c, err
}

func (c *client) connect(n member) error {
	conn, err := grpc.NewClient(n.Addr, c.options...)
	if err == nil {
		c.links[n.ID-1] = &link{kv: api.NewKVClient(conn), admin: api.NewAdminClient(conn), etcd: etcdserverpb.NewKVClient(conn), conn: conn}
	}
	return err
}

const clusterHeader = "leasekeeper-cluster"

// bind names the lab's cluster, since another may take a dead node's port.
func (c *client) bind(ctx context.Context) context.Context {
	if md, _ := metadata.FromOutgoingContext(ctx); c.cluster == "" || len(md[clusterHeader]) > 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, clusterHeader, c.cluster)
}

func anyNode() labNode { return labNode(1 + rand.IntN(labNodes)) }

func (c *client) at(n labNode) *link { return c.links[n-1] }

func (c *client) write(b *api.Batch) *api.Request {
	nonce := make([]byte, 16)
	crand.Read(nonce)
	return &api.Request{Batch: b, Id: &api.RequestID{UnixMilli: c.epoch + now().Milliseconds(), Nonce: nonce}}
}

func read(ops ...*api.Op) *api.Request { return &api.Request{Batch: batch(ops...), WantRevision: true} }

// route is how an attempt reaches a range.
type route int

const (
	direct    route = iota // Stream, to be served by that node or refused.
	forwarded              // Stream, with forward set.
	routed                 // Do.
	routes
)

// attempt sends a request once. A broken call is given as an unknown outcome.
func (c *client) attempt(ctx context.Context, n labNode, via route, req *api.Request, patience time.Duration) *api.Response {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	start := now()
	resp, err := c.liar.relay(req, func(req *api.Request) (*api.Response, error) {
		if via == routed {
			return c.at(n).kv.Do(ctx, req)
		}
		return c.at(n).send(ctx, &api.Request{Batch: req.Batch, Id: req.Id, Space: req.Space, WantRevision: req.WantRevision, Forward: via == forwarded})
	})
	if err != nil {
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN, Message: err.Error()}}
	}
	if req.Id != nil && final(resp) && c.roomy.Load() {
		c.run.checkSpared(resp)
	}
	if resp.Result != nil && via == direct {
		c.ids.Store(resp.NodeId, n)
		if req.Id == nil {
			c.run.leases.see(sighting{lease{resp.RangeId, resp.LeaseSequence}, n, start, now()})
		}
	}
	return resp
}

// final reports whether a response is one that must not be retried.
func final(resp *api.Response) bool {
	switch resp.GetError().GetCode() {
	case api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_OUTCOME_UNKNOWN:
		return false
	}
	return !fromTheFuture(resp)
}

// fromTheFuture reports whether an ID was refused for being ahead of the range's
// clock. It will be taken once the clock has passed it.
func fromTheFuture(resp *api.Response) bool {
	return resp.GetError().GetCode() == api.Code_CODE_INVALID && resp.Error.IdUnixMilli != 0
}

func isDiskFull(resp *api.Response) bool { return resp.GetError().GetCode() == api.Code_CODE_DISK_FULL }

// settle retries under one ID until the answer is final, and waits for room on
// disks that this program fills. It outlives ctx, so that a workload always knows
// its own state, and gives up after 90 s.
func (c *client) settle(ctx context.Context, req *api.Request) *api.Response {
	return c.retry(ctx, req, true)
}

// insist is settle for a caller that holds DISK_FULL to its word. That refusal speaks
// for one attempt, so it still waits for room once another's outcome is unknown.
func (c *client) insist(ctx context.Context, req *api.Request) *api.Response {
	return c.retry(ctx, req, false)
}

func (c *client) retry(ctx context.Context, req *api.Request, waitForRoom bool) *api.Response {
	ctx = context.WithoutCancel(ctx)
	start, outages := now(), c.outages.Load()
	n, via := anyNode(), route(rand.IntN(int(routes)))
	for {
		resp := c.attempt(ctx, n, via, req, 1500*time.Millisecond)
		waitForRoom = waitForRoom || resp.GetError().GetCode() == api.Code_CODE_OUTCOME_UNKNOWN
		waits := waitForRoom && c.run.lab.smallDisks && isDiskFull(resp)
		if gaveUp := now()-start > 90*time.Second; gaveUp || final(resp) && !waits {
			if gaveUp || outages%2 == 0 && outages == c.outages.Load() {
				c.run.answered.within(now()-start, 15*time.Second, "asked at "+began.Add(start).Format(time.TimeOnly))
			}
			return resp
		}
		n, via = anyNode(), route(rand.IntN(int(routes)))
		// Some redirects are ignored, so that a wrong one cannot make a loop.
		if holder, ok := c.ids.Load(resp.Error.Holder); ok && rand.IntN(8) > 0 {
			n, via = holder.(labNode), direct
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// scanAll follows resume keys to the end of a span.
func (c *client) scanAll(ctx context.Context, start, end string, reverse bool, page uint32) (kvs []*api.KeyValue, err error) {
	for range 10000 {
		resp := c.settle(ctx, read(scan(start, end, reverse, page)))
		if resp.Error != nil {
			return nil, fmt.Errorf("scanning [%q, %q): %v", start, end, resp.Error)
		}
		result := resp.Result.Results[0]
		if page > 0 && len(result.Kvs) > int(page) {
			return nil, fmt.Errorf("%d keys in a page of %d", len(result.Kvs), page)
		}
		kvs = append(kvs, result.Kvs...)
		switch {
		case len(result.Resume) == 0:
			return kvs, nil
		case reverse:
			end = string(result.Resume)
		default:
			start = string(result.Resume)
		}
	}
	return nil, fmt.Errorf("the scan of [%q, %q) does not end", start, end)
}
