package allocator

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	reclaimEvery = 10 * time.Second
	// Less than minReclaim is left to the engine's own compactions.
	minReclaim = 2 << 20
	// reclaimPasses allows for a deletion that the first pass came too early for.
	reclaimPasses = 2
)

// reclaim frees the disk space of removed replicas until ctx ends. It looks between
// the replicas that remain, so it misses none that went before a restart.
func reclaim(ctx context.Context, cfg Config) {
	var last []gap
	passes := 0
	for system.Pause(ctx, reclaimEvery) {
		now := slices.Concat(gaps(cfg.Store, api.Space_SPACE_SYSTEM), gaps(cfg.Store, api.Space_SPACE_USER))
		if !slices.EqualFunc(now, last, gap.equal) {
			last, passes = now, 0
		}
		if passes == reclaimPasses {
			continue
		}
		passes++
		if err := compact(ctx, cfg.Engine, now); err != nil && ctx.Err() == nil {
			cfg.Logger.Warn("cannot free the space of removed replicas", "error", err)
		}
	}
}

func compact(ctx context.Context, engine Engine, gaps []gap) error {
	for _, g := range gaps {
		desc := &ranges.Descriptor{Space: g.space, Span: g.Span}
		size, err := engine.Estimate(desc)
		if err == nil && size >= minReclaim {
			err = engine.Compact(ctx, desc)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// gap is keys that no local replica has.
type gap struct {
	space api.Space
	keys.Span
}

func (g gap) equal(other gap) bool {
	return g.space == other.space && bytes.Equal(g.Start, other.Start) && bytes.Equal(g.End, other.End)
}

func gaps(s Store, space api.Space) (found []gap) {
	var from []byte
	for desc := range s.Descriptors(space) {
		if !bytes.Equal(from, desc.Span.Start) {
			found = append(found, gap{space, keys.Span{Start: from, End: desc.Span.Start}})
		}
		if from = desc.Span.End; len(from) == 0 {
			return found
		}
	}
	return append(found, gap{space, keys.Span{Start: from}})
}
