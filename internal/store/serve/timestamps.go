package serve

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/version"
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
	if wait := purgeDelay(q.Request, now); wait > 0 && p.server.loop.Version.Allows(version.Feeds) {
		refusal := Refusal(api.Code_CODE_OVERLOADED, nil, "a delete of a ledger's records that gives no timestamp to follow must wait out the clocks' skew")
		refusal.Error.RetryAfterMillis = uint32(wait.Milliseconds() + 1)
		return refusal
	}
	p.evaluator.Floor = max(seen, timestamps.Read(now)-1)
	return nil
}

// purgeDelay returns how much longer a write from the archiver of release 0.2 must wait. That deletes
// records once it has copied them to another range, and does not say what it has seen. Were the delete
// stamped before the copy, a backup restored to a moment between them would have neither.
//
// The request's ID was made after the copy was acknowledged, so the copy's timestamp is at most
// clock.MaxLead above the ID's time. An ID from further ahead than that says nothing of when it was made.
func purgeDelay(req *api.Request, now clock.Wall) time.Duration {
	if req.After != 0 || !purges(req.Batch) {
		return 0
	}
	lead := time.Duration(req.Id.GetUnixMilli()-now.UnixMilli()) * time.Millisecond
	if lead.Abs() > clock.MaxLead {
		return 0
	}
	return lead + clock.MaxLead
}

// purges tells the archiver's deletes from an application's by their condition that no check of the account has begun.
func purges(b *api.Batch) bool {
	guarded := slices.ContainsFunc(b.GetConditions(), func(c *api.Condition) bool { return bytes.HasSuffix(c.GetKey(), []byte("}/checking")) })
	return slices.ContainsFunc(b.GetThenOps(), func(op *api.Op) bool {
		return guarded && (keys.IsArchivable(op.GetDelete().GetKey()) || keys.IsArchivable(op.GetDeleteRange().GetStart())) || purges(op.GetBatch())
	})
}
