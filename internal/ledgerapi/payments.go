package ledgerapi

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// GetTransfer is ledger.GetTransfer or ledger.GetTransferByRef.
func (s *Service) GetTransfer(ctx context.Context, req *api.GetTransferRequest) (*api.Payment, error) {
	return run(ctx, s, func() (*api.Payment, error) {
		p, err := s.find(ctx, req)
		if err != nil {
			return nil, err
		}
		return payment(p), nil
	})
}

func (s *Service) find(ctx context.Context, req *api.GetTransferRequest) (ledger.Payment, error) {
	if req.Ref != "" && (req.Merchant != nil || req.Id != "") {
		return ledger.Payment{}, fmt.Errorf("%w: give either a reference, or an account and an ID", ledger.ErrInvalid)
	} else if req.Ref != "" {
		return ledger.NewServer(s.books).GetTransferByRef(ctx, req.Ref, mayRead(ctx))
	}
	m, err := merchantOf(req.Merchant)
	if err != nil {
		return ledger.Payment{}, err
	}
	return ledger.NewServer(s.books).GetTransfer(ctx, m, req.Id, mayRead(ctx))
}

// Reverse is ledger.Reverse.
func (s *Service) Reverse(ctx context.Context, req *api.ReverseRequest) (*api.ReverseResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.ReverseResponse, error) {
		t, err := transferOf(req.Transfer)
		if err != nil {
			return nil, err
		}
		original, err := ledger.NewServer(s.books).GetTransfer(ctx, m, req.Of, mayRead(ctx))
		if err != nil {
			return nil, err
		} else if len(t.Legs) == 0 {
			t.Legs = original.Opposite()
		}
		resp := &api.ReverseResponse{Legs: legs(t.Legs)}
		// The request need not have named all the accounts that the reversal uses.
		if err := mayCall(ctx, api.Ledger_Reverse_FullMethodName, &api.ReverseRequest{Merchant: Merchant(original.Home), Transfer: &api.LedgerTransferRequest{Legs: resp.Legs}}); err != nil {
			return nil, err
		}
		posted, err := s.inTurn(ctx, t, func() ([]ledger.Receipt, error) { return s.books.ReversePayment(ctx, original, t) })
		resp.Receipts = posted.Receipts
		return resp, err
	})
}

// mayRead returns the check of each account to which the lookup of a payment leads the caller in ctx.
func mayRead(ctx context.Context) func(ledger.Merchant) error {
	return func(m ledger.Merchant) error {
		return mayCall(ctx, api.Ledger_GetTransfer_FullMethodName, &api.GetTransferRequest{Merchant: Merchant(m)})
	}
}

// mayCall returns why the caller in ctx may not make a call, or nil.
func mayCall(ctx context.Context, method string, req proto.Message) error {
	// A node that has no guard has no check.
	if check, guarded := ctx.Value(checkKey{}).(CallCheck); guarded {
		if err := check(method, req); err != nil {
			return denial{err}
		}
	}
	return nil
}

func legs(given []ledger.Leg) (out []*api.Leg) {
	for _, leg := range given {
		out = append(out, &api.Leg{Merchant: Merchant(leg.Merchant), Amount: leg.Amount})
	}
	return out
}

// sendable returns an ID that only a Go program could have given in a form that decoders accept.
func sendable(id string) string { return strings.ToValidUTF8(id, "\uFFFD") }

func link(l *ledger.Link) *api.PaymentLink {
	if l == nil {
		return nil
	}
	return &api.PaymentLink{Merchant: Merchant(l.Merchant), Id: sendable(l.ID)}
}

func payment(p ledger.Payment) *api.Payment {
	out := &api.Payment{
		Id: sendable(p.ID), Legs: legs(p.Legs), Data: p.Data, Refs: p.Refs, Metadata: p.Metadata, Transfer: p.Name, UnixMilli: p.Time.UnixMilli(),
		EffectiveDate: p.Effective.String(), Hold: link(p.Hold), KeepOpen: p.KeepOpen, Reverses: link(p.Reverses),
	}
	for _, r := range p.Reversals {
		out.Reversals = append(out.Reversals, &api.Reversal{Merchant: Merchant(r.Merchant), Id: sendable(r.ID), Legs: legs(r.Legs)})
	}
	return out
}
