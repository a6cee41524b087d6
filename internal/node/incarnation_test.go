package node

import (
	"os/exec"
	"path/filepath"
	"testing"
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
