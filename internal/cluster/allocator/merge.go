package allocator

import (
	"context"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// A range is quiet below a quietShare of the load that splits one. So a merge of two is far from the next split.
	quietShare = 10
	// A range that has keys may have been split off for a load that comes back, so it must be quiet for long.
	// One that is empty only costs each scan a round trip.
	quietFor, emptyFor = 30 * time.Minute, hotFor
)

// Merger is the node's *merger.Merger.
type Merger interface {
	Merge(ctx context.Context, desc *ranges.Descriptor, accept func(left *api.ReplicaView) error) (*ranges.Descriptor, error)
	Finish(ctx context.Context, sealed *ranges.Descriptor) error
}

// slight reports whether a range that is served here is small and quiet enough to be merged into the one before it.
func (l Limits) slight(r *stats.Report) bool {
	return r.Serving && r.Desc.Provisional && !r.Unmeasured && r.Lost == nil && !midMove(r.Desc) &&
		r.Size <= min(l.RangeBytes/4, state.MaxContents/2) && r.Load <= l.SplitLoad/quietShare
}

// takes reports whether a range has room for one of the given size. The result is no larger than the half of a split.
func (l Limits) takes(left *api.ReplicaView, size int64) bool {
	return left.GetSize()+size <= l.RangeBytes/2 && left.GetLoad() <= float64(l.SplitLoad/quietShare)
}

// ripe reports whether the range is to be merged now. Neighbours that are sealed at once wait in turn
// for the first of them, so only half of the ranges that could go do so at each survey.
func (n *notes) ripe(r *stats.Report, now clock.Mono) bool {
	wait := quietFor
	if n.hurries(r) {
		wait = emptyFor
	}
	return n.slightSince != 0 && now.Sub(n.slightSince) >= wait && rand.N(2) == 0
}

// hurries reports whether the range is empty and quiet, and has not long been refused by the one before it.
func (n *notes) hurries(r *stats.Report) bool {
	return n.slightSince != 0 && r.Size == 0 && n.retry[merging].failures < maxDoublings
}

func (cfg *Config) mergeJob(r *stats.Report) job {
	desc, size := r.Desc, r.Size
	return func(ctx context.Context) outcome {
		ctx, cancel := context.WithTimeout(ctx, systemTimeout)
		defer cancel()
		merged, err := cfg.Merger.Merge(ctx, desc, func(left *api.ReplicaView) error {
			if !cfg.Limits.takes(left, size) {
				return errNoUse
			}
			return nil
		})
		if err != nil {
			return outcome{err: err}
		}
		cfg.Logger.Debug("merged a range", "range", desc.ID, "into", merged.ID)
		return outcome{merged: true}
	}
}

func (cfg *Config) finishJob(sealed *ranges.Descriptor) job {
	return func(ctx context.Context) outcome { return outcome{err: cfg.Merger.Finish(ctx, sealed), merged: true} }
}
