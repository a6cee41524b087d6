package clock

import (
	"testing"
	"time"
)

const noon = Wall(1_800_000_000 * time.Second)

func TestALogicalClockThatIsAheadKeepsRisingUntilTheTimeCatchesUp(t *testing.T) {
	var c Logical
	ahead := TimestampOf(noon).Add(time.Minute)
	c.Observe(ahead, 0)
	for _, step := range []struct {
		elapsed time.Duration
		want    Timestamp
	}{
		{0, ahead},
		{time.Minute, ahead.Add(30 * time.Second)},
		{3 * time.Minute, TimestampOf(noon).Add(3 * time.Minute)},
	} {
		c.Observe(0, Mono(step.elapsed))
		if got := c.Read(noon.Add(step.elapsed)); got != step.want {
			t.Errorf("after %v it read %d, want %d", step.elapsed, got, step.want)
		}
	}
}

func TestACallerCannotRaiseTheClockStepByStep(t *testing.T) {
	var c Logical
	limit := TimestampOf(noon).Add(MaxLead)
	if !c.Admits(limit, noon) || c.Admits(limit+1, noon) {
		t.Error("the limit is not MaxLead")
	}
	c.Observe(limit+1, 0)
	if !c.Admits(limit+1, noon) || c.Admits(limit.Add(time.Millisecond), noon) {
		t.Error("a write at the limit has moved the limit, or cannot be followed")
	}
	c.Observe(limit.Add(time.Hour), 0)
	if !c.Admits(limit.Add(time.Hour+time.Second), noon) {
		t.Error("after clocks were set back, a timestamp from a node that is a little further ahead was refused")
	}
}
