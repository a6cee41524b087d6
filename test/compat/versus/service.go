package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
	"tallybrook.example/leasekeeper/test/compat/cluster"
)

// servedLedger calls the ledger's service on each node in turn, as a program in another language
// would through a balancer. Only the final audit goes through our own client.
type servedLedger struct {
	workload.Ledger
	nodes []api.LedgerClient
	turn  atomic.Uint64
	conns []io.Closer
}

func ledgerService(ctx context.Context, c *cluster.Cluster) (workload.Ledger, io.Closer, error) {
	auditor, kv, err := ourClient(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	s := &servedLedger{Ledger: auditor, conns: []io.Closer{kv}}
	for _, addr := range c.Addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, nil, errors.Join(err, s.Close())
		}
		s.nodes, s.conns = append(s.nodes, api.NewLedgerClient(conn)), append(s.conns, conn)
	}
	return s, s, nil
}

func (s *servedLedger) Close() (err error) {
	for _, conn := range s.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (s *servedLedger) next() api.LedgerClient { return s.nodes[s.turn.Add(1)%uint64(len(s.nodes))] }

func merchantProto(m ledger.Merchant) *api.Merchant {
	return &api.Merchant{Region: m.Region, Number: m.Number, NumberIsZero: m.Number == 0}
}

func (s *servedLedger) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	resp, err := s.next().Balance(ctx, &api.BalanceRequest{Merchant: merchantProto(m)})
	return resp.GetBalance(), err
}

func (s *servedLedger) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	posting := &api.Posting{Id: p.ID, Amount: p.Amount, Data: p.Data, Floor: p.Floor}
	r, err := s.next().Post(ctx, &api.PostRequest{Merchant: merchantProto(m), Posting: posting})
	switch status.Code(err) {
	case codes.OK:
	case codes.FailedPrecondition:
		err = ledger.ErrDeclined
	case codes.AlreadyExists:
		err = ledger.ErrConflict
	default:
		err = fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return ledger.Receipt{Seq: r.GetSeq(), Balance: r.GetBalance(), Repeat: r.GetRepeat()}, err
}

func (s *servedLedger) List(ctx context.Context, m ledger.Merchant, limit int) (entries []ledger.Entry, err error) {
	resp, err := s.next().List(ctx, &api.ListRequest{Merchant: merchantProto(m), Limit: uint32(limit)})
	for _, e := range resp.GetEntries() {
		entries = append(entries, ledger.Entry{Seq: e.Seq, ID: e.Id, Amount: e.Amount, Balance: e.Balance, Data: e.Data})
	}
	return entries, err
}
