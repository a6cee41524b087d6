package serve

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// CloseTime makes every later write's timestamp higher than t, and returns the time that an entry
// with that timestamp may close. It reports false, and does nothing, if a write may have its
// timestamp and not be in the log yet. It runs on the loop.
func (p *Pipeline) CloseTime(t clock.Timestamp) (closed clock.Timestamp, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Busy || !p.evaluator.CloseTime(t, p.Proposed) {
		return 0, false
	}
	return p.unstored.limit(p.stored.Load(), p.locks.Closable(t)), true
}

// closeBefore gives a write its closed timestamp. closable is what the locks allowed before the write.
func (p *Pipeline) closeBefore(write *state.Evaluation, closable clock.Timestamp) {
	if c := &write.Command; c.Time != 0 {
		closable = min(closable, c.Time-1)
		c.Closed = p.unstored.limit(p.stored.Load(), closable)
		p.unstored = append(p.unstored, unstoredWrite{write.Number, closable})
	}
}

// unstoredWrites are those that the holder's engine may not have yet, oldest first. Reads do not
// wait for them, so no entry may close their time. Otherwise a scan that follows a feed's first
// mark could miss a write that the feed leaves out.
type unstoredWrites []unstoredWrite

type unstoredWrite struct {
	number uint64
	// closable may be closed once the engine has the writes before this one.
	closable clock.Timestamp
}

// limit forgets the writes up to the one numbered stored, and returns how much of wanted may be closed.
func (u *unstoredWrites) limit(stored uint64, wanted clock.Timestamp) clock.Timestamp {
	for i, write := range *u {
		if write.number > stored {
			*u = (*u)[i:]
			return min(write.closable, wanted)
		}
	}
	*u = (*u)[:0]
	return wanted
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
