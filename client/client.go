// Package client reads and writes a leasekeeper cluster.
//
// A Client sends each request straight to the node that holds its range's
// lease, and retries through failures and lease moves until the context ends.
// Every read reflects all writes acknowledged before it began, and a write
// applies once however often the client sends it. A write that fails had no
// effect, unless its error matches ErrOutcomeUnknown.
//
// Share one Client among goroutines, so that their requests travel together.
// Do not change a value after passing it to a write: after an error it may
// still be on its way out.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Options configures Dial. The zero value suits a cluster on loopback.
type Options struct {
	// Certs is a directory with ca.crt, client.crt and client.key, as made by
	// "leasekeeper cert create-client". New connections use renewed files, and a
	// file that cannot be used is reported to slog's default logger.
	Certs string
	// TLS is for certificates that are kept elsewhere. With neither, connections
	// are plain text.
	TLS *tls.Config
	// Cluster is the ID of the only cluster to use, as "leasekeeper init" prints it.
	// The default is that of the first node to answer Dial. Either way, the client
	// never uses a node of another cluster that comes to have a known address.
	Cluster string
	// Region is where this program runs. It is optional: nodes there are asked
	// first for a range whose route or holder is not known. The default for
	// routes is the region of the first node to answer Dial.
	Region string
	// Timeout bounds each request whose context has no deadline. It defaults
	// to 15 s.
	Timeout time.Duration
	// Lazy suits a program that makes few requests. It then loads no routes ahead of need.
	// Any other client loads one page, and the rest once it has proved to be busy.
	Lazy bool
	// Connect, if set, opens every connection in place of plain TCP, as for a proxy.
	// TLS goes on top of what it returns.
	Connect func(ctx context.Context, addr string) (net.Conn, error)
	// DialOptions are added to those of every connection. With any, the client
	// speaks only gRPC, which costs both ends more CPU than its own protocol.
	DialOptions []grpc.DialOption
}

// Client is safe for concurrent use.
type Client struct {
	conns   *connector
	locator *locator
	loader  *loader
	router  *router.Router
	timeout time.Duration
	// stop ends life, and with it the reloading of Options.Certs, the loading of routes and every feed.
	life context.Context
	stop context.CancelFunc
	// through is set by Through in place of the connections and routes. Dial leaves it nil.
	through DoFunc
	feeds   FollowFunc
	// overtaking is set in the copy that Overtaking returns.
	overtaking bool
}

// KeyValue is a stored key with its Value, Version, CreateRevision and
// ModRevision. Revisions are comparable only within a key group.
type KeyValue = api.KeyValue

// OpResult is what one Op returned.
type OpResult = api.OpResult

// Result is what a Batch returned.
type Result struct {
	// Succeeded reports whether Then ran. If not, FailedCondition is the
	// position of the first condition that failed.
	Succeeded       bool
	FailedCondition int
	// Ops has one result for each operation of the branch that ran.
	Ops []*OpResult
	// Revision is the key group's, after a batch that writes or sets WantRevision.
	Revision int64
	// Who answered, for which range, and under which lease. A recovery puts the sequence
	// of each range that it rebuilds at least 2^20 above every earlier one in the cluster.
	Node          uint32
	Range         uint64
	LeaseSequence uint64
	// RecoveryEpoch is zero until an operator has the range go on at the risk of losing writes,
	// by `recover` or `node confirm`. Each time it becomes higher than any before it in the
	// cluster, and the lease sequence starts again from it. So while it stays the same, no
	// acknowledged write to these keys has been undone. The exception is a recovery made before
	// the upgrade from 0.2 was finalized, which shows only in LeaseSequence.
	RecoveryEpoch uint64
	// Timestamp is at least the commit time of every write that the result shows or reports.
	Timestamp int64
}

// Dial connects to the cluster through any of addrs, each a host and port, and
// learns the other nodes from there. It fails if none of them answers.
//
// It does not wait for routes. A request that has none goes through a nearby node, and
// a busy client loads those that it needs in the background.
func Dial(ctx context.Context, addrs []string, opts Options) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no address to dial: give at least one HOST:PORT")
	}
	for _, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("want HOST:PORT: %w", err)
		}
	}
	if opts.Timeout < 0 {
		return nil, fmt.Errorf("the timeout is %v: it must not be negative", opts.Timeout)
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	security, err := opts.security(life)
	if err != nil {
		stop()
		return nil, err
	}
	c := &Client{conns: newConnector(security, opts), life: life, stop: stop, timeout: cmp.Or(opts.Timeout, router.DefaultTimeout)}
	c.locator = newLocator(c.conns.locate, addrs, opts.Cluster)
	c.loader = &loader{ctx: life, client: c, lazy: opts.Lazy}
	c.router = router.New(router.Config{Locate: c.refresh, Open: c.open, Missed: c.loader.missed, ShareGets: true, Region: opts.Region, Timeout: c.timeout})
	if err := c.enter(ctx, opts.Region); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.loader.start()
	return c, nil
}

