package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/periods"
	"tallybrook.example/leasekeeper/ledger"
)

// closePause comes between two closes, each of which is a write to every range.
const closePause = 5 * time.Second

// startPeriods closes one long-past day after another, under transfers that are backdated to each.
func (r *round) startPeriods(ctx context.Context, clients []*client.Client) (stop func(), _ error) {
	books := ledger.New(clients[0])
	if clients[0].LedgerSupport() == api.LedgerSupport_LEDGER_SUPPORT_NONE {
		return func() {}, nil // The cluster's version has no effective dates.
	}
	terms, err := books.Books(ctx)
	if err != nil {
		return nil, err
	}
	cfg := periods.Config{
		Merchants: r.cluster.Merchants, Regions: lab.Regions[:], Callers: 3, Pause: transactionPause,
		First: terms.ClosedThrough + 1, Seed: r.opts.Seed<<16 + uint64(r.number),
	}
	if r.periods, err = periods.Start(ctx, cfg, books, ledger.New(clients[1])); err != nil {
		return nil, err
	}
	closing, stopClosing := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for sleep(closing, closePause) {
			call, cancel := context.WithTimeout(closing, requestTimeout)
			_, _ = r.periods.CloseNext(call, books) // It needs every range, and so may fail. The next one repeats it.
			cancel()
		}
	}()
	return func() {
		stopClosing()
		<-ended
		r.periods.Stop()
	}, nil
}

// judgePeriods follows the round's traffic, once the cluster is whole. It finishes any close that was left half done.
func (r *round) judgePeriods(ctx context.Context) error {
	if r.periods == nil {
		return nil
	}
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	books := ledger.New(kv)
	if day, err := r.periods.CloseNext(ctx, books); err != nil {
		return fmt.Errorf("closing %v: %w", day, err)
	}
	report := r.periods.Report()
	r.tally.closes, r.tally.dated = r.tally.closes+report.Closes, r.tally.dated+report.Posted
	return r.judgeClosed(r.periods.Judge(ctx, books))
}

// judgeRestoredPeriods takes a cluster that was restored from a backup that began at the given time.
func (r *round) judgeRestoredPeriods(ctx context.Context, kv *client.Client, began time.Time) error {
	if r.periods == nil {
		return nil
	}
	return r.judgeClosed(r.periods.CheckClosed(ctx, ledger.New(kv), began))
}

func (r *round) judgeClosed(verdict error) error {
	if errors.Is(verdict, periods.ErrBroken) {
		r.broke(&r.tally.closed, "%v", verdict)
		return nil
	}
	return verdict
}
