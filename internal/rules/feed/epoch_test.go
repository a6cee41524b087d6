package feed

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// The range stops before it has closed the time that the feed has chosen, and goes on in a new epoch.
func TestAFirstMarkIsNotFromBeforeItsEpoch(t *testing.T) {
	tracker, err := NewTracker("ours", new(api.FeedRequest))
	if err != nil {
		t.Fatal(err)
	}
	tracker.SetNodes([]ranges.NodeID{1})
	var now clock.Mono
	for range 10 {
		now = now.Add(StepEvery)
		sends, mark, err := tracker.Step(now)
		if mark != nil || err != nil {
			if mark.GetRecoveryEpoch() != 7 || mark.GetTime() != 500 {
				t.Errorf("got %v, %v", mark, err)
			}
			return
		}
		for _, send := range sends {
			resp := &api.PullResponse{Request: send.Request.Number, RecoveryEpoch: 7, Latest: 500, Closed: 500}
			if send.Request.Number == 1 {
				resp.RecoveryEpoch, resp.Latest, resp.Closed = 0, 100, 90
			}
			tracker.Receive(send.Node, resp)
		}
	}
	t.Error("no mark came")
}
