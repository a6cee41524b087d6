package transact

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A transaction that one busy group refuses, or keeps waiting until it is aborted, has already cost its other groups
// two commits each, and is then sent again. Under overload that waste would be most of the work. So a
// driver refuses a transaction at the start, for nothing, if it is already waiting on one of its groups.
const (
	// maxAwaited is how many votes a driver may await from one group. That allows each node
	// 7,000 transactions a second there within a region, and 2,000 across the continent.
	maxAwaited = 256
	// maxAwaitedIfLate takes its place while the group is late with one.
	maxAwaitedIfLate = 8
	// lateVote is two phases across the continent, and leaves time before the other parts' holders lose patience.
	lateVote = 250 * time.Millisecond
)

// intake has, for each key group, the times of the prepares that it has yet to answer, oldest first.
type intake map[string][]clock.Wall

// busy returns one of groups that can take no more prepares, or nil.
func (in intake) busy(groups [][]byte, now clock.Wall) []byte {
	for _, group := range groups {
		if sent := in[string(group)]; len(sent) >= maxAwaited || len(sent) >= maxAwaitedIfLate && now.Sub(sent[0]) > lateVote {
			return group
		}
	}
	return nil
}

func (in intake) sent(groups [][]byte, at clock.Wall) {
	for _, group := range groups {
		in[string(group)] = append(in[string(group)], at)
	}
}

// answered takes the time that was given to sent.
func (in intake) answered(group []byte, at clock.Wall) {
	sent := in[string(group)]
	if i := slices.Index(sent, at); len(sent) > 1 {
		in[string(group)] = slices.Delete(sent, i, i+1)
	} else {
		delete(in, string(group))
	}
}
