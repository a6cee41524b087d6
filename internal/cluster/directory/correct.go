package directory

import (
	"context"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// Correct publishes d after a recovery or a merge, and deletes the older entries that end inside it.
// Those are of merged ranges, or of splits that only the lost nodes had, and no range would ever replace them.
func Correct(ctx context.Context, do system.Do, d *ranges.Descriptor) error {
	// No entry ends between a long key and its first MaxBoundary bytes.
	after := func(key []byte) []byte { return entryKey(keys.Next(key[:min(len(key), MaxBoundary)])) }
	inside := keys.Span{Start: after(d.Span.Start), End: entryKey(d.Span.End)}
	if len(d.Span.End) > MaxBoundary {
		inside.End = after(d.Span.End)
	}
	var stale []*api.KeyValue
	err := publish(ctx, do, d)
	if err == nil && slices.Compare(inside.Start, inside.End) < 0 {
		stale, err = do.Scan(ctx, inside, 0)
	}
	for _, kv := range stale {
		if err == nil {
			_, err = do.Batch(ctx, &api.Batch{
				Conditions: system.If(kv.Key, api.Comparison_COMPARISON_LESS, generationPrefix(d)),
				ThenOps:    []*api.Op{system.Delete(kv.Key)},
			})
		}
	}
	if err != nil {
		return fmt.Errorf("correcting the directory for range %d: %w", d.ID, err)
	}
	return nil
}
