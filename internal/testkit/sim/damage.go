package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// spoiledValue is what damage leaves in a group's value. No client writes it.
const spoiledValue = "-1"

// spoil changes the value of g on a machine that stores it, behind its log's back.
func (m *machine) spoil(g group) bool {
	p := m.process
	if p == nil || ownerOf(p, g, p.owned()) == nil || !p.stores(g) {
		return false
	}
	writer := p.engine.NewWriter()
	writer.Put(g.space(), g.key(valueKey), []byte(spoiledValue), 1)
	must(writer.Commit())
	return true
}

// damage is a bad block under g, as the engine leaves it: the keys are wrong, and are
// listed as lost. It reports whether the machine had them.
func (m *machine) damage(g group) bool {
	if !m.spoil(g) {
		return false
	}
	m.note(0, "FAULT damage %v on %v", g, m)
	m.tally.Faults++
	must(m.process.engine.NoteLost(g.space(), keys.Prefix(groupNames[g])))
	return true
}

// damageRange damages up to all of one range's replicas, each in a key group of its own
// choosing. With lost disks, no group loses more copies than leaves each write on one.
func (c *chaos) damageRange() *fault {
	desc := c.operator.rangeOf(group(c.random.IntN(allGroups)))
	groups, share := slices.Collect(groupsOf(desc).all()), pick(c.world, 0.3, 1)
	for _, member := range desc.Replicas {
		g := pick(c.world, groups...)
		if c.chance(share) && !c.lost(member.Node) && c.lostDisks+c.damaged[g] < maxLostDisks && c.nodes[member.Node-1].damage(g) {
			c.damaged[g]++
		}
	}
	return nil
}

// besideSplit starts a split, and strikes some of the range's replicas within the few
// round trips that it takes. Each half then meets other changes while they are away.
func (c *chaos) besideSplit() *fault {
	g := group(c.random.IntN(allGroups))
	p, desc := c.leases.latest[g].holder, c.operator.rangeOf(g)
	if p == nil || p.stopped || g == groupsOf(desc).first() {
		return nil
	}
	c.operator.split(p, desc.ID, g, func(error) {})
	for range 1 + c.random.IntN(3) {
		victim := []*machine{c.nodes[pick(c.world, desc.Replicas...).Node-1]}
		strike := pick(c.world,
			func() *fault { return c.kill(victim...) },
			func() *fault { return c.cutPower(victim...) },
			func() *fault { return c.crashInJob(pick(c.world, loop.LogLane, loop.ApplyLane), true, victim...) },
			func() *fault { return c.impair(cut, inbound, victim, c.allBut(victim)) },
		)
		c.after(c.between(0, 8*c.layout.delay), func() {
			if !c.over {
				f := strike()
				c.after(c.between(time.Second, 12*time.Second), func() { c.lift(f) })
			}
		})
	}
	for _, half := range []group{groupsOf(desc).first(), g} {
		c.after(c.between(0, 2*time.Second), func() {
			if !c.over {
				c.operator.meddleWith(half, pick(c.world, splitRange, moveReplica, moveReplica))
			}
		})
	}
	return c.loseSnapshots(groupSet(1)<<pick(c.world, groupsOf(desc).first(), g), c.machines...)
}
