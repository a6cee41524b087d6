//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The pulse is left empty, as XFS leaves it when the power fails. Only a disk that is trusted needs this check.
// With the defaults, the same story is TestRolledBackDisksWaitForTheNodesThatKnowBetter.
func TestALogAndStateThatArePutBackAfterAPowerCutAreNoticedWithNoWitness(t *testing.T) {
	t.Parallel()
	c := newTrustingEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	c.hold(t, 3*time.Second)
	c.killAll(t, 1, 2, 3)
	reach := filepath.Join(c.Nodes[2].Dir, "reach")
	latest := must(os.ReadFile(reach))(t)
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, os.WriteFile(reach, latest, 0o600))
	c.startAll(t, 3, 4, 5)
	c.awaitOutput(t, c.Nodes[2], "and once had write")
	c.startAll(t, 1, 2)
	c.awaitValue(t, raisedKey, "1000")
}
