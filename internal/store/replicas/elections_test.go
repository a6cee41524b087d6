package replicas

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/store/peer"
)

func TestElectionAllowance(t *testing.T) {
	for _, c := range []struct {
		name            string
		allowance, left int
		lag             time.Duration
		want            int
	}{
		{"it rises with no lag", 100, 100, peer.StormLag/2 - 1, 125},
		{"up to a limit", maxElections, 0, 0, maxElections},
		{"it creeps up with some", 100, 0, peer.StormLag - 1, 101},
		{"campaigns that meet a storm halve it", 100, 99, peer.StormLag, 50},
		{"but never stop", minElections, 0, time.Hour, minElections},
		{"a lag that they had no part in leaves it for the next failover", maxElections, maxElections, time.Hour, maxElections},
	} {
		e := elections{allowance: c.allowance, left: c.left}
		e.refill(c.lag, false)
		if e.left != c.want {
			t.Errorf("%s: got %d, want %d", c.name, e.left, c.want)
		}
	}
}
