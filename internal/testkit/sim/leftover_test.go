package sim

import (
	"errors"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// In this seed, a node's replica is stopped by a recovery while it takes snapshots.
func TestNothingIsLeftOverAfterARecovery(t *testing.T) {
	t.Parallel()
	var bug error
	switch violation := Run(1211169, false).Violation; {
	case strings.HasSuffix(violation, "0 damaged replicas and 1 leftovers"):
		bug = errors.New(violation)
	case violation != "":
		t.Error(violation)
	}
	known.Failure(t, "leftover-after-a-recovery", bug)
}
