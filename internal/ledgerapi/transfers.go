package ledgerapi

import (
	"context"
	"time"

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
		return s.transfers.join(ctx, req, func() (*api.LedgerTransferResponse, error) {
			return s.inTurn(ctx, t, func() ([]ledger.Receipt, error) { return s.payments.Transfer(ctx, t) })
		})
	})
}

// Hold is ledger.Hold.
func (s *Service) Hold(ctx context.Context, req *api.LedgerHoldRequest) (*api.LedgerHoldResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.LedgerHoldResponse, error) {
		// A time that is out of range must not wrap round to one that is allowed.
		lasts := time.Duration(min(max(req.ForMillis, 0), ledger.MaxHoldTime.Milliseconds()+1)) * time.Millisecond
		r, err := s.books.Hold(ctx, m, ledger.Hold{ID: req.Id, Amount: req.Amount, For: lasts, Floor: req.Floor})
		return &api.LedgerHoldResponse{State: string(r.State), ExpiresUnixMilli: max(0, r.Expires.UnixMilli()), Repeat: r.Repeat}, err
	})
}

// Capture is ledger.Capture.
func (s *Service) Capture(ctx context.Context, req *api.CaptureRequest) (*api.LedgerTransferResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.LedgerTransferResponse, error) {
		t, err := transferOf(req.Transfer)
		if err != nil {
			return nil, err
		}
		return s.captures.join(ctx, req, func() (*api.LedgerTransferResponse, error) {
			return s.inTurn(ctx, t, func() ([]ledger.Receipt, error) { return s.payments.Capture(ctx, m, req.Hold, t) })
		})
	})
}

// Void is ledger.Void.
func (s *Service) Void(ctx context.Context, req *api.VoidRequest) (*api.VoidResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.VoidResponse, error) {
		return new(api.VoidResponse), s.books.Void(ctx, m, req.Hold)
	})
}

// inTurn calls pay, which posts t.
func (s *Service) inTurn(ctx context.Context, t ledger.Transfer, pay func() ([]ledger.Receipt, error)) (*api.LedgerTransferResponse, error) {
	var receipts []ledger.Receipt
	err := s.turns.run(ctx, func() error { return s.reach(ctx, t) }, func() (err error) {
		receipts, err = pay()
		return err
	})
	return transferred(receipts, err)
}

func transferOf(req *api.LedgerTransferRequest) (ledger.Transfer, error) {
	t := ledger.Transfer{ID: req.GetId(), Data: req.GetData(), Effective: effective(req.GetEffectiveDate())}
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
