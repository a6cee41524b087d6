package replicas

import (
	"sync"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	changelog "tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Progress is how far a replica has come, as feeds see it. The node's history has been given
// each write up to LastWrite that the replica has applied.
type Progress struct {
	Desc *ranges.Descriptor
	// These are as in replica.State.
	Time, LastWrite, Closed clock.Timestamp
	// Copied is the last write that came in a snapshot, and so is not in the history. It is zero
	// if that was before the process started.
	Copied clock.Timestamp
}

// sharedProgress is written by the loop. Its lock is held while a write is added to the history,
// so nobody finds the write in one of the two and not in the other.
type sharedProgress struct {
	mu sync.Mutex
	Progress
}

// Progress is safe from any goroutine.
func (r *Replica) Progress() Progress {
	r.progress.mu.Lock()
	defer r.progress.mu.Unlock()
	return r.progress.Progress
}

// NoteCopied says that the replica's writes up to the given one came in a snapshot.
func (r *Replica) NoteCopied(through clock.Timestamp) {
	r.progress.mu.Lock()
	defer r.progress.mu.Unlock()
	r.progress.Copied = through
}

// publishProgress follows every change of State, and takes the command that has just applied, or nil.
// It comes before the engine is given a write, so a read that sees the write also sees its timestamp.
func (r *Replica) publishProgress(applied *replica.Command) {
	st, p := &r.State, &r.progress
	r.Shared.Time.Store(int64(st.Time))
	r.set.server.Timestamps.Observe(st.Time, r.set.Loop.Now.Mono)

	p.mu.Lock()
	defer p.mu.Unlock()
	if applied != nil && st.LastWrite != p.LastWrite && r.feedsNeed(applied) {
		record := changelog.Record{
			Span: p.Desc.Span, Generation: st.Desc.Generation, Epoch: st.Desc.RecoveryEpoch(),
			Previous: p.LastWrite, Time: st.LastWrite, Closed: st.Closed, Revision: st.Revision, ChangesLoss: applied.Loss != nil,
		}
		if right := applied.Sealed; right != nil {
			// Each side gets an empty write, which follows its own last one. The next write follows both.
			r.set.Loop.History.Append(&record)
			record.Span, record.Previous = right.Desc.Span, right.LastWrite
		} else {
			record.Effects = state.Effects(applied.Data).WithoutRequestID()
		}
		r.set.Loop.History.Append(&record)
	}
	p.Desc, p.Time, p.LastWrite, p.Closed = st.Desc, st.Time, st.LastWrite, st.Closed
}

// feedsNeed leaves out the cluster's own keys, and those that a restore loads. No feed can start
// until the restore has finished.
func (r *Replica) feedsNeed(write *replica.Command) bool {
	loading := r.State.Importing && write.Loss == nil && len(write.Data) > 0
	return !r.State.Desc.System() && !loading
}
