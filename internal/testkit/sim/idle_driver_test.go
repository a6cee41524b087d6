package sim

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// The driver also holds the first part's range, and an idle node is replaced only after 750 ms.
func TestTheLocksOfAnIdleDriverGoWithinASecondOfItsDeath(t *testing.T) {
	t.Parallel()
	const story = "repeat 1: cluster; advance 20s; name H holder east/{00}; pay east/{00} north/{00} west/{00}; advance 70ms; kill H; unlocked within="
	lockedAfter := func(limit string) error {
		s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
		defer s.close()
		if v := attempt(func() { s.run(story + limit) }); v != nil {
			t.Fatal(v.what)
		}
		if said := fmt.Sprint(s.said); strings.Contains(said, "still locked") {
			return fmt.Errorf("after %s: %s", limit, said)
		} else if !strings.Contains(said, "the locks have gone in time") {
			t.Fatal(said)
		}
		return nil
	}
	known.Failure(t, "idle-drivers-locks", lockedAfter("1s"))
	if err := lockedAfter("2s"); err != nil {
		t.Error(err)
	}
}
