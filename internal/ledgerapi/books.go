package ledgerapi

import (
	"context"

	// Any node can be the one that dates an entry, so each must know every time zone.
	_ "time/tzdata"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// GetBooks is ledger.Books.
func (s *Service) GetBooks(ctx context.Context, _ *api.GetBooksRequest) (*api.Books, error) {
	return run(ctx, s, func() (*api.Books, error) { return booksOf(s.books.Books(ctx)) })
}

// SetBooks is ledger.SetBooks.
func (s *Service) SetBooks(ctx context.Context, req *api.SetBooksRequest) (*api.Books, error) {
	return run(ctx, s, func() (*api.Books, error) {
		return booksOf(s.books.SetBooks(ctx, ledger.BooksSettings{Zone: req.Zone, Strict: req.Strict}))
	})
}

// ClosePeriod is ledger.ClosePeriod.
func (s *Service) ClosePeriod(ctx context.Context, req *api.ClosePeriodRequest) (*api.Books, error) {
	return run(ctx, s, func() (*api.Books, error) {
		last, err := ledger.ParseDate(req.Date)
		if err != nil {
			return nil, err
		}
		return booksOf(s.books.ClosePeriod(ctx, last))
	})
}

func booksOf(b ledger.Books, err error) (*api.Books, error) {
	out := &api.Books{Zone: b.Zone, Strict: b.Strict, Today: b.Today.String()}
	if b.ClosedThrough != 0 {
		out.ClosedThrough = b.ClosedThrough.String()
	}
	return out, err
}

// effective reads a call's effective date. For text that is none, it returns one that the ledger refuses.
func effective(text string) ledger.Date {
	if text == "" {
		return 0
	}
	if day, err := ledger.ParseDate(text); err == nil && day > 0 {
		return day
	}
	return -1
}

func (s *Service) balance(ctx context.Context, m ledger.Merchant, at string) (int64, error) {
	if at == "" {
		return s.books.Balance(ctx, m)
	}
	day, err := ledger.ParseDate(at)
	if err != nil {
		return 0, err
	}
	return s.books.BalanceAt(ctx, m, day)
}

func (s *Service) trialBalance(ctx context.Context, req *api.TrialBalanceRequest) (ledger.TrialBalance, error) {
	if req.At == "" {
		return s.books.TrialBalance(ctx, req.Prefix)
	}
	day, err := ledger.ParseDate(req.At)
	if err != nil {
		return ledger.TrialBalance{}, err
	}
	return s.books.TrialBalanceAt(ctx, req.Prefix, day)
}
