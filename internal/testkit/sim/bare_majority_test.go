package sim

import (
	"slices"
	"testing"
	"time"
)

// With two of five machines out, every range needs each of the other three. One of those is
// impaired too, while ranges split and leases move.
func TestABareMajorityWithAnImpairedVoterKeepsItsLeases(t *testing.T) {
	link := func(h harm) func(*world, *machine) {
		return func(w *world, m *machine) { w.impair(h, bothWays, []*machine{m}, w.allBut([]*machine{m})) }
	}
	impairments := map[string]func(*world, *machine){
		"slow link":     link(harm{perKilobyte: 13 * time.Millisecond}),
		"distant":       link(harm{delay: 100 * time.Millisecond}),
		"slow disk":     func(w *world, m *machine) { w.slowDisk(100*time.Millisecond, m) },
		"just returned": func(w *world, m *machine) { away := w.kill(m); w.advance(3 * time.Second); w.lift(away) },
	}
	for name, impair := range impairments {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest [2]time.Duration
			for seed := *firstSeed; seed < *firstSeed+*scriptSeeds; seed++ {
				w := newWorld(seed)
				if v := attempt(func() { w.leaveBareMajority(impair) }); v != nil {
					t.Errorf("seed %d at %v: %s", seed, w.now, v.what)
					if *verbose {
						t.Log(w.tell(v.about))
					}
				}
				longest = [2]time.Duration{max(longest[0], w.gaps.longest[0]), max(longest[1], w.gaps.longest[1])}
				w.close()
			}
			t.Logf("the longest gaps were %v (user) and %v (system)", longest[0], longest[1])
		})
	}
}

func (w *world) leaveBareMajority(impair func(*world, *machine)) {
	w.found(layout{machines: 5, rangesPerRegion: 4, systemRanges: 2, delay: 35 * time.Millisecond, logEntries: 600})
	w.advance(2 * time.Second)
	w.clients.begin(30)
	c := &chaos{world: w}
	c.repeat(time.Second, func() { w.operator.meddle(splitRange) })
	c.repeat(300*time.Millisecond, func() { w.operator.meddle(moveLease) })
	w.advance(2 * time.Second)

	victims := slices.Clone(w.machines)
	w.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	impair(w, victims[2])
	out := victims[:2]
	w.advance(w.between(0, time.Second))
	for _, m := range out {
		pick(w,
			func() { w.kill(m) },
			func() { w.stall(wholeDisk, m) },
			func() { w.impair(cut, pick(w, bothWays, outbound, inbound), []*machine{m}, w.allBut([]*machine{m})) },
		)()
	}
	w.gaps.begin(setOf(out...))
	w.advance(userLimit + 4*time.Second)
	w.gaps.awaitAll(userLimit)
	w.heal()
	w.gaps.failed = 0
	w.advance(userLimit + 2*time.Second)
	c.over = true
}
