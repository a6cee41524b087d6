package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// loseWithLateCopies runs posts and an Archive, and has a recovery take the group back to before
// them. The Archive's copies are still on their way, and arrive when the result is called.
func loseWithLateCopies(t *testing.T, c *twoRanges, posts ...Posting) (arrive func()) {
	t.Helper()
	kept, copied := len(c.group.writes), len(c.archive.writes)
	_, err := c.ledger().PostAll(t.Context(), shop, posts)
	check(t, err)
	archiveAll(t, c.ledger())
	late := slices.Clone(c.archive.writes[copied:])
	c.recover(&c.archive, copied)
	c.recover(&c.group, kept)
	return func() {
		for _, req := range late {
			_, err := c.do(t.Context(), &api.Request{Batch: req.Batch})
			check(t, err)
		}
	}
}

// archivedShop has three entries, and a balance of 6.
func archivedShop(t *testing.T) *twoRanges {
	t.Helper()
	c := newTwoRanges(t)
	fill(t, c.ledger(), 3)
	archiveAll(t, c.ledger())
	return c
}

func payout(id string, amount int64) Posting {
	return Posting{ID: id, Amount: -amount, Floor: new(int64(0))}
}

func wantStatement(t *testing.T, l *Ledger, want Statement) {
	t.Helper()
	if got, err := l.Reconcile(t.Context(), shop); err != nil || got != want {
		t.Fatalf("Reconcile gave %+v and %v, want %+v", got, err, want)
	}
}

func TestAReceiptThatIsCopiedAfterTheCheckIsNotBelieved(t *testing.T) {
	c := archivedShop(t)
	fourth, _ := nth(4)
	fifth, _ := nth(5)
	sixth, _ := nth(6)
	arrive := loseWithLateCopies(t, c, fourth, fifth, sixth)
	fill(t, c.ledger(), 1) // A repeat, which runs the check.
	arrive()

	_, err := c.ledger().Lookup(t.Context(), shop, fifth.ID)
	wantError(t, err, ErrNotFound)
	fill(t, c.ledger(), 6)
	wantEntries(t, c.ledger(), 6)
}

func TestLateCopiesHideNothingThatHasBeenArchivedSince(t *testing.T) {
	c := archivedShop(t)
	want := Statement{Entries: 3, Balance: 6}
	// The second time, the lost history is itself one that followed a recovery.
	for turn := range 2 {
		id := func(name string) string { return fmt.Sprint(name, turn) }
		sale, refund, paid := Posting{ID: id("sale"), Amount: 100}, payout(id("refund"), 90), payout(id("paid"), 50)
		arrive := loseWithLateCopies(t, c, paid, sale, refund, Posting{ID: id("never repeated"), Amount: 1}, Posting{ID: id("nor this"), Amount: 1})

		// In this order the refund is declined, and the payout is not.
		posts := []Posting{refund, {ID: id("new"), Amount: 7}, sale, paid, payout(id("rest"), 57), {ID: id("last"), Amount: 1}}
		first, err := c.ledger().PostAll(t.Context(), shop, posts)
		check(t, err)
		archiveAll(t, c.ledger())
		want.Entries, want.Balance = want.Entries+5, want.Balance+1
		listed, err := c.ledger().List(t.Context(), shop, 6)
		check(t, err)
		arrive()

		l := c.ledger()
		for i, p := range posts {
			r, err := l.Post(t.Context(), shop, p)
			if !errors.Is(err, first[i].Err) || r.Seq != first[i].Seq {
				t.Fatalf("%s got %+v, and then %+v and %v", p.ID, first[i], r, err)
			}
			if e, err := l.Lookup(t.Context(), shop, p.ID); r.Seq > 0 && (err != nil || e.ID != p.ID) {
				t.Fatalf("Lookup of %s gave %+v and %v", p.ID, e, err)
			}
		}
		_, err = l.Lookup(t.Context(), shop, id("never repeated"))
		wantError(t, err, ErrNotFound)
		again, err := l.List(t.Context(), shop, 6)
		if err != nil || !slices.EqualFunc(listed, again, func(a, b Entry) bool { return a.ID == b.ID }) {
			t.Fatalf("List gave %+v, and then %+v and %v", listed, again, err)
		}
		wantStatement(t, l, want)
		// Pages may end between two copies of one entry.
		wantStatement(t, hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if ops := req.Batch.ThenOps; len(ops) == 1 && ops[0].GetScan() != nil {
				ops[0].GetScan().MaxKeys = 1
			}
			return c.do(ctx, req)
		})), want)
	}
}

func TestADeclineFromALostHistoryIsFinalOnceItIsGivenAgain(t *testing.T) {
	for _, survivingRound := range []bool{true, false} {
		c := newTwoRanges(t)
		old, p := c.ledger(), payout("payout", 20)
		if fill(t, old, 3); survivingRound {
			archiveAll(t, old)
		}
		kept := len(c.group.writes)
		_, err := old.Post(t.Context(), shop, p)
		wantError(t, err, ErrDeclined)
		archiveAll(t, old)
		c.recover(&c.group, kept)

		_, err = old.Post(t.Context(), shop, p)
		wantError(t, err, ErrDeclined)
		l := c.ledger()
		fill(t, l, 9)
		for range 2 {
			_, err = l.Post(t.Context(), shop, p)
			wantError(t, err, ErrDeclined)
			archiveAll(t, l)
		}
		wantEntries(t, l, 9)
	}
}

