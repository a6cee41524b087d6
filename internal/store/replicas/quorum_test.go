package replicas

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

func TestOnlyTheNearestFollowersGetAWriteAtOnce(t *testing.T) {
	const ms = time.Millisecond
	spread := quorum{members: []ranges.ReplicaID{2, 3}, trip: 30 * ms}
	for _, c := range []struct {
		name     string
		quorum   quorum
		follower ranges.ReplicaID
		trip     time.Duration
		want     consensus.Priority
	}{
		{"in the nearest region", spread, 3, 30 * ms, consensus.Urgent},
		{"at home, since entries are relayed", spread, 2, ms, consensus.Soon},
		{"the one that the commit then waits for", spread, 3, 30 * ms, consensus.Urgent},
		{"a member with too little time in hand", spread, 2, 12 * ms, consensus.Urgent},
		{"its stand-in", spread, 4, 31 * ms, consensus.Soon},
		{"in the farthest region", spread, 5, 75 * ms, consensus.Lazy},
		{"the nearer member in one region", quorum{members: spread.members, trip: 2 * ms}, 2, ms, consensus.Urgent},
		{"anyone, while too few keep up", quorum{}, 5, 75 * ms, consensus.Urgent},
	} {
		if got := c.quorum.priority(c.follower, c.trip); got != c.want {
			t.Errorf("%s: got priority %d, want %d", c.name, got, c.want)
		}
	}
}
