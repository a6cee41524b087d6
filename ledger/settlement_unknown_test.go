package ledger

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestATransferWhoseOutcomeTheStoreHasForgottenIsSettledFromTheAccounts(t *testing.T) {
	paid, unpaid := []int64{600, 370, 30}, []int64{1000, 0, 0}
	for name, c := range map[string]struct {
		amount int64
		// The first transaction is forgotten, whether or not it has applied. All later requests get then, unless that is zero.
		then     api.Code
		applies  bool
		writer   uint64
		want     error
		balances []int64
	}{
		"it had no effect":                 {400, 0, false, 0, nil, paid},
		"it had applied":                   {400, 0, true, 7, nil, paid},
		"another call may have applied it": {400, 0, true, 0, client.ErrOutcomeUnknown, paid},
		"it is then declined":              {4000, 0, false, 0, ErrDeclined, unpaid},
		"the accounts cannot be read":      {400, api.Code_CODE_UNAVAILABLE, true, 7, client.ErrOutcomeUnknown, paid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMarket(t)
			var sent atomic.Bool
			l := hasty(client.Through(func(_ context.Context, req *api.Request) (resp *api.Response, err error) {
				switch {
				case batch.TransactionOf(req.Batch) != nil && !sent.Swap(true):
					if c.applies {
						_, err = s.run(req)
					}
					return &api.Response{Error: &api.Error{Code: api.Code_CODE_ID_TOO_OLD}}, err
				case sent.Load() && c.then != 0:
					return &api.Response{Error: &api.Error{Code: c.then}}, nil
				}
				return s.run(req)
			}))
			l.now = s.ledger(nil).now
			got, err := l.settle(t.Context(), paymentOrder{Transfer: payment("a", c.amount)}, caller{now: l.now(), writer: c.writer})
			if !errors.Is(err, c.want) || errors.Is(err, client.ErrUnavailable) || err == nil && !slices.Equal(got, []Receipt{{2, 600, false}, {1, 370, false}, {1, 30, false}}) {
				t.Errorf("got %v, %v, want the error %v", got, err, c.want)
			}
			s.wantBalances(c.balances...)
		})
	}
}
