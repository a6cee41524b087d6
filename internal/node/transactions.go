package node

import (
	"context"
	"errors"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/store/participant"
)

// newTransactionDriver needs no router yet, since it sends nothing until the node runs.
func (m *member) newTransactionDriver() *transact.Driver {
	m.store.Server.Locks.Finish = func(record *txn.Record, onlyOverdue bool) {
		// During a restore, the transaction's other parts may not have been loaded yet.
		if m.closed() == "" {
			m.transactions.Finish(record, onlyOverdue)
		}
	}
	rangeOf := func(group []byte) []byte { return m.router.RangeStart(group) }
	return transact.New(transact.Config{Send: m.sendStep, RangeOf: rangeOf, Now: m.sampled().Now, KnowsTime: m.store.Peers.KnowsTime, Logger: m.log})
}

func (m *member) sendStep(req *api.Request, done func(*api.Response)) {
	m.router.StartWithin(transact.StepTimeout, req, func(resp *api.Response, err error) {
		if failure, failed := errors.AsType[*router.Error](err); failed {
			resp = &api.Response{Error: failure.Proto()}
		}
		done(resp)
	})
}

func (m *member) tendTransactions(ctx context.Context) {
	m.web.ShowTransactions(func() (transact.Counters, participant.Census) {
		return m.transactions.Counters(), m.store.Server.Locks.Census()
	})
	for system.Rest(ctx, participant.TendEvery) {
		m.store.Server.Locks.Tend(m.cfg.Clock.Now().Mono)
		m.transactions.Flush()
	}
}
