package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/books"
)

// transactionPause keeps six callers to about twenty operations a second. Many of those lock their
// groups, so more would only wait for each other.
const transactionPause = 100 * time.Millisecond

// startTransactions moves money between plain keys, with an account beside each of the round's groups.
func (r *round) startTransactions(ctx context.Context, clients []*client.Client) (stop func()) {
	probing, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	probe := client.Part{Batch: client.Batch{Then: []client.Op{client.Get("probe")}}}
	if _, err := clients[0].Transact(probing, probe); errors.Is(err, client.ErrInvalid) {
		return func() {} // The cluster's version has no transactions.
	}
	var accounts []string
	for _, g := range r.groups {
		accounts = append(accounts, strings.Replace(g.name, "}", "$}", 1))
	}
	r.transactions = books.New(accounts)
	return r.transactions.Start(ctx, slices.Repeat(clients, 2), transactionPause, requestTimeout, r.opts.Seed+uint64(r.number))
}

// judgeTransactions follows the round's traffic, once the cluster is whole.
func (r *round) judgeTransactions(ctx context.Context) error {
	if r.transactions == nil {
		return nil
	}
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	stored, err := r.readTransactions(ctx, kv)
	if err == nil {
		r.judgeBooks(stored)
	}
	return err
}

func (r *round) judgeBooks(stored [][]*client.KeyValue) {
	r.tally.transacted += r.transactions.Count(books.Transfer, books.Done) + r.transactions.Count(books.Audit, books.Done)
	if err := r.transactions.Judge(stored); err != nil {
		r.broke(&r.tally.serializable, "%v", err)
	}
	if op := r.transactions.Unanswered(); op != nil && r.timed {
		r.broke(&r.tally.answered.findings, "%v: %v", op, op.Err)
	}
}

// judgeRestoredTransactions takes a cluster that was restored from a backup that began at the given time.
func (r *round) judgeRestoredTransactions(ctx context.Context, kv *client.Client, began time.Time) error {
	if r.transactions == nil {
		return nil
	}
	loss := books.Loss{Since: r.transactions.Now() - time.Since(began)}
	stored, err := r.readTransactions(ctx, kv)
	if err != nil {
		return err
	}
	if err := r.transactions.JudgeAfter(loss, stored); err != nil {
		r.broke(&r.tally.backups, "%v", err)
	}
	return nil
}

func (r *round) readTransactions(ctx context.Context, kv *client.Client) ([][]*client.KeyValue, error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	stored, err := r.transactions.Read(ctx, kv)
	if err != nil {
		return nil, fmt.Errorf("reading the keys of transactions, which may have stayed locked: %w", err)
	}
	return stored, nil
}
