// Package bank moves money at random through package ledger, by transfers and holds, and then judges the books.
//
// Its accounts start empty and may be overdrawn down to a floor, so all of them always add up to zero.
// They are its own: a run cannot change a real merchant's balance.
package bank

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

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
	CapturePart(context.Context, ledger.Merchant, string, ledger.Transfer) ([]ledger.Receipt, error)
	AdjustHold(context.Context, ledger.Merchant, ledger.Adjustment) (ledger.HoldReceipt, error)
	Reverse(context.Context, ledger.Merchant, string, ledger.Transfer) ([]ledger.Receipt, error)
	GetTransfer(context.Context, ledger.Merchant, string) (ledger.Payment, error)
	GetTransferByRef(context.Context, string) (ledger.Payment, error)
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
	// Refunders, if there are any, also capture holds in parts and refund payments, in further accounts. That needs a cluster of release 0.5.
	Refunders []Books

	// The rest is for the simulation. Scheduler is that of real time unless it is set.
	Scheduler Scheduler
	// Beside, if it is set, replaces Regions. It returns a merchant's key group without the last brace.
	Beside      func(merchant int) string
	NoArchiving bool
	// NoRefs is for a store that takes no whole calls.
	NoRefs bool
}

// Bank is some accounts, and all that has been asked of them.
type Bank struct {
	scheduler Scheduler
	archives  bool
	// refPrefix starts each reference, and is empty if there are none.
	refPrefix string
	// accounts has a list for each of currencies, and perhaps one for refundCurrency.
	accounts     [][]ledger.Merchant
	stop         context.CancelFunc
	awaitCallers []func()
	// rebuilt is nil until Mend. It says of accounts' key groups and references' keys whether a recovery has rebuilt their ranges.
	rebuilt map[string]bool

	// mu guards these, and the answers of the calls.
	mu     sync.Mutex
	calls  []*call
	holds  []*hold
	sales  []*sale
	tabs   []*tab
	report Report
	// wrong is the first answer that contradicted another.
	wrong error
}

// Report counts what a bank's callers were told.
type Report struct {
	Transfers, Declines, Captures, Voids, Expiries int
	// Parts counts the captures that kept a hold open. Exceeding and TakenRefs count refusals.
	Parts, Refunds, Exceeding, TakenRefs int
	// WorstWait and Failure are of the callers who wait for Timeout. Failure is the first.
	WorstWait time.Duration
	Failure   error
}

// Start opens the accounts, and moves money between them until Stop. Each call goes to any one of books.
func Start(ctx context.Context, cfg Config, books ...Books) (*Bank, error) {
	b, dice := &Bank{scheduler: cfg.Scheduler, archives: !cfg.NoArchiving}, rand.New(rand.NewPCG(cfg.Seed, 0))
	if b.scheduler == nil {
		b.scheduler = goroutines{}
	}
	if !cfg.NoRefs {
		b.refPrefix = fmt.Sprintf("bank %x: ", cfg.Seed)
	}
	b.accounts = make([][]ledger.Merchant, len(currencies))
	for i := range len(currencies) * accountsPerCurrency {
		b.accounts[i%len(currencies)] = append(b.accounts[i%len(currencies)], cfg.account(dice, i))
	}
	// Refunds have dice of their own, so that the other calls are the same with them and without.
	refundDice, first := rand.New(rand.NewPCG(^cfg.Seed, 0)), len(b.Accounts())
	if len(cfg.Refunders) > 0 {
		b.accounts = append(b.accounts, nil)
		for i := range accountsPerCurrency {
			b.accounts[len(currencies)] = append(b.accounts[len(currencies)], cfg.account(refundDice, first+i))
		}
	}
	err := each(b.scheduler, b.Accounts(), func(m ledger.Merchant) error {
		currency := currencies[int(m.Number)%len(currencies)]
		if int(m.Number) >= first {
			currency = refundCurrency
		}
		_, err := books[0].Open(ctx, m, currency)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("opening the bank's accounts: %w", err)
	}
	var open context.Context
	open, b.stop = context.WithCancel(ctx)
	admit := func(dice *rand.Rand, seed uint64, rate float64, books []Books, business func(*customer, context.Context)) {
		b.awaitCallers = append(b.awaitCallers, b.scheduler.Go(func() {
			var visits []func()
			for n := 0; b.scheduler.Sleep(open, time.Duration(dice.ExpFloat64()/rate*float64(time.Second))); n++ {
				c := &customer{Bank: b, books: books, id: strconv.Itoa(n), dice: rand.New(rand.NewPCG(seed, uint64(n)+1))}
				visits = append(visits, b.scheduler.Go(func() { business(c, ctx) }))
			}
			for _, wait := range visits {
				wait()
			}
		}))
	}
	if admit(dice, cfg.Seed, cfg.Rate, books, (*customer).visit); len(cfg.Refunders) > 0 {
		admit(refundDice, ^cfg.Seed, cfg.Rate/transfersPerSale, cfg.Refunders, (*customer).shop)
	}
	return b, nil
}

// account returns one whose keys sort just after a merchant's, like those of package workload.
func (cfg Config) account(dice *rand.Rand, number int) ledger.Merchant {
	return ledger.Merchant{Region: fmt.Sprintf("%s~bank%x", cfg.beside(dice.IntN(cfg.Merchants)), cfg.Seed), Number: uint32(number)}
}

func (cfg Config) beside(merchant int) string {
	if cfg.Beside != nil {
		return cfg.Beside(merchant)
	}
	return fmt.Sprintf("%s/{%08d", cfg.Regions[merchant*len(cfg.Regions)/cfg.Merchants], merchant)
}

// Accounts returns those of every currency.
func (b *Bank) Accounts() []ledger.Merchant { return slices.Concat(b.accounts...) }

// Close lets no more calls begin.
func (b *Bank) Close() { b.stop() }

// Stop is Close, and also waits for the calls that have begun.
func (b *Bank) Stop() {
	b.Close()
	for _, wait := range b.awaitCallers {
		wait()
	}
}

// Report is complete once Settle has returned.
func (b *Bank) Report() Report {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.report
}
