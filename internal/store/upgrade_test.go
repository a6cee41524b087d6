package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

func TestReplicasReportAVoterThatMissedTheUpgradeUntilItIsNamed(t *testing.T) {
	c, holder := newUnfinalizedSite(t, voters(3)...)
	other, absent := c.around(holder)[0], c.around(holder)[1]
	for _, n := range c.nodes {
		n.loop.Incarnation = proof.NewIncarnation(uint64(n.loop.Node)<<8, false)
		c.boot(n, c.image(n))
	}
	c.holderAmong(c.nodes...)
	expect := func(want bool, nodes ...*node) {
		t.Helper()
		c.advance(10 * time.Second)
		for _, n := range nodes {
			if got := n.Replicas.Get(theRange).Report().TrustsAny; got != want {
				t.Errorf("node %d trusts some voter in any incarnation: %t", n.loop.Node, got)
			}
		}
	}

	c.halt(absent)
	for _, n := range c.nodes {
		n.loop.Version.Raise(version.V3)
	}
	expect(true, holder, other)

	c.boot(absent, c.image(absent))
	expect(false, c.nodes...)
}
