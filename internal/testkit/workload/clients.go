package workload

import (
	"context"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/ledger"
)

// Clients is a ledger that gives each call to one of several at random, as a balancer in front
// of an application's processes would. The answers are still judged as one history.
type Clients []Payments

func (c Clients) pick() Payments { return c[rand.IntN(len(c))] }

// Balance implements Ledger.
func (c Clients) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	return c.pick().Balance(ctx, m)
}

// Post implements Ledger.
func (c Clients) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	return c.pick().Post(ctx, m, p)
}

// List implements Ledger.
func (c Clients) List(ctx context.Context, m ledger.Merchant, limit int) ([]ledger.Entry, error) {
	return c.pick().List(ctx, m, limit)
}

// Audit implements Ledger.
func (c Clients) Audit(ctx context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error) {
	return c.pick().Audit(ctx, m, visit)
}

// Open implements Payments.
func (c Clients) Open(ctx context.Context, m ledger.Merchant, currency string) (ledger.Account, error) {
	return c.pick().Open(ctx, m, currency)
}

// Account implements Payments.
func (c Clients) Account(ctx context.Context, m ledger.Merchant) (ledger.Account, error) {
	return c.pick().Account(ctx, m)
}

// Transfer implements Payments.
func (c Clients) Transfer(ctx context.Context, t ledger.Transfer) ([]ledger.Receipt, error) {
	return c.pick().Transfer(ctx, t)
}

// Hold implements Payments.
func (c Clients) Hold(ctx context.Context, m ledger.Merchant, h ledger.Hold) (ledger.HoldReceipt, error) {
	return c.pick().Hold(ctx, m, h)
}

// Capture implements Payments.
func (c Clients) Capture(ctx context.Context, m ledger.Merchant, holdID string, t ledger.Transfer) ([]ledger.Receipt, error) {
	return c.pick().Capture(ctx, m, holdID, t)
}
