package sim

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestSystemRangesHaveLeasesWhileAllSyncsTakeTwoSeconds(t *testing.T) {
	t.Parallel()
	awaitSystemRanges(t, "slow-syncs all 2s; advance 3s")
}

// With the west down, the system ranges need a slow disk for their majority.
func TestSystemRangesHaveLeasesWhileABareMajorityNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	awaitSystemRanges(t, "slow-syncs north 850ms; advance 3s; kill west")
}

// awaitSystemRanges expects each system range to be served within its limit after the faults.
func awaitSystemRanges(t *testing.T, faults string) {
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	var late error
	if v := attempt(func() {
		s.run("repeat 1: cluster; traffic 20; advance 3s; " + faults)
		var unserved groupSet
		for g := range everyGroup.all() {
			if g.space() == api.Space_SPACE_SYSTEM {
				unserved |= 1 << g
			}
		}
		s.await(systemLimit, gapStep, func() bool {
			unserved &^= s.gaps.served()
			return unserved == 0
		})
		if unserved != 0 {
			late = errors.New("a system range has had no lease for 3 s")
		}
		s.ease()
		s.settle()
	}); v != nil {
		t.Fatal(v.what)
	}
	known.Failure(t, "majority-of-very-slow-disks", late)
}
