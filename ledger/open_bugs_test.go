package ledger

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// postedAgain repeats a post whose ID the archive has lost, which should be reported as damage.
func postedAgain(t *testing.T, c *twoRanges, id string) error {
	if r, err := c.ledger().Post(t.Context(), shop, Posting{ID: id, Amount: 1}); !isDamage(err) {
		check(t, err)
		return fmt.Errorf("the repeat got %+v", r)
	}
	return nil
}

func TestWithNoFingerprintOnlyALostHistoryWithOtherAmountsIsNoticed(t *testing.T) {
	repeatAfterLosing := func(amount int64) error {
		c := archivedShop(t)
		arrive := loseWithLateCopies(t, c, Posting{ID: "lost", Amount: amount}, Posting{ID: "lost too", Amount: amount})
		fill(t, c.ledger(), 1)
		arrive()
		postEach(t, c.ledger(), 1, "new", "newer")
		kept := len(c.archive.writes)
		archiveAll(t, c.ledger())
		check(t, errorOf(c.ledger().kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of(movedKey))))) // Release 0.1 wrote none.
		c.recover(&c.archive, kept)
		return postedAgain(t, c, "new")
	}
	check(t, repeatAfterLosing(2))
	known.Limit(t, "archives-of-the-first-release", repeatAfterLosing(1))
}

func TestOnlyAnEpochAboveThatOfTheLastCheckIsNoticed(t *testing.T) {
	const ahead = 1 << 50
	repeatAfter := func(epoch uint64) error {
		c := newTwoRanges(t)
		c.group.epoch = ahead
		postEach(t, c.ledger(), 1, "new", "newer")
		archiveAll(t, c.ledger())
		c.recover(&c.archive, 0)
		c.archive.epoch = epoch
		return postedAgain(t, c, "new")
	}
	check(t, repeatAfter(ahead+recoveryLeap))
	known.Limit(t, "confirm-with-a-lower-epoch", repeatAfter(ahead-recoveryLeap))
}
