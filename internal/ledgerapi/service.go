// Package ledgerapi runs package ledger in a node.
//
// Service serves it over gRPC and as JSON, and only translates messages and errors. Each of its requests goes
// through the node's KV service for users, and so meets the same checks and admission as a client's.
// Holder makes the calls that such a service, or a Go program, has sent whole.
package ledgerapi

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// pageBytes ends a page of entries. With one more entry of 1 MiB, a response is
	// still under the 4 MiB that gRPC's clients accept by default.
	pageBytes = 2 << 20
	// maxPostings bounds the work and the response of one PostAll.
	maxPostings = 10_000
)

// Service implements api.LedgerServer.
type Service struct {
	api.UnimplementedLedgerServer
	// Version is that of the service's node, and is set before the first call. It is nil if the store has no Holder.
	Version *version.Gate
	// Short, if it is set before the first call, reports whether the node is short of CPU.
	Short func() bool
	// Arrive, if it is set before the first call, counts the memory of the batches on streams.
	Arrive Arrive
	// Routes, if it is set before the first call, tells where ranges start.
	Routes              *router.Router
	answered            recentRanges
	follow              client.FollowFunc
	turns               *turns
	transfers, captures copies
	// surveys counts those under way.
	surveys atomic.Int64
	cluster string
	// books sends calls whole to their holders. payments makes transfers on this node, so that they
	// stop when their callers leave, on which turns relies.
	books, payments *ledger.Ledger
}

// New returns the service of a node in the given cluster. do and follow are its KV and Feed services for users.
func New(cluster string, do client.DoFunc, follow client.FollowFunc) *Service {
	s := &Service{cluster: cluster, follow: follow}
	s.turns = newTurns(func() bool { return s.Short != nil && s.Short() })
	kv := follow.Through(do).(*client.Client)
	s.books = ledger.NewInCluster(ownStore{kv, s, api.LedgerSupport_LEDGER_SUPPORT_CALLS}, cluster)
	s.payments = ledger.NewInCluster(ownStore{kv, s, api.LedgerSupport_LEDGER_SUPPORT_OPS}, cluster)
	return s
}

// ownStore is the node's KV service as the ledger uses it.
type ownStore struct {
	*client.Client
	service *Service
	// support is what the ledger leaves to other nodes once the upgrade is final.
	support api.LedgerSupport
}

// LedgerSupport is the client's method, by the node's own knowledge.
func (o ownStore) LedgerSupport() api.LedgerSupport {
	switch gate := o.service.Version; {
	case gate == nil:
		return api.LedgerSupport_LEDGER_SUPPORT_OPS
	case !gate.Allows(version.LedgerOps):
		return api.LedgerSupport_LEDGER_SUPPORT_NONE
	}
	return o.support
}

// RangeStarts is the client's method, by the node's own routes.
func (o ownStore) RangeStarts(span client.Span, limit int) []string {
	if o.service.Routes == nil {
		return nil
	}
	return o.service.Routes.RangeStarts(span.Start, span.End, limit)
}

// serve is run for a call about one merchant.
func serve[Response any](ctx context.Context, s *Service, of *api.Merchant, call func(ledger.Merchant) (*Response, error)) (*Response, error) {
	return run(ctx, s, func() (*Response, error) {
		m, err := merchantOf(of)
		if err != nil {
			return nil, err
		}
		return call(m)
	})
}

// run runs a call that is meant for this cluster, and names its error.
func run[Response any](ctx context.Context, s *Service, call func() (*Response, error)) (*Response, error) {
	if ctx.Value(inBatchKey{}) != nil {
		return call()
	}
	if err := rpc.CheckCluster(ctx, s.cluster); err != nil {
		// Its own status has the code of a decline.
		return nil, named(ctx, fmt.Errorf("%w: %w", client.ErrUnavailable, err))
	}
	resp, err := call()
	if err != nil {
		return nil, named(ctx, err)
	}
	return resp, nil
}

