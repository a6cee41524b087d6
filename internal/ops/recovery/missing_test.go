package recovery

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// Only a range can say that its keys are lost. A request for keys that have none waits until its deadline.
func TestKeysWithNoCopyGetARangeThatCallsThemLost(t *testing.T) {
	var copies []held
	for node := uint32(1); node <= 3; node++ {
		copies = append(copies, held{node: node, id: 9, generation: 2, end: "m", term: 2, index: 20})
	}
	plan, err := NewPlan(censusOf([]uint32{1, 2, 3}, copies), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var bug error
	switch got := summary(plan); got {
	case `new ["m", end) on 1 2 empty`:
	case `missing ["m", end)`:
		bug = fmt.Errorf("the keys in %v are left with no range", plan.Missing)
	default:
		t.Errorf("the plan is %q", got)
	}
	known.Failure(t, "keys-with-no-copy-time-out", bug)
}
