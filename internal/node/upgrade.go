package node

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/ops/upgrade"
)

// versionEvery is how soon a node learns of an upgrade whose command died before telling it.
const versionEvery = time.Second

// advance takes the node to a later stage of an upgrade. The directory comes first, so
// that no restart can close a gate that was open, or let an earlier program in.
func (p *process) advance(to version.Stage) error {
	before := p.version.Stage()
	if to = before.Merge(to); to == before {
		return nil
	}
	if err := p.dir.Advance(to); err != nil {
		return err
	}
	if p.version.Advance(to) {
		p.log.Info("the cluster's version has advanced", "version", to.Active, "oldest_release", to.Floor.Release())
	}
	return nil
}

// followVersion reads the cluster's stored version until that is the latest.
func (m *member) followVersion(ctx context.Context) {
	system.Repeat(ctx, m.log, "following the cluster's version", versionEvery, func(ctx context.Context) error {
		if m.version.Active() == version.Latest {
			return nil
		}
		stored, err := m.tracker.ClusterVersion(ctx)
		if err != nil {
			return err
		}
		return m.advance(version.At(stored))
	})
}

// commonVersion returns the latest version that all the nodes of a new cluster speak.
func commonVersion(nodes []*peerpb.Candidate) version.Cluster {
	common := version.Latest
	for _, node := range nodes {
		common = min(common, max(version.Cluster(node.GetLatestVersion()), version.V2))
	}
	return common
}

func (m *member) serveUpgrades(s *transport.Servers, vitals api.AdminLocalServer) {
	local := upgrade.Local{Gate: m.version, Raise: m.advance, Reports: m.store.Replicas.Reports}
	api.RegisterUpgradeLocalServer(s.Nodes, local)
	api.RegisterUpgradeServer(s.Clients, upgrade.NewService(m.tracker, func(id ranges.NodeID) (upgrade.Node, error) {
		if id == m.id.Node {
			return upgrade.Self(local, vitals), nil
		}
		conn, err := m.transport.Conn(id)
		return upgrade.Peer(conn), err
	}))
}
