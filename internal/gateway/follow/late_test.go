package follow

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// startLate runs a new feed whose calls each take so long to open, as on nodes that are short of CPU.
func startLate(t *testing.T, opening time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := Cluster{Locate: twoNodes, Pull: func(ctx context.Context, node ranges.NodeID, _ string) (api.Feed_PullClient, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(opening):
			return &fakePull{done: ctx.Done(), holds: node == holder, requests: make(chan *api.PullRequest, 16)}, nil
		}
	}}
	err := Run(ctx, cluster, new(api.FeedRequest), func(resp *api.FeedResponse) error {
		if resp.Mark != nil {
			return errMarked
		}
		return nil
	})
	if errors.Is(err, errMarked) {
		return nil
	}
	return errors.Join(errors.New("the feed got no mark"), err)
}

func TestAFeedStartsOnNodesThatAnswerLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, opening := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 12 * time.Second} {
			if err := startLate(t, opening); err != nil {
				t.Errorf("with calls that take %v to open: %v", opening, err)
			}
		}
	})
}
