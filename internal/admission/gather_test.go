package admission

import "testing"

func TestARefusalToGatherIsCounted(t *testing.T) {
	c := New(Config{Memory: minBudget})
	c.NewClient(nil).Hold(minBudget)
	if c.NewClient(nil).Gather(1<<20) || c.Refusals() != 1 {
		t.Errorf("with no memory free, %d refusals were counted", c.Refusals())
	}
}

func TestWhatIsGatheredDoesNotHoldUpTheRequestsThatFinishIt(t *testing.T) {
	n := newNode(t, minBudget)
	drain, deaf := n.NewClient(nil), n.NewClient(nil)
	if !drain.Gather(minBudget/4) || n.NewClient(nil).Gather(1<<20) {
		t.Fatal("there should be room for the first to gather, and no other")
	}
	n.add(n.NewClient(nil), "s", megabyte, 1)
	n.expect("beside what was gathered", "s")
	drain.Close()
	deaf.Hold(minBudget / 4)
	n.add(n.NewClient(nil), "s", megabyte, 1)
	n.expect("beside unread responses", "")
}
