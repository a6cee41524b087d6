package store

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestAWriteSurvivesARollbackWithNoWitnessInReach(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	c.result(holder.write("balance", "100"))
	c.advance(time.Second)
	absent, forgetful := c.around(holder)[0], c.around(holder)[1]
	c.halt(absent)
	missed, rolledBack := c.image(absent), c.image(forgetful)
	c.advance(time.Second)
	c.result(holder.write("balance", "1000"))
	c.halt(holder)
	c.boot(absent, missed)
	c.boot(forgetful, rolledBack)
	c.advance(2 * time.Second)
	var err error
	switch got := c.holderAmong(absent, forgetful).valueOf("balance"); got {
	case "1000":
	case "100":
		err = errors.New("the balance has gone back to 100")
	default:
		t.Errorf("the balance reads %s", got)
	}
	known.Failure(t, "unseen-rollback", err)
}
