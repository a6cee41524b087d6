package serve

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// CloseTime makes every later write's timestamp higher than t. It reports false, and does
// nothing, if a write may have its timestamp and not be in the log yet. It runs on the loop.
func (p *Pipeline) CloseTime(t clock.Timestamp) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.Busy && p.evaluator.CloseTime(t, p.Proposed)
}

// followCaller has the write that is about to be evaluated stamped above all that its caller has
// seen. If that is too far ahead, it returns a refusal instead. A true timestamp reaches this node
// through the log within seconds, so the caller's retry then succeeds.
func (p *Pipeline) followCaller(q *Request, now clock.Wall) *api.Response {
	timestamps, seen := &p.server.Timestamps, clock.Timestamp(q.After)
	if q.System() {
		seen = 0 // No feed has the cluster's own keys.
	}
	if !timestamps.Admits(seen, now) {
		return Refusal(api.Code_CODE_UNAVAILABLE, p.Desc,
			fmt.Sprintf("the request must follow timestamp %d, which is over %v ahead of this node's %d", seen, clock.MaxLead, timestamps.Read(now)))
	}
	p.evaluator.Floor = max(seen, timestamps.Read(now)-1)
	return nil
}
