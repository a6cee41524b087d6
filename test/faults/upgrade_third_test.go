//go:build faults

package faults

import (
	"strings"
	"testing"
)

// This runs the real program of release 0.3, whose own ledger package sends the traffic.
func TestUpgradeFromTheThirdRelease(t *testing.T) {
	t.Parallel()
	third := buildRelease(t, thirdCommit)
	u := newUpgrading(t, third, 30, allSix...)
	traffic := u.startTraffic(t, "200")

	u.roll(t, present, 2, 3, 4, 5, 6)
	status, code := u.upgrade(t, "finalize")
	if code != 3 || status.Version != 3 || !status.CanGoBack || len(status.Blockers) != 1 || !strings.Contains(status.Blockers[0], "runs release 0.3") {
		t.Fatalf("with one node left to upgrade, finalizing exits with %d and reports %+v", code, status)
	}
	u.roll(t, third, 2, 3)
	u.roll(t, present, 1, 2, 3)
	u.finalize(t)
	check(t, u.Stop(u.ctx, 1))
	u.checkShutOut(t, 1)
	check(t, u.Start(u.ctx, 1))
	u.awaitWhole(t)

	report := traffic.finish(t)
	check(t, report.Err())
	must(u.runCLI("scrub"))(t)
	if status, _ := u.upgrade(t, "status"); len(status.Nodes) != 6 || status.Nodes[5].ID != 6 {
		t.Errorf("the nodes are now %+v", status.Nodes)
	}
}

//lanes:wide
func TestAClusterWithNodesOfTheThirdReleaseKeepsItsPromises(t *testing.T) {
	verifyBeside(t, buildRelease(t, thirdCommit))
}
