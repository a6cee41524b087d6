package node

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/ledgerapi/retention"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

func (m *member) newRetention() *retention.Keeper {
	return m.books.NewKeeper(retention.Config{
		Node: m.id.Node, Held: m.held, Open: objects.At, Admission: m.store.Server.Admission(), Logger: m.log,
		// A restore that has yet to finish has only some of an account's keys, and takes no other writes.
		Allowed: func() bool { return m.version.Allows(version.Books) && m.closed() == "" },
		Now:     func() time.Time { return time.Unix(0, int64(m.store.Peers.Now())) },
		Nodes: func() (ids []ranges.NodeID) {
			for _, node := range m.tracker.View().Nodes {
				if !node.Gone() && !node.Lost && (!node.Decommissioning || node.ID == m.id.Node) {
					ids = append(ids, node.ID)
				}
			}
			return ids
		},
		Ask: func(ctx context.Context, id ranges.NodeID, req *api.RetentionReportRequest) (*api.RetentionNode, error) {
			conn, err := m.transport.ControlConn(id)
			if err != nil {
				return nil, err
			}
			return api.NewRetentionLocalClient(conn).Report(ctx, req)
		},
	})
}
