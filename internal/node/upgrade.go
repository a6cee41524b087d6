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

// resumeEvery is how long a node leaves an upgrade that has begun to be finalized to the command, or to its own last attempt.
const resumeEvery = 10 * time.Second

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

// finishUpgrade completes a finalization that was cut short. There is no way back from one, so
// waiting for an operator would only leave the cluster with an earlier release's guarantees.
func (m *member) finishUpgrade(ctx context.Context) {
	for begun := false; m.version.Active() < version.Latest; {
		if begun {
			if report, err := m.upgrades.Finalize(ctx, &api.FinalizeRequest{}); ctx.Err() == nil && m.version.Active() < version.Latest {
				m.log.Error("finalizing the upgrade has begun, and cannot finish yet", "blockers", report.GetBlockers(), "error", err)
			}
		}
		if begun = m.version.Stage().Floor == version.Latest; !system.Pause(ctx, resumeEvery) {
			return
		}
	}
}

// commonVersion returns the latest version that all the nodes of a new cluster speak.
func commonVersion(nodes []*peerpb.Candidate) version.Cluster {
	common := version.Latest
	for _, node := range nodes {
		common = min(common, version.Cluster(node.GetLatestVersion()))
	}
	return common
}

func (m *member) serveUpgrades(s *transport.Servers, vitals api.AdminLocalServer) {
	local := upgrade.Local{Gate: m.version, Raise: m.advance}
	api.RegisterUpgradeLocalServer(s.Nodes, local)
	m.upgrades = upgrade.NewService(m.tracker, func(id ranges.NodeID) (upgrade.Node, error) {
		if id == m.id.Node {
			return upgrade.Self(local, vitals), nil
		}
		conn, err := m.transport.ControlConn(id)
		return upgrade.Peer(conn), err
	})
	api.RegisterUpgradeServer(s.Clients, m.upgrades)
}
