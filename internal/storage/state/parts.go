package state

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// partsBucket holds the records of transactions' parts. It is later than the bucket of any
// request ID, so it never comes to be forgotten. Whatever copies, clears or repairs a range's
// request IDs does the same for its parts.
const partsBucket bucket = batch.MaxIDMilli >> bucketBits

// partKey returns a key that lasts until the reader's next lookup.
func (r *reader) partKey(space api.Space, of *txn.Record) []byte {
	r.view.buf.lo = append(partsBucket.appendGroup(r.view.buf.lo[:0], space, of.Group), of.ID[:]...)
	return r.view.buf.lo
}

// partIn verifies the checksum of a part's stored value, and returns its encoded record.
func partIn(key, value []byte) ([]byte, error) {
	stored, err := decodeRecord(key, value)
	if err != nil || !hasChecksum(value) {
		return nil, fmt.Errorf("%w: the record of a transaction at %q is not as it was written", ErrCorrupt, key)
	}
	return stored.Value, nil
}

// eachPart visits the store's key and the encoded record of each of the range's parts.
func (c *cursor) eachPart(desc *ranges.Descriptor, visit func(key, record []byte)) error {
	return c.each(partsBucket.extent(desc.Space, desc.Span), func(key, value []byte) error {
		record, err := partIn(key, value)
		if err == nil {
			visit(key, record)
		}
		return err
	})
}

// Parts returns the range's records of transactions, as the inherited writes will leave them.
// It must come before the first evaluation.
func (e *Evaluator) Parts() (records []*txn.Record, failure error) {
	take := func(data []byte) {
		record, err := txn.DecodeRecord(data)
		if err != nil {
			failure = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		records = append(records, record)
	}
	err := withCursor(e.engine.db, func(c *cursor) error {
		return c.eachPart(e.desc, func(key, record []byte) {
			if _, changed := e.pending.get(key); !changed {
				take(record)
			}
		})
	})
	for _, change := range e.pending.sorted(partsBucket.extent(e.desc.Space, e.desc.Span)) {
		if len(change.value) == 0 {
			continue
		}
		record, bad := partIn(change.key, change.value)
		if err = cmp.Or(err, bad); bad == nil {
			take(record)
		}
	}
	if failure == nil && len(records) > e.parts {
		// Some were resolved long ago, and would commit again.
		failure = fmt.Errorf("%w: it stores %d parts, and its log has left at most %d", ErrCorrupt, len(records), e.parts)
	}
	if err = cmp.Or(err, failure, e.engine.intactRange(e.desc, new(extent))); err != nil {
		return nil, fmt.Errorf("reading the transactions of range %d: %w", e.desc.ID, err)
	}
	return records, nil
}

// EvaluateStep is Evaluate for a step of a transaction, which it decides over the records in table.
// If the decision has no vote, the step must wait, and nothing has changed. Otherwise the caller
// must apply the decision to table.
func (e *Evaluator) EvaluateStep(req *api.Request, table *txn.Table, now clock.Wall) (Evaluation, txn.Decision, error) {
	step := batch.StepOf(req.Batch)
	var pacer WritePacer
	if !batch.Resolves(req.Batch) {
		pacer = e.Pacer
	}
	r, out := e.begin(pacer)
	defer e.release(r)
	// Whoever sent a step knew that every node can apply a timestamp.
	out.Command.Time = max(e.nextTime(now), clock.Timestamp(step.CommitTime)+1)
	r.id = idKey(r.id[:0], e.desc.Space, step.Group, req.Id)
	data := stepData{pendingView: pendingView{&r.view, &e.pending}, evaluator: e, reader: r, id: req.Id, now: now, out: &out}
	decision, err := table.Decide(txn.IDOf(req.Id), step, txn.Holder{Time: out.Command.Time, Epoch: e.desc.RecoveryEpoch(), Now: now.UnixMilli()}, &data)
	if err == nil && decision.Vote == nil {
		return Evaluation{}, decision, r.view.unfollow()
	}
	if err == nil {
		err = data.record(step, &decision)
	}
	if err == nil && pacer != nil && len(r.effects) > 0 {
		// The commit cannot be refused, so the prepare answers for the result that it will keep.
		err = pacer.Keep(len(r.id)+data.triedBytes, 0)
	}
	// A new holder logs an empty step, which must not end a restore.
	out.Command.Import = len(r.effects) == 0
	out, err = e.finish(r, out, err)
	return out, decision, err
}

// ImportPart is Evaluate for a record from a backup, which is nil if it was malformed.
// It stores the record unless the response has an error.
func (e *Evaluator) ImportPart(record *txn.Record, now clock.Wall) (Evaluation, error) {
	r, out := e.begin(nil)
	defer e.release(r)
	out.Command.Time, out.Command.Import = e.nextTime(now), true
	if record == nil {
		out.Response.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: "the imported record of a transaction is malformed"}
	} else if _, out.Response.Error = importable(nil, e.desc, e.importing, e.revision); out.Response.Error == nil {
		r.savePart(e.desc.Space, record)
		out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{}}}
	}
	return e.finish(r, out, nil)
}

