package admission

import (
	"errors"
	"testing"
)

func TestLongRequestsShareTheMemoryThatTheyHoldWhileTheyRun(t *testing.T) {
	const room = minBudget / 4
	n := newNode(t, minBudget)
	n.add(n.NewClient(nil), "a", megabyte, 1)
	n.add(n.NewClient(nil), "b", megabyte, 1)
	n.queues.long.extra = writeWindow
	jobs := n.expect("at first", "ab")
	a, b := jobs[0], jobs[1]
	hold := func(j *testJob, bytes int, want error) {
		t.Helper()
		if err := j.Proceed(Work{Held: bytes}); !errors.Is(err, want) {
			t.Fatalf("%s got %v for %d bytes", j.name, err, bytes)
		}
	}
	hold(a, room-1, nil)
	hold(b, room/2, nil)
	hold(a, minBudget, nil)
	hold(b, room/2+1, noRoomToWork)
	hold(b, 1<<20, nil)
	a.Ran(0, 0)
	hold(b, minBudget, nil)
	b.Finish(0)
	if n.memory.working != 0 {
		t.Errorf("%d bytes are still counted", n.memory.working)
	}
}
