package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Writer gathers changes to any number of ranges for one atomic commit, and sees
// its own. One goroutine uses it at a time. Between its first change to a range
// and Commit, nothing else may change that range.
type Writer struct {
	engine *Engine
	// changes come after all that is in batch, which is written directly only after look.
	batch   *pebble.Batch
	changes changes
	// clearing has the spans that the batch clears. The row cache is suspended unless it is empty.
	clearing []extent
	// The view's cursor is opened on demand, and shows the first seen commits.
	view view
	seen uint64
	// err is the first disk failure. After one, nothing is ever committed.
	err error
	// targetsLost counts toward maxTargetsLost.
	targetsLost int
	// givenUp has the lost records for which Replay no longer stops.
	givenUp extentSet

	// Spare memory.
	key, value []byte
}

// NewWriter returns a Writer with no changes.
func (e *Engine) NewWriter() *Writer {
	return &Writer{engine: e, batch: e.db.NewBatch(), changes: changes{rows: &e.rows, tails: &e.tails}, view: view{rows: &e.rows}}
}

// fail records err, if it is the first, and reports whether there has been any.
func (w *Writer) fail(err error) bool {
	w.err = cmp.Or(w.err, err)
	return w.err != nil
}

// look makes the view show every change and commit so far.
func (w *Writer) look() error {
	if commits := w.engine.commits.Load(); commits != w.seen {
		// Such as a snapshot of the range that is about to be written.
		w.closeCursor()
		w.seen = commits
	}
	if !w.batch.Indexed() {
		// Most commits read nothing, and so need no index.
		plain := w.batch
		defer plain.Close()
		if w.batch = w.engine.db.NewIndexedBatch(); !plain.Empty() {
			if err := w.batch.Apply(plain, nil); err != nil {
				return err
			}
		}
	}
	return cmp.Or(w.changes.moveTo(w.batch), w.view.refresh(w.batch))
}

// close lets the engine use the batch's memory again.
func (w *Writer) close() { _ = w.batch.Close() }

func (w *Writer) closeCursor() { w.fail(w.view.close()) }

func (w *Writer) set(key, value []byte) { copy(w.changes.set(key, len(value)), value) }

// Put creates a key outside any log, to bootstrap a cluster.
func (w *Writer) Put(space api.Space, key, value []byte, revision int64) {
	w.key = dataKey(w.key[:0], space, key)
	w.set(w.key, appendRecord(nil, key, batch.Record{Value: value, CreateRevision: revision, ModRevision: revision, Version: 1}))
}

// Value returns a key's value with the changes so far, or nil if it is missing or damaged.
func (w *Writer) Value(space api.Space, key []byte) []byte {
	if w.fail(w.look()) {
		return nil
	}
	w.view.space = space
	record, err := checkedView{view: &w.view, engine: w.engine}.Get(key)
	if IsDamage(err) {
		_ = w.view.close() // It would report the same damage again.
		return nil
	}
	w.fail(err)
	return bytes.Clone(record.Value)
}

// SaveProgress saves all of st but its descriptor.
func (w *Writer) SaveProgress(st *replica.State) {
	w.engine.loadBounds.note(st)
	w.key, w.value = rangeKey(w.key[:0], st.Desc.ID, progressSuffix), st.AppendProgress(w.value[:0])
	w.setBoth(w.key, w.value)
}

// SaveDescriptor saves desc. A new range's progress must be in the same commit.
func (w *Writer) SaveDescriptor(desc *ranges.Descriptor) {
	w.engine.owners.note(desc)
	w.setBoth(rangeKey(nil, desc.ID, descriptorSuffix), replica.EncodeDescriptor(desc))
}

// suspendRowCache must come before a change to the whole of x.
func (w *Writer) suspendRowCache(x extent) {
	if len(w.clearing) == 0 {
		w.engine.rows.suspend()
	}
	w.clearing = append(w.clearing, extent{bytes.Clone(x.lo), bytes.Clone(x.hi)})
}

// Size returns the bytes of the changes so far. The caller must keep it far below 4 GB.
func (w *Writer) Size() int { return w.batch.Len() + len(w.changes.data) }

// Commit makes the changes visible, all at once. They are durable after the next
// Flush. The Writer can then be used again.
func (w *Writer) Commit() error {
	w.closeCursor()
	if !w.fail(w.changes.moveTo(w.batch)) {
		w.fail(w.engine.commit(w.batch))
	}
	if w.batch.Reset(); w.batch.Indexed() {
		w.fail(w.batch.Close())
		w.batch = w.engine.db.NewBatch()
	}
	if w.changes.deleted || len(w.clearing) > 0 {
		w.engine.tidiness.deleted.Store(true)
	}
	if w.changes.written || len(w.clearing) > 0 {
		w.engine.tidiness.written.Store(true)
	}
	if w.err == nil {
		w.releaseRows()
	}
	if w.err != nil {
		return fmt.Errorf("committing to the state: %w", w.err)
	}
	return nil
}

// releaseRows follows a commit. After a failure the row cache would show what Pebble lacks.
func (w *Writer) releaseRows() {
	w.changes.committed()
	if len(w.clearing) > 0 {
		w.engine.rows.resume(w.clearing...)
		w.clearing = nil
	}
}
