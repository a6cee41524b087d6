package state

import (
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
// has already run. An error is the disk's, and Commit reports it too.
func (w *Writer) Replay(request []byte, at *replica.State) error {
	if w.err != nil || w.fail(w.replay(request, at)) {
		w.closeCursor() // No Commit follows, and Pebble panics if it is closed with one open.
		return fmt.Errorf("applying entry %d of range %d: %w", at.Applied.Index, at.Desc.ID, w.err)
	}
	return nil
}

func (w *Writer) replay(request []byte, at *replica.State) error {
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
	if err = w.runFormat1(req, shape, at); !IsDamage(err) {
		return err
	}
	_ = w.view.close() // It would report the same damage again.
	return w.engine.loseEffects(req, shape, at.Desc)
}

func (w *Writer) runFormat1(req *api.Request, shape batch.Shape, at *replica.State) error {
	if err := w.look(); err != nil {
		return err
	}
	var id []byte
	if req.Id != nil {
		id = idKey(nil, req.Space, keys.Group(shape.Key), req.Id)
		tooOld := req.Id.UnixMilli < at.Mark.UnixMilli()
		tooNew := at.Mark != 0 && req.Id.UnixMilli > at.Mark.Add(2*batch.IDLifetime).UnixMilli()
		if tooOld || tooNew {
			return nil
		}
		if _, ran, err := w.view.get(id); ran || err != nil {
			return err
		}
	}
	w.view.space = req.Space
	view := checkedView{&w.view, w.engine}
	evaluator, resp := batch.Evaluator{Rules: batch.Format1}, api.Response{Revision: int64(at.Applied.Index)}
	if err := evaluator.Run(req.Batch, view, at.Desc.Span, resp.Revision, &resp); err != nil {
		return err
	}
	for key, record := range evaluator.Writes() {
		w.writeFormat1(req.Space, key, record)
	}
	if id == nil {
		return nil
	}
	w.engine.noteID(id)
	_, err := resp.MarshalToSizedBufferVT(w.changes.set(id, resp.SizeVT()))
	return err
}

func (w *Writer) writeFormat1(space api.Space, key []byte, r batch.Record) {
	if w.key = dataKey(w.key[:0], space, key); r.Exists() {
		w.set(w.key, appendRecord(nil, key, r))
	} else {
		w.changes.delete(w.key)
	}
}
