package bank

import (
	"context"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

// Mended counts what Mend found.
type Mended struct {
	// Rebuilt counts the accounts whose ranges a recovery rebuilt.
	Rebuilt int
	// Transfers counts those that had lost some of their legs.
	Transfers int
}

// Mend takes the place of Settle when a recovery has come after Stop. Only the accounts that were rebuilt may have
// lost anything. It repeats each transfer that has lost some of its legs, as an operator would, and then every one must be whole.
func (b *Bank) Mend(ctx context.Context, kv client.Requester, books Books) (mended Mended, _ error) {
	entries, err := b.readEntries(ctx, kv, books)
	if err = errors.Join(b.wrong, err); err != nil {
		return mended, err
	}
	if err := b.findRebuilt(ctx, kv); err != nil {
		return mended, err
	}
	rebuilt := slices.DeleteFunc(b.Accounts(), func(m ledger.Merchant) bool { return !b.rebuilt[m.String()] })
	// A refund needs its original, so it is repeated later.
	var originals, refunds []*call
	torn := 0
	for _, c := range b.calls {
		isTorn, err := entries.lostSomeLegs(c, rebuilt)
		if err != nil {
			return mended, err
		} else if isTorn {
			torn++
		}
		// One that has all its legs may still have lost its reference, or its place among its original's refunds.
		if c.reverses && (isTorn || entries.has(c)) {
			refunds = append(refunds, c)
		} else if isTorn || len(c.transfer.Refs) > 0 && entries.has(c) {
			originals = append(originals, c)
		}
	}
	for _, calls := range [][]*call{originals, refunds} {
		if err := each(b.scheduler, calls, func(c *call) error { return c.mend(ctx, books) }); err != nil {
			return mended, err
		}
	}
	return Mended{Rebuilt: len(rebuilt), Transfers: torn}, b.Check(ctx, kv, books, time.Time{})
}

func (b *Bank) findRebuilt(ctx context.Context, kv client.Requester) error {
	b.rebuilt = map[string]bool{}
	for _, m := range b.Accounts() {
		b.rebuilt[m.String()] = false
	}
	for _, c := range b.calls {
		for _, ref := range c.transfer.Refs {
			b.rebuilt[account.RefKey(ref)] = false
		}
	}
	for key := range b.rebuilt {
		result, err := kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(key)}})
		if err != nil {
			return err
		}
		b.rebuilt[key] = result.RecoveryEpoch != 0
	}
	return nil
}

func (c *call) mend(ctx context.Context, books Books) error {
	// A rebuilt account may have lost the credit that paid for the leg.
	for i := range c.transfer.Legs {
		c.transfer.Legs[i].Floor = nil
	}
	c.mended = true
	_, err := c.do(ctx, books)
	if err != nil && oneOf(failures, err) == nil {
		return broken("%s had lost some legs, and its repeat got: %v", c.name, err)
	}
	return err
}

// lostSomeLegs fails unless the accounts that were not rebuilt agree on c, with each other and with its caller.
func (entries entriesByID) lostSomeLegs(c *call, rebuilt []ledger.Merchant) (bool, error) {
	var posted, surviving, postedInSurviving int
	for _, leg := range c.transfer.Legs {
		_, found := entries[leg.Merchant][c.transfer.ID]
		if found {
			posted++
		}
		if !slices.Contains(rebuilt, leg.Merchant) {
			if surviving++; found {
				postedInSurviving++
			}
		}
	}
	if postedInSurviving < surviving && (postedInSurviving > 0 || c.done()) {
		return false, broken("%s is in only %d of its %d accounts that were not rebuilt", c.name, postedInSurviving, surviving)
	}
	return 0 < posted && posted < len(c.transfer.Legs), nil
}