// enter learns the cluster's nodes and its time from the nearest of the addresses given to Dial.
func (c *Client) enter(ctx context.Context, region string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	answer, err := c.locator.race(ctx, cachedRoute(nil), region)
	if err == nil {
		_, err = c.router.Learn(api.Space_SPACE_USER, answer)
	}
	var refusal interface{ GRPCStatus() *status.Status }
	if errors.As(err, &refusal) && refusal.GRPCStatus().Code() == codes.PermissionDenied {
		return &Error{Code: api.Code_CODE_DENIED, text: refusal.GRPCStatus().Message()}
	}
	if err != nil {
		return fmt.Errorf("%w: no node answered: %w", ErrUnavailable, err)
	}
	if len(answer.Nodes) > 0 {
		c.router.Enter(ranges.NodeID(answer.Nodes[0].Id))
	}
	return nil
}

// bound applies Options.Timeout to a context that has no deadline.
func (c *Client) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, set := ctx.Deadline(); set {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.timeout)
}

// cachedRoute asks for the cluster's nodes, and for no more routes than that of key.
func cachedRoute(key []byte) *api.LocateRequest {
	return &api.LocateRequest{Key: key, End: keys.Next(key), Cached: true, Limit: 1}
}

// refresh is the router's way to new addresses. It leaves the directory alone, since every
// client would be asking at the same moment.
func (c *Client) refresh(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	return c.locator.locate(ctx, cachedRoute(req.Key))
}

// security keeps the certificates current until ctx ends.
func (o Options) security(ctx context.Context) (rpc.Security, error) {
	switch {
	case o.Certs != "" && o.TLS != nil:
		return nil, errors.New("set Certs or TLS, not both")
	case o.TLS != nil:
		return func() *tls.Config { return o.TLS }, nil
	case o.Certs == "":
		return nil, nil
	}
	keyring, err := certs.LoadCaller(o.Certs, certs.Client)
	if err != nil {
		return nil, err
	}
	go keyring.Watch(ctx, slog.Default())
	return keyring.Dialing, nil
}

func (c *Client) open(ctx context.Context, node ranges.NodeID, addr string) (router.Stream, error) {
	if addr == "" {
		return nil, fmt.Errorf("the address of node %d is not known yet", node)
	}
	return c.conns.open(ctx, addr, c.Cluster())
}

// Cluster returns the ID of the cluster that the client is bound to.
func (c *Client) Cluster() string { return c.locator.clusterID() }

// Close fails the requests in flight with ErrClosed, and closes every connection.
func (c *Client) Close() error {
	c.stop()
	c.router.Close()
	return c.conns.close()
}

// Do runs b atomically, unless it is a PutMany that crosses ranges. A condition
// that fails is not an error: see Result.Succeeded.
func (c *Client) Do(ctx context.Context, b Batch) (Result, error) {
	return c.send(ctx, b.request())
}

func (c *Client) send(ctx context.Context, req *api.Request) (Result, error) {
	req.Batch.Overtake = req.Batch.Overtake || c.overtaking
	if batch.WholePutMany(req.Batch) != nil {
		return c.putEveryRange(ctx, req)
	}
	return newResult(c.exchange(ctx, req))
}

// exchange sends a request to one range.
func (c *Client) exchange(ctx context.Context, req *api.Request) (*api.Response, error) {
	if c.through != nil {
		return c.through.run(ctx, req)
	}
	return c.router.Do(ctx, req)
}

// Start is Do without a goroutine to wait for it. done is called once, perhaps
// before Start returns. It must not block, since other answers wait behind it.
func (c *Client) Start(ctx context.Context, b Batch, done func(Result, error)) {
	b.Overtake = b.Overtake || c.overtaking
	req := b.request()
	if c.through != nil || batch.WholePutMany(req.Batch) != nil {
		go func() { done(c.send(ctx, req)) }()
		return
	}
	c.router.Start(ctx, req, func(resp *api.Response, err error) {
		done(newResult(resp, err))
	})
}

func newResult(resp *api.Response, err error) (Result, error) {
	if err != nil {
		return Result{}, publicError(err)
	}
	return Result{
		Succeeded: resp.Result.GetSucceeded(), FailedCondition: int(resp.Result.GetFailedCondition()), Ops: resp.Result.GetResults(),
		Revision: resp.Revision, Node: resp.NodeId, Range: resp.RangeId, LeaseSequence: resp.LeaseSequence,
		RecoveryEpoch: resp.RecoveryEpoch, Timestamp: resp.Timestamp,
	}, nil
}

// one sends op alone, so a scan or range delete may stop with a resume key.
func (c *Client) one(ctx context.Context, op Op) (*OpResult, error) {
	result, err := c.send(ctx, &api.Request{Batch: Batch{Then: []Op{op}}.proto()})
	if err != nil {
		return nil, err
	}
	return result.Ops[0], nil
}

// Get reads key. It returns ErrNotFound if there is none.
func (c *Client) Get(ctx context.Context, key string) (*KeyValue, error) {
	result, err := c.one(ctx, Get(key))
	if err != nil {
		return nil, err
	}
	if len(result.Kvs) == 0 {
		return nil, ErrNotFound
	}
	return result.Kvs[0], nil
}

// Put writes key.
func (c *Client) Put(ctx context.Context, key string, value []byte) error {
	_, err := c.one(ctx, Put(key, value))
	return err
}

// Delete removes key, and reports whether it existed.
func (c *Client) Delete(ctx context.Context, key string) (existed bool, err error) {
	result, err := c.one(ctx, Delete(key))
	return result.GetNumber() > 0, err
}
