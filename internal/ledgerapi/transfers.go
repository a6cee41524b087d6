package ledgerapi

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// Transfer is ledger.Transfer.
func (s *Service) Transfer(ctx context.Context, req *api.LedgerTransferRequest) (*api.LedgerTransferResponse, error) {
	return run(ctx, s, func() (*api.LedgerTransferResponse, error) {
		t, err := transferOf(req)
		if err != nil {
			return nil, err
		}
		return transferred(s.books.Transfer(ctx, t))
	})
}

func transferOf(req *api.LedgerTransferRequest) (ledger.Transfer, error) {
	t := ledger.Transfer{ID: req.GetId(), Data: req.GetData()}
	for _, leg := range req.GetLegs() {
		m, err := merchantOf(leg.GetMerchant())
		if err != nil {
			return ledger.Transfer{}, err
		}
		t.Legs = append(t.Legs, ledger.Leg{Merchant: m, Amount: leg.Amount, Floor: leg.Floor})
	}
	return t, nil
}

func transferred(receipts []ledger.Receipt, err error) (*api.LedgerTransferResponse, error) {
	resp := new(api.LedgerTransferResponse)
	for _, r := range receipts {
		resp.Receipts = append(resp.Receipts, receipt(r))
	}
	return resp, err
}
