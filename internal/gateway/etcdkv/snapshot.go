package etcdkv

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// snapshotAttempts bounds the work of one Range. With one busy range the second attempt
// succeeds, and the others are for spans in which several are written now and then.
const snapshotAttempts = 8

// reading says which range answered for a span, and at which revision.
type reading struct {
	span keys.Span
	at   rangeRevision
}

// rangeRevision names one state of a range. Every write, recovery and restore raises the revision.
type rangeRevision struct {
	rangeID  uint64
	revision int64
}

// snapshot answers r as of one instant, although each range is read at its own. No old values are
// kept, so it asks each range for its revision again afterwards, and starts over if they have moved.
func (s *service) snapshot(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	var before []rangeRevision
	for range snapshotAttempts {
		resp, readings, err := s.latest(ctx, r)
		if err != nil || len(readings) <= 1 {
			return resp, err
		}
		after, err := s.revisionsNow(ctx, readings)
		if err != nil {
			return nil, err
		}
		if isOneInstant(before, readings, after) {
			return resp, nil
		}
		before = after
	}
	return nil, errNoSnapshot
}

// isOneInstant reports whether there was a moment at which every range was as it was read. after
// has each reading's range once all had been read, and before has any that are known from before the first.
//
// If none has changed since it was read, the moment is that of the last reading. If all but one were
// unchanged throughout, it is the moment at which that one was read, however busy it is.
func isOneInstant(before []rangeRevision, readings []reading, after []rangeRevision) bool {
	earlier := make(map[rangeRevision]bool, len(before))
	for _, at := range before {
		earlier[at] = true
	}
	changedSince, notStill := 0, 0
	for i, read := range readings {
		if after[i] != read.at {
			changedSince++
		}
		if after[i] != read.at || !earlier[read.at] {
			notStill++
		}
	}
	return changedSince == 0 || notStill <= 1
}

// revisionsNow asks at the end of each span. A split leaves a range its ID and its start, so if
// the same range answers there, it still has the whole span.
func (s *service) revisionsNow(ctx context.Context, readings []reading) ([]rangeRevision, error) {
	now := make([]rangeRevision, len(readings))
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(rangesAtOnce)
	for i, read := range readings {
		asks.Go(func() error {
			got, err := s.runOne(ctx, scanOp(&api.Scan{Start: read.span.Start, End: read.span.End, Reverse: true, MaxKeys: 1, KeysOnly: true}))
			now[i] = got.rangeRevision
			return err
		})
	}
	return now, asks.Wait()
}
