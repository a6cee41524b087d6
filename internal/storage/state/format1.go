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
	req := new(api.Request)
	if err := req.UnmarshalVTUnsafe(request); err != nil {
		return fmt.Errorf("the logged request: %w", err)
	}
	shape, err := batch.Format1.Check(req)
	if refused := err != nil || req.Space != at.Desc.Space || !shape.In(at.Desc.Span); refused {
		return nil
	}
	if imported := batch.Imported(req.Batch); imported != nil {
		kvs, _ := importable(imported.Kvs, at.Desc, at.Importing, int64(at.Applied.Index)-1)
		for _, kv := range kvs {
			w.writeFormat1(req.Space, kv.Key, importedRecord(kv))
		}
		return nil
	}
	var id []byte
	if req.Id != nil {
		id = idKey(nil, req.Space, keys.Group(shape.Key), req.Id)
		tooOld := req.Id.UnixMilli < at.Mark.UnixMilli()
		tooNew := at.Mark != 0 && req.Id.UnixMilli > at.Mark.Add(2*batch.IDLifetime).UnixMilli()
		if tooOld || tooNew {
			return nil
		}
	}
	resp, err := w.runFormat1(req, id, shape, at)
	if IsDamage(err) {
		_ = w.view.close() // It would report the same damage again.
		if !force {
			return w.engine.unreadable(at.Desc, err)
		}
		// Whether it ran now or before, the sound replicas have its ID, and skip any repeat.
		resp, err = lostAnswer, w.loseTargets(req.Batch, shape, at.Desc)
	}
	if err != nil || resp == nil || id == nil {
		return err
	}
	w.engine.noteID(id)
	_, err = resp.MarshalToSizedBufferVT(w.changes.set(id, resp.SizeVT()))
	return err
}

// runFormat1 returns no response if id, the key of the request's ID, is on record already.
func (w *Writer) runFormat1(req *api.Request, id []byte, shape batch.Shape, at *replica.State) (*api.Response, error) {
	if err := w.look(); err != nil {
		return nil, err
	}
	w.view.space = req.Space
	view := checkedView{&w.view, w.engine}
	if id != nil {
		if ran, err := view.hasID(id, keys.GroupSpan(shape.Key)); ran || err != nil {
			return nil, err
		}
	}
	evaluator, resp := batch.Evaluator{Rules: batch.Format1}, &api.Response{Revision: int64(at.Applied.Index)}
	if err := evaluator.Run(req.Batch, view, at.Desc.Span, resp.Revision, resp); err != nil {
		return nil, err
	}
	for key, record := range evaluator.Writes() {
		w.writeFormat1(req.Space, key, record)
	}
	return resp, nil
}

func (w *Writer) writeFormat1(space api.Space, key []byte, r batch.Record) {
	if w.key = dataKey(w.key[:0], space, key); r.Exists() {
		w.set(w.key, appendRecord(nil, key, r))
	} else {
		w.changes.delete(w.key)
	}
}
