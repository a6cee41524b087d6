package ledger

import (
	"errors"
	"fmt"
	"slices"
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

func TestAnEpochBelowThatOfTheLastCheckIsNoticed(t *testing.T) {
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
	known.Failure(t, "confirm-with-a-lower-epoch", repeatAfter(ahead-recoveryLeap))
}

func TestALostMarkIsNoticedThoughALaterDayHasOne(t *testing.T) {
	datesWithout := func(lost Date) error {
		s, ctx := newMarket(t), t.Context()
		l := s.ledger(nil)
		takeBack(t, l, buyer, []string{fmt.Sprintf("%s%0*d", dayMarks, dayDigits, lost)}, func() {
			for day := monday; day < monday+3; day++ {
				s.stopped.Store(noonOf(day).UnixNano())
				check(t, errorOf(l.Post(ctx, buyer, Posting{ID: day.String(), Amount: 1, Time: noonOf(monday - 9)})))
			}
		})
		if _, err := l.Reconcile(ctx, buyer); isDamage(err) {
			return nil
		}
		s.wantFunds(1003, 0)
		if got := s.datesOfBuyer(); !slices.Equal(got, []Date{monday, monday, monday + 1, monday + 2}) {
			return fmt.Errorf("the dates are %v", got)
		}
		return nil
	}
	check(t, datesWithout(monday+2))
	known.Failure(t, "lost-day-mark", datesWithout(monday+1))
}

// Release 0.3 sends the same batch, and answers from the record alone.
func TestAnOlderProgramGetsNoReceiptFromASuspendedAccount(t *testing.T) {
	l := mixedShop(t, false, liveEntries)
	send := func(p Posting) (client.Result, error) {
		a, err := shop.newAttempt(p, l.now())
		check(t, err)
		return l.kv.Do(t.Context(), a.batch())
	}
	wantError(t, errorOf(send(Posting{ID: "new", Amount: 1})), client.ErrNotInteger)
	var bug error
	lost, _ := nth(7)
	if result, err := send(lost); err == nil && len(result.Ops[elseID].Kvs) > 0 {
		bug = errors.New("it gets the record of a lost entry")
	}
	known.Failure(t, "older-program-ignores-a-suspension", bug)
}

// Release 0.3 records a decline as a post in the first account, and knows nothing of the notes of other refusals.
func TestAnOlderProgramsLateDeclineChangesNoAnswer(t *testing.T) {
	s, ctx, payment := newMarket(t), t.Context(), payment("c", 100)
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("a", 600))), l.Void(ctx, buyer, "a")))
	wantError(t, errorOf(l.Capture(ctx, buyer, "a", payment)), ErrHoldEnded)

	older, err := l.newSettlement(payment, buyer.keys().id(openHolds, "a"))
	check(t, err)
	late := older.legs[0]
	late.refusal = declined
	_, _, err = l.firstAnswer(ctx, late.m, &late.attempt)
	check(t, err)

	var bug error
	if _, err := l.Capture(ctx, buyer, "a", payment); errors.Is(err, ErrDeclined) {
		bug = fmt.Errorf("the hold had ended, and now: %w", err)
	} else {
		wantError(t, err, ErrHoldEnded)
	}
	s.wantBalances(1000, 0, 0)
	known.Failure(t, "older-program-changes-a-refusal", bug)
}
