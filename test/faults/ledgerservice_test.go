//go:build faults

package faults

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// servedLedger sends the workload's traffic to each node's service in turn. Its final
// audit is package ledger's, which reads the keys for itself.
type servedLedger struct {
	*ledger.Ledger
	nodes []api.LedgerClient
	turn  atomic.Int64
}

func (c cluster) servedLedger(t *testing.T) *servedLedger {
	s := &servedLedger{Ledger: c.ledger(t)}
	for _, addr := range c.Addrs() {
		conn := must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() { check(t, conn.Close()) })
		s.nodes = append(s.nodes, api.NewLedgerClient(conn))
	}
	return s
}

// callServed repeats a call at the next node until it has a final answer.
func callServed[Request, Response any](ctx context.Context, s *servedLedger, req Request,
	method func(api.LedgerClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (Response, error) {
	for turn := s.turn.Add(1); ; turn++ {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		resp, err := method(s.nodes[turn%int64(len(s.nodes))], attempt, req)
		cancel()
		switch code := status.Code(err); {
		case code == codes.FailedPrecondition:
			return resp, ledger.ErrDeclined
		case code == codes.AlreadyExists:
			return resp, ledger.ErrConflict
		case code == codes.OK, code == codes.InvalidArgument, code == codes.DataLoss:
			return resp, err
		case ctx.Err() != nil:
			return resp, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
		}
	}
}

func merchantProto(m ledger.Merchant) *api.Merchant {
	return &api.Merchant{Region: m.Region, Number: m.Number, NumberIsZero: m.Number == 0}
}

func (s *servedLedger) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	req := &api.PostRequest{Merchant: merchantProto(m), Posting: &api.Posting{Id: p.ID, Amount: p.Amount, Data: p.Data, Floor: p.Floor}}
	r, err := callServed(ctx, s, req, api.LedgerClient.Post)
	return ledger.Receipt{Seq: r.GetSeq(), Balance: r.GetBalance(), Repeat: r.GetRepeat()}, err
}

func (s *servedLedger) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	resp, err := callServed(ctx, s, &api.BalanceRequest{Merchant: merchantProto(m)}, api.LedgerClient.Balance)
	return resp.GetBalance(), err
}

func (s *servedLedger) List(ctx context.Context, m ledger.Merchant, limit int) (entries []ledger.Entry, err error) {
	resp, err := callServed(ctx, s, &api.ListRequest{Merchant: merchantProto(m), Limit: uint32(limit)}, api.LedgerClient.List)
	for _, e := range resp.GetEntries() {
		entries = append(entries, ledger.Entry{Seq: e.Seq, ID: e.Id, Amount: e.Amount, Balance: e.Balance, Data: e.Data})
	}
	return entries, err
}

func TestTheLedgerServiceIsRightWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 6)
	run := must(workload.Start(c.ctx, c.servedLedger(t), workload.Config{Merchants: c.Merchants, Rate: 500, Profile: workload.Night, Seed: 1}))(t)
	for node, kind := range []lab.Kind{lab.Pause, lab.Kill} {
		c.hold(t, 2*time.Second)
		check(t, c.Inject(c.ctx, lab.Fault{Kind: kind, Nodes: []lab.NodeID{lab.NodeID(node + 1)}}))
		c.hold(t, 3*time.Second)
		check(t, c.Heal(c.ctx))
	}
	run.Stop()
	check(t, run.Wait().Err())
}

