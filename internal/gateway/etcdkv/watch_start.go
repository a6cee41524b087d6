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

// History is indexed by time, so a watch looks for its first revision at growing ages.
const firstAge, ageFactor = 5 * time.Second, 8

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
	// probe sets oldest to the first revision after a time.
	probe := func(after clock.Timestamp) error {
		cursor.Time = max(after, 1)
		req := &api.FeedRequest{Cursor: cursor.String(), Revisions: true, MaxLagMillis: uint32(feed.MinLag.Milliseconds())}
		return w.followUntil(ctx, req, func(resp *api.FeedResponse) bool {
			if len(resp.Changes) > 0 {
				oldest = firstRevisionFrom(resp.Changes[0])
			}
			return len(resp.Changes) > 0 || resp.Mark.GetTime() >= now.Timestamp
		})
	}
	for age := firstAge; err == nil && oldest > wanted && cursor.Time > 1; age *= ageFactor {
		err = probe(clock.Timestamp(mark.Time).Add(-age))
	}
	for gap := new(feed.GapError); errors.As(err, &gap) && gap.KeptAfter > cursor.Time; {
		err = probe(gap.KeptAfter)
	}
	if status.Code(err) == codes.OutOfRange || err == nil && oldest > wanted {
		return "", compactedError{oldest, "the changes since that revision are no longer kept"}
	}
	return cursor.String(), err
}

// firstRevisionFrom returns the lowest revision that a change, or any after it, can have brought about.
func firstRevisionFrom(change *api.Change) int64 {
	if change.LostKeysChanged {
		return change.Revision + 1
	}
	return change.Revision
}
