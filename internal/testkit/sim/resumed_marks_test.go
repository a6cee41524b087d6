package sim

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// A mark vouches for every change before it, so a feed must first deliver all that its consumer has missed.
func TestTheMarksOfAResumedFeedAreNearThePresent(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	var bug error
	if v := attempt(func() {
		s.run("repeat 1: cluster; feed start; advance 3s; feed stop; traffic 30; advance 10s; feed resume")
		judge := s.consumers[0].judge
		before := judge.Marks
		s.await(time.Second, time.Millisecond, func() bool { return judge.Marks > before })
		if behind := clock.TimestampOf(epoch.Add(s.now)) - clock.Timestamp(judge.Last().Time); time.Duration(behind)*time.Microsecond > feed.DefaultLag {
			bug = fmt.Errorf("the first mark after the resume trails by %d µs", behind)
		}
		s.run("repeat 1: advance 2s; feed lag 2s")
	}); v != nil {
		t.Fatal(v.what)
	}
	known.Failure(t, "marks-trail-a-resume", bug)
}
