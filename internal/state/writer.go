package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Writer gathers changes to any number of ranges for one atomic commit, and sees
// its own. One goroutine uses it at a time. Between its first change to a range
// and Commit, nothing else may change that range.
type Writer struct {
	engine *Engine
	// changes come after all that is in batch, which is written directly only after look.
	batch   *pebble.Batch
	changes changes
	// clearing means that the batch clears a span, for which the rows are suspended.
	clearing bool
	// The cursors are opened on demand, and show the first seen commits. IDs have
	// their own, or each request would close and open a table in every level twice.
	view      view
	ids       cursor
	seen      uint64
	decoder   batch.Decoder
	evaluator batch.Evaluator
	recorder  recorder
	player    player
	// err is the first disk failure. After one, nothing is ever committed.
	err error
	// forget is the oldest bucket that the caller needs, and forgotten its value
	// when the older ones were last looked for.
	forget, forgotten bucket

	// Spare memory.
	key, id, value []byte
	response       api.Response
}

// NewWriter returns a Writer with no changes.
func (e *Engine) NewWriter() *Writer {
	return &Writer{engine: e, batch: e.db.NewIndexedBatch(), changes: changes{rows: &e.rows}, view: view{rows: &e.rows}}
}

// fail records err, if it is the first, and reports whether there has been any.
func (w *Writer) fail(err error) bool {
	w.err = cmp.Or(w.err, err)
	return w.err != nil
}

// look makes the view show every change and commit so far, and ids once it is refreshed.
func (w *Writer) look() error {
	if commits := w.engine.commits.Load(); commits != w.seen {
		// Such as a snapshot of the range that is about to be written.
		w.closeCursors()
		w.seen = commits
	}
	return cmp.Or(w.changes.moveTo(w.batch), w.view.refresh(w.batch))
}

func (w *Writer) closeCursors() { w.fail(cmp.Or(w.view.close(), w.ids.close())) }

// Apply runs an encoded api.Request as the entry at.Applied of its range, unless
// its ID shows that it has already run. The response is nil unless wanted, and
// shares no memory with the request. The error is for disk failures only.
func (w *Writer) Apply(request []byte, at *replica.State, wantResponse bool) (*api.Response, error) {
	if !wantResponse {
		return nil, w.Replay(request, at, nil)
	}
	defer w.evaluator.Keep()
	return w.run(request, at, nil, new(api.Response))
}

// Lookups returns what the last Apply found. The result is the caller's.
func (w *Writer) Lookups() Lookups {
	if len(w.recorder.found) == 0 {
		return nil
	}
	return slices.Clone(w.recorder.found)
}

// Replay is Apply with no response, given another replica's Lookups for the same
// entry, or nil.
func (w *Writer) Replay(request []byte, at *replica.State, found Lookups) error {
	if len(found) == 0 || found[0] != lookupsVersion {
		found = nil
	}
	_, err := w.run(request, at, found, &w.response)
	return err
}

func (w *Writer) run(request []byte, at *replica.State, found Lookups, resp *api.Response) (*api.Response, error) {
	resp.Result, resp.Error = nil, nil
	if w.err != nil || w.fail(w.apply(request, at, found, resp)) {
		w.closeCursors() // No Commit follows, and Pebble panics if it is closed with them open.
		return nil, fmt.Errorf("applying entry %d of range %d: %w", at.Applied.Index, at.Desc.ID, w.err)
	}
	return resp, nil
}

func (w *Writer) apply(request []byte, at *replica.State, found Lookups, resp *api.Response) error {
	w.recorder.found = w.recorder.found[:0]
	req, err := w.decoder.Decode(request)
	if err != nil {
		return fmt.Errorf("%w: the logged request: %w", ErrCorrupt, err)
	}
	var shape batch.Shape
	if shape, resp.Error = shapeFor(req, at.Desc); resp.Error != nil {
		return nil
	}
	if imported := batch.Imported(req.Batch); imported != nil {
		w.importKeys(imported.Kvs, at, resp)
		return nil
	}
	if req.Id != nil {
		w.id = idKey(w.id[:0], req.Space, keys.Group(shape.Key), req.Id)
	}
	var source batch.View = &w.player
	if found != nil {
		// There are lookups only for a request whose ID let it run.
		w.player.rest = wire.NewReader(found[1:])
	} else {
		if err := w.look(); err != nil {
			return err
		}
		if req.Id != nil {
			if answered, err := w.recall(req.Id, at.Mark, resp); answered || err != nil {
				return err
			}
		}
		w.view.space, w.recorder.view, source = req.Space, &w.view, &w.recorder
		w.recorder.start()
	}
	resp.Revision = int64(at.Applied.Index)
	if err := w.evaluator.Run(req.Batch, source, at.Desc.Span, resp.Revision, resp); err != nil {
		return err
	}
	if w.player.rest.More() {
		return errLookups
	}
	for key, record := range w.evaluator.Writes() {
		w.write(req.Space, key, record)
	}
	if shape.Spans {
		w.bridgeDeleted(req.Space)
	}
	if req.Id != nil {
		return w.remember(resp)
	}
	return nil
}

