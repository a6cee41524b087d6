package etcdkv

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// History is indexed by time, so a watch searches for the age of its first revision. It starts at firstAge,
// and gives up on one that is within searchPrecision of the oldest time that is kept.
const firstAge, searchPrecision = 5 * time.Second, 50 * time.Millisecond

// errFound ends a feed that was followed only to learn one thing.
var errFound = errors.New("found")

// followUntil follows a feed until done reports true.
func (w *watch) followUntil(ctx context.Context, req *api.FeedRequest, done func(*api.FeedResponse) bool) error {
	req.Start, req.End = w.span.Start, w.span.End
	err := w.follow(ctx, req, func(resp *api.FeedResponse) error {
		if done(resp) {
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

func (w *watch) firstMark(ctx context.Context) (mark *api.FeedMark, _ error) {
	err := w.followUntil(ctx, new(api.FeedRequest), func(resp *api.FeedResponse) bool {
		mark = resp.Mark
		return mark != nil
	})
	return mark, err
}

// lookBack returns a cursor from before the revision w.next. now is a read that followed the mark.
func (w *watch) lookBack(ctx context.Context, mark *api.FeedMark, now *api.Response) (string, error) {
	cursor, err := feed.ParseCursor(mark.Cursor)
	if err != nil {
		return "", err
	}
	// No write has the revision 1, and a recovery starts revisions again from its epoch.
	wanted, oldest := max(w.next, 2), now.Revision+1
	if wanted <= int64(now.RecoveryEpoch) {
		return "", compactedError{oldest, "a recovery may have undone changes since that revision"}
	}
	// The revision is older than tooYoung. History does not reach back to tooOld, which is 0 until such an age is found.
	var tooYoung, tooOld time.Duration
	for age := firstAge; ; {
		cursor.Time = max(clock.Timestamp(mark.Time).Add(-age), 1)
		probe := &api.FeedRequest{Cursor: cursor.String(), Revisions: true, MaxLagMillis: uint32(feed.MinLag.Milliseconds())}
		err := w.followUntil(ctx, probe, func(resp *api.FeedResponse) bool {
			if len(resp.Changes) > 0 {
				oldest = firstRevisionFrom(resp.Changes[0])
			}
			return len(resp.Changes) > 0 || resp.Mark.GetTime() >= now.Timestamp
		})
		switch {
		case status.Code(err) == codes.OutOfRange:
			tooOld = age
		case err != nil || oldest <= wanted:
			return cursor.String(), err
		case cursor.Time == 1:
			return "", compactedError{oldest, "that revision is from before the cluster kept changes"}
		default:
			tooYoung = age
		}
		switch {
		case tooOld == 0:
			age *= 8
		case tooOld-tooYoung > searchPrecision:
			age = tooYoung + (tooOld-tooYoung)/2
		default:
			return "", compactedError{oldest, "the changes since that revision are no longer kept"}
		}
	}
}

// firstRevisionFrom returns the lowest revision that a change, or any after it, can have brought about.
func firstRevisionFrom(change *api.Change) int64 {
	if change.LostKeysChanged {
		return change.Revision + 1
	}
	return change.Revision
}