func TestTheLedgerServiceNamesItsErrorsAndBoundsItsPages(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	s := c.servedLedger(t)
	node, shop := s.nodes[0], &api.Merchant{Region: "east", Number: 1}
	var large []*api.Posting
	for n := range int64(7) {
		large = append(large, &api.Posting{Id: fmt.Sprint(n), Amount: 1, Data: make([]byte, 900<<10), UnixMilli: new(1000 * n)})
		must(node.PostAll(c.ctx, &api.PostAllRequest{Merchant: shop, Postings: large[n:]}))(t)
	}
	payout := &api.Posting{Id: "payout", Amount: -8, Floor: new(int64(0))}
	got := must(node.PostAll(c.ctx, &api.PostAllRequest{Merchant: shop, Postings: []*api.Posting{payout, {Id: "0"}, large[1]}}))(t).Answers
	if got[0].GetError() != "declined" || got[1].GetError() != "conflict" || got[2].GetReceipt().GetSeq() != 2 {
		t.Errorf("a decline, a conflict and a repeat got %v", got)
	}

	wantNamed := func(ctx context.Context, req *api.PostRequest, name string, code codes.Code) {
		t.Helper()
		var trailer metadata.MD
		_, err := node.Post(ctx, req, grpc.Trailer(&trailer))
		if names := trailer.Get("leasekeeper-error"); status.Code(err) != code || len(names) != 1 || names[0] != name {
			t.Errorf("got %v named %q, want %v named %s", err, names, code, name)
		}
	}
	wantNamed(c.ctx, &api.PostRequest{Merchant: shop, Posting: payout}, "declined", codes.FailedPrecondition)
	wantNamed(c.ctx, &api.PostRequest{Merchant: shop, Posting: &api.Posting{Id: "0"}}, "conflict", codes.AlreadyExists)
	wantNamed(c.ctx, &api.PostRequest{}, "invalid", codes.InvalidArgument)
	wantNamed(c.ctx, &api.PostRequest{Merchant: shop, Posting: &api.Posting{Id: "huge", Data: make([]byte, 1<<20)}}, "invalid", codes.InvalidArgument)
	wantNamed(rpc.ForCluster(c.ctx, "another"), &api.PostRequest{Merchant: shop, Posting: payout}, "unavailable", codes.Unavailable)
	check(t, c.connect(t).Put(c.ctx, "east/{00000002}/balance", []byte("junk")))
	wantNamed(c.ctx, &api.PostRequest{Merchant: &api.Merchant{Region: "east", Number: 2}, Posting: payout}, "damaged", codes.DataLoss)

	if list := must(node.List(c.ctx, &api.ListRequest{Merchant: shop, Limit: 7}))(t); len(list.Entries) != 3 || !list.Truncated {
		t.Errorf("the list has %d entries, and truncated is %v", len(list.Entries), list.Truncated)
	}
	var pages [][]int64
	req := &api.StatementRequest{Merchant: shop, FirstSeq: new(int64(2)), Limit: 4}
	for more := true; more; {
		page := must(node.Statement(c.ctx, req))(t)
		var seqs []int64
		for _, e := range page.Entries {
			seqs = append(seqs, e.Seq)
		}
		pages, more, req.FirstSeq = append(pages, seqs), page.NextSeq != 0, &page.NextSeq
	}
	if fmt.Sprint(pages) != "[[2 3 4] [5 6 7]]" {
		t.Errorf("the statement's pages are %v", pages)
	}

	must(s.Ledger.Post(c.ctx, ledger.Merchant{Region: "east", Number: 1}, ledger.Posting{ID: "\xff"}))(t)
	if e := must(node.List(c.ctx, &api.ListRequest{Merchant: shop, Limit: 1}))(t).Entries[0]; string(e.RawId) != "\xff" {
		t.Errorf("an ID that is not UTF-8 came as %v", e)
	}
}

func TestTheLedgerServicePagesAStatementByBookmarks(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	s, shop := c.servedLedger(t), &api.Merchant{Region: "east", Number: 1}
	for n := range 6 {
		must(s.Post(c.ctx, ledger.Merchant{Region: "east", Number: 1}, ledger.Posting{ID: fmt.Sprint(n)}))(t)
	}
	ask := func(req *api.StatementRequest) (*api.StatementResponse, error) {
		req.Merchant, req.Limit = shop, 2
		return s.nodes[0].Statement(c.ctx, req)
	}
	page := must(ask(&api.StatementRequest{FirstSeq: new(int64(2))}))(t)
	for _, want := range []string{"[2 3] 4", "[4 5] 6", "[6] 0", "[] 0"} {
		var seqs []int64
		for _, e := range page.Entries {
			seqs = append(seqs, e.Seq)
		}
		if got := fmt.Sprint(seqs, page.NextSeq); got != want {
			t.Fatalf("a page and the next number are %s, not %s", got, want)
		}
		page = must(ask(&api.StatementRequest{After: page.Bookmark}))(t)
	}
	for req, want := range map[*api.StatementRequest]codes.Code{
		{After: page.Bookmark, FirstSeq: new(int64(1))}: codes.InvalidArgument,
		{After: page.Bookmark[:len(page.Bookmark)-1]}:   codes.InvalidArgument,
		{After: "1:2:3:4294967296."}:                    codes.OutOfRange, // As from another history.
	} {
		if _, err := ask(req); status.Code(err) != want {
			t.Errorf("%v got %v, want %v", req, err, want)
		}
	}
}

//lanes:quiet
func TestAnImportIsQuickAndInOrder(t *testing.T) {
	const count = 30_000
	c := newClusterOf(t, 5, 3)
	books, shop := c.ledger(t), ledger.Merchant{Region: "east", Number: 1}
	posts := make([]ledger.Posting, count)
	for i := range posts {
		posts[i] = ledger.Posting{ID: fmt.Sprintf("invoice-%d", i), Amount: 1, Data: make([]byte, 200)}
	}
	began := time.Now()
	answers := must(books.PostAll(c.ctx, shop, posts))(t)
	rate := count / time.Since(began).Seconds()
	t.Logf("%.0f entries a second", rate)
	if rate < 5000 {
		t.Error("that is under 5,000")
	}
	for i, a := range answers {
		if a.Err != nil || a.Seq != int64(i+1) {
			t.Fatalf("post %d got %+v", i+1, a)
		}
	}
	if s := must(books.Reconcile(c.ctx, shop))(t); s != (ledger.Statement{Entries: count, Balance: count}) {
		t.Errorf("the statement is %+v", s)
	}
}
