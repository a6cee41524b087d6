package etcdkv

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

var errUnlistedSplit = errors.New("a range has split, and the directory has yet to say so")

// get reads a key, and with it the revision and timestamp of its range.
func (s *service) get(ctx context.Context, key []byte) (*api.Response, error) {
	return s.run(ctx, &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: key}}}}})
}

// getEach is get for several keys at once. It keeps none of their values.
func (s *service) getEach(ctx context.Context, all [][]byte) ([]*api.Response, error) {
	reads := make([]*api.Response, len(all))
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(rangesAtOnce)
	for i, key := range all {
		asks.Go(func() (err error) {
			if reads[i], err = s.get(ctx, key); err == nil {
				reads[i].Result = nil
			}
			return err
		})
	}
	return reads, asks.Wait()
}

// horizon is what some ranges have all reached.
type horizon struct {
	// Every write to them with a revision up to revision has a timestamp up to timestamp.
	revision, timestamp int64
}

func horizonOf(reads []*api.Response) *horizon {
	h := new(horizon)
	for _, read := range reads {
		h.revision, h.timestamp = earliest(h.revision, read.Revision), max(h.timestamp, read.Timestamp)
	}
	return h
}

// readHorizon asks every range of a span.
func (s *service) readHorizon(ctx context.Context, span keys.Span) (*horizon, error) {
	if keys.GroupSpan(span.Start).Covers(span) {
		read, err := s.get(ctx, span.Start)
		if err != nil {
			return nil, err
		}
		return &horizon{read.Revision, read.Timestamp}, nil
	}
	pieces, err := s.cut(ctx, []keys.Span{span})
	if err != nil {
		return nil, err
	}
	starts, readings := make([][]byte, len(pieces)), make([]reading, len(pieces))
	for i, piece := range pieces {
		starts[i], readings[i].span = piece.Start, piece
	}
	reads, err := s.getEach(ctx, starts)
	if err != nil {
		return nil, err
	}
	ends, err := s.revisionsNow(ctx, readings)
	if err != nil {
		return nil, err
	}
	for i, end := range ends {
		if end.rangeID != reads[i].RangeId {
			return nil, errUnlistedSplit
		}
	}
	return horizonOf(reads), nil
}
