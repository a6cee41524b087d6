package transact

import (
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A transaction that one busy group refuses, or keeps waiting until it is aborted, has already cost its other groups
// two commits each, and is then sent again. Under overload that waste would be most of the work. So a
// driver refuses a transaction at the start, for nothing, if it is already waiting on one of its groups.
const (
	// maxAwaited is how many votes a driver may await from one group. That allows each node
	// 50,000 transactions a second there within a region, and 16,000 across the continent.
	// It does not bound the legs of transfers, which a backlog only delays.
	maxAwaited = 2048
	// maxAwaitedIfLate takes its place while the group is late with one.
	maxAwaitedIfLate = 8
	// lateVote is two phases across the continent, and leaves time before the other parts' holders lose patience.
	lateVote = 250 * time.Millisecond
	// lateLeg only has to keep prepares from timing out, which it does if up to four times as many come as the group can take.
	// A failover is shorter, and so brings no refusals.
	lateLeg = StepTimeout / 4
)

// intake has the key groups that have prepares to answer.
type intake map[string]*awaitedVotes

type awaitedVotes struct {
	// sent has the times of the unanswered prepares, oldest first.
	sent []clock.Wall
	// reached is the time of the latest prepare that has been answered.
	reached clock.Wall
}

// late reports whether the group is behind with its prepares. One that a later one has overtaken does not
// count: it waits for a lock or a retry of its own, and must not hold all the others to maxAwaitedIfLate.
func (v *awaitedVotes) late(now clock.Wall, limit time.Duration) bool {
	next, _ := slices.BinarySearch(v.sent, v.reached)
	return next < len(v.sent) && now.Sub(v.sent[next]) > limit
}

// busy returns one of groups that can take no more prepares, or nil.
func (in intake) busy(groups [][]byte, ofLegs bool, now clock.Wall) []byte {
	most, limit := maxAwaited, lateVote
	if ofLegs {
		most, limit = math.MaxInt, lateLeg
	}
	for _, group := range groups {
		if v := in[string(group)]; v != nil && (len(v.sent) >= most || len(v.sent) >= maxAwaitedIfLate && v.late(now, limit)) {
			return group
		}
	}
	return nil
}

func (in intake) add(group []byte, at clock.Wall) {
	v := in[string(group)]
	if v == nil {
		v = new(awaitedVotes)
		in[string(group)] = v
	}
	v.sent = append(v.sent, at)
}

// answered takes the time that was given to add.
func (in intake) answered(group []byte, at clock.Wall) {
	v := in[string(group)]
	if len(v.sent) == 1 {
		delete(in, string(group))
		return
	}
	copy(v.sent[1:], v.sent[:slices.Index(v.sent, at)]) // Few are before it, and thousands may follow.
	v.sent, v.reached = v.sent[1:], max(v.reached, at)
}
