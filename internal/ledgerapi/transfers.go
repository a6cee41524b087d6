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
		return held(s.books.Hold(ctx, m, ledger.Hold{ID: req.Id, Amount: req.Amount, For: holdTime(req.ForMillis), Floor: req.Floor}))
	})
}

// AdjustHold is ledger.AdjustHold.
func (s *Service) AdjustHold(ctx context.Context, req *api.AdjustHoldRequest) (*api.LedgerHoldResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.LedgerHoldResponse, error) {
		return held(s.books.AdjustHold(ctx, m, ledger.Adjustment{ID: req.Id, Hold: req.Hold, Amount: req.Amount, For: holdTime(req.ForMillis), Floor: req.Floor}))
	})
}

// holdTime keeps a time that is out of range from wrapping round to one that is allowed.
func holdTime(millis int64) time.Duration {
	return time.Duration(min(max(millis, -1), ledger.MaxHoldTime.Milliseconds()+1)) * time.Millisecond
}

func held(r ledger.HoldReceipt, err error) (*api.LedgerHoldResponse, error) {
	return &api.LedgerHoldResponse{State: string(r.State), Held: r.Held, ExpiresUnixMilli: max(0, r.Expires.UnixMilli()), Repeat: r.Repeat}, err
}

// ListHolds is ledger.Holds.
func (s *Service) ListHolds(ctx context.Context, req *api.ListHoldsRequest) (*api.ListHoldsResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.ListHoldsResponse, error) {
		holds, next, err := s.books.Holds(ctx, m, string(req.After), int(req.Limit))
		resp := &api.ListHoldsResponse{Next: []byte(next)}
		for _, h := range holds {
			resp.Holds = append(resp.Holds, &api.OpenHold{Id: sendable(h.ID), Amount: h.Amount, ExpiresUnixMilli: h.Expires.UnixMilli()})
		}
		return resp, err
	})
}

// Capture is ledger.Capture or ledger.CapturePart.
func (s *Service) Capture(ctx context.Context, req *api.CaptureRequest) (*api.LedgerTransferResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.LedgerTransferResponse, error) {
		t, err := transferOf(req.Transfer)
		if err != nil {
			return nil, err
		}
		capture := s.payments.Capture
		if req.KeepOpen {
			capture = s.payments.CapturePart
		}
		return s.captures.join(ctx, req, func() (*api.LedgerTransferResponse, error) {
			return s.inTurn(ctx, t, func() ([]ledger.Receipt, error) { return capture(ctx, m, req.Hold, t) })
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
	t := ledger.Transfer{ID: req.GetId(), Data: req.GetData(), Effective: effective(req.GetEffectiveDate()), Refs: req.GetRefs(), Metadata: req.GetMetadata()}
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
