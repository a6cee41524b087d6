package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
)

var errAlsoLost = errors.New("some of the keys are lost")

// Mixed returns the first key group that a Refill of the wanted keys could leave with keys of two moments, or nil.
// A span may start inside a group whose earlier keys are just as in the backup, as an interrupted Refill leaves them.
func (v *Verified) Mixed(ctx context.Context, wanted *keys.Set, opts Options) (*keys.Span, error) {
	r, err := v.newRefiller(ctx, opts, newMeter(0, new(Progress)))
	if err != nil {
		return nil, err
	}
	defer r.conns.Close()
	for _, span := range wanted.Spans() {
		for _, group := range keys.NewSet(span).PartedGroups() {
			refilled := false
			if group.Contains(span.Start) && !group.Contains(span.End) {
				refilled, err = r.isRefilled(ctx, keys.Span{Start: group.Start, End: span.Start})
			}
			if err != nil {
				return nil, err
			} else if !refilled {
				return &group, nil
			}
		}
	}
	return nil, nil
}

// isRefilled reports whether the cluster has exactly the backup's keys in a span of one group.
func (r refiller) isRefilled(ctx context.Context, span keys.Span) (bool, error) {
	if r.from.Lost().Within(span) != nil {
		return false, nil
	}
	saved, live := sha256.New(), sha256.New()
	addTo := func(sum hash.Hash) unfinished.Visitor {
		return func(kv *api.KeyValue) (err error) {
			if span.Contains(kv.Key) {
				_, err = fmt.Fprintf(sum, "%q %d %d %s", kv.Key, kv.ModRevision, len(kv.Value), kv.Value)
			}
			return err
		}
	}
	for _, i := range r.from.piecesWith(keys.NewSet(span)) {
		if err := r.read(ctx, i, keys.NewSet(span), addTo(saved)); err != nil {
			return false, err
		}
	}
	err := r.scan(ctx, span, addTo(live))
	if errors.Is(err, errAlsoLost) {
		return false, nil
	}
	return bytes.Equal(saved.Sum(nil), live.Sum(nil)), err
}

// scan shows visit the cluster's keys in a span.
func (c *cluster) scan(ctx context.Context, span keys.Span, visit unfinished.Visitor) error {
	for more := true; more; more = len(span.Start) > 0 {
		var page *api.OpResult
		err := c.try(ctx, c.anywhere, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			ctx, cancel := context.WithTimeout(ctx, c.opts.Timeout)
			defer cancel()
			scan := &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: span.Start, End: span.End}}}
			switch resp, err := api.NewKVClient(conn).Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{scan}}}); {
			case err != nil:
				return err
			case resp.Error.GetCode() == api.Code_CODE_KEYS_LOST:
				return errAlsoLost
			case len(resp.Result.GetResults()) != 1:
				return status.Error(codes.Unavailable, resp.Error.GetMessage())
			default:
				page = resp.Result.Results[0]
				return nil
			}
		})
		if err != nil {
			return err
		}
		for _, kv := range page.Kvs {
			if err := visit(kv); err != nil {
				return err
			}
		}
		span.Start = page.Resume
	}
	return nil
}
