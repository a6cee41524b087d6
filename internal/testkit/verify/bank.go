package verify

import (
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// requestsPerTransfer gives the rate of transfers and holds, which come on top of the run's other requests.
const requestsPerTransfer = 40

// startBank opens the round's accounts, and moves money between them.
func (r *round) startBank(ctx context.Context, clients []*client.Client) (err error) {
	var books []bank.Books
	for _, kv := range clients {
		books = append(books, ledger.New(kv))
	}
	// The seed is not drawn from the round's dice, so that it leaves the rest of the round as it is.
	cfg := bank.Config{Merchants: r.cluster.Merchants, Regions: lab.Regions[:], Rate: r.opts.Rate / requestsPerTransfer, Seed: r.opts.Seed<<16 + uint64(r.number)}
	if clients[0].LedgerSupport() != api.LedgerSupport_LEDGER_SUPPORT_NONE {
		cfg.Refunders = books // Otherwise the upgrade from release 0.4 is not final.
	}
	if r.bank, err = bank.Start(ctx, cfg, books...); err == nil {
		r.banks = append(r.banks, r.bank)
	}
	return err
}

// settleBank judges the round's transfers and holds, once they have stopped and the cluster is whole.
func (r *round) settleBank(ctx context.Context) error {
	if r.bank == nil {
		return nil
	}
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	verdict := r.bank.Settle(ctx, kv, ledger.New(kv))
	report, t := r.bank.Report(), &r.tally
	r.log.note("the bank: %+v", report)
	t.moved, t.declined, t.holds = t.moved+report.Transfers, t.declined+report.Declines, t.holds+report.Captures+report.Voids+report.Expiries
	t.parts, t.refunds, t.exceeding = t.parts+report.Parts, t.refunds+report.Refunds, t.exceeding+report.Exceeding
	if r.timed {
		if t.answered.worst = max(t.answered.worst, report.WorstWait); report.Failure != nil {
			r.broke(&t.answered.findings, "%v", report.Failure)
		}
	}
	return r.judgeBank(verdict)
}

// checkBanks judges every round's accounts in a cluster that must have all that was acknowledged before asOf.
func (r *run) checkBanks(ctx context.Context, kv *client.Client, asOf time.Time) error {
	for _, b := range r.banks {
		if err := r.judgeBank(b.Check(ctx, kv, ledger.New(kv), asOf)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) judgeBank(verdict error) error {
	if errors.Is(verdict, bank.ErrOriginal) {
		r.broke(&r.tally.originals, "%v", verdict)
		return nil
	} else if errors.Is(verdict, bank.ErrBroken) {
		r.broke(&r.tally.transfers, "%v", verdict)
		return nil
	}
	return verdict
}
