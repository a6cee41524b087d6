// Package periods makes transfers while days end and are closed, and while accounts have floors and are frozen. It then judges the books.
//
// Its accounts are its own, but the days that it closes are closed for the whole cluster.
package periods

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/ledger"
)

const (
	// Currency is the code that ISO 4217 keeps for tests.
	Currency = "XTS"
	accounts = 9
	// Every third account stores a floor that it meets often, and the first is frozen now and then.
	floor = -2000
	// freezeTime is about how long that is frozen, and half of how long it is not.
	freezeTime = 300 * time.Millisecond
	// timeout is how long one call may take.
	timeout = 15 * time.Second
)

// Books is the part of a ledger.Ledger that a run uses.
type Books interface {
	OpenWithFloor(context.Context, ledger.Merchant, string, int64) (ledger.Account, error)
	Account(context.Context, ledger.Merchant) (ledger.Account, error)
	Freeze(context.Context, ledger.Merchant) (ledger.Account, error)
	Unfreeze(context.Context, ledger.Merchant) (ledger.Account, error)
	Transfer(context.Context, ledger.Transfer) ([]ledger.Receipt, error)
	ClosePeriod(context.Context, ledger.Date) (ledger.Books, error)
	BalanceAt(context.Context, ledger.Merchant, ledger.Date) (int64, error)
	Audit(context.Context, ledger.Merchant, func(ledger.Entry)) (ledger.Statement, error)
}

// Config describes a run.
type Config struct {
	// The accounts lie among so many merchants, who are dealt to the regions in equal blocks.
	Merchants int
	Regions   []string
	// Callers each make one transfer after another, with this pause between them.
	Callers int
	Pause   time.Duration
	// First is the first day that the run will close. It must have begun, and be open.
	First ledger.Date
	// Seed also names the accounts, so runs that share a cluster need different ones.
	Seed uint64
}

// Run is some accounts, and all that has been asked of them.
type Run struct {
	accounts []ledger.Merchant
	// Stop waits for the transfers that have begun, and begins no more.
	Stop func()

	mu        sync.Mutex
	transfers []*transfer
	// next is the day to which transfers are backdated, and begun the last whose close has begun.
	next, begun ledger.Date
	closes      []closing
	// freezes has runs of the first account's entries that were made while it was frozen.
	freezes []freeze
}

// freeze is the entries after from, up to to.
type freeze struct{ from, to int64 }

func floorOf(m ledger.Merchant) int64 {
	if m.Number%3 == 0 {
		return floor
	}
	return math.MinInt64
}

// transfer is a call, and what its caller was told.
type transfer struct {
	ledger.Transfer
	err error
	// begun is Run.begun when the call ended.
	begun ledger.Date
}

// closing is what was read once a day had been closed.
type closing struct {
	day      ledger.Date
	ended    time.Time
	balances []int64
}

// Start opens the accounts, and moves money between them until Stop. Half of the transfers
// take the default date, and the others that of the day which is to be closed next.
func Start(ctx context.Context, cfg Config, books ...Books) (*Run, error) {
	r, opens := &Run{next: cfg.First}, new(errgroup.Group)
	for i := range accounts {
		// Like those of package workload, an account's keys sort just after a merchant's.
		beside := i * cfg.Merchants / accounts
		m := ledger.Merchant{Region: fmt.Sprintf("%s/{%08d~periods%x", cfg.Regions[beside*len(cfg.Regions)/cfg.Merchants], beside, cfg.Seed), Number: uint32(i)}
		r.accounts = append(r.accounts, m)
		opens.Go(func() error {
			_, err := books[0].OpenWithFloor(ctx, m, Currency, floorOf(m))
			return err
		})
	}
	if err := opens.Wait(); err != nil {
		return nil, err
	}
	sending, stop := context.WithCancel(ctx)
	var callers sync.WaitGroup
	for i := range cfg.Callers {
		dice := rand.New(rand.NewPCG(cfg.Seed, uint64(i)))
		callers.Go(func() {
			for sending.Err() == nil {
				r.send(ctx, books[i%len(books)], dice)
				time.Sleep(cfg.Pause)
			}
		})
	}
	callers.Go(func() {
		for sending.Err() == nil {
			r.freezeAWhile(ctx, books[0])
			time.Sleep(2 * freezeTime)
		}
	})
	r.Stop = func() {
		stop()
		callers.Wait()
	}
	return r, nil
}

