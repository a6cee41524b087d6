package state

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// In format 1 the log carried requests, and every replica evaluated them. Some replicas
// may have applied such an entry before an upgrade, and others after it. So this file must
// decide exactly as that version did, and store the same records. It gives them checksums,
// since the range's other records may have been rewritten with theirs already.

// Replay runs the request in the entry at.Applied of its range, unless its ID shows that it
// has already run. After an *UnreadableError nothing has changed. Any other error is the
// disk's, and Commit reports it too.
func (w *Writer) Replay(request []byte, at *replica.State) error {
	return w.replayOrFail(request, at, false)
}

// ForceReplay is Replay, but goes past an entry that depends on damaged records. It then lists as
// lost every key that the entry can change.
func (w *Writer) ForceReplay(request []byte, at *replica.State) error {
	return w.replayOrFail(request, at, true)
}

func (w *Writer) replayOrFail(request []byte, at *replica.State, force bool) error {
	err := w.err
	if err == nil {
		err = w.replay(request, at, force)
	}
	if _, stopped := errors.AsType[*UnreadableError](err); stopped {
		return err
	}
	if w.fail(err) {
		w.closeCursor() // No Commit follows, and Pebble panics if it is closed with one open.
		return fmt.Errorf("applying entry %d of range %d: %w", at.Applied.Index, at.Desc.ID, w.err)
	}
	return nil
}

func (w *Writer) replay(request []byte, at *replica.State, force bool) error {
	req, runs, err := OldEntry{request, at}.decode()
	if !runs {
		return err
	}
	if err := w.look(); err != nil {
		return err
	}
	err = req.run(checkedView{view: &w.view, engine: w.engine}, w.writeFormat1)
	if !IsDamage(err) {
		return err
	}
	_ = w.view.close() // It would report the same damage again.
	if !force {
		if why := w.engine.unreadable(at.Desc, err); !w.givenUp.contains(why.Need.From) {
			return why
		}
	}
	if err := w.loseTargets(req); err != nil {
		return err
	}
	return req.recordAnswer(lostAnswer, w.writeFormat1)
}

func (w *Writer) writeFormat1(key, value []byte) {
	if value == nil {
		w.changes.delete(key)
		return
	}
	w.engine.noteID(key)
	w.set(key, value)
}

// OldEntry is a request in a log of format 1, with the state of its range at that entry.
type OldEntry struct {
	Request []byte
	At      *replica.State
}

// oldRequest is an OldEntry that has passed every check that reads no record.
type oldRequest struct {
	batch *api.Batch
	shape batch.Shape
	at    *replica.State
	// id is the store's key for the request's ID, or nil if it has none.
	id []byte
}

// recordWriter takes a record of the store, and must copy what it keeps. A nil value deletes the record.
type recordWriter func(key, value []byte)

// decode reports false if every replica refuses the request, whatever it has stored.
func (e OldEntry) decode() (_ oldRequest, runs bool, _ error) {
	req, at := new(api.Request), e.At
	if err := req.UnmarshalVTUnsafe(e.Request); err != nil {
		return oldRequest{}, false, fmt.Errorf("the logged request: %w", err)
	}
	shape, err := batch.Format1.Check(req)
	if refused := err != nil || req.Space != at.Desc.Space || !shape.In(at.Desc.Span); refused {
		return oldRequest{}, false, nil
	}
	decoded := oldRequest{batch: req.Batch, shape: shape, at: at}
	if req.Id == nil || batch.Imported(req.Batch) != nil {
		return decoded, true, nil
	}
	decoded.id = idKey(nil, req.Space, keys.Group(shape.Key), req.Id)
	tooOld := req.Id.UnixMilli < at.Mark.UnixMilli()
	tooNew := at.Mark != 0 && req.Id.UnixMilli > at.Mark.Add(2*batch.IDLifetime).UnixMilli()
	return decoded, !tooOld && !tooNew, nil
}

// run evaluates the request, unless its ID is on record already. It writes nothing if a read fails.
func (r oldRequest) run(view checkedView, write recordWriter) error {
	desc, revision := r.at.Desc, int64(r.at.Applied.Index)
	view.view.space = desc.Space
	writeKey := func(key []byte, record batch.Record) {
		var value []byte
		if record.Exists() {
			value = appendRecord(nil, key, record)
		}
		write(dataKey(nil, desc.Space, key), value)
	}
	if imported := batch.Imported(r.batch); imported != nil {
		kvs, _ := importable(imported.Kvs, desc, r.at.Importing, revision-1)
		for _, kv := range kvs {
			writeKey(kv.Key, importedRecord(kv))
		}
		return nil
	}
	if r.id != nil {
		if ran, err := view.hasID(r.id, keys.GroupSpan(r.shape.Key)); ran || err != nil {
			return err
		}
	}
	evaluator, resp := batch.Evaluator{Rules: batch.Format1}, &api.Response{Revision: revision}
	if err := evaluator.Run(r.batch, view, desc.Span, revision, resp); err != nil {
		return err
	}
	for key, record := range evaluator.Writes() {
		writeKey(key, record)
	}
	return r.recordAnswer(resp, write)
}

// recordAnswer puts the request's ID on record. That is right even for a request that could not be
// evaluated: whether it ran now or before, the sound replicas have its ID, and skip any repeat.
func (r oldRequest) recordAnswer(resp *api.Response, write recordWriter) error {
	if r.id == nil {
		return nil
	}
	answer, err := resp.MarshalVT()
	if err == nil {
		write(r.id, answer)
	}
	return err
}

// targets returns every key that the request can change, whatever it reads. An import reads
// nothing and so never fails, and has none.
func (r oldRequest) targets() (all []extent) {
	desc := r.at.Desc
	bounds := dataExtent(extent{}, desc.Space, desc.Span)
	for _, span := range batch.Targets(r.batch) {
		if x, some := dataExtent(extent{}, desc.Space, span).within(bounds); some {
			all = append(all, x)
		}
	}
	return all
}
