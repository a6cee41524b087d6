package sim

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// words runs commands, and returns what they say.
func words(t *testing.T, commands string) []string {
	t.Helper()
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() { s.run("repeat 1: " + commands) }); v != nil {
		t.Fatal(v.what)
	}
	return s.said
}

func TestALiveMajorityWaitsIfOneOfItHasRebooted(t *testing.T) {
	t.Parallel()
	said := words(t, "cluster machines=5; kill north; reboot west; lift; advance 10s; holder east/{00}; waiting east/{00}; start north; recover")
	var err error
	if strings.Contains(said[0], "not served") {
		err = fmt.Errorf("10 s after the reboot, %s", said[0])
		if !strings.HasSuffix(said[1], "west unproved") {
			t.Errorf("%v, and not for want of proof: %s", err, said[1])
		}
	}
	known.Limit(t, "waits-after-a-reboot", err)
	if said[2] != "every range is served in time" {
		t.Errorf("once the other replicas are back, %s", said[2])
	}
}

// frozenRegion ends with a write that a frozen region has missed.
const frozenRegion = "cluster; name H holder east/{00}; put east/{00} 6; cut east <-> others; freeze-machine east; put east/{00} 7; "

func TestAThawedRegionGivesNoStaleReadToACallerWithAClock(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]string{"shows the freeze": "", "has expired": "advance 6s; "} {
		if got := words(t, frozenRegion+wait+"lift; get east/{00} at=H")[2]; got == "get: 6" {
			t.Errorf("with a sample that %s, 7 was acknowledged, and then came %s", name, got)
		}
	}
}

func TestAThawedRegionGivesNoStaleRead(t *testing.T) {
	t.Parallel()
	const commands, read = frozenRegion + "lift; ", "get east/{00} at=H stamp=no"
	if got := words(t, commands+"advance 500ms; "+read)[2]; got == "get: 6" {
		t.Errorf("500 ms after the thaw, a read is still stale: %s", got)
	}
	var err error
	if got := words(t, commands+read)[2]; got == "get: 6" {
		err = fmt.Errorf("7 was acknowledged, and then came %s", got)
	}
	known.Failure(t, "two-frozen-machines", err)
}

// The range has 1.2 MB, which takes its link as long as full ranges by the hundred would take a fast one.
func TestAMajorityThatNeedsMuchDataHasALeaseInTime(t *testing.T) {
	t.Parallel()
	const commands = "cluster machines=5 ranges=1 log=200 ballast=yes; kill west; traffic 200; advance 15s; traffic 0; " +
		"kill north; throttle west <- others 12ms; start west; advance 10s; holder east/{00}; advance 15s; holder east/{00}"
	said := words(t, commands)
	var err error
	if strings.Contains(said[0], "not served") {
		err = fmt.Errorf("10 s after a majority was running, %s", said[0])
	}
	known.Failure(t, "majority-needs-snapshots", err)
	// The snapshot needs 15 s of the link, and the usual 10 s apply from then.
	if strings.Contains(said[1], "not served") {
		t.Errorf("25 s after a majority was running, %s", said[1])
	}
}
