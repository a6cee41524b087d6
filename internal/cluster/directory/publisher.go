package directory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// FirstGeneration is that of every range in a new cluster. Those descriptors are
// in the directory from the start.
const FirstGeneration = 1

const (
	// A node publishes or checks at most 50 ranges a second.
	perRound = 10
	// The nodes share clusterChecks in each round, though each gets at least one. So the two thirds
	// of them that inherit a lost region's leases send the directory about 3,000 reads a second.
	clusterChecks = 900
	roundEvery    = 200 * time.Millisecond
	roundLimit    = 3 * time.Second
	// idleLook catches a holder hint that changed after its signal was taken.
	idleLook = 10 * time.Second
)

// publisher makes the directory agree with the user ranges held here. It cannot
// tell whether an earlier holder died before publishing, so it checks each range
// that it comes to hold, once for each generation. One goroutine owns it.
type publisher struct {
	cfg Config
	// local has each replica here that is past FirstGeneration. It is nil until
	// the first look.
	local map[ranges.ID]progress
}

type progress struct {
	generation uint64
	published  bool
	// fresh means that the descriptor changed while this node held the lease, so
	// nobody else will have published it. Those go before the mere checks.
	fresh bool
}

func (p *publisher) run(ctx context.Context) {
	for failing := false; system.Pause(ctx, roundEvery); {
		n, err := p.round(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			p.cfg.Logger.Warn("cannot publish to the directory, and will retry", "error", err)
		}
		failing = err != nil
		if n > 0 {
			continue
		}
		select {
		case <-p.cfg.Store.Changed():
		case <-time.After(idleLook):
		case <-ctx.Done():
		}
	}
}

// round tries to publish a few descriptors, and returns how many.
func (p *publisher) round(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, roundLimit)
	defer cancel()
	pending := p.pending()
	pending = pending[:min(len(pending), perRound)]
	errs := make([]error, len(pending))
	var wg sync.WaitGroup
	for i, desc := range pending {
		store := publish
		if desc.Merged != 0 {
			store = Correct
		}
		wg.Go(func() { errs[i] = store(ctx, p.cfg.Do, desc) })
	}
	wg.Wait()
	var failure error
	for i, desc := range pending {
		if errs[i] != nil {
			failure = fmt.Errorf("range %d: %w", desc.ID, errs[i])
		} else {
			p.local[desc.ID] = progress{generation: desc.Generation, published: true}
		}
	}
	return len(pending), failure
}

// pending returns the held descriptors that the directory may lack, fresh ones
// first. Each kind is shuffled, so that entries whose directory range is down do
// not hold up the rest. The mere checks are cut to this node's share of a round.
func (p *publisher) pending() []*ranges.Descriptor {
	local := make(map[ranges.ID]progress, len(p.local))
	var fresh, unchecked []*ranges.Descriptor
	for desc, holder := range p.cfg.Store.Descriptors(api.Space_SPACE_USER) {
		if desc.Generation == FirstGeneration || desc.Sealed {
			continue
		}
		held, state := holder == p.cfg.Node, p.local[desc.ID]
		if state.generation != desc.Generation {
			// A split's right half has no holder for a moment, and is then held here.
			state = progress{generation: desc.Generation, fresh: p.local != nil && (held || holder == 0)}
		}
		local[desc.ID] = state
		switch {
		case !held || state.published:
		case state.fresh:
			fresh = append(fresh, desc)
		default:
			unchecked = append(unchecked, desc)
		}
	}
	p.local = local
	share := max(clusterChecks/max(len(p.cfg.Members.View().Nodes), 1), 1)
	return append(shuffled(fresh), shuffled(unchecked)[:min(len(unchecked), share)]...)
}

func shuffled[T comparable](list []T) []T {
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}
