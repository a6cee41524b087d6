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
	const story = `cluster
advance 20s
name H holder east/{00}
pay east/{00} north/{00} west/{00}
advance 70ms
kill H
unlocked within=1s`
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() {
		for line := range strings.Lines(story) {
			s.run(line)
		}
	}); v != nil {
		t.Fatal(v)
	}
	var err error
	if said := fmt.Sprint(s.said); !strings.Contains(said, "the locks have gone in time") {
		err = fmt.Errorf("after a second: %s", said)
	}
	known.Failure(t, "idle-drivers-locks", err)
}
