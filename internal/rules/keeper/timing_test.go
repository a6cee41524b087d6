package keeper

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

func TestTimingsRelate(t *testing.T) {
	const (
		// These are the longest round trip between regions, and the longest hiccup to ride out.
		trip, hiccup = 150 * time.Millisecond, 500 * time.Millisecond
		// A lazy entry waits for a tick to be sent, to be synced and to be acknowledged.
		renewal = 3*health.Tick + trip
	)
	for _, c := range []struct {
		claim      string
		less, more time.Duration
	}{
		{"a user lease outlasts a lost renewal and a hiccup", userTiming.Renew + retryEvery + renewal + hiccup, userTiming.Lease - lease.Stasis},
		{"a system lease outlasts a hiccup", systemTiming.Renew + renewal + hiccup, systemTiming.Lease - lease.Stasis},
		{"a leader that a follower still hears is replaced within 2 s", health.Silence + health.Tick + trip + stagger + ElectionTime + 2*trip, 2 * time.Second},
		{"120,000 idle ranges write at most 24,000 renewals a second", 120_000 * time.Second / 24_000, userTiming.Renew},
		{"writes keep a busy range from needing renewals", userTiming.Piggyback() + hiccup, userTiming.Renew},
		{"a hiccup, with a tick on either side, elects nobody", hiccup + 2*health.Tick, health.Silence},
		{"every follower backs the first to notice", deposeAfter + 2*health.Tick + trip, health.Silence},
		{"and none does between two heartbeats", 2*health.Tick + trip, deposeAfter},
		{"a deaf leader's last entry arrives before any election", max(deposeAfter, support.Counted(support.MaxLength)) + health.Tick + trip, health.Silence},
		{"followers replace a leader before it steps down", health.Silence + stagger + ElectionTime, resignAfter},
		{"a pre-vote arrives before the next follower's turn", trip / 2, stagger},
		{"an election fits in ElectionTime", 2*trip + trip/2, ElectionTime},
		{"a new leader can commit twice within the shortest grace", 2 * trip, systemTiming.Grace / 2},
		{"a promise reaches an idle holder before the last runs out", 3*health.Tick + trip, support.Counted(support.MaxLength)},
		{"a hiccup of 200 ms, just before a quick heartbeat, elects nobody", 200*time.Millisecond + health.QuickInterval, health.UsualTimeout},
		{"a short promise reaches its holder before the last runs out", 2*health.QuickInterval + trip, support.Counted(health.UsualTimeout)},
		{"so does a busy holder's, however far it is", health.Turnaround(trip), support.Counted(support.Covering(health.Turnaround(trip)))},
		{"a crash is over in 1.5 s", support.MaxLength + trip/2 + trip, 1500 * time.Millisecond},
		{"a release, a hand-over, a vote and an append fit in MoveTime", 3 * trip, MoveTime(trip)},
		{"a busy holder looks again by the time that it has settled", placeEvery, settle},
	} {
		if c.less > c.more {
			t.Errorf("%s: needs %v, and has %v", c.claim, c.less, c.more)
		}
	}
}

func TestHolderIsPlacedBetweenRenewals(t *testing.T) {
	s := newScene(3, 3)
	s.Desc.Space, s.RenewAt = api.Space_SPACE_SYSTEM, now
	renew := s.decide(now)
	s.RenewAt = now.Add(systemTiming.Renew)
	if next := s.decide(renew.Next); renew.Action != Renew || next.Action != Move {
		t.Errorf("got %+v, and then %+v", renew, next)
	}
}

func TestBackoff(t *testing.T) {
	for _, c := range []struct {
		attempts int
		share    float64
		want     time.Duration
	}{
		{0, 0, ElectionTime}, {1, 0.5, ElectionTime * 5 / 4}, {2, 0, 2 * ElectionTime}, {6, 0, maxBackoff}, {1000, 0, maxBackoff},
	} {
		if got := Backoff(c.attempts, c.share); got != c.want {
			t.Errorf("after %d attempts, with share %v: got %v, want %v", c.attempts, c.share, got, c.want)
		}
	}
}
