//go:build faults

package faults

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// awaitOwnConfirmation waits for a machine's --trust-disk to take effect.
func (c estate) awaitOwnConfirmation(t *testing.T, id lab.NodeID) {
	t.Helper()
	c.hold(t, 50*time.Second)
	c.awaitOutput(t, c.Nodes[id-1], "--trust-disk confirms")
}

func TestATrustedDiskThatWasRestoredDestroysNeitherHistory(t *testing.T) {
	t.Parallel()
	c := estate{newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, StartFlags: []string{"--trust-disk"}})}
	c.raiseOnThree(t, func() {
		check(t, c.CopyDisk(c.ctx, 3))
		c.letFollowersHear(t)
	})
	check(t, c.RollBackDisk(c.ctx, 3))
	c.startAll(t, 3, 4, 5)
	c.awaitOwnConfirmation(t, 3)
	c.awaitValue(t, raisedKey, "100")
	must(c.runCLI("put", "--timeout", "30s", raisedKey, "150"))(t)
	c.killAll(t, 3)
	c.startAll(t, 1, 2)
	c.awaitBothBalances(t)
}

// Until they are confirmed, the nodes cannot read which certificates are revoked.
func TestTrustedDisksConfirmThemselvesUnderTLS(t *testing.T) {
	t.Parallel()
	c := estate{newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, TLS: true, StartFlags: []string{"--trust-disk"}})}
	certs := "--certs=" + c.Certs
	must(c.runCLI("put", certs, raisedKey, "1000"))(t)
	c.cutPower(t, c.IDs()...)
	c.startAll(t, 1, 2, 3)
	c.awaitOwnConfirmation(t, 3)
	c.within(t, settleTimeout, func(context.Context) error {
		got, err := c.runCLI("get", certs, raisedKey)
		if err == nil && strings.TrimSpace(got) != "1000" {
			t.Fatalf("the balance reads %q", got)
		}
		return err
	})
	c.startAll(t, 4, 5)
	c.awaitCheck(t, certs)
	expectNothingSetAside(t, c.Nodes...)
}

// The ranges still have the lineages of that time, which only the previous release extends.
func rollAfterDisksWereTrusted(t *testing.T, previous string) {
	u := upgrading{newClusterWith(t, lab.Options{Nodes: 6, Ranges: 30, Programs: running(previous, allSix...), StartFlags: []string{"--trust-disk"}}), previous}
	traffic := u.startTraffic(t, "200")
	u.up(t, lab.Options{Dir: u.Dir(), StartFlags: []string{"--trust-disk=false"}})
	u.roll(t, previous, allSix...)
	for _, n := range u.Nodes {
		u.within(t, settleTimeout, func(context.Context) error { return datadir.CheckRolling(vfs.Default, n.Dir) })
	}

	u.roll(t, present, 1, 2, 3)
	must(u.runCLI("range", "split", "east/{00000001}"))(t)
	must(u.runCLI("scrub"))(t)
	u.roll(t, present, 4, 5, 6)
	traffic, _ = traffic.rebuilt(t)
	u.finalize(t)
	traffic.finish(t)
	must(u.runCLI("scrub"))(t)
	expectNothingSetAside(t, u.Nodes...)
}
