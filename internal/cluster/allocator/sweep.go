package allocator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// leftoversEvery is the least time between two looks at the same leftovers. It doubles,
	// up to maxDoublings times, while they stay.
	leftoversEvery = 5 * time.Second
	// A span that one replica had is now a few ranges, and a whole key space is very many.
	spanPage, spacePage = 16, 1000
)

// locate visits the directory's descriptors of a span, in key order.
func (cfg *Config) locate(ctx context.Context, space api.Space, span keys.Span, page uint32, visit func(*ranges.Descriptor)) error {
	for from := span.Start; ; {
		attempt, cancel := context.WithTimeout(ctx, systemTimeout)
		resp, err := cfg.Locate(attempt, &api.LocateRequest{Space: space, Key: from, Limit: page})
		cancel()
		if err != nil {
			return err
		}
		asked := from
		for _, found := range resp.GetRanges() {
			desc := ranges.FromProto(found.GetRange())
			visit(desc)
			if from = desc.Span.End; len(from) == 0 || !span.Contains(from) {
				return nil
			}
		}
		if slices.Compare(from, asked) <= 0 {
			return fmt.Errorf("the directory has no range for key %q", asked)
		}
	}
}

// sweepJob asks the directory whether a replica has been removed or merged away. Its keys may be in
// several ranges by now, each of which decides for itself.
func (cfg *Config) sweepJob(desc *ranges.Descriptor) job {
	return func(ctx context.Context) outcome {
		var proofs []*ranges.Descriptor
		err := cfg.locate(ctx, desc.Space, desc.Span, spanPage, func(found *ranges.Descriptor) { proofs = append(proofs, found) })
		self, _ := desc.On(cfg.Node)
		if slices.ContainsFunc(proofs, func(p *ranges.Descriptor) bool {
			return p.Generation > desc.Generation && p.Removed(self.ID) || p.Absorbs(desc)
		}) {
			cfg.Store.Forget(proofs...)
		}
		// The store may have had to keep it.
		return outcome{err: errors.Join(errNoUse, err)}
	}
}

// sweepLeftovers shows the store, until ctx ends, the present descriptors of the keys and
// logs that it keeps without a replica. It deletes those that they prove removed.
func sweepLeftovers(ctx context.Context, cfg Config) {
	last, doublings := 0, 0
	for skips := 0; system.Pause(ctx, leftoversEvery); skips-- {
		count := cfg.Store.Status().Leftovers
		if count != last {
			last, doublings, skips = count, 0, 0
		}
		if count == 0 || skips > 0 {
			continue
		}
		skips, doublings = 1<<doublings, min(doublings+1, maxDoublings)
		if err := cfg.findProofs(ctx, await(cfg.Store.Leftovers)); err != nil {
			cfg.Logger.Debug("cannot look up the ranges of leftover keys and logs", "error", err)
		}
	}
}

func (cfg *Config) findProofs(ctx context.Context, left stats.Leftovers) error {
	show := func(desc *ranges.Descriptor) {
		cfg.Store.Forget(desc)
		left.Logs = slices.DeleteFunc(left.Logs, func(id ranges.ID) bool { return id == desc.ID })
	}
	for space, spans := range left.Spans {
		for _, span := range spans {
			if err := cfg.locate(ctx, api.Space(space), span, spanPage, show); err != nil {
				return err
			}
		}
	}
	// A log does not say which keys it is for, and the directory is ordered by key.
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		if len(left.Logs) == 0 {
			return nil
		}
		err := cfg.locate(ctx, space, keys.Span{}, spacePage, func(desc *ranges.Descriptor) {
			if slices.Contains(left.Logs, desc.ID) {
				show(desc)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
