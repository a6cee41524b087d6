package health

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// maxDisagreement is 250 ms of skew on each of two nodes, and room for the error
// in measuring it.
const maxDisagreement = 500*time.Millisecond + slowRoundTrip/2

// Agreement compares this node's wall clock with its peers'.
type Agreement struct {
	// Median is the cluster's time. With Known, one wrong clock cannot move it far.
	Median clock.Wall
	Known  bool
	// Astray means that this node disagrees with most of its peers.
	Astray bool
}

// Agree judges own against what the peers' clocks read at the same instant. It
// reorders peers.
func Agree(own clock.Wall, peers []clock.Wall) Agreement {
	if len(peers) < 2 {
		return Agreement{Median: own}
	}
	far := 0
	for _, w := range peers {
		if w.Sub(own).Abs() > maxDisagreement {
			far++
		}
	}
	all := append(peers, own) //nolint:gocritic // The caller's slice is scratch space.
	slices.Sort(all)
	return Agreement{Median: all[(len(all)-1)/2], Known: true, Astray: 2*far > len(peers)}
}
