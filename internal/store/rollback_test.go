package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/proof"
)

func TestAWriteSurvivesARollbackWithNoWitnessInReach(t *testing.T) {
	c, _ := newSite(t, voters(3)...)
	for i, n := range c.nodes {
		n.loop.Incarnation = proof.NewIncarnation(uint64(i+1)<<8, false)
		c.boot(n, c.image(n))
	}
	holder := c.holderAmong(c.nodes...)
	c.result(holder.write("balance", "100"))
	c.advance(time.Second)
	absent, forgetful := c.around(holder)[0], c.around(holder)[1]
	c.halt(absent)
	missed, rolledBack := c.image(absent), c.image(forgetful)
	c.advance(time.Second)
	c.result(holder.write("balance", "1000"))
	c.halt(holder)
	c.boot(absent, missed)
	forgetful.loop.Incarnation = proof.NewIncarnation(1<<40, false)
	c.boot(forgetful, rolledBack)
	if c.advance(20 * time.Second); absent.serving() || forgetful.serving() {
		t.Fatal("two nodes that lack the write serve the range")
	}
	c.halt(forgetful) // The holder would prove it old.
	c.boot(holder, c.image(holder))
	if got := c.holderAmong(holder, absent).valueOf("balance"); got != "1000" {
		t.Errorf("the balance reads %s", got)
	}
}