func (w *Writer) write(space api.Space, key []byte, r batch.Record) {
	w.key = dataKey(w.key[:0], space, key)
	if !r.Exists() {
		w.changes.delete(w.key)
		return
	}
	value := r.Value
	r.Value = nil
	w.value = appendRecord(w.value[:0], r)
	room := w.changes.set(w.key, len(w.value)+len(value))
	copy(room[copy(room, w.value):], value)
}

func (w *Writer) set(key, value []byte) { copy(w.changes.set(key, len(value)), value) }

// Put creates a key outside any log, to bootstrap a cluster.
func (w *Writer) Put(space api.Space, key, value []byte, revision int64) {
	w.write(space, key, batch.Record{Value: value, CreateRevision: revision, ModRevision: revision, Version: 1})
}

// SaveProgress saves all of st but its descriptor.
func (w *Writer) SaveProgress(st *replica.State) {
	w.key, w.value = rangeKey(w.key[:0], st.Desc.ID, progressSuffix), st.AppendProgress(w.value[:0])
	w.set(w.key, w.value)
}

// SaveDescriptor saves desc. A new range's progress must be in the same commit.
func (w *Writer) SaveDescriptor(desc *ranges.Descriptor) {
	w.set(rangeKey(nil, desc.ID, descriptorSuffix), replica.EncodeDescriptor(desc))
}

// Destroy removes a replica's keys, request IDs and state. It leaves a tombstone
// for the range's replicas up to and including through.
func (w *Writer) Destroy(desc *ranges.Descriptor, through ranges.ReplicaID) {
	w.clear(desc.Space, desc.Span)
	w.fail(w.batch.Delete(rangeKey(nil, desc.ID, descriptorSuffix), nil))
	w.fail(w.batch.Delete(rangeKey(nil, desc.ID, progressSuffix), nil))
	if w.err != nil {
		return
	}
	key := rangeKey(nil, desc.ID, tombstoneSuffix)
	data, found, err := w.view.get(key)
	var earlier ranges.ReplicaID
	if found && err == nil {
		earlier, err = decodeTombstone(data)
	}
	w.fail(cmp.Or(err, w.batch.Set(key, wire.Append(nil, max(earlier, through)), nil)))
}

// maxPointDeletes is how many keys of an extent are deleted one by one. Pebble
// sorts all of a memtable's range deletions again after each new one, so thousands
// of tiny ranges must not bring some each.
const maxPointDeletes = 256

// clear deletes the keys and request IDs of span.
func (w *Writer) clear(space api.Space, span keys.Span) {
	if w.fail(w.look()) {
		return
	}
	if !w.clearing {
		w.clearing = true
		w.engine.rows.suspend()
	}
	extents, err := w.view.extents(space, span, 0)
	w.fail(err)
	for _, x := range extents {
		if b, isID := bucketOfKey(x.lo); isID {
			// The search for buckets stops at this key. Without it, each would step over
			// all that earlier ones have deleted from the bucket's start.
			w.fail(w.batch.Set(b.appendPrefix(nil), nil, nil))
		}
		deleted := 0
		w.fail(w.view.walk(x, false, func(key, _ []byte) (bool, error) {
			if deleted++; deleted > maxPointDeletes {
				return false, w.batch.DeleteRange(key, x.hi, nil)
			}
			return true, w.batch.Delete(key, nil)
		}))
	}
}

// Size returns the bytes of the changes so far. The caller must keep it far below 4 GB.
func (w *Writer) Size() int { return w.batch.Len() + len(w.changes.data) }

// Commit makes the changes visible, all at once. They are durable after the next
// Flush. The Writer can then be used again.
func (w *Writer) Commit() error {
	w.closeCursors()
	if !w.fail(w.changes.moveTo(w.batch)) {
		w.fail(w.engine.commit(w.batch))
	}
	w.batch.Reset()
	if w.err == nil {
		w.releaseRows()
	}
	if w.err == nil && w.forget > w.forgotten {
		w.fail(w.forgetIDs())
	}
	if w.err != nil {
		return fmt.Errorf("committing to the state: %w", w.err)
	}
	return nil
}

// releaseRows follows a commit. After a failure the rows would show what Pebble lacks.
func (w *Writer) releaseRows() {
	w.changes.committed()
	if w.clearing {
		w.clearing = false
		w.engine.rows.resume()
	}
}
