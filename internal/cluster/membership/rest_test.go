package membership_test

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestOneLostHeartbeatIsNoBreakInALargeCluster(t *testing.T) {
	c, ctx, now := newCluster(t), t.Context(), clock.Time{Mono: 1}
	node, losses, failed := c.Plan.View().Nodes[0], 0, 0
	vitals := func() membership.Vitals { return membership.Vitals{} }
	// The other keeps the liveness clock going, as a thousand would.
	other := membership.Heart{Node: node.ID + 1, Do: c.Do, Clock: skewed{&now, 0}, Vitals: vitals}
	heart := membership.Heart{Node: node.ID, Clock: skewed{&now, 0}, Rest: membership.RestFor(1000), Vitals: vitals}
	heart.Do = func(ctx context.Context, req *api.Request) (*api.Response, error) {
		if failed < losses {
			failed++
			return nil, context.DeadlineExceeded
		}
		return c.Do(ctx, req)
	}
	run := func(length time.Duration) (longest time.Duration) {
		for range length / membership.HeartbeatEvery {
			now = now.Add(membership.HeartbeatEvery)
			c.ok(other.BeatIfDue(ctx))
			live, err := membership.ReadLiveness(ctx, c.Do, []ranges.NodeID{node.ID})
			c.ok(err)
			longest = max(longest, live.Silence(node))
			_ = heart.BeatIfDue(ctx) // Some are meant to fail.
		}
		return longest
	}
	run(time.Minute)
	for range 2 {
		losses++
		if silence := run(time.Minute); failed != losses || silence > membership.HeartbeatEvery {
			t.Errorf("failure %d of %d read as %v of silence", failed, losses, silence)
		}
	}
	// Ten minutes have 24 rests, and a range that is down must not be asked much more often than one that is up.
	losses, failed = 1000, 0
	if run(10 * time.Minute); failed < 20 || failed > 28 {
		t.Errorf("%d heartbeats were tried in an outage of ten minutes", failed)
	}
}
