package sim

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestSystemRangesHaveLeasesWhileAllSyncsTakeTwoSeconds(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	var late error
	if v := attempt(func() {
		s.run("repeat 1: cluster; traffic 20; advance 3s; slow-syncs all 2s")
		var unserved groupSet
		for g := range everyGroup.all() {
			if g.space() == api.Space_SPACE_SYSTEM {
				unserved |= 1 << g
			}
		}
		s.advance(systemLimit)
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
