package health

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A node's tail is the least of probeSpans figures, each of which covers a probeSpan. So a
	// burst of writes that is over within a second does not show in it.
	probeSpan, probeSpans = time.Second, 3
	// One node is clearly slower than another once its tail is over twice the other's, plus slowMargin.
	slowMargin = 20 * time.Millisecond
	// Before a node is slow beside other regions, a round trip to them counts detourWeight times. A whole region's
	// requests might pay for it, where only some pay for a tail. A slow disk delays no read at all.
	detourWeight = 3
	// untoldTail stands for that of a node which reports none, as those of release 0.4 do not.
	// Beside them, only a node with a tail of over 120 ms is slow.
	untoldTail = 50 * time.Millisecond
)

// Probe times the way that a write takes through its node: from when a tick is due until its sync has come back to the loop.
// That covers the scheduler, the loop and the disk. It needs no lease, so a node that has given its leases away does not look cured.
type Probe struct {
	// latest is when the last tick ended.
	latest clock.Mono
	// The present span began at began, and has had count ticks, of which these were the slowest two.
	began         clock.Mono
	count         int
	worst, second time.Duration
	// spans has the figures of the latest ones that have ended.
	spans [probeSpans]time.Duration
}

// Add takes a tick that was due at the given time, and whose sync has come back at now. A write must be applied too,
// so the tick counts for at least the disk's ApplyOverdue.
//
// One stall is a hiccup however long it is, and moving leases afterwards would only add to its cost. So
// a tick is not charged for its wait behind the last, and a span leaves out its slowest.
func (p *Probe) Add(due, now clock.Mono, applying time.Duration) {
	took := max(now.Sub(max(due, p.latest)), applying)
	if p.latest = now; p.began == 0 {
		p.began = now
	}
	p.count, p.worst, p.second = p.count+1, max(p.worst, took), max(p.second, min(p.worst, took))
	if now.Sub(p.began) < probeSpan {
		return
	}
	if p.count == 1 {
		p.second = took
	}
	*p = Probe{began: now, latest: now, spans: [...]time.Duration{p.second, p.spans[0], p.spans[1]}}
}

// Tail returns how long the slowest fifth of the ticks have taken at least, in each of the last few seconds. It is never zero.
func (p *Probe) Tail() time.Duration { return max(slices.Min(p.spans[:]), 1) }

// Recent returns the greater of the latest two figures, which a peer's tail must clearly exceed for it to become slow. Nodes' spans end at different
// moments. If they compared tails with tails, the first to notice a slowness that all share, or the last to see it end, would seem an outlier.
func (p *Probe) Recent() time.Duration { return max(p.spans[0], p.spans[1]) }

// Promptness is what a node tells its peers of its Probe.
type Promptness struct {
	Tail, Recent time.Duration
	// Slow means that it should hold no lease which a quicker node could have.
	Slow bool
}

// Outpaces reports whether a lease would be better off with p than on a slower node, though p adds detour to each of its requests.
func (p Promptness) Outpaces(slow Promptness, detour time.Duration) bool {
	return slow.Tail > limitBeside(p.Tail, true)+detour
}

// limitBeside returns the longest tail that is not clearly slower than the given one. Half of the difference keeps
// a node slow, since it is quicker without its leases, and its neighbours are slower with them.
func limitBeside(tail time.Duration, wasSlow bool) time.Duration {
	if wasSlow {
		return tail + (tail+slowMargin)/2
	}
	return 2*tail + slowMargin
}

// Field is the peers with which a node compares itself.
type Field struct {
	// Home has the figures of those in its own region, and Abroad those of the others.
	Home, Abroad []time.Duration
	// Detour is the round trip to the nearest of the others.
	Detour time.Duration
}

// outpaces reports whether a node with the given tail is clearly slower than half of its region, and among the slowest
// third there. Past that third, its leases would have to leave the region, and it must be slow enough to pay for that.
func (f Field) outpaces(tail time.Duration, wasSlow bool) bool {
	slower := 0
	for _, other := range f.Home {
		if other >= tail {
			slower++
		}
	}
	all := slices.Concat(f.Home, f.Abroad)
	return slower < (len(f.Home)+2)/3 && tail > limitBeside(nth(f.Home, (len(f.Home)-1)/2), wasSlow) ||
		len(f.Abroad) > 0 && tail > limitBeside(nth(all, len(all)/2), wasSlow)+detourWeight*f.Detour
}

// nth returns the tail that has n before it, once it has sorted them.
func nth(tails []time.Duration, n int) time.Duration {
	slices.Sort(tails)
	return tails[n]
}

// Slowness is a node's verdict on its own tail.
type Slowness struct {
	spell Degradation
	// slow is the verdict, and tail the longest that has earned it.
	slow bool
	tail time.Duration
}

// Judge runs on each tick. explained means that the node's own work accounts for its tail, and would follow its leases.
func (s *Slowness) Judge(tail time.Duration, peers Field, holding, explained bool, now clock.Mono) {
	inSpell := s.spell.Degraded(now)
	outpaced := (inSpell || !explained) && peers.outpaces(tail, inSpell)
	// A node that has no leases, and is slow while it catches up, may have them as soon as that is over.
	s.spell.Judge(outpaced && (holding || inSpell), holding, now)
	if s.slow = outpaced || s.spell.Degraded(now); !inSpell {
		s.tail = tail
	} else if outpaced {
		s.tail = max(s.tail, tail)
	}
}

// Promptness returns the verdict, without Recent. A slow node's tail is the longest of its spell, so that its leases go on leaving as it is relieved.
func (s *Slowness) Promptness() Promptness { return Promptness{Tail: s.tail, Slow: s.slow} }