// Post is ledger.Post.
func (s *Service) Post(ctx context.Context, req *api.PostRequest) (*api.Receipt, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.Receipt, error) {
		r, err := s.books.Post(ctx, m, posting(req.Posting))
		return receipt(r), err
	})
}

// PostAll is ledger.PostAll.
func (s *Service) PostAll(ctx context.Context, req *api.PostAllRequest) (*api.PostAllResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.PostAllResponse, error) {
		if len(req.Postings) > maxPostings {
			return nil, fmt.Errorf("%w: a call has at most %d postings, not %d", ledger.ErrInvalid, maxPostings, len(req.Postings))
		}
		posts := make([]ledger.Posting, len(req.Postings))
		for i, p := range req.Postings {
			posts[i] = posting(p)
		}
		answers, err := s.books.PostAll(ctx, m, posts)
		resp := &api.PostAllResponse{Answers: make([]*api.PostAnswer, len(answers))}
		for i, a := range answers {
			resp.Answers[i] = &api.PostAnswer{Answer: &api.PostAnswer_Receipt{Receipt: receipt(a.Receipt)}}
			if a.Err != nil {
				resp.Answers[i].Answer = &api.PostAnswer_Error{Error: kindOf(a.Err).name}
			}
		}
		return resp, err
	})
}

// Balance is ledger.Balance or ledger.BalanceAt.
func (s *Service) Balance(ctx context.Context, req *api.BalanceRequest) (*api.BalanceResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.BalanceResponse, error) {
		balance, err := s.balance(ctx, m, req.At)
		return &api.BalanceResponse{Balance: balance}, err
	})
}

// List is ledger.List, cut to one page.
func (s *Service) List(ctx context.Context, req *api.ListRequest) (*api.ListResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.ListResponse, error) {
		var entries []ledger.Entry
		var err error
		if req.WithoutData {
			entries, err = s.books.ListWithoutData(ctx, m, int(req.Limit))
		} else {
			entries, err = s.books.ListWithin(ctx, m, int(req.Limit), pageBytes)
		}
		resp := new(api.ListResponse)
		for _, e := range entries {
			resp.Entries = append(resp.Entries, entry(e))
			resp.Truncated = len(entries) < int(req.Limit) && e.Seq > 1
		}
		return resp, err
	})
}

// Lookup is ledger.Lookup.
func (s *Service) Lookup(ctx context.Context, req *api.LookupRequest) (*api.LedgerEntry, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.LedgerEntry, error) {
		e, err := s.books.Lookup(ctx, m, req.Id)
		return entry(e), err
	})
}

func posting(p *api.Posting) ledger.Posting {
	if p == nil {
		return ledger.Posting{}
	}
	out := ledger.Posting{ID: p.Id, Amount: p.Amount, Data: p.Data, Floor: p.Floor, Effective: effective(p.EffectiveDate)}
	if p.UnixMilli != nil {
		// One time in the year 1 is Go's zero, which would mean now. It must be refused like the others.
		out.Time = time.UnixMilli(max(*p.UnixMilli, -1))
	}
	return out
}

func receipt(r ledger.Receipt) *api.Receipt {
	return &api.Receipt{Seq: r.Seq, Balance: r.Balance, Repeat: r.Repeat}
}

func entry(e ledger.Entry) *api.LedgerEntry {
	out := &api.LedgerEntry{Seq: e.Seq, Id: e.ID, Amount: e.Amount, Balance: e.Balance, Data: e.Data, Transfer: e.Transfer, Capture: e.Capture, DataElsewhere: e.DataElsewhere}
	if !e.Time.IsZero() {
		out.UnixMilli = new(e.Time.UnixMilli())
	}
	if e.Effective != 0 {
		out.EffectiveDate = e.Effective.String()
	}
	if !utf8.ValidString(e.ID) {
		// Most decoders would refuse the whole response.
		out.Id, out.RawId = "", []byte(e.ID)
	}
	return out
}
