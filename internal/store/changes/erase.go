package changes

import (
	"context"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Erase takes the writes to a set of keys out of the history's files. It waits on the disk for half of the time.
func (s *Service) Erase(ctx context.Context, set *keys.Set) error {
	began := time.Now()
	return s.loop.History.Erase(ctx, func(r *history.Record) bool { return touches(r, set) }, func() {
		time.Sleep(min(time.Since(began), time.Second))
		began = time.Now()
	})
}

// touches spares the writes to a range's other keys, from before it split, which feeds may still need.
func touches(r *history.Record, set *keys.Set) bool {
	return slices.ContainsFunc(set.Overlapping(r.Span), func(span keys.Span) bool {
		if span.Covers(r.Span) {
			return true
		}
		change, err := state.Effects(r.Effects).Change(feed.Filter{Span: span, Shards: 1, Parts: true})
		return change != nil || err != nil
	})
}
