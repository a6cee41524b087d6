package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const (
	// roundPause parts two rounds of asking every node that might do.
	roundPause = 100 * time.Millisecond
	// shunFor spares the other ranges of a silent node a timeout each.
	shunFor = time.Minute
)

// cluster reaches one cluster through whichever of its nodes can answer.
type cluster struct {
	opts  Options
	conns *rpc.Pool
	// id is set by the first answer, before any work is shared out.
	id string

	mu    sync.Mutex
	addrs map[uint32]string
	// silent has the time at which each address last timed out.
	silent map[string]time.Time
}

func newCluster(opts Options) *cluster {
	conns := rpc.NewPool(opts.Security)
	return &cluster{opts: opts, id: opts.cluster, conns: conns, addrs: map[uint32]string{}, silent: map[string]time.Time{}}
}

// attempt is one try at one node. Only a gRPC status can make it be tried again.
type attempt func(context.Context, grpc.ClientConnInterface) error

// try makes attempts at the addresses that each round offers, until one succeeds.
func (c *cluster) try(ctx context.Context, round func(n int) ([]string, error), do attempt) error {
	var failure error
	for n, failing := 0, time.Duration(0); failing < c.opts.Patience; n, failing = n+1, failing+roundPause {
		addrs, err := round(n)
		if err != nil {
			return err
		}
		for _, addr := range c.heardFirst(addrs) {
			conn, err := c.conns.Conn(addr)
			if err != nil {
				return err
			}
			began := time.Now()
			err = do(rpc.ForCluster(ctx, c.id), conn)
			s, coded := status.FromError(err)
			if err == nil || !coded || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			}
			failing += time.Since(began)
			failure = fmt.Errorf("%s: %s", addr, s.Message())
			switch s.Code() {
			case codes.DeadlineExceeded, codes.Unauthenticated: // The second is from a node that may have missed a revocation.
				c.shun(addr)
			case codes.Unavailable, codes.Canceled, codes.Internal:
			default:
				if rpc.Refusal(err) == nil {
					return failure
				}
			}
		}
		if !system.Pause(ctx, roundPause) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("no node could do it within %v, the last being %w", c.opts.Patience, failure)
}

func (c *cluster) shun(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silent[addr] = time.Now()
}

// heardFirst leaves out nothing, but puts last the nodes that were lately silent.
func (c *cluster) heardFirst(addrs []string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.silent, func(_ string, at time.Time) bool { return time.Since(at) > shunFor })
	return slices.SortedStableFunc(slices.Values(addrs), func(a, b string) int { return c.silent[a].Compare(c.silent[b]) })
}

// known returns the addresses given, and then those learned.
func (c *cluster) known() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(slices.Clone(c.opts.Addrs), maps.Values(c.addrs))
}

func (c *cluster) learnAddrs(members map[uint32]string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.Copy(c.addrs, members)
}

// anywhere offers try every node.
func (c *cluster) anywhere(int) ([]string, error) { return c.known(), nil }

// near offers try a range's likely holder and its other replicas. After the first
// round it looks up again the range that has key.
func (c *cluster) near(ctx context.Context, r place, key []byte) func(int) ([]string, error) {
	return func(round int) ([]string, error) {
		if round > 0 {
			page, err := c.locate(ctx, key, 1)
			if err != nil {
				return nil, err
			}
			r = page[0]
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		var addrs []string
		for _, node := range r.nodes {
			if addr := c.addrs[node]; addr != "" && !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
		return addrs, nil
	}
}

// call makes one unary call of the Backup service.
func call[Req, Resp any](ctx context.Context, c *cluster, round func(int) ([]string, error),
	method func(api.BackupClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req,
) (resp Resp, err error) {
	err = c.try(ctx, round, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		ctx, cancel := context.WithTimeout(ctx, c.opts.Timeout)
		defer cancel()
		resp, err = method(api.NewBackupClient(conn), ctx, req)
		return err
	})
	return resp, err
}

// place is what the directory says of a range, which may since have split or moved.
type place struct {
	span keys.Span
	// nodes starts with the likely holder.
	nodes []uint32
}

// locate returns at least one range, and starts at key.
func (c *cluster) locate(ctx context.Context, key []byte, limit uint32) (places []place, err error) {
	err = c.try(ctx, c.anywhere, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		ctx, cancel := context.WithTimeout(ctx, c.opts.Timeout)
		defer cancel()
		page, err := api.NewKVClient(conn).Locate(ctx, &api.LocateRequest{Key: key, Limit: limit})
		if err != nil {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, node := range page.Nodes {
			c.addrs[node.Id] = node.Addr
		}
		for _, r := range page.Ranges {
			p := place{keys.Span{Start: key, End: r.Range.GetEnd()}, []uint32{r.Holder}}
			if !p.span.Contains(key) || bytes.Compare(r.Range.GetStart(), key) > 0 {
				break
			}
			for _, member := range r.Range.GetReplicas() {
				p.nodes = append(p.nodes, member.NodeId)
			}
			places, key = append(places, p), p.span.End
			if len(key) == 0 {
				break
			}
		}
		if len(places) == 0 {
			return status.Errorf(codes.Unavailable, "the directory has no range for %q yet", key)
		}
		return nil
	})
	return places, err
}

// places covers every key. No range merges during a restore, so each bound stays that of a range.
func (c *cluster) places(ctx context.Context) (all []place, err error) {
	for key := []byte(nil); len(all) == 0 || len(key) > 0; key = all[len(all)-1].span.End {
		page, err := c.locate(ctx, key, 0)
		if err != nil {
			return nil, fmt.Errorf("listing the ranges: %w", err)
		}
		all = append(all, page...)
	}
	return all, nil
}
