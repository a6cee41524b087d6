package workload

import (
	"context"

	"tallybrook.example/leasekeeper/ledger"
)

type fakeHold struct {
	amount int64
	// state is empty if it was declined.
	state ledger.HoldState
}

func (f *fake) Open(ctx context.Context, m ledger.Merchant, _ string) (ledger.Account, error) {
	return f.Account(ctx, m)
}

func (f *fake) Account(_ context.Context, m ledger.Merchant) (a ledger.Account, err error) {
	f.with(m, func(b *book) {
		a = ledger.Account{Balance: b.balance(), Entries: int64(len(b.entries))}
		for _, h := range b.holds {
			if h.state == ledger.HoldOpen {
				a.Held += h.amount
			}
		}
	})
	return a, nil
}

// Transfer is decided by its first leg. The others follow one by one, so accounts see transfers in different orders.
func (f *fake) Transfer(ctx context.Context, t ledger.Transfer) (receipts []ledger.Receipt, err error) {
	for _, leg := range t.Legs {
		receipt, err := f.Post(ctx, leg.Merchant, ledger.Posting{ID: t.ID, Amount: leg.Amount, Floor: leg.Floor, Data: t.Data})
		if err != nil {
			return nil, err
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

func (f *fake) Hold(_ context.Context, m ledger.Merchant, h ledger.Hold) (r ledger.HoldReceipt, err error) {
	f.with(m, func(b *book) {
		if r.Repeat = b.holds[h.ID] != nil; !r.Repeat {
			b.holds[h.ID] = &fakeHold{amount: h.Amount}
			if h.Floor == nil || b.balance()-h.Amount >= *h.Floor {
				b.holds[h.ID].state = ledger.HoldOpen
			}
		}
		switch r.State = b.holds[h.ID].state; {
		case b.holds[h.ID].amount != h.Amount:
			err = ledger.ErrConflict
		case r.State == "":
			err = ledger.ErrDeclined
		}
	})
	return r, err
}

func (f *fake) Capture(ctx context.Context, m ledger.Merchant, holdID string, t ledger.Transfer) ([]ledger.Receipt, error) {
	f.with(m, func(b *book) { b.holds[holdID].state = ledger.HoldCaptured })
	return f.Transfer(ctx, t)
}
