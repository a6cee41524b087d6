package admission

import "testing"

func TestARefusalToGatherIsCounted(t *testing.T) {
	c := New(Config{Memory: minBudget})
	c.NewClient(nil).Hold(minBudget)
	if c.NewClient(nil).Gather(1<<20) || c.Refusals() != 1 {
		t.Errorf("with no memory free, %d refusals were counted", c.Refusals())
	}
}
