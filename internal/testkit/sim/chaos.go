package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	// maxSkew is the promised limit on a wall clock's error.
	maxSkew = 250 * time.Millisecond
	// maxLostDisks leaves every range a majority, even if none is repaired meanwhile.
	maxLostDisks = 2
)

// chaos inflicts random faults, several at once.
type chaos struct {
	*world
	// wild is the one machine whose clocks may both fail. Nothing can protect a read
	// when they do so on its holder and on the machine that stamps it.
	wild      *machine
	lostDisks int
	// damaged counts the times that each group has been.
	damaged [allGroups]int
	over    bool
}

// rage runs faults, traffic and changes to ranges for the given time. Each seed
// uses only some kinds of fault, so that rare ones get to meet.
func (w *world) rage(length time.Duration) {
	c := &chaos{world: w, wild: pick(w, w.machines...)}
	kinds := []func() *fault{c.crash, c.crash, c.hold, c.freeze, c.partition, c.partition, c.noise, c.badDisk, c.badClock, c.giveWay, c.loseDisk, c.rollBackUnseen, c.damageRange, c.besideSplit, c.besideMerge}
	w.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:2+w.random.IntN(len(kinds)-1)]

	c.repeat(pick(w, 500*time.Millisecond, 2*time.Second, 4*time.Second), func() {
		if f := pick(w, kinds...)(); f != nil {
			longest := pick(w, 100*time.Millisecond, time.Second, 3*time.Second, 12*time.Second)
			w.after(w.between(longest/8, longest), func() { w.lift(f) })
		}
	})
	for _, change := range []change{splitRange, moveLease, moveReplica, mergeRange} {
		c.repeat(pick(w, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second), func() { w.operator.meddle(change) })
	}
	if w.layout.version == version.Oldest && w.chance(0.5) {
		w.upgrade(length)
	}
	w.followThrough(length)
	w.clients.begin(pick(w, 5, 30, 60))
	if w.chance(0.5) {
		w.bank.stragglers = true
		w.bank.begin(pick(w, 3, 10, 25), pick(w, 3, 8, 20))
	} else if w.chance(0.5) {
		w.bank.stragglers = true
		w.ledgers.begin(pick(w, 2, 5, 10))
	}
	w.advance(length)
	c.over = true
}

func (c *chaos) repeat(mean time.Duration, do func()) {
	c.after(c.between(0, 2*mean), func() {
		if !c.over {
			do()
			c.repeat(mean, do)
		}
	})
}

// victims returns one machine as a rule, and sometimes a few, a region or all.
func (c *chaos) victims() []*machine {
	some := slices.Clone(c.machines)
	c.random.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	switch n := c.random.IntN(20); {
	case n == 0:
		return some
	case n <= 3:
		return c.inRegion(n - 1)
	case n <= 7:
		return some[:2+n%2]
	default:
		return some[:1]
	}
}

func (c *chaos) crash() *fault {
	if c.chance(0.5) {
		return c.crashInJob(pick(c.world, loop.LogLane, loop.LogLane, loop.ApplyLane, loop.ChoreLane), c.chance(0.7), c.victims()...)
	}
	return pick(c.world, c.kill, c.world.crash, c.cutPower, c.shutDown, c.reboot)(c.victims()...)
}

func (c *chaos) hold() *fault {
	switch victims := c.victims(); c.random.IntN(3) {
	case 0:
		return c.starve(c.between(10*time.Millisecond, 300*time.Millisecond), victims...)
	case 1:
		return c.pause(!slices.Contains(victims, c.wild), victims...)
	default:
		return c.pause(false, victims...)
	}
}

func (c *chaos) links(h harm) *fault {
	these, those := c.victims(), c.victims()
	if c.chance(0.6) {
		those = c.allBut(these)
	}
	return c.impair(h, pick(c.world, bothWays, bothWays, outbound, inbound), these, those)
}

func (c *chaos) partition() *fault { return c.links(cut) }

func (c *chaos) noise() *fault {
	return c.links(pick(c.world,
		harm{loss: 0.05}, harm{loss: 0.4},
		harm{loss: 0.1, duplication: 0.3, jitter: 50 * time.Millisecond},
		harm{duplication: 0.5, jitter: 2 * time.Second},
		harm{delay: 300 * time.Millisecond}, harm{delay: 5 * time.Second},
		harm{perKilobyte: 100 * time.Millisecond},
	))
}

func (c *chaos) badDisk() *fault {
	if c.chance(0.3) {
		return c.slowDisk(c.between(20*time.Millisecond, 600*time.Millisecond), c.victims()...)
	}
	return c.stall(pick(c.world, wholeDisk, wholeDisk, logOnly, dataOnly), c.victims()...)
}

func (c *chaos) badClock() *fault {
	if c.chance(0.5) {
		return c.skewClock(pick(c.world, maxSkew, -maxSkew, c.between(-maxSkew, maxSkew)), c.victims()...)
	}
	return c.skewClock(pick(c.world, time.Second, 7*time.Second, 3*time.Hour)*pick[time.Duration](c.world, 1, -1), c.wild)
}

func (c *chaos) giveWay() *fault { return c.drain(c.victims()...) }

// loseDisk empties a disk, mounts it late, or takes a backup that it will put back.
func (c *chaos) loseDisk() *fault {
	if c.lostDisks+slices.Max(c.damaged[:]) >= maxLostDisks {
		return nil
	}
	c.lostDisks++
	m := pick(c.world, c.machines...)
	if c.chance(0.25) {
		return c.mountLate(m)
	}
	if c.chance(0.5) {
		m.replace()
		return nil
	}
	node, backup := m.node, m.disk.synced()
	c.after(c.between(time.Second, 10*time.Second), func() {
		if !c.over && m.node == node {
			m.restore(backup, true)
		}
	})
	return nil
}

// strike fails one machine or one region of a settled, idle cluster, in a way that
// the store promises to recover from, and holds the rest to its limits.
func (w *world) strike() {
	victims := []*machine{pick(w, w.machines...)}
	if w.chance(0.25) {
		victims = w.inRegion(victims[0].region)
	}
	w.advance(w.between(0, time.Second))
	pick(w,
		func() { w.kill(victims...) },
		func() { w.pause(w.chance(0.5), victims...) },
		func() { w.stall(pick(w, wholeDisk, logOnly), victims...) },
		func() { w.impair(cut, pick(w, bothWays, outbound, inbound), victims, w.allBut(victims)) },
		func() { w.impair(harm{delay: 5 * time.Second}, outbound, victims, w.allBut(victims)) },
	)()
	w.gaps.begin(setOf(victims...))
	w.gaps.awaitAll(userLimit)
	w.tally.LongestFailover = w.gaps.longest
}
