//go:build faults

package faults

import (
	"os/exec"
	"strconv"
	"syscall"
	"testing"
)

// A preferred node returns on a slow link, and needs a snapshot of every range. It
// gets no lease early, no request waits long, and then the leases go home. The
// benchmark makes the checks, here with a thirtieth of its data.
//
//lanes:quiet
func TestLaggingTransferee(t *testing.T) {
	bench := t.TempDir() + "/fullsize"
	if out, err := exec.CommandContext(suite, "go", "build", "-o", bench, "../bench/fullsize").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.CommandContext(suite, bench, "lagging", "--binary", binary, "--port", strconv.Itoa(*port), "--rtt", rtt.String(),
		"--ranges", "54", "--range-mb", "2", "--link-mb", "5", "--rate", "500", "--stretch", "1s")
	// Unlike a kill, this lets it stop its nodes.
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}
