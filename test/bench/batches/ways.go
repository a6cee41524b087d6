package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/ledger"
)

var web = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

// sender returns a function that makes n calls, which is 1 unless the way has batches.
func (b *bench) sender(ctx context.Context, kind, way string) (func(n int) error, error) {
	switch way {
	case "go", "go-batch":
		return func(n int) error { return b.fromGo(ctx, kind, n) }, nil
	case "grpc":
		return func(int) error {
			method, req, resp := alone(b.call(kind))
			return b.conn.Invoke(ctx, method, req, resp)
		}, nil
	case "json":
		return func(int) error { return b.asJSON(alone(b.call(kind))) }, nil
	case "grpc-batch":
		return func(n int) error { return firstFailure(b.service.Batch(ctx, b.batch(kind, n))) }, nil
	case "json-batch":
		return func(n int) error {
			resp := new(api.LedgerAnswers)
			err := b.asJSON(api.Ledger_Batch_FullMethodName, b.batch(kind, n), resp)
			return firstFailure(resp, err)
		}, nil
	case "stream":
		stream, err := b.service.BatchStream(ctx)
		return func(n int) error {
			err := stream.Send(b.batch(kind, n))
			for err == nil && n > 0 {
				var resp *api.LedgerAnswers
				resp, err = stream.Recv()
				n, err = n-len(resp.GetAnswers()), firstFailure(resp, err)
			}
			return err
		}, err
	}
	return nil, errors.New("there is no such way")
}

func (b *bench) anyAccount() ledger.Merchant { return b.account(rand.N(*accounts)) }

func (b *bench) anyTransfer() ledger.Transfer {
	payer := rand.N(*accounts)
	payee := (payer + 1 + rand.N(*accounts-1)) % *accounts
	return ledger.Transfer{ID: newID(), Data: data, Legs: []ledger.Leg{{Merchant: b.account(payer), Amount: -1}, {Merchant: b.account(payee), Amount: 1}}}
}

func many[Call any](n int, one func() Call) []Call {
	calls := make([]Call, n)
	for i := range calls {
		calls[i] = one()
	}
	return calls
}

// fromGo relies on a batch of one being the single call.
func (b *bench) fromGo(ctx context.Context, kind string, n int) error {
	switch kind {
	case "post":
		return firstError(b.books.PostEach(ctx, many(n, func() ledger.MerchantPosting {
			return ledger.MerchantPosting{Merchant: b.anyAccount(), Posting: ledger.Posting{ID: newID(), Amount: 1, Data: data}}
		})))
	case "transfer":
		return firstError(b.books.TransferEach(ctx, many(n, b.anyTransfer)))
	}
	return firstError(b.books.BalanceEach(ctx, many(n, b.anyAccount)))
}

func (b *bench) call(kind string) *api.BatchCall {
	m := ledgerapi.Merchant(b.anyAccount())
	switch kind {
	case "post":
		return &api.BatchCall{Call: &api.BatchCall_Post{Post: &api.PostRequest{Merchant: m, Posting: &api.Posting{Id: newID(), Amount: 1, Data: data}}}}
	case "transfer":
		t := b.anyTransfer()
		req := &api.LedgerTransferRequest{Id: t.ID, Data: t.Data}
		for _, leg := range t.Legs {
			req.Legs = append(req.Legs, &api.Leg{Merchant: ledgerapi.Merchant(leg.Merchant), Amount: leg.Amount})
		}
		return &api.BatchCall{Call: &api.BatchCall_Transfer{Transfer: req}}
	}
	return &api.BatchCall{Call: &api.BatchCall_Balance{Balance: &api.BalanceRequest{Merchant: m}}}
}

func (b *bench) batch(kind string, n int) *api.LedgerBatch {
	return &api.LedgerBatch{Calls: many(n, func() *api.BatchCall { return b.call(kind) })}
}

func alone(call *api.BatchCall) (method string, req, resp proto.Message) {
	switch {
	case call.GetPost() != nil:
		return api.Ledger_Post_FullMethodName, call.GetPost(), new(api.Receipt)
	case call.GetTransfer() != nil:
		return api.Ledger_Transfer_FullMethodName, call.GetTransfer(), new(api.LedgerTransferResponse)
	}
	return api.Ledger_Balance_FullMethodName, call.GetBalance(), new(api.BalanceResponse)
}

func firstFailure(resp *api.LedgerAnswers, err error) error {
	for _, answer := range resp.GetAnswers() {
		if failure := answer.GetError(); failure != nil {
			return errors.New(failure.Message)
		}
	}
	return err
}

func (b *bench) asJSON(method string, req, resp proto.Message) error {
	text, err := protojson.Marshal(req)
	if err != nil {
		return err
	}
	reply, err := web.Post("http://"+b.cluster.Nodes[0].HTTP+method, "application/json", bytes.NewReader(text))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, err = io.ReadAll(reply.Body); err != nil {
		return err
	} else if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	return protojson.Unmarshal(text, resp)
}
