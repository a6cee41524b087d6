package ledger

import (
	"context"
	"iter"

	"tallybrook.example/leasekeeper/client"
)

// overtaking sets Overtake on each kind of request that the ledger makes. The client's own view of
// that name would not do: if the client is embedded in a caller's wrapper, it bypasses the wrapper.
type overtaking struct{ client.Requester }

func (o overtaking) Do(ctx context.Context, b client.Batch) (client.Result, error) {
	b.Overtake = true
	return o.Requester.Do(ctx, b)
}

func (o overtaking) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	b.Overtake = true
	o.Requester.Start(ctx, b, done)
}

func (o overtaking) Get(ctx context.Context, key string) (*client.KeyValue, error) {
	switch result, err := o.Do(ctx, client.Batch{Then: []client.Op{client.Get(key)}}); {
	case err != nil:
		return nil, err
	case len(result.Ops[0].Kvs) == 0:
		return nil, client.ErrNotFound
	default:
		return result.Ops[0].Kvs[0], nil
	}
}

func (o overtaking) Scan(ctx context.Context, span client.Span, opts client.ScanOptions) (client.Page, error) {
	opts.Overtake = true
	return o.Requester.Scan(ctx, span, opts)
}

func (o overtaking) All(ctx context.Context, span client.Span, opts client.ScanOptions) iter.Seq2[*client.KeyValue, error] {
	opts.Overtake = true
	return o.Requester.All(ctx, span, opts)
}
