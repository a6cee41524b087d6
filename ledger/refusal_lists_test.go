package ledger

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func declineEach(t *testing.T, l *Ledger, ids ...string) {
	t.Helper()
	for _, id := range ids {
		_, err := l.Post(t.Context(), shop, payout(id, 500))
		wantError(t, err, ErrDeclined)
	}
}

// wantLossSeen takes an ID's record from the archive, as if its range alone had gone back.
func wantLossSeen(t *testing.T, c *twoRanges, id string) {
	t.Helper()
	postEach(t, c.ledger(), 1000, "deposit")
	_, err := c.ledger().kv.DeleteRange(t.Context(), client.Prefix(shop.keys().id(archiveIDs, id)))
	check(t, err)
	c.recover(&c.archive, len(c.archive.writes))
	if r, err := c.ledger().Post(t.Context(), shop, payout(id, 500)); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

// The group goes back, and one of the archive's ranges goes further back.
func TestOneRecoveryThatLosesTwoDeclinesInDifferentPlacesIsSeen(t *testing.T) {
	c := archivedShop(t)
	declineEach(t, c.ledger(), "payout")
	archiveAll(t, c.ledger())
	kept := len(c.group.writes)
	declineEach(t, c.ledger(), "lost")
	archiveAll(t, c.ledger())
	c.recover(&c.group, kept)
	wantLossSeen(t, c, "payout")
}

func TestADeclineDuringACheckHidesNoOthersLoss(t *testing.T) {
	c := archivedShop(t)
	poster := c.ledger()
	declineEach(t, poster, "payout")
	kept := len(c.archive.writes)
	archiveAll(t, poster)
	postEach(t, poster, 1000, "deposit")
	c.recover(&c.archive, kept)

	declined := false
	l := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		if !declined && req.Batch.ThenOps[0].GetScan() != nil {
			// As for an ID whose own range in the archive has not been rebuilt.
			a, err := shop.newAttempt(payout("meanwhile", 5000), time.Now())
			check(t, err)
			declined, a.copied = true, poster.rounds.get(shop)
			_, err = poster.kv.Do(ctx, a.batch())
			check(t, err)
		}
		return c.do(ctx, req)
	}))
	if r, err := l.Post(t.Context(), shop, payout("payout", 500)); !isDamage(err) || !declined {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func TestALostDeclineThatWasGivenAgainIsMissedLikeAnyOther(t *testing.T) {
	c := archivedShop(t)
	loseWithLateCopies(t, c, payout("payout", 500), payout("lost", 500))()
	declineEach(t, c.ledger(), "payout")
	archiveAll(t, c.ledger())
	wantStatement(t, c.ledger(), Statement{Entries: 3, Balance: 6})
	wantLossSeen(t, c, "payout")
}

func TestTheListsHaveEveryDeclineOfTwoArchiversThatRace(t *testing.T) {
	for _, id := range []string{"000", fmt.Sprint(idsPerList), "other"} {
		c := archivedShop(t)
		loseWithLateCopies(t, c, payout("lost", 500))()
		var posts []Posting
		for n := range idsPerList + 1 {
			posts = append(posts, payout(fmt.Sprintf("%03d", n), 500))
		}
		_, err := c.ledger().PostAll(t.Context(), shop, posts)
		check(t, err)

		raced := false
		archiveAll(t, hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if ops := req.Batch.ThenOps; !raced && len(ops) == 2 && ops[1].GetBatch() != nil {
				raced = true
				declineEach(t, c.ledger(), "other")
				archiveAll(t, c.ledger())
			}
			return c.do(ctx, req)
		})))
		wantStatement(t, c.ledger(), Statement{Entries: 3, Balance: 6})
		wantLossSeen(t, c, id)
	}
}

func wantLists(t *testing.T, c *twoRanges, want int) {
	t.Helper()
	page, err := c.ledger().kv.Scan(t.Context(), client.Prefix(shop.keys().of(refusalLists)), client.ScanOptions{})
	if err != nil || len(page.KeyValues) != want {
		t.Errorf("there are %d lists, not %d, with %v", len(page.KeyValues), want, err)
	}
}

// The second archiver runs to its end before each request of the first in turn.
func TestTwoArchiversListADeclineOnce(t *testing.T) {
	for _, recovered := range []bool{false, true} {
		for at, overtaken := int64(1), true; overtaken; at++ {
			c := archivedShop(t)
			if recovered {
				// Its decline would make up the count for the one that is lost below.
				loseWithLateCopies(t, c, payout("lost", 500))()
				fill(t, c.ledger(), 1) // A repeat, which runs the check.
			}
			declineEach(t, c.ledger(), "payout")
			var sent atomic.Int64
			archiveAll(t, hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
				if sent.Add(1) == at {
					if _, err := c.ledger().Archive(ctx, shop, 1); err != nil {
						return nil, err
					}
				}
				return c.do(ctx, req)
			})))
			overtaken = sent.Load() >= at
			if recovered {
				wantLists(t, c, 2) // The lost history has one.
			} else {
				wantLists(t, c, 1)
			}
			wantStatement(t, c.ledger(), Statement{Entries: 3, Balance: 6})
			wantLossSeen(t, c, "payout")
		}
	}
}

func TestADeclineThatALookupPutsBackIsNotListedAgain(t *testing.T) {
	c := archivedShop(t)
	for _, id := range []string{"payout", "later"} {
		declineEach(t, c.ledger(), id)
		archiveAll(t, c.ledger())
	}
	c.recover(&c.group, len(c.group.writes))
	for range 2 {
		_, err := c.ledger().Lookup(t.Context(), shop, "payout")
		wantError(t, err, ErrDeclined)
		archiveAll(t, c.ledger())
		wantLists(t, c, 2)
	}
	wantLossSeen(t, c, "payout")
}

// The first archiver stops at its link, which has applied or has not.
func TestADeclineIsListedAfterALinkOfUnknownOutcome(t *testing.T) {
	for applied, lists := range map[bool]int{true: 2, false: 3} {
		c := archivedShop(t)
		loseWithLateCopies(t, c, payout("lost", 500))()
		declineEach(t, c.ledger(), "payout")
		_, err := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if ops := req.Batch.ThenOps; len(ops) != 2 || ops[1].GetBatch() == nil {
				return c.do(ctx, req)
			}
			if applied {
				_, err := c.do(ctx, req)
				check(t, err)
			}
			return nil, client.ErrOutcomeUnknown
		})).Archive(t.Context(), shop, 1)
		wantError(t, err, client.ErrOutcomeUnknown)

		archiveAll(t, c.ledger())
		wantLists(t, c, lists)
		wantStatement(t, c.ledger(), Statement{Entries: 3, Balance: 6})
		wantLossSeen(t, c, "payout")
	}
}

func TestArchivingGoesOnPastAListThatIsMissing(t *testing.T) {
	c := archivedShop(t)
	declineEach(t, c.ledger(), "payout")
	archiveAll(t, c.ledger())
	c.recover(&c.group, len(c.group.writes))
	declineEach(t, c.ledger(), "payout") // This runs the check, and puts the record back.
	_, err := c.ledger().kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of(refusalLists)))
	check(t, err)
	archiveAll(t, c.ledger())
	wantLists(t, c, 1)
}
