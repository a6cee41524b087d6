// Package bank moves money at random through package ledger, by transfers and holds, and then judges the books.
//
// Its accounts start empty and may be overdrawn down to a floor, so all of them always add up to zero.
// They are its own: a run cannot change a real merchant's balance.
package bank

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/ledger"
)

const (
	// accountsPerCurrency is few, so that transfers often meet. The last takes the fees.
	accountsPerCurrency = 8
	// Amounts are large enough to meet the floor often.
	floor, maxAmount = -100, 90

	// Timeout is how long a call may take before it counts as failed.
	Timeout = 15 * time.Second
	// A hasty caller gives up within this long, which is about when its transaction is half done.
	hastyTimeout = 200 * time.Millisecond
	// holdTime is about both how long a hold lasts and how long its caller waits, so that expiry often races.
	holdTime = 600 * time.Millisecond
)

var currencies = []string{"EUR", "USD"}

// Books is the part of a ledger.Ledger that a bank uses.
type Books interface {
	Open(context.Context, ledger.Merchant, string) (ledger.Account, error)
	Account(context.Context, ledger.Merchant) (ledger.Account, error)
	Transfer(context.Context, ledger.Transfer) ([]ledger.Receipt, error)
	Hold(context.Context, ledger.Merchant, ledger.Hold) (ledger.HoldReceipt, error)
	Capture(context.Context, ledger.Merchant, string, ledger.Transfer) ([]ledger.Receipt, error)
	Void(context.Context, ledger.Merchant, string) error
	Archive(context.Context, ledger.Merchant, int64) (int64, error)
	Audit(context.Context, ledger.Merchant, func(ledger.Entry)) (ledger.Statement, error)
}

// Config describes a bank.
type Config struct {
	// The accounts lie among so many merchants, who are dealt to the regions in equal blocks.
	Merchants int
	Regions   []string
	// Rate is how many transfers and holds begin each second.
	Rate float64
	// Seed also names the accounts, so banks that share a cluster need different ones.
	Seed uint64
}

// Bank is some accounts, and all that has been asked of them.
type Bank struct {
	books []Books
	// accounts has a list for each of currencies.
	accounts [][]ledger.Merchant
	stop     context.CancelFunc
	callers  sync.WaitGroup

	// mu guards these, and the answers of the calls.
	mu     sync.Mutex
	calls  []*call
	holds  []*hold
	report Report
	// wrong is the first answer that contradicted another.
	wrong error
}

// Report counts what a bank's callers were told.
type Report struct {
	Transfers, Declines, Captures, Voids, Expiries int
	// WorstWait and Failure are of the callers who wait for Timeout. Failure is the first.
	WorstWait time.Duration
	Failure   error
}

// Start opens the accounts, and moves money between them until Stop. Each call goes to any one of books.
func Start(ctx context.Context, cfg Config, books ...Books) (*Bank, error) {
	b, dice := &Bank{books: books, accounts: make([][]ledger.Merchant, len(currencies))}, rand.New(rand.NewPCG(cfg.Seed, 0))
	var opening errgroup.Group
	for i := range len(currencies) * accountsPerCurrency {
		// Like those of package workload, an account's keys sort just after a merchant's.
		near, currency := dice.IntN(cfg.Merchants), i%len(currencies)
		m := ledger.Merchant{Region: fmt.Sprintf("%s/{%08d~bank%x", cfg.Regions[near*len(cfg.Regions)/cfg.Merchants], near, cfg.Seed), Number: uint32(i)}
		b.accounts[currency] = append(b.accounts[currency], m)
		opening.Go(func() error {
			_, err := books[0].Open(ctx, m, currencies[currency])
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return nil, fmt.Errorf("opening the bank's accounts: %w", err)
	}
	var open context.Context
	open, b.stop = context.WithCancel(ctx)
	b.callers.Go(func() {
		for n := 0; pause(open, time.Duration(dice.ExpFloat64()/cfg.Rate*float64(time.Second))); n++ {
			c := &customer{Bank: b, id: strconv.Itoa(n), dice: rand.New(rand.NewPCG(cfg.Seed, uint64(n)+1))}
			b.callers.Go(func() { c.visit(ctx) })
		}
	})
	return b, nil
}

// Stop waits for the calls that have begun.
func (b *Bank) Stop() {
	b.stop()
	b.callers.Wait()
}

// Report is complete once Settle has returned.
func (b *Bank) Report() Report {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.report
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
