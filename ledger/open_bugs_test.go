package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

var errWouldWait = errors.New("the request would wait for an open transfer")

// withOpenCapture returns a client whose requests fail if they would wait for an open capture of the buyer's hold "a".
func (s market) withOpenCapture() client.Requester {
	return client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		encoded, _ := req.MarshalVT()
		if shape, _ := batch.Check(req); !req.Batch.Overtake || shape.Writes && strings.Contains(string(encoded), buyer.keys().id(openHolds, "a")) {
			return nil, errWouldWait
		}
		return s.run(req)
	})
}

func TestAReadNeverWaitsForATransfer(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	check(t, errors.Join(errorOf(s.ledger(nil).Hold(ctx, buyer, order("a", 1))), errorOf(New(s.withOpenCapture()).Account(ctx, buyer))))
	s.stopped.Add(int64(time.Hour))
	known.Failure(t, "read-waits-for-a-late-capture", errorOf(New(s.withOpenCapture()).Account(ctx, buyer)))
}

// postedAgain repeats a post whose ID the archive has lost, which should be reported as damage.
func postedAgain(t *testing.T, c *twoRanges, id string) error {
	if r, err := c.ledger().Post(t.Context(), shop, Posting{ID: id, Amount: 1}); !isDamage(err) {
		check(t, err)
		return fmt.Errorf("the repeat got %+v", r)
	}
	return nil
}

func TestALostHistoryThatAddsUpIsNoticedWithNoFingerprint(t *testing.T) {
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
	known.Failure(t, "archives-of-the-first-release", repeatAfterLosing(1))
}
