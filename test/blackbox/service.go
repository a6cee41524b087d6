package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// desk is what package ledger and the ledger service have in common.
type desk interface {
	Post(context.Context, ledger.Merchant, ledger.Posting) (ledger.Receipt, error)
	PostAll(context.Context, ledger.Merchant, []ledger.Posting) ([]ledger.Answer, error)
	Balance(context.Context, ledger.Merchant) (int64, error)
	List(context.Context, ledger.Merchant, int) ([]ledger.Entry, error)
	Lookup(context.Context, ledger.Merchant, string) (ledger.Entry, error)
}

// service calls the ledger service of any node once, by docs/ledger.md.
type service struct{ *run }

var serviceErrors = map[string]struct {
	code codes.Code
	err  error
}{
	"declined":        {codes.FailedPrecondition, ledger.ErrDeclined},
	"conflict":        {codes.AlreadyExists, ledger.ErrConflict},
	"not-found":       {codes.NotFound, ledger.ErrNotFound},
	"invalid":         {codes.InvalidArgument, ledger.ErrInvalid},
	"damaged":         {codes.DataLoss, &ledger.DamageError{Problem: "so the service says"}},
	"unavailable":     {codes.Unavailable, goclient.ErrUnavailable},
	"outcome-unknown": {codes.Unavailable, goclient.ErrOutcomeUnknown},
	"overloaded":      {codes.ResourceExhausted, goclient.ErrOverloaded},
	"disk-full":       {codes.ResourceExhausted, goclient.ErrDiskFull},
}

// callService gives each error as package ledger would. One with no name may have had an effect.
func callService[Request, Response any](ctx context.Context, s service,
	method func(api.LedgerClient, context.Context, Request, ...grpc.CallOption) (Response, error), req Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var trailer metadata.MD
	resp, err := method(api.NewLedgerClient(s.client.at(anyNode()).conn), ctx, req, grpc.Trailer(&trailer))
	names := trailer["leasekeeper-error"]
	if err != nil && len(names) == 0 {
		return resp, errors.Join(goclient.ErrOutcomeUnknown, err)
	}
	if err == nil {
		s.serviced.check(len(names) == 0, func() string { return fmt.Sprint("a result came with ", names) })
		return resp, nil
	}
	want, known := serviceErrors[names[0]]
	// A deadline that passes as the trailer arrives replaces the code.
	s.serviced.check(known && (status.Code(err) == want.code || ctx.Err() != nil), func() string { return fmt.Sprint(names, err) })
	return resp, errors.Join(want.err, err)
}

func wireMerchant(m ledger.Merchant) *api.Merchant {
	return &api.Merchant{Region: m.Region, Number: m.Number, NumberIsZero: m.Number == 0}
}

func wirePosting(p ledger.Posting) *api.Posting {
	return &api.Posting{Id: p.ID, Amount: p.Amount, Data: p.Data, Floor: p.Floor}
}

func receiptFrom(r *api.Receipt) ledger.Receipt {
	return ledger.Receipt{Seq: r.GetSeq(), Balance: r.GetBalance(), Repeat: r.GetRepeat()}
}

func entryFrom(e *api.LedgerEntry) ledger.Entry {
	return ledger.Entry{Seq: e.GetSeq(), ID: e.GetId() + string(e.GetRawId()), Amount: e.GetAmount(), Balance: e.GetBalance(), Data: e.GetData()}
}

func (s service) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	resp, err := callService(ctx, s, api.LedgerClient.Post, &api.PostRequest{Merchant: wireMerchant(m), Posting: wirePosting(p)})
	return receiptFrom(resp), err
}

func (s service) PostAll(ctx context.Context, m ledger.Merchant, posts []ledger.Posting) (answers []ledger.Answer, err error) {
	req := &api.PostAllRequest{Merchant: wireMerchant(m)}
	for _, p := range posts {
		req.Postings = append(req.Postings, wirePosting(p))
	}
	resp, err := callService(ctx, s, api.LedgerClient.PostAll, req)
	for _, a := range resp.GetAnswers() {
		answers = append(answers, ledger.Answer{Receipt: receiptFrom(a.GetReceipt()), Err: serviceErrors[a.GetError()].err})
	}
	return answers, err
}

func (s service) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	resp, err := callService(ctx, s, api.LedgerClient.Balance, &api.BalanceRequest{Merchant: wireMerchant(m)})
	return resp.GetBalance(), err
}

func (s service) List(ctx context.Context, m ledger.Merchant, limit int) (entries []ledger.Entry, err error) {
	resp, err := callService(ctx, s, api.LedgerClient.List, &api.ListRequest{Merchant: wireMerchant(m), Limit: uint32(limit)})
	for _, e := range resp.GetEntries() {
		entries = append(entries, entryFrom(e))
	}
	return entries, err
}

func (s service) Lookup(ctx context.Context, m ledger.Merchant, id string) (ledger.Entry, error) {
	resp, err := callService(ctx, s, api.LedgerClient.Lookup, &api.LookupRequest{Merchant: wireMerchant(m), Id: id})
	if errors.Is(err, ledger.ErrDeclined) {
		err = errors.Join(err, ledger.ErrNotFound)
	}
	return entryFrom(resp), err
}

// statement returns one page, and the number at which the next begins.
func (s service) statement(ctx context.Context, m ledger.Merchant, first int64, limit int) (entries []ledger.Entry, next int64, err error) {
	req := &api.StatementRequest{Merchant: wireMerchant(m), FirstSeq: &first, Limit: uint32(limit)}
	resp, err := callService(ctx, s, api.LedgerClient.Statement, req)
	for _, e := range resp.GetEntries() {
		entries = append(entries, entryFrom(e))
	}
	return entries, resp.GetNextSeq(), err
}
