package node

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// The log goes back to where the last process found it, and the two files that know better are
// emptied, so nothing in the directory gives it away.
func TestTheMarkerNoticesALogThatIsPutBackWithNoWitness(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	n, backup := nodes[2], filepath.Join(t.TempDir(), "backup")
	shell := func(script string) {
		if out, err := exec.Command("sh", "-ec", script, n.cfg.Dir, backup).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	n.stop()
	shell(`cp -Rp "$0" "$1"`)
	n.start()
	n.awaitPage("/readyz", "200 OK")
	n.awaitValue()
	stopAll(nodes)
	shell(`rm -r "$0/log" "$0/state"; cp -Rp "$1/log" "$1/state" "$0"; : > "$0/pulse"; : > "$0/reach"`)
	n.start()
	n.awaitLog("before the position in the reboot marker")
}

func TestOnlyOneRangesUnbrokenWaitForTheNodeItselfCounts(t *testing.T) {
	forUs := func(id ranges.ID) stats.Waiting { return stats.Waiting{Range: id, Unproved: []ranges.NodeID{2, 7}} }
	var waits waitTimes
	began := time.Now()
	for second, step := range []struct {
		waiting []stats.Waiting
		want    time.Duration
	}{
		{[]stats.Waiting{forUs(1)}, 0},
		{[]stats.Waiting{forUs(1), forUs(2)}, time.Second},
		{[]stats.Waiting{forUs(2)}, time.Second},
		{[]stats.Waiting{{Range: 2, Unproved: []ranges.NodeID{2}}}, 0},
		{[]stats.Waiting{forUs(2)}, 0},
	} {
		if got := waits.longest(step.waiting, 7, began.Add(time.Duration(second)*time.Second)); got != step.want {
			t.Errorf("after %d s the wait is %v, not %v", second, got, step.want)
		}
	}
}
