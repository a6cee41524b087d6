package clock

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestACallersTimestampMayLeadByHalfASecondAtMost(t *testing.T) {
	var c Logical
	c.Observe(TimestampOf(noon), 0)
	invented := TimestampOf(noon).Add(500 * time.Millisecond)
	if c.Admits(invented+1, noon) {
		t.Error("a timestamp that is over 0.5 s ahead is admitted")
	}
	var bug error
	if c.Admits(invented, noon) {
		bug = errors.New("a timestamp that is 0.5 s ahead of the clock and of every commit is admitted")
	}
	known.Limit(t, "writer-moves-commit-times", bug)
}
