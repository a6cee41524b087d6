package checker

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Gap is a time for which a range was not seen with a lease.
type Gap struct {
	Range  ranges.ID     `json:"range"`
	From   time.Duration `json:"from_ns"`
	Length time.Duration `json:"length_ns"`
}

// Gaps finds the longest that any range goes unserved, whether a fault hit its
// holder or not. A gap runs from one sighting to the next, so it errs on the long
// side. The zero value knows no range. It is not safe for concurrent use.
type Gaps struct {
	seen    map[ranges.ID]time.Duration
	longest Gap
}

// See records that a range had a lease, or that it came to exist.
func (g *Gaps) See(id ranges.ID, at time.Duration) {
	if g.seen == nil {
		g.seen = map[ranges.ID]time.Duration{}
	}
	last, known := g.seen[id]
	if known {
		g.longest = g.longest.Or(Gap{id, last, at - last})
	}
	g.seen[id] = max(at, last)
}

// End records that a range's keys have been served by another, which has merged it.
func (g *Gaps) End(id ranges.ID, at time.Duration) {
	g.See(id, at)
	delete(g.seen, id)
}

// Ranges counts the ranges that have been seen, and have not ended.
func (g *Gaps) Ranges() int { return len(g.seen) }

// Restart forgets all gaps, and the part before now of those still open.
func (g *Gaps) Restart(now time.Duration) {
	g.longest = Gap{}
	for id := range g.seen {
		g.seen[id] = now
	}
}

// Missing counts the ranges not seen after a time.
func (g *Gaps) Missing(after time.Duration) (n int) {
	for _, last := range g.seen {
		if last <= after {
			n++
		}
	}
	return n
}

// Longest returns the longest gap, counting those still open as ending now.
func (g *Gaps) Longest(now time.Duration) Gap {
	longest := g.longest
	for id, last := range g.seen {
		longest = longest.Or(Gap{id, last, now - last})
	}
	return longest
}

// Or returns the longer gap, and of two that are as long the lower range's.
func (g Gap) Or(other Gap) Gap {
	if other.Length > g.Length || other.Length == g.Length && other.Range < g.Range {
		return other
	}
	return g
}
