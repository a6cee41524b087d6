package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// call is something that may be asked any number of times, and must always get the same answer.
type call struct {
	name string
	do   func(context.Context, Books) ([]ledger.Receipt, error)
	// transfer has no legs unless the call moves money.
	transfer ledger.Transfer
	// reverses means that the call is a refund. mayBeTooLarge is for a capture that others may have left too little, which is no final answer.
	reverses, mayBeTooLarge bool

	// answered is when the first final answer came, or zero. That was refusal, or else receipts.
	answered time.Time
	refusal  error
	receipts []ledger.Receipt
	// mended means that the call was repeated with no floors after a recovery.
	mended bool
}

func (c *call) done() bool { return c != nil && !c.answered.IsZero() && c.refusal == nil }

// hold has the calls about one hold. capture is nil unless one has been tried.
type hold struct{ placing, capture, void *call }

func transferCall(t ledger.Transfer) *call {
	return &call{name: "transfer " + t.ID, transfer: t, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) { return b.Transfer(ctx, t) }}
}

func captureCall(m ledger.Merchant, hold string, t ledger.Transfer) *call {
	return &call{name: "capture " + t.ID, transfer: t, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) { return b.Capture(ctx, m, hold, t) }}
}

// add must come before c is first tried.
func (b *Bank) add(c *call) *call {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls = append(b.calls, c)
	return c
}

func (b *Bank) addHold(m ledger.Merchant, asked ledger.Hold) *hold {
	h := &hold{
		placing: b.add(&call{name: "hold " + asked.ID, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) {
			_, err := b.Hold(ctx, m, asked)
			return nil, err
		}}),
		void: &call{name: "void " + asked.ID, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) { return nil, b.Void(ctx, m, asked.ID) }},
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holds = append(b.holds, h)
	return h
}

func (b *Bank) succeeded(c *call) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return c.done()
}

var (
	refusals = []error{ledger.ErrDeclined, ledger.ErrHoldEnded, ledger.ErrExceedsOriginal, ledger.ErrConflict}
	// failures are the errors that a fault may cause.
	failures = []error{client.ErrOutcomeUnknown, client.ErrUnavailable, client.ErrOverloaded, client.ErrDiskFull, client.ErrAborted, context.DeadlineExceeded, context.Canceled}
)

// oneOf returns the first of kinds that err matches, or nil.
func oneOf(kinds []error, err error) error {
	if i := slices.IndexFunc(kinds, func(kind error) bool { return errors.Is(err, kind) }); i >= 0 {
		return kinds[i]
	}
	return nil
}

// try makes a call once, and records its answer. It returns an error only if there was none.
func (b *Bank) try(ctx context.Context, books Books, c *call, timeout time.Duration) error {
	ctx, cancel := b.scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	receipts, err := c.do(ctx, books)
	if oneOf(failures, err) != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wrong = cmp.Or(b.wrong, c.record(began, receipts, err))
	return nil
}

// record takes the answer of an attempt that began at the given time, and says what is wrong with it.
func (c *call) record(began time.Time, receipts []ledger.Receipt, err error) error {
	refusal, posted := oneOf(refusals, err), 0
	for i, r := range receipts {
		if receipts[i].Repeat = false; !r.Repeat {
			posted++
		}
	}
	switch {
	case c.mayBeTooLarge && errors.Is(err, ledger.ErrInvalid) && (c.answered.IsZero() || !c.answered.Before(began)):
	case err != nil && refusal == nil, errors.Is(err, ledger.ErrConflict) && len(c.transfer.Refs) == 0:
		return broken("%s: %v", c.name, err)
	case posted > 0 && posted < len(receipts):
		// A repeat mends such a transfer, so the books would not show it.
		return broken("%s had been posted to only %d of its %d accounts", c.name, len(receipts)-posted, len(receipts))
	case c.answered.IsZero():
		c.answered, c.refusal, c.receipts = time.Now(), refusal, receipts
	case !errors.Is(refusal, c.refusal) || !slices.Equal(receipts, c.receipts):
		return broken("%s was first answered %v, %v, and then %v, %v", c.name, c.receipts, c.refusal, receipts, refusal)
	case posted > 0 && c.answered.Before(began):
		return broken("%s was posted again after it had been acknowledged", c.name)
	}
	return nil
}
