package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/jsonint"
	"tallybrook.example/leasekeeper/ledger"
)

// Run is a workload under way. Its methods are safe for concurrent use.
type Run struct {
	cfg      Config
	caller   caller
	schedule *schedule
	meter    meter
	problems problemLog
	senders  senders
	accounts accounts

	stop context.CancelFunc
	done chan struct{}
}

// Start begins a run: preload, traffic, then the final checks. Cancelling ctx
// abandons it, and its verdict is then a failure. Stop ends it in good order.
func Start(ctx context.Context, l Ledger, cfg Config) (*Run, error) {
	cfg = cfg.withDefaults()
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	r := &Run{cfg: cfg, schedule: newSchedule(cfg), done: make(chan struct{})}
	r.caller = caller{ledger: l, id: newRunID(idMark), cfg: cfg, accounts: &r.accounts}
	r.caller.starters, r.caller.waits = startersOf(l)
	if cfg.Profile.Payments {
		payments, can := l.(Payments)
		if !can {
			return nil, fmt.Errorf("profile %s needs a ledger with transfers and holds", cfg.Profile.Name)
		}
		r.caller.id, r.caller.market = newRunID(paymentMark), &market{Payments: payments, held: map[ledger.Merchant]int64{}}
	}
	if cfg.Acknowledged != nil {
		r.caller.saved = &savedPosts{out: bufio.NewWriterSize(cfg.Acknowledged, 64<<10)}
	}
	if !cfg.Shared {
		r.accounts.sharedFrom = uint32(cfg.Merchants) // the fee accounts
	}
	r.meter.serverCPU = cfg.ServerCPU
	r.meter.report = Report{
		Phase: Preloading, Profile: cfg.Profile.Name, Seed: jsonint.Wide[uint64]{N: cfg.Seed},
		Region: cfg.Region, Shards: []Shard{cfg.Shard}, TargetRate: cfg.Rate,
	}
	noise() // so that no request waits for it

	sending, stop := context.WithCancel(ctx)
	r.stop = stop
	go func() {
		defer close(r.done)
		defer stop()
		err := r.run(ctx, sending)
		r.meter.update(func(report *Report) {
			report.Phase = Finished
			if err != nil {
				report.Unfinished = err.Error()
			}
		})
	}()
	return r, nil
}

// Hottest returns the merchant that gets the most requests.
func (r *Run) Hottest() ledger.Merchant { return r.cfg.Merchant(r.schedule.merchantAt(0)) }

// Report returns the figures so far.
func (r *Run) Report() Report {
	report := r.meter.snapshot()
	report.Problems = r.problems.snapshot()
	report.InFlight = r.senders.inFlight.Load()
	return report
}

// SetRate changes the requests a second from the next arrival on. Their spread over
// the merchants stays that of Config.Rate.
func (r *Run) SetRate(rate float64) error {
	cfg := r.cfg
	cfg.Rate = rate
	if err := cfg.Validate(); err != nil {
		return err
	}
	r.schedule.rate.Store(&rate)
	return nil
}

// Stop sends no more requests. Those in flight and the final checks go on.
func (r *Run) Stop() { r.stop() }

// Wait returns the final report. Its Err is the verdict.
func (r *Run) Wait() Report {
	<-r.done
	return r.Report()
}

func (r *Run) run(ctx, sending context.Context) error {
	if err := r.preload(sending); err != nil {
		return fmt.Errorf("preloading stopped at %w", err)
	}
	if err := r.openAccounts(sending); err != nil {
		return fmt.Errorf("opening the accounts stopped at %w", err)
	}
	r.sendTraffic(ctx, sending)
	// Saved before the checks too, since they may hang on a cluster that was killed.
	err := r.caller.saved.flush()
	if err == nil {
		err = r.resolve(ctx)
		err = errors.Join(err, r.caller.saved.flush())
	}
	if err == nil {
		err = r.audit(ctx)
	}
	if err != nil {
		return fmt.Errorf("the final checks did not finish: %w", err)
	}
	return nil
}