// freezeAWhile learns nothing if a call fails. The account may then stay frozen until the next time.
func (r *Run) freezeAWhile(ctx context.Context, books Books) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	before, err := books.Freeze(ctx, r.accounts[0])
	if err != nil {
		return
	}
	time.Sleep(freezeTime)
	// An earlier call that has failed may yet unfreeze it, but only a later one can freeze it again.
	if after, err := books.Account(ctx, r.accounts[0]); err == nil && after.Frozen {
		r.mu.Lock()
		r.freezes = append(r.freezes, freeze{before.Entries, after.Entries})
		r.mu.Unlock()
	}
	_, _ = books.Unfreeze(ctx, r.accounts[0])
}

func (r *Run) send(ctx context.Context, books Books, dice *rand.Rand) {
	t, order, amount := new(transfer), dice.Perm(accounts), 2+dice.Int64N(1000)
	t.Legs = []ledger.Leg{{Merchant: r.accounts[order[0]], Amount: -amount}, {Merchant: r.accounts[order[1]], Amount: amount}}
	if dice.IntN(2) == 0 {
		t.Legs[1].Amount--
		t.Legs = append(t.Legs, ledger.Leg{Merchant: r.accounts[order[2]], Amount: 1})
	}
	r.mu.Lock()
	if t.ID, r.transfers = strconv.Itoa(len(r.transfers)), append(r.transfers, t); dice.IntN(2) == 0 {
		t.Effective = r.next
	}
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := books.Transfer(ctx, t.Transfer)
	r.mu.Lock()
	defer r.mu.Unlock()
	t.err, t.begun = err, r.begun
}

// CloseNext closes one more day, and reads every account's balance as of that. After an error, it tries the same day again.
func (r *Run) CloseNext(ctx context.Context, books Books) (ledger.Date, error) {
	r.mu.Lock()
	c := closing{day: r.next}
	r.begun = c.day
	r.mu.Unlock()
	_, err := books.ClosePeriod(ctx, c.day)
	if c.ended = time.Now(); err == nil {
		c.balances, err = r.balancesAt(ctx, books, c.day)
	}
	if err != nil {
		return c.day, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closes, r.next = append(r.closes, c), c.day+1
	return c.day, nil
}

func (r *Run) balancesAt(ctx context.Context, books Books, day ledger.Date) ([]int64, error) {
	balances, reads := make([]int64, len(r.accounts)), new(errgroup.Group)
	for i, m := range r.accounts {
		reads.Go(func() (err error) {
			balances[i], err = books.BalanceAt(ctx, m, day)
			return err
		})
	}
	return balances, reads.Wait()
}

// Report counts what a run's callers were told.
type Report struct {
	Posted, PeriodClosed, Declined, Frozen, Failed, Closes int
	// Failure is the last of those that failed.
	Failure error
}

// Report follows Stop.
func (r *Run) Report() Report {
	report := Report{Closes: len(r.closes)}
	for _, t := range r.transfers {
		switch {
		case t.err == nil:
			report.Posted++
		case errors.Is(t.err, ledger.ErrPeriodClosed):
			report.PeriodClosed++
		case errors.Is(t.err, ledger.ErrDeclined):
			report.Declined++
		case errors.Is(t.err, ledger.ErrFrozen):
			report.Frozen++
		default:
			report.Failed, report.Failure = report.Failed+1, t.err
		}
	}
	return report
}
