package bank

import (
	"context"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// customer does one piece of business.
type customer struct {
	*Bank
	books []Books
	id    string
	dice  *rand.Rand
}

func (c *customer) upTo(d time.Duration) time.Duration {
	return time.Millisecond + time.Duration(c.dice.Int64N(int64(d)))
}

func (c *customer) visit(ctx context.Context) {
	currency := c.dice.IntN(len(currencies))
	t := ledger.Transfer{ID: c.id, Legs: c.payment(c.accounts[currency]), Data: []byte("for " + c.id)}
	switch choice := c.dice.IntN(100); {
	case choice < 2 && c.archives:
		_, _ = c.books[0].Archive(ctx, t.Legs[len(t.Legs)-1].Merchant, 3) // One that fails half way must do no harm either.
	case choice < 50 && t.Legs[0].Merchant.Number < accountsPerCurrency:
		c.reserve(ctx, t) // The other half of the accounts never has a hold, and so keeps the simpler form.
	case choice >= 90:
		t.Legs = append(t.Legs, c.payment(c.accounts[(currency+1)%len(currencies)])...)
		fallthrough
	default:
		c.send(ctx, c.add(transferCall(t)))
	}
}

// payment returns legs from one account to another, and half the time to the last as well.
func (c *customer) payment(accounts []ledger.Merchant) []ledger.Leg {
	fees, amount := len(accounts)-1, 1+c.dice.Int64N(maxAmount)
	order := c.dice.Perm(fees)
	switch choice := c.dice.IntN(20); {
	case choice == 0:
		order[0] = fees // The fees go back into circulation.
	case choice <= 10:
		return []ledger.Leg{debit(accounts[order[0]], amount), {Merchant: accounts[order[1]], Amount: amount - 1}, {Merchant: accounts[fees], Amount: 1}}
	}
	return []ledger.Leg{debit(accounts[order[0]], amount), {Merchant: accounts[order[1]], Amount: amount}}
}

func debit(m ledger.Merchant, amount int64) ledger.Leg {
	return ledger.Leg{Merchant: m, Amount: -amount, Floor: new(int64(floor))}
}

// reserve places a hold for t, and then lets a capture, a void and its expiry race.
func (c *customer) reserve(ctx context.Context, t ledger.Transfer) {
	// The capture has no floor, so only the hold keeps it from breaking one.
	m, asked := t.Legs[0].Merchant, ledger.Hold{ID: c.id, Amount: c.dice.Int64N(10) - t.Legs[0].Amount, For: c.upTo(2 * holdTime), Floor: t.Legs[0].Floor}
	t.Legs[0].Floor = nil
	h := c.addHold(m, asked)
	if c.send(ctx, h.placing); !c.succeeded(h.placing) || !c.scheduler.Sleep(ctx, c.upTo(holdTime)) {
		return
	}
	if c.dice.IntN(2) == 0 {
		other := &customer{Bank: c.Bank, books: c.books, dice: rand.New(rand.NewPCG(c.dice.Uint64(), 0))}
		awaitVoid := c.scheduler.Go(func() { other.send(ctx, c.add(h.void)) })
		defer awaitVoid()
	}
	if c.dice.IntN(4) > 0 {
		h.capture = c.add(captureCall(m, asked.ID, t))
		c.send(ctx, h.capture)
	}
}

// send makes a call. One in ten is abandoned early, and another is made twice at once.
func (c *customer) send(ctx context.Context, call *call) {
	first, second := c.books[c.dice.IntN(len(c.books))], c.books[c.dice.IntN(len(c.books))]
	switch c.dice.IntN(10) {
	case 0:
		_ = c.try(ctx, first, call, c.upTo(hastyTimeout)) // Settle finds out what became of it.
		return
	case 1:
		awaitCopy := c.scheduler.Go(func() { _ = c.try(ctx, second, call, Timeout) })
		defer awaitCopy()
	}
	began := time.Now()
	err := c.try(ctx, first, call, Timeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.report.WorstWait = max(c.report.WorstWait, time.Since(began)); c.report.Failure == nil {
		c.report.Failure = err
	}
}
