package driver

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// reviewEvery is how often the driver weighs its load.
	reviewEvery = 50 * time.Millisecond
	// The node's queue stands if it was left with requests after standingShare of at least leastStanding.
	standingShare, leastStanding = 0.9, 200
	// longestPass is what the budgets add up to. A longer pass was waiting for a core, which
	// more goroutines would not help.
	longestPass = 4*stepBudget + passTimeout
)

// load is what the driver has done since its last review.
type load struct {
	since            clock.Mono
	worked           time.Duration
	frames, requests int
	// backlogged counts the requests of passes that ended with some still queued.
	backlogged int
	// clients lists those whose weight is above zero.
	clients []*Source
}

// add counts one call to a source's handler.
func (l *load) add(s *Source, got Outcome) {
	l.frames, l.requests = l.frames+got.Frames, l.requests+got.Requests
	if s.kind == Client {
		if s.weight == 0 {
			l.clients = append(l.clients, s)
		}
		s.weight += 1 + got.Requests
	}
}

// review follows each pass.
func (d *Driver) review(now clock.Mono) {
	l := &d.load
	l.worked += min(now.Sub(d.began), longestPass)
	length := now.Sub(l.since)
	if length < reviewEvery {
		return
	}
	seconds, u := length.Seconds(), &d.usage
	u.add(length, l.worked, processCPU())
	d.rhythm.review(now, rates{float64(l.frames) / seconds, float64(l.requests) / seconds})
	d.pace.review(now, float64(l.requests)/seconds, float64(d.hurried.Swap(0))/seconds)
	excess := l.excess(u.busy)
	if u.judge(now, excess); u.withdrawn {
		excess = 1
	}
	d.sources.refusesClients.Store(u.busy > hasRoom || excess > 0)
	if excess > 0 {
		for _, s := range busiest(l.clients, excess) {
			d.counts.handedBack.Add(1)
			s.shed.Store(true)
			s.Release()
		}
	}
	if was := d.sources.refusesPeers.Swap(u.withdrawn); u.withdrawn && !was {
		d.sources.releaseAll()
	}
	for _, s := range l.clients {
		s.weight = 0
	}
	clear(l.clients)
	*l = load{since: now, clients: l.clients[:0]}
}

// excess returns the share of its clients' work that a driver should hand back.
func (l *load) excess(busy float64) float64 {
	switch {
	case l.requests >= leastStanding && float64(l.backlogged) >= standingShare*float64(l.requests):
		return 1
	case busy > tooBusy:
		return 1 - hasRoom/busy
	}
	return 0
}

// busiest sorts the clients, and returns the fewest that make up a share of their weight.
func busiest(clients []*Source, share float64) []*Source {
	slices.SortFunc(clients, func(a, b *Source) int { return b.weight - a.weight })
	total := 0
	for _, s := range clients {
		total += s.weight
	}
	count := 0
	for taken := 0; float64(taken) < share*float64(total); count++ {
		taken += clients[count].weight
	}
	return clients[:count]
}

const (
	// Work gathers for a tick from startGathering frames a second, and until there are fewer than
	// stopGathering. Below that, ticks would cost more than waking for each frame does.
	startGathering, stopGathering = 2000, 1500
	// promptFor is how long the driver answers at once after it has found that gathering slows its callers.
	promptFor = 2 * time.Second
)

// rates are for each second.
type rates struct{ frames, requests float64 }

// rhythm chooses between a pass for each event, which answers soonest, and a pass each tick, which costs least.
type rhythm struct {
	gathers bool
	// before is from just before gathering began, until the next review.
	before rates
	// promptUntil is the earliest that gathering may begin again.
	promptUntil clock.Mono
}

// review takes the rates since the last one.
func (r *rhythm) review(now clock.Mono, lately rates) {
	slowed := func(before, after float64) bool { return before >= startGathering && after < before*2/3 }
	switch {
	case !r.gathers:
		r.gathers, r.before = lately.frames >= startGathering && now >= r.promptUntil, lately
	case slowed(r.before.requests, lately.requests), r.before.requests < startGathering && slowed(r.before.frames, lately.frames):
		// The callers send each request only once the last is answered, so a tick's wait is not a
		// small delay to them but a limit on their rate. Those that call through gRPC show only in
		// the frames with which their reads ask a peer for the time.
		r.gathers, r.promptUntil = false, now.Add(promptFor)
	default:
		r.gathers, r.before = lately.frames >= stopGathering, rates{}
	}
}
