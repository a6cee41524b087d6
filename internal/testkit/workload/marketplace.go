package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

const (
	// currency is the code that ISO 4217 reserves for tests.
	currency = "XTS"
	// holdFor outlasts a run, whose end may still have to capture a hold.
	holdFor = 30 * 24 * time.Hour
)

// Payments is what profile marketplace drives. *ledger.Ledger implements it.
type Payments interface {
	Ledger
	Open(ctx context.Context, m ledger.Merchant, currency string) (ledger.Account, error)
	Account(ctx context.Context, m ledger.Merchant) (ledger.Account, error)
	Transfer(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error)
	Hold(ctx context.Context, m ledger.Merchant, h ledger.Hold) (ledger.HoldReceipt, error)
	Capture(ctx context.Context, m ledger.Merchant, holdID string, t ledger.Transfer) ([]ledger.Receipt, error)
}

// market is what a run keeps only in profile marketplace.
type market struct {
	Payments

	mu sync.Mutex
	// held has the accounts that were opened with holds, which a killed run can leave.
	held map[ledger.Merchant]int64
	// unknown has the payments that got no answer. Their legs are still open.
	unknown []*sending
}

// sending is a new payment on its way.
type sending struct {
	payment
	// It is payment n of merchant.
	merchant ledger.Merchant
	n        uint32
	// Both are by leg.
	accounts []*account
	legs     []exchange
}

// open opens an account, and learns where its history stands.
func (c *caller) open(ctx context.Context, m ledger.Merchant) error {
	opened, err := c.market.Open(ctx, m, currency)
	if err != nil {
		return err
	}
	c.accounts.startAt(m, point{place: opened.Entries, balance: opened.Balance})
	if opened.Held != 0 {
		c.market.mu.Lock()
		defer c.market.mu.Unlock()
		c.market.held[m] = opened.Held
	}
	return nil
}

// errHoldPlaced marks the failure of a capture, which leaves something to settle even if it had no effect.
var errHoldPlaced = errors.New("its hold was placed")

// pay makes p's calls, with a floor for the payer if one is given. A first hold must be open.
func (c *caller) pay(ctx context.Context, p payment, floor *int64, first bool) (receipts []ledger.Receipt, err error) {
	if payer := &p.Legs[0]; p.held == 0 {
		payer.Floor = floor
		receipts, err = c.market.Transfer(ctx, p.Transfer)
	} else if hold, failure := c.market.Hold(ctx, payer.Merchant, ledger.Hold{ID: p.ID, Amount: p.held, For: holdFor, Floor: floor}); failure != nil {
		return nil, failure
	} else if first && hold.State != ledger.HoldOpen {
		return nil, wrong("new hold %q is %s", p.ID, hold.State)
	} else if receipts, err = c.market.Capture(ctx, payer.Merchant, p.ID, p.Transfer); err != nil {
		err = fmt.Errorf("%w: %w", errHoldPlaced, err)
	}
	if err == nil && len(receipts) != len(p.Legs) {
		return nil, wrong("payment %q of %d legs got %d receipts", p.ID, len(p.Legs), len(receipts))
	}
	return receipts, err
}

// payNew is postNew for a payment.
func (c *caller) payNew(ctx context.Context, a *account, floor *int64) error {
	a.mu.Lock()
	s := &sending{merchant: a.merchant, n: a.unusedID()}
	a.mu.Unlock()

	s.payment = c.payment(a.merchant, s.n)
	s.legs = make([]exchange, len(s.Legs))
	for i, leg := range s.Legs {
		s.accounts, s.legs[i].amount = append(s.accounts, c.accounts.acquire(leg.Merchant)), leg.Amount
		s.accounts[i].begin(&s.legs[i])
	}
	receipts, err := c.pay(ctx, s.payment, floor, true)
	switch {
	case refused(err):
		err = wrong("new payment %q was refused: %w", s.ID, err)
	case err == nil, isWrong(err):
	case turnedAway(err) && !errors.Is(err, errHoldPlaced):
		// It is not sent again, so if it did happen the history or the audit shows it.
	default:
		c.market.mu.Lock()
		defer c.market.mu.Unlock()
		c.market.unknown = append(c.market.unknown, s)
		return err
	}
	return errors.Join(c.settle(s, receipts), err)
}

// settle ends each leg of s with its receipt, or with none if the payment did not happen.
func (c *caller) settle(s *sending, receipts []ledger.Receipt) (err error) {
	for i, a := range s.accounts {
		var verdict error
		if receipts == nil {
			verdict = a.end(&s.legs[i], nil)
		} else {
			c.saved.add(a.merchant, s.ID, receipts[i])
			if verdict = a.endLeg(&s.legs[i], s.ID, receipts[i]); a.merchant == s.merchant {
				a.mu.Lock()
				a.offerSample(s.n, receipts[i])
				a.mu.Unlock()
			}
		}
		if c.accounts.release(a); verdict != nil {
			err = cmp.Or(err, fmt.Errorf("in %v, %w", a.merchant, verdict))
		}
	}
	return err
}

// resolvePayment is resolve for a payment.
func (c *caller) resolvePayment(ctx context.Context, s *sending) error {
	receipts, err := c.pay(ctx, s.payment, nil, false)
	if err != nil {
		return unexpected(err, "payment %q was refused when sent again", s.ID)
	}
	return c.settle(s, receipts)
}

// payAgain is send for a payment that is to change nothing. It returns the receipt of m's leg.
func (c *caller) payAgain(ctx context.Context, m ledger.Merchant, n uint32, floor *int64, altered bool) (ledger.Receipt, error) {
	p := c.payment(m, n)
	if altered && p.held != 0 {
		p.held++
	} else if altered {
		p.Data = p.Data[1:]
	}
	receipts, err := c.pay(ctx, p, floor, false)
	if err != nil {
		return ledger.Receipt{}, err
	}
	mine := receipts[slices.IndexFunc(p.Legs, func(leg ledger.Leg) bool { return leg.Merchant == m })]
	mine.Repeat = !slices.ContainsFunc(receipts, func(r ledger.Receipt) bool { return !r.Repeat })
	return mine, nil
}

// checkHolds checks, once every payment is settled, that the captures have freed all that the run held in m's account.
func (c *caller) checkHolds(ctx context.Context, m ledger.Merchant) error {
	now, err := c.market.Account(ctx, m)
	if before := c.market.held[m]; err == nil && (now.Held < 0 || now.Held > before) {
		return wrong("%d is held, and %d was before the run", now.Held, before)
	}
	return err
}
