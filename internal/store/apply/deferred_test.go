package apply

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestFullDeferredQueuesGiveWayInKeyOrder(t *testing.T) {
	const count = 1000
	a, write := new(Applier), Task{Effects: make([]byte, 10<<10)}
	for i := count - 1; i >= 0; i-- {
		write.State.Desc = &ranges.Descriptor{ID: ranges.ID(i), Span: keys.Span{Start: fmt.Appendf(nil, "%03d", i)}}
		new(a.NewCursor(0)).Defer(write, &write.State)
		if a.emptyDue(); a.DeferredQueues.Bytes > maxDeferredBytes {
			t.Fatalf("%d bytes are deferred", a.DeferredQueues.Bytes)
		}
	}
	if total := a.Bytes + a.DeferredQueues.Bytes; total != count*write.size() {
		t.Errorf("%d bytes are deferred or queued, of %d", total, count*write.size())
	}
	if queued := a.queues[api.Space_SPACE_USER].tasks; !slices.IsSortedFunc(queued, func(a, b Task) int { return cmp.Compare(a.State.Desc.ID, b.State.Desc.ID) }) {
		t.Error("the ranges were taken out of order")
	}
}

func TestAHoldersWriteGoesAheadOfWhatItsNodeFollows(t *testing.T) {
	a, write := new(Applier), Task{Effects: make([]byte, 1<<10)}
	// The engine takes nothing meanwhile.
	for i := 0; a.Backlog() < 2*maxDeferredBytes; i++ {
		write.State.Desc = &ranges.Descriptor{ID: ranges.ID(i)}
		new(a.NewCursor(0)).Defer(write, &write.State)
		a.DeferredQueues.Tick()
		a.emptyDue()
	}
	holder := a.NewCursor(0)
	if holder.Submit(&write); holder.Ticket.Number > maxCommitTasks+1 {
		t.Errorf("it waits behind %d followed writes", holder.Ticket.Number-1)
	}
}
