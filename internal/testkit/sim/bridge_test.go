package sim

import (
	"testing"
	"time"
)

// The bridge campaigns in vain for as long as the holder lives, since the other three hear both, and not each other.
func TestTheOnlySuccessorTakesASystemRangeInTimeThoughItHasLongCampaigned(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+12; seed++ {
		w := newWorld(seed)
		if v := attempt(func() {
			// The outer regions are up to 390 ms apart.
			w.found(layout{machines: 5, rangesPerRegion: 1, systemRanges: 2, delay: time.Duration(1+seed%3) * 32 * time.Millisecond, logEntries: 2000})
			w.advance(20 * time.Second)
			var system group
			for g := range everyGroup.all() {
				if isSystem(g.space()) {
					system = g
				}
			}
			holder := w.leases.holder(system).machine
			others := w.allBut([]*machine{holder})
			w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			w.impair(cut, bothWays, others[:1], []*machine{holder})
			w.impair(cut, bothWays, others[1:2], others[2:])
			w.impair(cut, bothWays, others[2:3], others[3:])
			w.advance(w.between(8*time.Second, 16*time.Second))
			w.kill(holder)
			died := w.now
			w.await(userLimit, gapStep, func() bool { return w.leases.holder(system) != nil })
			if w.now-died > systemLimit {
				t.Errorf("seed %d: the system range had no lease for %v", seed, w.now-died)
			}
		}); v != nil {
			t.Errorf("seed %d: %s", seed, v.what)
		}
		w.close()
	}
}
