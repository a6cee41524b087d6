package backup

import (
	"context"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// runFeed is a client.FollowFunc. A Client would not use the admin's certificate, which the records of transactions need.
func (c *cluster) runFeed(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	return follow.Run(ctx, follow.Cluster{ID: c.id, Locate: c.locateForFeed, Pull: c.pull, BufferBytes: 2 * segmentBytes}, req, deliver)
}

// locateForFeed gives each node only a moment, since the feed's own time limit is shorter than Timeout.
func (c *cluster) locateForFeed(ctx context.Context, req *api.LocateRequest) (resp *api.LocateResponse, err error) {
	err = c.try(ctx, c.anywhere, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		ctx, cancel := context.WithTimeout(ctx, 2*briefWait)
		defer cancel()
		resp, err = api.NewKVClient(conn).Locate(ctx, req)
		return err
	})
	return resp, err
}

// pull gives each call a connection of its own, so that one which has fallen silent is not used again.
func (c *cluster) pull(ctx context.Context, _ ranges.NodeID, addr string) (api.Feed_PullClient, error) {
	conn, err := rpc.Dial(addr, c.opts.Security)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // It fails only if repeated.
	return api.NewFeedClient(conn).Pull(rpc.ForCluster(ctx, c.id))
}
