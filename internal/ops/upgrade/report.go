package upgrade

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

// answer is what one node has said of itself.
type answer struct {
	node membership.Node
	// vitals and stage are nil if the node does not answer, and silence then says why.
	vitals  *api.NodeVitals
	stage   *api.UpgradeStage
	silence string
}

// latest returns the latest version of the node's program, or 0 if the node does not answer.
func (a answer) latest() version.Cluster { return version.Cluster(a.stage.GetLatest()) }

// blocker returns why the node keeps the upgrade from being finalized, or "".
//
// A node that has not raised its floor could start the previous release, which every other node would
// then refuse. The cluster can afford that only of a node that it has been told to do without.
func (a answer) blocker() string {
	switch leaving := a.node.Decommissioning; {
	case a.latest() >= version.Latest:
		return ""
	case a.vitals == nil && !leaving:
		return fmt.Sprintf("node %d does not answer: start it on release %s, or decommission it (%s)", a.node.ID, version.Release, a.silence)
	case a.vitals != nil && !leaving:
		return fmt.Sprintf("node %d runs release %s: restart it on release %s", a.node.ID, a.latest().Release(), version.Release)
	case a.vitals.GetReplicas() > 0:
		return fmt.Sprintf("node %d runs release %s, and still has replicas: wait for its decommissioning to finish", a.node.ID, a.latest().Release())
	}
	return ""
}

// summarize makes a report of the nodes' answers and the stored version. One node that knows of a
// version proves that the cluster has reached it, whatever is stored.
func summarize(answers []answer, stored version.Cluster) *api.UpgradeReport {
	report := &api.UpgradeReport{Version: uint32(stored), Target: uint32(version.Latest)}
	for _, a := range answers {
		report.Nodes = append(report.Nodes, &api.UpgradeNode{
			Id: uint32(a.node.ID), Addr: a.node.Addr, Program: a.vitals.GetVersion(), Stage: a.stage, Error: a.silence, Decommissioning: a.node.Decommissioning,
		})
		report.Version = max(report.Version, a.stage.GetActive())
		report.Begun = report.Begun || a.stage.GetFloor() >= report.Target
		if blocker := a.blocker(); blocker != "" {
			report.Blockers = append(report.Blockers, blocker)
		}
	}
	if report.Version >= report.Target {
		report.Begun, report.Blockers = true, nil
	}
	return report
}
