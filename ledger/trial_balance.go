package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"tallybrook.example/leasekeeper/client"
)

// TrialBalance is the sum of some accounts' balances at one cut.
type TrialBalance struct {
	// Totals is by currency. The empty one is for accounts that have none.
	Totals map[string]*big.Int
	// Accounts may include some that were opened after the cut, which add nothing.
	Accounts int64
	// UndatedAccounts have entries from before the upgrade to release 0.5 that are dated after the day of TrialBalanceAt.
	// Those legs were each dated by themselves, so unless this is 0 the totals may have only a part of a transfer.
	UndatedAccounts int64
	// Mark is the cut. A feed that resumes from its cursor has every entry that committed later.
	Mark *client.Mark
}

// TrialBalance adds up the accounts whose keys start with prefix, such as "east/", while posts and
// transfers go on. The cut has every entry that was acknowledged before the call, and all the legs
// of a transfer or none. So if only transfers have moved a currency, and no account is left out, its total is zero.
//
// Each leaseholder adds up its own ranges, and the caller needs about 20 bytes of memory for each account. It also
// needs a feed, and fails with client.ErrCompacted if it takes longer than nodes keep changes.
func (l *Ledger) TrialBalance(ctx context.Context, prefix string) (TrialBalance, error) {
	return l.trialBalance(ctx, prefix, LastDate)
}

// TrialBalanceAt is TrialBalance for the entries that are effective by the end of a day, as in BalanceAt. All the
// legs of a transfer have one effective date, so the same totals are zero, unless there are UndatedAccounts. Those of a closed day never change.
func (l *Ledger) TrialBalanceAt(ctx context.Context, prefix string, day Date) (TrialBalance, error) {
	if err := l.needDates(ctx); err != nil {
		return TrialBalance{}, err
	}
	return l.trialBalance(ctx, prefix, day)
}

func (l *Ledger) trialBalance(ctx context.Context, prefix string, day Date) (TrialBalance, error) {
	if _, inside, _ := strings.Cut(prefix, "}"); inside != "" {
		return TrialBalance{}, fmt.Errorf("%w: the prefix %.100q has only a part of an account", ErrInvalid, prefix)
	}
	result, err := l.addUpAtACut(ctx, prefix, day)
	if errors.Is(err, client.ErrCompacted) {
		// Replicas that have just been rebuilt or confirmed may have no changes from as far back as the cut.
		return l.addUpAtACut(ctx, prefix, day)
	}
	return result, err
}

func (l *Ledger) addUpAtACut(ctx context.Context, prefix string, day Date) (TrialBalance, error) {
	closed := l.isClosed(ctx, day)
	// The reads start after the cut's mark, so each head has every entry that had committed by then.
	cut, err := l.markNow(ctx, prefix)
	if err != nil {
		return TrialBalance{}, err
	}
	heads, err := l.readHeads(ctx, prefix, day)
	if err == nil && !closed {
		err = l.takeOffLaterEntries(ctx, prefix, day, cut, heads)
	}
	if err != nil {
		return TrialBalance{}, err
	}
	result := TrialBalance{Totals: map[string]*big.Int{}, Accounts: heads.count, UndatedAccounts: heads.undated.Load(), Mark: cut}
	for currency, i := range heads.currencies {
		result.Totals[currency] = heads.totals[i]
	}
	return result, nil
}

// isClosed reports whether a day is known to be closed. Its sums are then the same at every cut, and no later entry need be read.
func (l *Ledger) isClosed(ctx context.Context, day Date) bool {
	if day >= LastDate {
		return false
	}
	books, err := l.Books(ctx)
	return err == nil && day <= books.ClosedThrough
}

var errFeedEnded = errors.New("the feed ended with no error")

func (l *Ledger) markNow(ctx context.Context, prefix string) (*client.Mark, error) {
	for event, err := range l.Feed(ctx, prefix, client.FeedOptions{}) {
		return event.Mark, err
	}
	return nil, errFeedEnded
}

// takeOffLaterEntries subtracts the entries that committed after the cut, and before their heads were read.
func (l *Ledger) takeOffLaterEntries(ctx context.Context, prefix string, day Date, cut *client.Mark, heads *headCensus) error {
	end, err := l.markNow(ctx, prefix)
	if err != nil || end.Time <= cut.Time {
		return err
	}
	counted := func(m Merchant, _ *client.KeyValue) bool {
		return m.showsUnder(prefix) || heads.byRegion[m.Region] != nil
	}
	for event, err := range feedOf(ctx, l.feeder, prefix, client.FeedOptions{Cursor: cut.Cursor}, counted, false) {
		switch e := event.Entry; {
		case err != nil:
			return err
		case event.Damage != nil:
			return event.Damage
		case event.Mark.GetTime() >= end.Time:
			return nil
		case e != nil && e.CommitTime > cut.Time && cmp.Or(e.Effective, DateOf(e.Time)) <= day:
			heads.takeOff(e)
		}
	}
	return errFeedEnded
}