func (r *Run) preload(ctx context.Context) error {
	if r.cfg.Preload == 0 {
		return nil
	}
	id := newRunID(idMark) // these posts are history, like an earlier run's
	checks := newChecks(ctx, &r.problems, r.cfg.CheckTimeout)
	first, count := r.cfg.population()
	for number := first; number < first+count; number++ {
		if !r.cfg.owns(number) {
			continue
		}
		m := r.cfg.Merchant(number)
		if !checks.start(m, func(ctx context.Context, progressed func()) error { return r.fill(ctx, id, m, progressed) }) {
			break
		}
	}
	return checks.wait()
}

// fill posts to m until it has the entries that Config.Preload asks for.
func (r *Run) fill(ctx context.Context, id runID, m ledger.Merchant, progressed func()) error {
	entries, err := r.caller.ledger.List(ctx, m, 1)
	if err != nil {
		return err
	}
	var last ledger.Receipt
	if len(entries) > 0 {
		last = ledger.Receipt{Seq: entries[0].Seq, Balance: entries[0].Balance}
	}
	for last.Seq < int64(r.cfg.Preload) {
		p := id.posting(m, uint32(last.Seq))
		got, err := r.caller.ledger.Post(ctx, m, p)
		if err != nil || got.Seq != last.Seq+1 || got.Balance != last.Balance+p.Amount {
			return unexpected(err, "a post of %d after %+v got %+v", p.Amount, last, got)
		}
		r.caller.saved.add(m, p.ID, got)
		r.meter.update(func(report *Report) { report.Preloaded++ })
		last = got
		progressed()
	}
	return nil
}

// openAccounts comes before the traffic, so that no payment's wait has that in it.
func (r *Run) openAccounts(ctx context.Context) error {
	if r.caller.market == nil {
		return nil
	}
	r.meter.update(func(report *Report) { report.Phase = Opening })
	checks := newChecks(ctx, &r.problems, r.cfg.CheckTimeout)
	for m := range r.cfg.parties {
		if !checks.start(m, func(ctx context.Context, _ func()) error {
			defer r.meter.update(func(report *Report) { report.Opened++ })
			return r.caller.open(ctx, m)
		}) {
			break
		}
	}
	return checks.wait()
}

func (r *Run) resolve(ctx context.Context) error {
	checks := newChecks(ctx, &r.problems, r.cfg.CheckTimeout)
	start := func(m ledger.Merchant, resolve func(context.Context) error) (more bool) {
		return checks.start(m, func(ctx context.Context, _ func()) error {
			err := resolve(ctx)
			if err == nil {
				r.meter.update(func(report *Report) { report.Resolved++ })
			}
			return err
		})
	}
	for _, a := range r.accounts.unsettled() {
		for _, n := range a.unknown {
			if !start(a.merchant, func(ctx context.Context) error { return r.caller.resolve(ctx, a, n) }) {
				return checks.wait()
			}
		}
	}
	if r.caller.market != nil {
		for _, s := range r.caller.market.unknown {
			if !start(s.merchant, func(ctx context.Context) error { return r.caller.resolvePayment(ctx, s) }) {
				break
			}
		}
	}
	return checks.wait()
}

func (r *Run) audit(ctx context.Context) error {
	checks := newChecks(ctx, &r.problems, r.cfg.CheckTimeout)
	for number := range r.accounts.numbers() {
		m := r.cfg.Merchant(int(number))
		more := checks.start(m, func(ctx context.Context, progressed func()) error {
			a := r.accounts.acquire(m)
			defer r.accounts.release(a)
			money, err := r.caller.audit(ctx, a, progressed)
			r.meter.update(func(report *Report) {
				if err == nil {
					report.Reconciled++
				}
				if r.cfg.Profile.Payments {
					report.Money.add(money)
				}
			})
			return err
		})
		if !more {
			break
		}
	}
	if err := checks.wait(); err != nil {
		return err
	}
	if money := r.meter.snapshot().Money; money.Sum != 0 {
		r.problems.add(allAccounts{}, "check", wrong("the run's %d legs add up to %d, not 0", money.Legs, money.Sum))
	}
	return nil
}
