package ledger

import (
	"context"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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
			a, err := shop.newAttempt(payout("meanwhile", 5000))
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

// The second archiver runs to its end just after the first has read the records.
func TestTwoArchiversListADeclineOnce(t *testing.T) {
	c := archivedShop(t)
	declineEach(t, c.ledger(), "payout")
	k, overtaken := shop.keys(), false
	archiveAll(t, hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		if !overtaken && string(req.Batch.ThenOps[0].GetGet().GetKey()) == k.of(listedKey) {
			overtaken = true
			archiveAll(t, c.ledger())
		}
		return c.do(ctx, req)
	})))
	page, err := c.ledger().kv.Scan(t.Context(), client.Prefix(k.of(refusalLists)), client.ScanOptions{})
	check(t, err)
	if len(page.KeyValues) != 1 {
		err = fmt.Errorf("there are %d lists", len(page.KeyValues))
	}
	known.Failure(t, "declines-listed-again", err)
}
