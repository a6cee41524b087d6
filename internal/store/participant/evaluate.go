package participant

import (
	"bytes"
	"errors"
	"iter"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Evaluate is e.Evaluate under the range's locks, and takes the steps of transactions too.
// All of e's writes must go through it. The error may be a *Conflict.
func (l *Locks) Evaluate(e *state.Evaluator, req *api.Request, shape batch.Shape, now clock.Wall) (out state.Evaluation, err error) {
	if !l.loaded {
		if err := l.load(e); err != nil {
			return out, err
		}
	}
	switch {
	case batch.Imported(req.Batch).GetPart() != nil:
		out, err = l.importPart(e, req, shape, now)
	case l.busy.Load() || batch.StepOf(req.Batch) != nil:
		out, err = l.takeTurn(e, req, shape, now)
	default:
		out, err = e.Evaluate(req, shape, now)
	}
	out.Command.Parts = l.table.Len()
	return out, err
}

// Closable returns the latest time up to t by which no open part can commit. It must not run beside Evaluate.
func (l *Locks) Closable(t clock.Timestamp) clock.Timestamp {
	if !l.loaded {
		return 0
	}
	if oldest := l.table.OldestOpen(); oldest != 0 {
		return min(t, oldest-1)
	}
	return t
}

// load takes over the records that earlier holders left. Their drivers may well have failed
// with those holders, so each open part is due at once.
func (l *Locks) load(e *state.Evaluator) error {
	records, err := e.Parts()
	if err != nil {
		return err
	}
	l.mu.Lock()
	for _, r := range records {
		l.table.Put(r)
		if l.watched = append(l.watched, watch{record: r}); r.Open() {
			l.watched[len(l.watched)-1].due = overdue
		}
	}
	l.loaded = true
	l.wakeAndUnlock()
	return nil
}

// takeTurn evaluates a write unless it has to wait.
func (l *Locks) takeTurn(e *state.Evaluator, req *api.Request, shape batch.Shape, now clock.Wall) (out state.Evaluation, err error) {
	step := batch.StepOf(req.Batch)
	claim, mayWait := txn.ClaimOf(req, shape, now.UnixMilli())
	var conflict *Conflict
	var kept *place
	if mayWait {
		l.mu.Lock()
		conflict, kept = l.enter(req, &claim)
		l.mu.Unlock()
	}
	// A prepare that is repeated must not wait for its own locks.
	if conflict != nil && (step == nil || l.table.Find(step.Group, txn.IDOf(req.Id)) == nil) {
		return out, conflict
	}

	var rivals []*txn.Record
	if step != nil {
		out, rivals, err = l.step(e, req, now)
	} else {
		out, err = l.overtake(e, claim.Group(), req, shape, now)
	}
	if errors.Is(err, errContended) {
		return out, &Conflict{locks: l, req: req, claim: claim, contended: true, rivals: rivals}
	}
	if kept != nil {
		l.leave(kept)
	}
	return out, err
}

var errContended = errors.New("the write does not fit beside the open parts")

func (l *Locks) step(e *state.Evaluator, req *api.Request, now clock.Wall) (_ state.Evaluation, rivals []*txn.Record, _ error) {
	out, decision, err := e.EvaluateStep(req, &l.table, now)
	switch {
	case err != nil:
		return out, nil, err
	case decision.Vote == nil:
		return out, decision.Rivals, errContended
	}
	l.mu.Lock()
	if resolved := l.table.Apply(&decision); resolved != nil {
		l.queue.Resolved(resolved)
		l.resolvedBy = append(l.resolvedBy, out.Number)
	}
	if decision.Save != nil {
		l.watched = append(l.watched, watch{record: decision.Save})
	}
	if step := batch.StepOf(req.Batch); step.StillPreparing {
		l.waitAfresh(l.table.Find(step.Group, txn.IDOf(req.Id)))
	}
	l.wakeAndUnlock()
	return out, nil, nil
}

// overtake evaluates a batch beside its group's commuting parts, if there are any.
func (l *Locks) overtake(e *state.Evaluator, group []byte, req *api.Request, shape batch.Shape, now clock.Wall) (state.Evaluation, error) {
	if len(l.table.OpenIn(group)) > 0 {
		defer func() { e.Permit = nil }()
		e.Permit = func(before batch.View, writes iter.Seq2[[]byte, batch.Record]) error {
			may, err := l.table.MayOvertake(group, before, writes)
			if err == nil && !may {
				return errContended
			}
			return err
		}
	}
	return e.Evaluate(req, shape, now)
}

func (l *Locks) importPart(e *state.Evaluator, req *api.Request, shape batch.Shape, now clock.Wall) (state.Evaluation, error) {
	record, err := txn.DecodeRecord(batch.Imported(req.Batch).Part.Record)
	if err == nil && !bytes.Equal(record.Group, shape.Key) {
		record = nil
	}
	if record != nil {
		record.MarkRestored()
	}
	out, err := e.ImportPart(record, now)
	if err == nil && out.Response.Error == nil {
		l.mu.Lock()
		l.table.Put(record)
		l.watched = append(l.watched, watch{record: record, due: overdue})
		l.unlock()
	}
	return out, err
}
