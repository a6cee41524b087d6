package ledgerapi

import (
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// maxTrialBalances bounds those that a node takes at once, since one of nine million accounts needs 200 MB.
const maxTrialBalances = 2

// TrialBalance is ledger.TrialBalance.
func (s *Service) TrialBalance(ctx context.Context, req *api.TrialBalanceRequest) (*api.TrialBalanceResponse, error) {
	return run(ctx, s, func() (*api.TrialBalanceResponse, error) {
		defer s.trialBalances.Add(-1)
		if s.trialBalances.Add(1) > maxTrialBalances {
			return nil, fmt.Errorf("%w: the node is already taking %d trial balances", client.ErrOverloaded, maxTrialBalances)
		}
		found, err := s.books.TrialBalance(ctx, req.Prefix)
		resp := &api.TrialBalanceResponse{Totals: map[string]string{}, Accounts: found.Accounts, Mark: mark(found.Mark)}
		for currency, total := range found.Totals {
			resp.Totals[currency] = total.String()
		}
		return resp, err
	})
}

func mark(m *client.Mark) *api.LedgerMark {
	return &api.LedgerMark{Cursor: m.GetCursor(), Time: m.GetTime(), UnixMilli: m.GetUnixMilli()}
}
