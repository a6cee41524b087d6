package ledgerapi

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// answerLasts is the longest that one read speaks for its range. A read for every copy of every transfer would itself keep a node slow.
const answerLasts = 250 * time.Millisecond

// reach returns once the range of each of t's accounts has answered. Any other error is left for the transfer to find.
func (s *Service) reach(ctx context.Context, t ledger.Transfer) error {
	var reads errgroup.Group
	for _, leg := range t.Legs[:min(len(t.Legs), ledger.MaxLegs)] {
		name := leg.Merchant.String()
		if s.Routes != nil {
			name = string(s.Routes.RangeStart([]byte(name)))
		}
		if s.answered.has(name) {
			continue
		}
		reads.Go(func() error {
			_, err := s.books.Balance(ctx, leg.Merchant)
			if err == nil {
				s.answered.add(name)
			} else if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
				return err
			}
			return nil
		})
	}
	return reads.Wait()
}

// recentRanges has the first keys of the ranges that have just answered. The zero value is ready, and is safe for concurrent use.
type recentRanges struct {
	mu    sync.Mutex
	since time.Time
	names map[string]bool
}

func (r *recentRanges) has(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.names[name] && time.Since(r.since) < answerLasts
}

func (r *recentRanges) add(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) >= answerLasts {
		r.since, r.names = time.Now(), map[string]bool{}
	}
	r.names[name] = true
}
