package state

import (
	"bytes"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// This file is about the keys that a whole range has lost: replica.State.Lost. Those that
// only this node cannot read, and that its peers can give back, are in losses.go.

// changeLoss evaluates an import that marks keys as lost, or as lost no longer, as far as the
// range goes. Repeating it changes nothing, so the request's ID is not kept.
func (e *Evaluator) changeLoss(r *reader, in *api.Import, now clock.Wall, out *Evaluation) error {
	span, beyond := batch.LossSpan(in.Loss).Cut(e.desc.Span)
	result := new(api.OpResult)
	if len(beyond) > 0 {
		result.Resume = bytes.Clone(span.End)
	}
	switch {
	case (!in.Loss.Lost || in.Loss.TakeSurvivors) && e.lost.Within(span) == nil:
	case in.Loss.TakeSurvivors:
		if err := e.takeSurvivors(r, span, in.Kvs, result, &out.Command); err != nil {
			return err
		}
	case !in.Loss.Lost:
		left, err := e.survivors(r, e.lost.Within(span), nil)
		if err != nil {
			return err
		} else if len(left) > 0 {
			out.Response.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf(
				"the lost key group %q still has keys from before its loss, which would mix two moments: add --survivors FILE to save and drop them", keys.Group(left[0].Key))}
			return nil
		}
		out.Command.Mark = e.markFor(clock.Wall(in.Loss.IdsBeforeUnixNanos), now)
		if err := e.refill(r, span, in.Kvs, result, &out.Command); err != nil {
			return err
		}
	case e.importing:
		out.Command.Loss = &replica.LossChange{Span: span, Lost: true}
	default:
		// An attempt that was held up must not hide keys that have been written or restored since.
		out.Response.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf("range %d has been written since its restore, so no key of it can be marked as lost", e.desc.ID)}
		return nil
	}
	out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}
	return nil
}

// markFor returns the Mark with which the range refuses the IDs of a backup's writes, all of which
// are from before the given time. It is zero if the range refuses them already.
func (e *Evaluator) markFor(idsBefore, now clock.Wall) clock.Wall {
	if idsBefore > now.Add(2*batch.IDLifetime) {
		idsBefore = now // It is from a wrong clock, and would hold up honest IDs for as long.
	}
	if idsBefore <= max(e.mark, now.Add(-batch.IDLifetime)) {
		return 0
	}
	return idsBefore
}

// refill stores those of kvs that are lost, and ends the loss of span in the same entry, so that
// no read finds a key absent in between. It overwrites nothing.
func (e *Evaluator) refill(r *reader, span keys.Span, kvs []*api.KeyValue, result *api.OpResult, c *replica.Command) error {
	lost := e.lost.Within(span)
	c.Loss, c.Import = &replica.LossChange{Span: span}, false
	for _, kv := range kvs {
		if _, wanted := lost.Find(kv.Key); !wanted {
			continue
		}
		// Release 0.3 marked many small spans as one, which has sound keys between them. Those outside groups stay.
		kept, err := pendingView{&r.view, &e.pending}.Get(kv.Key)
		if err != nil {
			return err
		}
		if !kept.Exists() {
			r.addWrite(e.desc.Space, kv.Key, importedRecord(kv))
			c.Growth, c.Revision = c.Growth+int64(len(kv.Key)+len(kv.Value)), max(c.Revision, kv.ModRevision)
			result.Number++
		}
	}
	c.Revision++
	return nil
}

// takeSurvivors evaluates a step of api.LossChange.TakeSurvivors. The survivors are hidden before
// any is given out, so no write can come between the caller's saving of a key and its deletion.
func (e *Evaluator) takeSurvivors(r *reader, span keys.Span, saved []*api.KeyValue, result *api.OpResult, c *replica.Command) (err error) {
	lost := e.lost.Within(span)
	deleted := map[string]bool{}
	for _, kv := range saved {
		stored, err := pendingView{&r.view, &e.pending}.Get(kv.Key)
		if err != nil {
			return err
		}
		if _, hidden := lost.Find(kv.Key); hidden && stored.Exists() && stored.ModRevision == kv.ModRevision {
			c.Growth -= int64(len(kv.Key) + len(stored.Value))
			r.addWrite(e.desc.Space, kv.Key, batch.Record{})
			deleted[string(kv.Key)] = true
		}
	}
	switch whole := keys.NewSet(span); {
	case span.IsGroup() && !lost.Equal(whole):
		c.Loss, lost = &replica.LossChange{Span: span, Lost: true}, whole
	case len(deleted) > 0:
		// It changes nothing, and tells feeds that these deletes are no client's.
		c.Loss = &replica.LossChange{Span: lost.Spans()[0], Lost: true}
	}
	if c.Loss != nil {
		c.Import = false
		c.Revision++
	}
	result.Kvs, err = e.survivors(r, lost, deleted)
	return err
}

// survivorBytes bounds a page of survivors, but for its last key.
const survivorBytes = 1 << 20

// survivors returns a page of the lost keys that are still stored, and share their groups with others.
func (e *Evaluator) survivors(r *reader, lost *keys.Set, except map[string]bool) (page []*api.KeyValue, _ error) {
	size := 0
	hasRoom := func() bool { return size < survivorBytes && len(page) < batch.MaxImportKeys }
	for _, span := range lost.Spans() {
		err := pendingView{&r.view, &e.pending}.Scan(span, false, func(key []byte, record batch.Record) bool {
			if keys.IsShared(keys.Group(key)) && !except[string(key)] {
				kv := &api.KeyValue{
					Key: bytes.Clone(key), Value: bytes.Clone(record.Value),
					CreateRevision: record.CreateRevision, ModRevision: record.ModRevision, Version: record.Version,
				}
				page, size = append(page, kv), size+kv.SizeVT()
			}
			return hasRoom()
		})
		if err != nil || !hasRoom() {
			return page, err
		}
	}
	return page, nil
}

// MarkLost makes the staged range refuse the keys in the given spans. However many those are, it must
// mark no key between them: a refill would take one that has been deleted for lost, and bring it back.
func (in *Incoming) MarkLost(spans []keys.Span) {
	in.State.Lost = keys.NewSet(append(in.State.Lost.Spans(), spans...)...)
}

// span is the inverse of dataExtent.
func (x extent) span() keys.Span {
	return keys.Span{Start: x.lo[dataPrefixLen:], End: x.hi[dataPrefixLen:]}
}
