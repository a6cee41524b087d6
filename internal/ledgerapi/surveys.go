package ledgerapi

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// maxSurveys bounds the calls that read every account at once, since one of nine million accounts needs 200 MB.
const maxSurveys = 2

// survey is run for such a call.
func survey[Response any](ctx context.Context, s *Service, call func() (*Response, error)) (*Response, error) {
	return run(ctx, s, func() (*Response, error) { return asSurvey(s, call) })
}

func asSurvey[Response any](s *Service, call func() (*Response, error)) (*Response, error) {
	defer s.surveys.Add(-1)
	if s.surveys.Add(1) > maxSurveys {
		return nil, fmt.Errorf("%w: the node is already making %d calls that read every account", client.ErrOverloaded, maxSurveys)
	}
	return call()
}

// surveyPage is how long a page of ledger.Survey goes on. Its end wastes what has been read ahead.
const surveyPage = 4 * time.Second

// unsoundAccounts is one page of ledger.Survey.
func (s *Service) unsoundAccounts(ctx context.Context, req *api.ListAccountsRequest, after ledger.Merchant) (*api.ListAccountsResponse, error) {
	return asSurvey(s, func() (*api.ListAccountsResponse, error) {
		resp, size, began := new(api.ListAccountsResponse), 0, time.Now()
		for found, err := range s.books.Survey(ctx, req.Prefix, after) {
			switch {
			case err != nil && len(resp.Merchants) == 0 && resp.SoundAccounts == 0:
				return nil, err
			case err != nil: // The next page meets it again.
			case found.Sound:
				after, resp.SoundAccounts, resp.SoundEntries = found.Merchant, resp.SoundAccounts+1, resp.SoundEntries+found.Entries
			default:
				after, resp.Merchants, size = found.Merchant, append(resp.Merchants, Merchant(found.Merchant)), size+2*len(found.Merchant.Region)
			}
			if err != nil || len(resp.Merchants) == int(req.Limit) || size >= pageBytes || time.Since(began) > surveyPage {
				resp.Next = []byte(after.Name())
				break
			}
		}
		return resp, nil
	})
}

// TornTransfers is ledger.TornTransfers, cut to one page.
func (s *Service) TornTransfers(ctx context.Context, _ *api.TornTransfersRequest) (*api.TornTransfersResponse, error) {
	return survey(ctx, s, func() (*api.TornTransfersResponse, error) {
		torn, err := s.books.TornTransfers(ctx)
		resp := &api.TornTransfersResponse{Count: int64(len(torn))}
		for size := 0; len(torn) > 0 && size < pageBytes; torn = torn[1:] {
			t := &api.TornTransfer{Id: []byte(torn[0].ID), Transfer: torn[0].Name, Merchant: Merchant(torn[0].Merchant), Sum: torn[0].Sum, Unlinked: torn[0].Unlinked, Contested: torn[0].Contested}
			resp.Transfers, size = append(resp.Transfers, t), size+t.SizeVT()
		}
		return resp, err
	})
}

// TrialBalance is ledger.TrialBalance or ledger.TrialBalanceAt.
func (s *Service) TrialBalance(ctx context.Context, req *api.TrialBalanceRequest) (*api.TrialBalanceResponse, error) {
	return survey(ctx, s, func() (*api.TrialBalanceResponse, error) {
		found, err := s.trialBalance(ctx, req)
		resp := &api.TrialBalanceResponse{Totals: map[string]string{}, Accounts: found.Accounts, UndatedAccounts: found.UndatedAccounts, Mark: mark(found.Mark)}
		for currency, total := range found.Totals {
			resp.Totals[currency] = total.String()
		}
		return resp, err
	})
}

func mark(m *client.Mark) *api.LedgerMark {
	return &api.LedgerMark{Cursor: m.GetCursor(), Time: m.GetTime(), UnixMilli: m.GetUnixMilli()}
}
