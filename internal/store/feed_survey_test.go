package store

import (
	"errors"
	"math"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

// Sessions share one request for each range's renewal. Here the first to make it then meets a recovery in the next range.
func TestAFeedStartsAfterAnotherEndedInItsSurvey(t *testing.T) {
	c := &cluster{t: t, now: clock.Time{Wall: 1e18, Mono: 1}}
	alone := []ranges.Replica{{ID: 1, Node: 1, Role: api.Role_ROLE_VOTER}}
	c.addNode(1, version.Latest, replica.State{Applied: replica.Origin}, func(*node) {},
		&ranges.Descriptor{ID: theRange, Span: keys.Span{End: []byte("m")}, NextReplica: 2, Replicas: alone},
		&ranges.Descriptor{ID: theRange + 1, Span: keys.Span{Start: []byte("m")}, NextReplica: 2, Replicas: alone, Generation: someEpoch, Recoveries: []ranges.Recovery{{Epoch: someEpoch}}})
	n := c.nodes[0]
	c.await("both leases", func() bool { return len(n.Replicas.Leases()) == 2 })
	start := func(epoch uint64) *changes.Session {
		session, err := n.Changes.NewSession(&api.FeedRequest{})
		c.must(err)
		t.Cleanup(session.Close)
		c.must(session.Subscribe(&api.PullRequest{Number: 1, RecoveryEpoch: epoch, Subscriptions: []*api.Subscription{{After: int64(feed.Present)}}}))
		return session
	}

	if _, _, err := start(0).Step(); !errors.Is(err, feed.ErrRewritten) {
		t.Fatalf("a feed from before the recovery got %v", err)
	}
	later := start(math.MaxUint64)
	c.await("the later feed's first closed time", func() bool {
		resp, _, err := later.Step()
		c.must(err)
		return resp.GetClosed() != 0
	})
}
