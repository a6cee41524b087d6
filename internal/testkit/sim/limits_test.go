package sim

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// lastWord runs commands, and returns the last thing that they say.
func lastWord(t *testing.T, commands string) string {
	t.Helper()
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() { s.run("repeat 1: " + commands) }); v != nil {
		t.Fatal(v.what)
	}
	return s.said[len(s.said)-1]
}

func TestALiveMajorityServesThoughOneOfItHasRebooted(t *testing.T) {
	t.Parallel()
	var err error
	if got := lastWord(t, "cluster machines=5; kill north; reboot west; lift; advance 10s; holder east/{00}"); strings.Contains(got, "not served") {
		err = fmt.Errorf("10 s after the reboot, %s", got)
	}
	known.Failure(t, "waits-after-a-reboot", err)
}

func TestAThawedRegionGivesNoStaleRead(t *testing.T) {
	t.Parallel()
	const commands = "cluster; name H holder east/{00}; put east/{00} 6; cut east <-> others; freeze-machine east; put east/{00} 7; lift; get east/{00} at=H stamp=no"
	var err error
	if got := lastWord(t, commands); got == "get: 6" {
		err = fmt.Errorf("7 was acknowledged, and then came %s", got)
	}
	known.Failure(t, "two-frozen-machines", err)
}

// The range has 1.2 MB, which takes its link as long as full ranges by the hundred would take a fast one.
func TestAMajorityThatNeedsMuchDataHasALeaseInTime(t *testing.T) {
	t.Parallel()
	const commands = "cluster machines=5 ranges=1 log=200 ballast=yes; kill west; traffic 200; advance 15s; traffic 0; " +
		"kill north; throttle west <- others 12ms; start west; advance 10s; holder east/{00}"
	var err error
	if got := lastWord(t, commands); strings.Contains(got, "not served") {
		err = fmt.Errorf("10 s after a majority was running, %s", got)
	}
	known.Failure(t, "majority-needs-snapshots", err)
}

func TestAMajorityThatMissedFinalizingCountsNoRestoredDisk(t *testing.T) {
	t.Parallel()
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		s.run("repeat 1: cluster machines=5 version=2; put east/{00} 7; kill north; advance 2s; backup west; finalize east; advance 3s; " +
			"put east/{00} 8; kill east,west; advance 2s; restore west image; start north; advance 5s; get east/{00}")
	})
	var err error
	switch said := strings.Join(s.said, ", "); {
	case !strings.HasPrefix(said, "put: 7, put: 8"), v != nil && !strings.Contains(v.what, "did under lease") && !strings.Contains(v.what, " has lease "):
		t.Fatal(said, v)
	case v != nil, strings.HasSuffix(said, "get: 7"):
		err = fmt.Errorf("the range has forked: %s %v", said, v)
	}
	known.Failure(t, "majority-missed-finalizing", err)
}