func (r *reader) savePart(space api.Space, record *txn.Record) {
	key := r.partKey(space, record)
	r.record = appendRecord(r.record[:0], key, batch.Record{Value: record.Encode(), Version: 1})
	r.effects = r.effects.add(setEffect, key, r.record)
}

// stepData implements txn.Data for one evaluation.
type stepData struct {
	pendingView
	evaluator *Evaluator
	reader    *reader
	id        *api.RequestID
	now       clock.Wall
	out       *Evaluation
	// triedBytes is the size of the results.
	triedBytes int
	// evaluated means that the reader's evaluator has run a batch for this step.
	evaluated bool
}

func (d *stepData) Recall() (txn.Memory, error) {
	e := d.evaluator
	record, found, err := e.findID(d.reader, d.reader.id)
	// The age is judged after the lookup, since an ID counts as forgotten from before it is deleted.
	untimely := e.judgeTime(d.id.UnixMilli, d.now)
	memory := txn.Memory{
		Found:            found,
		TooOld:           untimely.GetCode() == api.Code_CODE_ID_TOO_OLD,
		TooNew:           untimely.GetCode() == api.Code_CODE_INVALID,
		PresentUnixMilli: untimely.GetIdUnixMilli(),
	}
	if err != nil || len(record) < idRecordHeader || record[0] != idRecordFormat2 {
		return memory, err
	}
	var resp api.Response
	if err := resp.UnmarshalVT(record[idRecordHeader:]); err != nil {
		return memory, fmt.Errorf("%w: the record of a request ID: %w", ErrCorrupt, err)
	}
	memory.Digest, memory.Vote = binary.LittleEndian.Uint64(record[1:]), resp.Vote
	return memory, nil
}

// Try also undoes a batch whose writes would not fit in a log entry. Run leaves that check out,
// since the few bytes that a later revision may add must not fail a part that has voted.
func (d *stepData) Try(b *api.Batch) (_ *api.Response, headroom int, _ error) {
	resp, err := d.evaluate(b, batch.Voting)
	if loggedSize(d.reader.evaluator.Writes()) > MaxWrittenBytes {
		resp.Result, resp.Error = nil, tooMuchWritten()
	}
	headroom = d.reader.evaluator.Headroom()
	d.triedBytes += resp.SizeVT() + headroom
	return resp, headroom, err
}

func (d *stepData) evaluate(b *api.Batch, stage batch.Stage) (*api.Response, error) {
	e, r, resp := d.evaluator, d.reader, &api.Response{Revision: d.evaluator.revision}
	defer r.evaluator.Keep()
	r.evaluator.UnixMilli, r.evaluator.Stage = d.now.UnixMilli(), stage
	r.evaluator.SameView, d.evaluated = d.evaluated && stage == batch.Committing, true
	return resp, r.evaluator.Run(batch.Whole(b), batch.Guard(d.pendingView, e.lost), e.desc.Span, e.revision+1, resp)
}

func (d *stepData) Run(b *api.Batch) (*api.Response, error) {
	resp, err := d.evaluate(b, batch.Committing)
	r, command := d.reader, &d.out.Command
	writes := r.evaluator.Writes()
	if logsInOrder(r, b) {
		writes = r.evaluator.WritesInOrder()
	}
	r.addAll(d.evaluator.desc.Space, writes)
	if len(r.effects) > 0 {
		command.Revision = d.evaluator.revision + 1
		command.Growth += r.evaluator.Growth()
	}
	resp.Revision = command.Revision
	return resp, err
}

// record adds a decision's own changes to the effects, and makes its vote the response.
func (d *stepData) record(step *api.Step, decision *txn.Decision) (err error) {
	r, space, resp := d.reader, d.evaluator.desc.Space, d.out.Response
	resp.Result, resp.Vote = new(api.BatchResult), decision.Vote
	for _, record := range decision.Drop {
		r.effects = r.effects.add(deleteEffect, r.partKey(space, record), nil)
	}
	if decision.Save != nil {
		r.savePart(space, decision.Save)
	}
	if decision.Remember {
		r.record, err = appendIDRecord(r.record[:0], step.Digest, resp)
		r.effects = r.effects.add(setEffect, r.id, r.record)
	}
	return err
}
