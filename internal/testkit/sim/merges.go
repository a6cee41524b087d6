package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// mayMerge reports whether the range has one before it with the same home.
func mayMerge(desc *ranges.Descriptor) bool {
	return !desc.System() && groupsOf(desc).first()%groupsPerRegion != 0
}

// merge seals a range. Like the allocator, it hands that over at once, and leaves any failure to finishMerges.
func (o *operator) merge(p *process, desc *ranges.Descriptor, done func(error)) {
	o.note(desc.ID, "%v is told to seal", p)
	p.do(func() {
		p.store.Repairer.Seal(desc.ID, desc.Generation, func(err error) {
			if done(err); err == nil {
				o.handOver(p, desc)
			}
		})
	})
}

// finishMerges has any replica that is sealed hand its range over, even one that was merged long ago.
func (o *operator) finishMerges(p *process) {
	for _, r := range p.reports {
		if r.Desc.Sealed && o.chance(0.5) {
			o.handOver(p, r.Desc)
		}
	}
}

// handOver takes a sealed range to the holder before it. Some copies arrive many seconds later.
func (o *operator) handOver(p *process, desc *ranges.Descriptor) {
	deliver := func(contents state.Contents) {
		left := o.leases.latest[groupsOf(desc).first()-1].holder
		if left == nil || left.stopped {
			return
		}
		left.do(func() {
			left.store.Lifecycle.Merge(contents, func(merged *ranges.Descriptor, err error) {
				if err != nil {
					return
				}
				o.note(desc.ID, "is merged into r%d", merged.ID)
				o.learn(merged)
				if o.chance(0.8) {
					o.after(o.layout.delay, func() { p.do(func() { p.store.Lifecycle.Forget(merged) }) })
				}
			})
		})
	}
	p.do(func() {
		p.store.Repairer.Contents(desc.ID, func(contents state.Contents, err error) {
			if err != nil {
				return
			}
			if o.after(o.between(0, 2*o.layout.delay), func() { deliver(contents) }); o.chance(0.3) {
				o.after(o.between(0, 15*time.Second), func() { deliver(contents) })
			}
		})
	})
}

// absorbed reports whether the range is known to have been merged away.
func (o *operator) absorbed(id ranges.ID) bool { return slices.Contains(o.merged, id) }

// noteMerged follows the learning of a descriptor.
func (o *operator) noteMerged(desc *ranges.Descriptor) {
	for _, other := range o.directory {
		switch {
		case other == nil:
		case desc.Absorbs(other) && !o.absorbed(other.ID):
			o.merged = append(o.merged, other.ID)
			o.tally.Merges++
		case other.Absorbs(desc) && !o.absorbed(desc.ID):
			o.merged = append(o.merged, desc.ID)
			o.tally.Merges++
		}
	}
}

// besideMerge merges two ranges, fails some of their nodes at about that instant, and soon splits and moves the result.
func (c *chaos) besideMerge() *fault {
	g := group(c.random.IntN(int(userGroups)))
	p, desc := c.leases.latest[g].holder, c.operator.rangeOf(g)
	if p == nil || p.stopped || !mayMerge(desc) {
		return nil
	}
	first := groupsOf(desc).first()
	members := slices.Concat(desc.Replicas, c.operator.rangeOf(first-1).Replicas)
	c.operator.merge(p, desc, func(error) {})
	for range 1 + c.random.IntN(3) {
		victim := []*machine{c.nodes[pick(c.world, members...).Node-1]}
		strike := pick(c.world,
			func() *fault { return c.kill(victim...) },
			func() *fault { return c.cutPower(victim...) },
			func() *fault { return c.crashInJob(pick(c.world, loop.LogLane, loop.ApplyLane), true, victim...) },
			func() *fault { return c.impair(cut, pick(c.world, inbound, bothWays), victim, c.allBut(victim)) },
		)
		c.after(c.between(0, 16*c.layout.delay), func() {
			if !c.over {
				f := strike()
				c.after(c.between(time.Second, 12*time.Second), func() { c.lift(f) })
			}
		})
	}
	for range 4 {
		c.after(c.between(0, 3*time.Second), func() {
			if !c.over {
				c.operator.meddleWith(pick(c.world, first, first, first-1, g), pick(c.world, splitRange, splitRange, mergeRange, moveReplica))
			}
		})
	}
	return c.loseSnapshots(groupSet(1)<<pick(c.world, first-1, first), c.machines...)
}
