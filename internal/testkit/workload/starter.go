package workload

import (
	"context"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/ledger"
)

// starter makes the calls of the traffic, and tells done of each answer.
type starter interface {
	StartBalance(ctx context.Context, m ledger.Merchant, done func(int64, error))
	StartPost(ctx context.Context, m ledger.Merchant, p ledger.Posting, done func(ledger.Receipt, error))
	StartList(ctx context.Context, m ledger.Merchant, limit int, done func([]ledger.Entry, error))
}

// starters are a ledger's clients, of which each call takes one at random.
type starters []starter

func (s starters) pick() starter { return s[rand.IntN(len(s))] }

// startersOf returns the way to call l, and whether a call then waits for its answer.
//
// It goes by l's type and not by its methods. A wrapper that embeds a ledger has them all, and would be bypassed.
func startersOf(l Ledger) (all starters, waits bool) {
	switch l := l.(type) {
	case *ledger.Ledger:
		return starters{l}, false
	case Clients:
		for _, client := range l {
			some, someWait := startersOf(client)
			all, waits = append(all, some...), waits || someWait
		}
		return all, waits
	}
	return starters{waiter{l}}, true
}

// waiter is a starter that returns only once it has the answer.
type waiter struct{ Ledger }

func (w waiter) StartBalance(ctx context.Context, m ledger.Merchant, done func(int64, error)) {
	done(w.Balance(ctx, m))
}

func (w waiter) StartPost(ctx context.Context, m ledger.Merchant, p ledger.Posting, done func(ledger.Receipt, error)) {
	done(w.Post(ctx, m, p))
}

func (w waiter) StartList(ctx context.Context, m ledger.Merchant, limit int, done func([]ledger.Entry, error)) {
	done(w.List(ctx, m, limit))
}
