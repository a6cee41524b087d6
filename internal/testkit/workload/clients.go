package workload

import (
	"context"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/ledger"
)

// Clients is a Ledger that gives each call to one of several at random, as a balancer in front
// of an application's processes would. The answers are still judged as one history.
type Clients []Ledger

func (c Clients) pick() Ledger { return c[rand.IntN(len(c))] }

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
