package client

import (
	"context"
	"iter"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

// Requester is the part of a Client that reads and writes.
type Requester interface {
	Do(ctx context.Context, b Batch) (Result, error)
	Start(ctx context.Context, b Batch, done func(Result, error))
	Get(ctx context.Context, key string) (*KeyValue, error)
	Put(ctx context.Context, key string, value []byte) error
	Scan(ctx context.Context, span Span, opts ScanOptions) (Page, error)
	All(ctx context.Context, span Span, opts ScanOptions) iter.Seq2[*KeyValue, error]
	DeleteRange(ctx context.Context, span Span) (deleted int64, err error)
}

// DoFunc is the Do of a node's KV service, which routes and retries a request.
type DoFunc func(context.Context, *api.Request) (*api.Response, error)

// Through returns a Requester that has no connections or routes of its own, and hands
// each request to do. An error from do counts as an unknown outcome. It is a Transactor too.
func Through(do DoFunc) Requester { return &Client{through: do, timeout: router.DefaultTimeout} }

func (do DoFunc) run(ctx context.Context, req *api.Request) (*api.Response, error) {
	resp, err := do(ctx, req)
	switch {
	case err != nil:
		return nil, &Error{Code: api.Code_CODE_OUTCOME_UNKNOWN, text: err.Error(), cause: err}
	case resp.Error != nil:
		e := resp.Error
		return nil, &Error{Code: e.Code, Op: int(e.Op), Part: int(e.Part), text: e.Message, cause: ctx.Err()}
	}
	return resp, nil
}
