package sim

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// bareMajority leaves three nodes of five, of which one has a slow disk.
const bareMajority = "cluster machines=5 ranges=12; traffic 20; advance 3s; " +
	"name H holder east/{00}; name E replica east/{00} east; name N replica east/{00} north; " +
	"slow-syncs E 850ms; advance 3s; kill H,N"

func TestSystemRangesHaveLeasesWhileAllSyncsTakeTwoSeconds(t *testing.T) {
	t.Parallel()
	const commands = "cluster; traffic 20; advance 3s; slow-syncs all 2s; advance 3s"
	known.Failure(t, "majority-of-very-slow-disks", gapAfter(t, 1, commands, systemLimit, isSystem))
	// The usual limit applies again once the last slow sync has ended.
	if err := gapAfter(t, 1, commands+"; advance 3s; lift; advance 2s", systemLimit, isSystem); err != nil {
		t.Errorf("with quick disks again, %v", err)
	}
}

func TestSystemLeasesGrowWithThePaceOfTheDisks(t *testing.T) {
	t.Parallel()
	for _, pace := range []string{"1500ms", "2s"} {
		if err := gapAfter(t, 1, "cluster; traffic 20; advance 3s; slow-syncs all "+pace+"; advance 20s", systemLimit, isSystem); err != nil {
			t.Errorf("with syncs of %s, %v", pace, err)
		}
	}
}

// With the west down, the system ranges need a slow disk for their majority.
func TestSystemRangesHaveLeasesWhileABareMajorityNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	const commands = "cluster; traffic 20; advance 3s; slow-syncs north 850ms; advance 3s; kill west"
	known.Failure(t, "majority-of-very-slow-disks", gapAfter(t, 1, commands, systemLimit, isSystem))
	if err := gapAfter(t, 1, commands, userLimit, isSystem); err != nil {
		t.Error(err)
	}
}

// With seed 6 the slow node stands with a short log, and cannot win without the replica that refuses it.
func TestUserRangesFailOverInTimeToABareMajorityWithOneSlowDisk(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		if err := gapAfter(t, seed, bareMajority, userLimit, func(space api.Space) bool { return !isSystem(space) }); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func isSystem(space api.Space) bool { return space == api.Space_SPACE_SYSTEM }

// gapAfter runs the commands, and returns an error if a range in a watched space then goes unserved for the whole limit.
func gapAfter(t *testing.T, seed uint64, commands string, limit time.Duration, watched func(api.Space) bool) (late error) {
	t.Helper()
	s := &script{world: newWorld(seed), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() {
		s.run("repeat 1: " + commands)
		var unserved groupSet
		for g := range everyGroup.all() {
			if watched(g.space()) {
				unserved |= 1 << g
			}
		}
		s.await(limit, gapStep, func() bool {
			unserved &^= s.gaps.served()
			return unserved == 0
		})
		if unserved != 0 {
			late = fmt.Errorf("%v has had no lease for %v", unserved.first(), limit)
		}
		s.ease()
		s.settle()
	}); v != nil {
		t.Fatal(v.what)
	}
	return late
}
