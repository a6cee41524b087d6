package apply

import (
	"cmp"
	"fmt"

	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// A follower that cannot apply writes as fast as they come must still log them, since a range that has lost a
// region commits nothing without it. So once its deferred writes fill their memory, it keeps only the indexes of
// further ones, and reads them back from the log when their turn comes.
const (
	// deferredInMemory is Retention.Deferred if that is zero.
	deferredInMemory = 2 * maxDeferredBytes
	// maxSpilledRun is the most bytes that one task stands for, so that commits stay short.
	maxSpilledRun = 256 << 10
)

// spilled is a run of one range's writes whose effects are only in the log.
type spilled struct {
	// indexes leaves out the entries between them that changed no key.
	indexes []uint64
	// bytes is the size that their tasks would have had.
	bytes int
	// load is set once the task has been submitted.
	load *raftlog.Load
}

// spills reports whether the next deferred write must be left in the log.
func (a *Applier) spills() bool {
	return a.DeferredQueues.Bytes-a.DeferredQueues.spilled >= cmp.Or(a.inMemory, deferredInMemory)
}

// spill adds the write t to the queue, without its effects.
func (q *DeferredQueue) spill(t *Task) {
	if n := len(q.Tasks); n == 0 || q.Tasks[n-1].spilled == nil || q.Tasks[n-1].size() >= maxSpilledRun {
		q.Tasks = append(q.Tasks, Task{spilled: new(spilled)})
	}
	run := &q.Tasks[len(q.Tasks)-1]
	run.State = t.State
	run.spilled.indexes, run.spilled.bytes = append(run.spilled.indexes, t.State.Applied.Index), run.spilled.bytes+t.size()
}

// planLoad notes where the log has the writes of t, which has just left its deferred queue.
func (a *Applier) planLoad(t *Task) {
	self, _ := t.State.Desc.On(a.loop.Node)
	t.spilled.load = a.loop.Log.Group(raftlog.Key{Range: t.State.Desc.ID, Replica: self.ID}).StartLoadOf(t.spilled.indexes)
	a.DeferredQueues.spilled -= t.size()
	a.loading += t.size()
}

// AfterLoads calls run once no task that has been submitted still has to read the log. Segments
// that the log has dropped must stay on the disk until then.
func (a *Applier) AfterLoads(run func()) { a.After(a.lastLoad, run) }

// readBack gives the spilled tasks their effects. It runs on the worker.
func readBack(tasks []Task) error {
	var loads []*raftlog.Load
	for i := range tasks {
		if s := tasks[i].spilled; s != nil {
			loads = append(loads, s.load)
		}
	}
	if err := raftlog.RunLoads(loads); err != nil {
		return err
	}
	for i := range tasks {
		if t := &tasks[i]; t.spilled != nil {
			if err := t.takeEffects(); err != nil {
				return fmt.Errorf("read back the writes of range %d: %w", t.State.Desc.ID, err)
			}
		}
	}
	return nil
}

func (t *Task) takeEffects() error {
	entries, err := t.spilled.load.Result()
	if err != nil {
		return err
	}
	t.Effects = make([]byte, 0, t.spilled.load.Bytes())
	for _, e := range entries {
		write, err := replica.DecodeCommand(e.Data)
		if err != nil {
			return err
		}
		t.Effects = append(t.Effects, write.Data...)
	}
	return nil
}
