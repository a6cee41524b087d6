package ledgerapi

import (
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// OpenAccount is ledger.Open or ledger.OpenWithFloor.
func (s *Service) OpenAccount(ctx context.Context, req *api.OpenAccountRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		if req.Floor != nil {
			return accountOf(s.books.OpenWithFloor(ctx, m, req.Currency, *req.Floor))
		}
		return accountOf(s.books.Open(ctx, m, req.Currency))
	})
}

// CloseAccount is ledger.Close.
func (s *Service) CloseAccount(ctx context.Context, req *api.AccountRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		return accountOf(s.books.Close(ctx, m))
	})
}

// FreezeAccount is ledger.Freeze.
func (s *Service) FreezeAccount(ctx context.Context, req *api.AccountRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		return accountOf(s.books.Freeze(ctx, m))
	})
}

// UnfreezeAccount is ledger.Unfreeze.
func (s *Service) UnfreezeAccount(ctx context.Context, req *api.AccountRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		return accountOf(s.books.Unfreeze(ctx, m))
	})
}

// LowerFloor is ledger.LowerFloor.
func (s *Service) LowerFloor(ctx context.Context, req *api.LowerFloorRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		return accountOf(s.books.LowerFloor(ctx, m, req.Floor))
	})
}

// GetAccount is ledger.Account.
func (s *Service) GetAccount(ctx context.Context, req *api.AccountRequest) (*api.Account, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Account, error) {
		return accountOf(s.books.Account(ctx, m))
	})
}

func accountOf(a ledger.Account, err error) (*api.Account, error) {
	return &api.Account{Currency: a.Currency, Closed: a.Closed, Balance: a.Balance, Entries: a.Entries, Held: a.Held, Available: a.Available(), Floor: a.Floor, Frozen: a.Frozen}, err
}

// ListAccounts is one page of ledger.Merchants.
func (s *Service) ListAccounts(ctx context.Context, req *api.ListAccountsRequest) (*api.ListAccountsResponse, error) {
	return run(ctx, s, func() (*api.ListAccountsResponse, error) {
		if req.Limit < 1 || req.Limit > ledger.MaxList {
			return nil, fmt.Errorf("%w: a page has 1 to %d accounts, not %d", ledger.ErrInvalid, ledger.MaxList, req.Limit)
		}
		merchants, after := s.books.Merchants(ctx, req.Prefix), ledger.Merchant{}
		if len(req.After) > 0 {
			var err error
			if after, err = ledger.ParseMerchant(string(req.After)); err != nil {
				return nil, err
			}
			merchants = s.books.MerchantsAfter(ctx, req.Prefix, after)
		}
		if req.SkipSound {
			return s.unsoundAccounts(ctx, req, after)
		}
		resp, size := new(api.ListAccountsResponse), 0
		for m, err := range merchants {
			if err != nil {
				return nil, err
			}
			resp.Merchants, size = append(resp.Merchants, Merchant(m)), size+2*len(m.Region)
			if len(resp.Merchants) == int(req.Limit) || size >= pageBytes {
				resp.Next = []byte(m.Name())
				break
			}
		}
		return resp, nil
	})
}

// Reconcile is ledger.Reconcile.
func (s *Service) Reconcile(ctx context.Context, req *api.AccountRequest) (*api.ReconcileResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.ReconcileResponse, error) {
		found, err := s.books.Reconcile(ctx, m)
		return &api.ReconcileResponse{Entries: found.Entries, Balance: found.Balance}, err
	})
}
