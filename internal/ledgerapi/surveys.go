package ledgerapi

import (
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// maxSurveys bounds the calls that read every account at once, since one of nine million accounts needs 200 MB.
const maxSurveys = 2

// survey is run for such a call.
func survey[Response any](ctx context.Context, s *Service, call func() (*Response, error)) (*Response, error) {
	return run(ctx, s, func() (*Response, error) {
		defer s.surveys.Add(-1)
		if s.surveys.Add(1) > maxSurveys {
			return nil, fmt.Errorf("%w: the node is already taking %d trial balances or searches for torn transfers", client.ErrOverloaded, maxSurveys)
		}
		return call()
	})
}

// TornTransfers is ledger.TornTransfers, cut to one page.
func (s *Service) TornTransfers(ctx context.Context, _ *api.TornTransfersRequest) (*api.TornTransfersResponse, error) {
	return survey(ctx, s, func() (*api.TornTransfersResponse, error) {
		torn, err := s.books.TornTransfers(ctx)
		resp := &api.TornTransfersResponse{Count: int64(len(torn))}
		for size := 0; len(torn) > 0 && size < pageBytes; torn = torn[1:] {
			t := &api.TornTransfer{Id: []byte(torn[0].ID), Transfer: torn[0].Name, Merchant: Merchant(torn[0].Merchant), Sum: torn[0].Sum}
			resp.Transfers, size = append(resp.Transfers, t), size+t.SizeVT()
		}
		return resp, err
	})
}

// TrialBalance is ledger.TrialBalance.
func (s *Service) TrialBalance(ctx context.Context, req *api.TrialBalanceRequest) (*api.TrialBalanceResponse, error) {
	return survey(ctx, s, func() (*api.TrialBalanceResponse, error) {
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
