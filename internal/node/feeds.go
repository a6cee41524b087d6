package node

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/feedserver"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/net/transport"
)

// serveFeeds registers the Feed service, and returns the instance that checks its callers' rights.
func (m *member) serveFeeds(s *transport.Servers) *feedserver.Server {
	cfg := feedserver.Config{
		Cluster: follow.Cluster{ID: m.id.Cluster, Locate: m.directory.Known, Pull: m.pull},
		Changes: m.store.Changes, Budget: m.feedBudget, Admission: m.store.Server.Admission(), Closed: m.closed,
	}
	forNodes := feedserver.New(cfg)
	api.RegisterFeedServer(s.Nodes, forNodes)
	m.books.Follow = forNodes.Run
	cfg.Check = m.guard.CheckFeed
	forUsers := feedserver.New(cfg)
	api.RegisterFeedServer(s.Clients, forUsers)
	m.web.ShowFeeds(m.store.Changes.Status)
	return forUsers
}

// countingFeeds has the calls that feeds lie behind wait for room for their responses.
func (p *process) countingFeeds() grpc.ServerOption {
	return p.feedBudget.Outbox.ServerOption(api.Feed_Follow_FullMethodName, api.Feed_Pull_FullMethodName, api.Ledger_Feed_FullMethodName, etcdserverpb.Watch_Watch_FullMethodName)
}

func (m *member) pull(ctx context.Context, node ranges.NodeID, _ string) (api.Feed_PullClient, error) {
	conn, err := m.transport.Conn(node)
	if err != nil {
		return nil, err
	}
	return api.NewFeedClient(conn).Pull(ctx)
}

// trimHistory keeps the history within its bounds. What --history-size allows beyond the
// default leaves twice the disk's reserve free.
func (m *member) trimHistory(ctx context.Context) {
	system.Repeat(ctx, m.log, "trimming the history of changes", tendEvery, func(context.Context) error {
		usage, err := m.cfg.FS.GetDiskUsage(m.cfg.Dir)
		if err == nil {
			m.store.Changes.Trim(m.cfg.History, int64(usage.TotalBytes), int64(usage.AvailBytes)-2*int64(disk.Reserve(usage.TotalBytes)))
		}
		return err
	})
}
