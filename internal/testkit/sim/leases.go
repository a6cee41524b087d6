package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// leaseWatch checks that no two processes would serve a key at one true instant.
//
// A process can begin to serve only in a turn, or when its wall clock steps. It is
// observed after each, so what it serves at any other time is part of what was
// last seen. A paused process counts: it could resume at any instant.
type leaseWatch struct {
	*world
	// latest is each group's newest lease that has been served.
	latest [allGroups]tenure
}

type tenure struct {
	sequence lease.Sequence
	holder   *process
}

func (l *leaseWatch) observe(p *process) {
	if !l.refresh(p) {
		return
	}
	for _, m := range l.machines {
		if other := m.process; other != nil && other != p && other.serving&p.serving != 0 {
			l.refresh(other)
			if other.serving&p.serving != 0 {
				g := (other.serving & p.serving).first()
				violated(l.operator.rangeOf(g).ID, "%v and %v both serve %v", p, other, g)
			}
		}
	}
}

// refresh asks p what it serves now, and reports whether that is anything.
func (l *leaseWatch) refresh(p *process) bool {
	held := l.withoutUnseenLosses(p, p.store.Replicas.Leases())
	if slices.Equal(held, p.held) {
		return len(held) > 0
	}
	var serving groupSet
	for _, h := range held {
		groups := groupsOf(h.Desc)
		serving |= groups
		if !slices.Contains(p.held, h) {
			l.begin(p, h, groups)
		}
	}
	for _, h := range p.held {
		if groupsOf(h.Desc)&serving == 0 {
			l.note(h.Desc.ID, "%v stops serving lease %d", p, h.Sequence)
		}
	}
	p.held, p.serving = held, serving
	return len(held) > 0
}

// begin checks that a key's lease sequence never falls, and is never served by two
// processes. The right half of a split goes on from its parent's.
func (l *leaseWatch) begin(p *process, h stats.Held, groups groupSet) {
	if groups&^p.serving != 0 {
		l.note(h.Desc.ID, "%v serves lease %d", p, h.Sequence)
	}
	for g := range groups.all() {
		was := l.latest[g]
		if h.Sequence < was.sequence || h.Sequence == was.sequence && p != was.holder {
			violated(h.Desc.ID, "%v serves %v under lease %d, after %v did under lease %d", p, g, h.Sequence, was.holder, was.sequence)
		}
		l.latest[g] = tenure{h.Sequence, p}
	}
}

// holder returns the process that serves g now, or nil.
func (l *leaseWatch) holder(g group) *process {
	if p := l.latest[g].holder; p != nil && l.refresh(p) && p.serving.has(g) {
		return p
	}
	return nil
}

// The promised limits on how long a range with a live majority may lack a lease.
const (
	userLimit   = 10 * time.Second
	systemLimit = 3 * time.Second
	gapStep     = 50 * time.Millisecond
)

// gapWatch holds the cluster to those limits, while it is on.
type gapWatch struct {
	*world
	on bool
	// failed machines' leases do not count, though they may not have lapsed.
	failed machineSet
	// servedAt is when each group last had a holder, or the watch began.
	servedAt [allGroups]time.Duration
	// longest is for each key space.
	longest [2]time.Duration
}

func (c *gapWatch) begin(failed machineSet) {
	*c = gapWatch{world: c.world, on: true, failed: failed}
	for g := range c.servedAt {
		c.servedAt[g] = c.now
	}
}

// excuse starts the groups' time again.
func (c *gapWatch) excuse(groups groupSet) {
	for g := range groups.all() {
		c.servedAt[g] = c.now
	}
}

func (c *gapWatch) served() (groups groupSet) {
	for _, p := range c.running() {
		if !c.failed.has(p.machine) && c.leases.refresh(p) {
			groups |= p.serving
		}
	}
	return groups
}

// awaitAll reports whether every group is served within limit.
func (c *gapWatch) awaitAll(limit time.Duration) bool {
	defer c.check()
	return c.await(limit, gapStep, func() bool { return c.served() == everyGroup })
}

func (c *gapWatch) check() {
	if !c.on {
		return
	}
	served := c.served()
	for g := range everyGroup.all() {
		gap := c.now - c.servedAt[g]
		c.longest[g.space()] = max(c.longest[g.space()], gap)
		if limit := [...]time.Duration{userLimit, systemLimit}[g.space()]; served.has(g) {
			c.servedAt[g] = c.now
		} else if gap >= limit {
			violated(c.operator.rangeOf(g).ID, "%v has had no lease for %v, with a live majority", g, limit)
		}
	}
}