func TestADeclineThatIsCopiedDuringAPostGivesItsIDNoSecondAnswer(t *testing.T) {
	c := archivedShop(t)
	p := payout("payout", 20)
	arrive := loseWithLateCopies(t, c, p)
	fill(t, c.ledger(), 9)

	// One post has looked in the archive when the copy arrives, and another looks after it.
	var other error
	racing := false
	l := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		if racing && len(req.Batch.Conditions) > 0 {
			racing = false
			arrive()
			_, other = c.ledger().Post(ctx, shop, p)
		}
		return c.do(ctx, req)
	}))
	fill(t, l, 1)
	racing = true
	if _, err := l.Post(t.Context(), shop, p); !errors.Is(err, other) {
		t.Errorf("one post got %v, and the other %v", err, other)
	}
}

func TestReconcileAfterARecoveryDoesNotCountLostReceipts(t *testing.T) {
	c := archivedShop(t)
	kept := len(c.group.writes)
	fill(t, c.ledger(), 9)
	archiveAll(t, c.ledger())
	c.recover(&c.group, kept)
	_, err := c.ledger().Post(t.Context(), shop, Posting{ID: "new", Amount: 1})
	check(t, err)
	wantStatement(t, c.ledger(), Statement{Entries: 4, Balance: 7})
}

func TestALostEntryThatASecondRecoveryUncoversLetsNoPostApplyTwice(t *testing.T) {
	c := archivedShop(t)
	loseWithLateCopies(t, c, Posting{ID: "lost", Amount: 1}, Posting{ID: "lost too", Amount: 1})()
	fill(t, c.ledger(), 6)
	archiveAll(t, c.ledger())

	// The archived entries have a range of their own, which is rebuilt without the fourth's stamped copy.
	k := shop.keys()
	_, err := c.ledger().kv.DeleteRange(t.Context(), client.Prefix(k.entry(archiveEntries, 4)+stampMark))
	check(t, err)
	l := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.do(ctx, req)
		if err == nil && bytes.HasPrefix(req.Batch.ThenOps[0].GetScan().GetStart(), []byte(k.of(archiveEntries))) {
			resp.LeaseSequence = (c.recoveries + 1) << 32
		}
		return resp, err
	}))
	fourth, _ := nth(4)
	if r, err := l.Post(t.Context(), shop, fourth); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

// The lost posts and those that took their numbers have the same amounts, so either pair adds up.
func TestALostHistoryThatAddsUpDoesNotPassForTheOneThatSurvived(t *testing.T) {
	c := archivedShop(t)
	arrive := loseWithLateCopies(t, c, Posting{ID: "lost", Amount: 1}, Posting{ID: "lost too", Amount: 1})
	fill(t, c.ledger(), 1) // A repeat, which runs the check.
	arrive()
	postEach(t, c.ledger(), 1, "new", "newer")
	kept := len(c.archive.writes)
	archiveAll(t, c.ledger())
	c.recover(&c.archive, kept)

	if r, err := c.ledger().Post(t.Context(), shop, Posting{ID: "new", Amount: 1}); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

// The second recovery is from a disk that missed the first, and had archived its entries.
func TestEntriesThatAddUpDoNotPassForThoseOfAHistoryThatHasReturned(t *testing.T) {
	c := archivedShop(t)
	kept := len(c.group.writes)
	postEach(t, c.ledger(), 1, "first", "first too")
	archiveAll(t, c.ledger())
	returning := slices.Clone(c.group.writes)
	c.recover(&c.group, kept)
	postEach(t, c.ledger(), 1, "second", "second too")
	archiveAll(t, c.ledger())
	c.group.writes = returning
	c.recover(&c.group, len(returning))

	if r, err := c.ledger().Post(t.Context(), shop, Posting{ID: "first", Amount: 1}); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

// Only the group is rebuilt, so nothing but a record in the archive leads the repeat to a check.
func TestACheckLeavesTheIDsOfAHistoryThatMayReturn(t *testing.T) {
	c := archivedShop(t)
	kept := len(c.group.writes)
	postEach(t, c.ledger(), 1000, "first", "first too")
	archiveAll(t, c.ledger())
	returning := slices.Clone(c.group.writes)
	c.recover(&c.group, kept)
	fill(t, c.ledger(), 1) // A repeat, which runs the check.
	c.group.writes = returning
	c.recover(&c.group, len(returning))

	if r, err := c.ledger().Post(t.Context(), shop, Posting{ID: "first", Amount: 1000}); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func TestALostHistoryWithOtherDataDoesNotPassForTheOneThatSurvived(t *testing.T) {
	c := archivedShop(t)
	try := func(data string) []Posting {
		return []Posting{{ID: "sale", Amount: 1, Data: []byte(data)}, {ID: "next", Amount: 1}}
	}
	arrive := loseWithLateCopies(t, c, try("first try")...)
	fill(t, c.ledger(), 1) // A repeat, which runs the check.
	arrive()
	_, err := c.ledger().PostAll(t.Context(), shop, try("second try"))
	check(t, err)
	kept := len(c.archive.writes)
	archiveAll(t, c.ledger())
	c.recover(&c.archive, kept)

	if r, err := c.ledger().Post(t.Context(), shop, try("second try")[0]); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func TestALookupAcrossARecoveryReportsNoDamage(t *testing.T) {
	c := archivedShop(t)
	kept, recovered := len(c.group.writes), false
	postEach(t, c.ledger(), 1, "lost")
	l := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.do(ctx, req)
		if !recovered {
			recovered = true
			c.recover(&c.group, kept)
		}
		return resp, err
	}))
	_, err := l.Lookup(t.Context(), shop, "lost")
	wantError(t, err, client.ErrUnavailable)
}
