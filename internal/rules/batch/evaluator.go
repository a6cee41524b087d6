package batch

import (
	"errors"
	"fmt"
	"iter"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Evaluator runs batches, one at a time. It carries nothing from one to the next
// but spare memory. The zero value is ready.
type Evaluator struct {
	// Rules must be those under which each batch passed Check. It may be changed
	// between batches.
	Rules Rules
	// UnixMilli is the store's clock for the next batch, or 0 if the batch has none.
	UnixMilli int64
	// Stage is that of the next batch. Run sets it back to Plain.
	Stage Stage
	// SameView means that the next batch has the view of the last, unchanged, and so may use what that has looked up. Run sets it back.
	SameView bool
	// Writer stands for the next batch's request, as in api.Post.
	Writer uint64
	// Books is the range's, as of the next batch.
	Books *account.Books
	// Dated means that the ledger's entries have effective dates, and so may not be made by general operations.
	Dated bool

	data    overlay
	results results

	bounds   keys.Span
	revision int64
	lone     bool
	// deleted counts toward MaxDeleteKeys.
	deleted int
	// at is the position in its branch of the operation that is running.
	at int
	// mayVary means that a voting part's result depends on the revision at which it commits,
	// and headroom is how much more it may then take. results.size includes that.
	mayVary  bool
	headroom int
	// resultDropped means that a committing part's result has not fitted.
	resultDropped bool
	lasting       bool
	// legRefused means that the batch is a leg which cannot be posted.
	legRefused bool
}

// undone is an error that undoes the batch, where any other is the view's.
type undone struct {
	code    api.Code
	message string
}

func (u *undone) Error() string { return u.message }

func undo(code api.Code, message string) error { return &undone{code, message} }

var (
	errResultSize = undo(api.Code_CODE_INVALID,
		fmt.Sprintf("the batch would return more than the limit of %d bytes: ask for less", MaxResultBytes))
	errDeleteKeys = undo(api.Code_CODE_INVALID,
		fmt.Sprintf("the batch would delete more than the limit of %d keys: delete them in steps, outside a transaction", MaxDeleteKeys))
	errExamined = undo(api.Code_CODE_INVALID,
		fmt.Sprintf("the batch would read more than the limit of %d keys or %d bytes: narrow its spans", MaxExaminedKeys, MaxExaminedBytes))
)

// Run evaluates b, which passed Check and whose shape is In bounds. It sets either
// resp.Result or, if the batch was undone, resp.Error. What it writes has the given
// revision. The error is the view's.
//
// The next Run overwrites resp.Result, unless Keep is called first.
func (e *Evaluator) Run(b *api.Batch, view View, bounds keys.Span, revision int64, resp *api.Response) error {
	if !e.SameView || !e.data.onlyRead() {
		e.data.reset(view)
	}
	e.SameView = false
	e.data.recording = b.ConditionsFirst
	e.results.release(false)
	e.bounds, e.revision, e.lone, e.deleted, e.at = bounds, revision, lone(b), 0, 0
	e.mayVary, e.headroom, e.resultDropped, e.lasting, e.legRefused = false, 0, false, false, false

	result, err := e.decide(b, false)
	if err == nil {
		err = e.run(b, result)
	}
	if e.Stage = Plain; err == nil {
		if e.resultDropped {
			result.Results = nil
		}
		resp.Result, result.Succeeded = result, result.Succeeded && !e.legRefused
		return nil
	}
	e.data.reset(nil)
	e.lasting = false
	if u, ok := errors.AsType[*undone](err); ok {
		resp.Error = &api.Error{Code: u.code, Message: u.message, Op: uint32(e.at)}
		return nil
	}
	return err
}

// Held returns the memory that the running batch holds besides its result. The view may call it.
func (e *Evaluator) Held() int { return e.data.held }

// Keep gives the caller the last result for good. It shares no memory with the
// batch or the view.
func (e *Evaluator) Keep() { e.results.release(true) }

// Writes yields, in key order, the last batch's final record for each key that it
// changed: the zero Record for a deletion. The memory lasts until the next Run.
func (e *Evaluator) Writes() iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) {
		for _, entry := range e.data.entries {
			if entry.written && !yield(entry.key, entry.now) {
				return
			}
		}
	}
}

// WritesInOrder yields every write of the last batch in its order, as etcd's watches report them.
// It is the same as Writes unless the batch set conditions_first, as etcd's transactions do.
func (e *Evaluator) WritesInOrder() iter.Seq2[[]byte, Record] {
	if !e.data.recording {
		return e.Writes()
	}
	return func(yield func([]byte, Record) bool) {
		for _, write := range e.data.sequence {
			if !yield(write.key, write.now) {
				return
			}
		}
	}
}

// Growth returns what the last batch added to the sum of every key's Record.Size.
// It is 0 if the batch was undone.
func (e *Evaluator) Growth() int64 { return e.data.growth }

// nested runs a batch inside another, and first decides it if that has not been done.
func (e *Evaluator) nested(b *api.Batch, out *api.OpResult) (err error) {
	if out.Batch == nil {
		if out.Batch, err = e.decide(b, false); err != nil {
			return err
		}
	}
	return e.run(b, out.Batch)
}

// run fills in the result that decide began.
func (e *Evaluator) run(b *api.Batch, result *api.BatchResult) error {
	for i, op := range branch(b, result) {
		e.at = i
		out, earlier := result.Results[i], result.Results[:i]
		var err error
		switch op := op.Op.(type) {
		case *api.Op_Get:
			err = e.get(op.Get, earlier, out)
		case *api.Op_Put:
			err = e.put(op.Put, earlier, out)
		case *api.Op_PutMany:
			err = e.putMany(op.PutMany, out)
		case *api.Op_Add:
			err = e.add(op.Add, out)
		case *api.Op_Delete:
			err = e.delete(op.Delete, out)
		case *api.Op_Scan:
			err = e.scan(op.Scan, out)
		case *api.Op_DeleteRange:
			err = e.deleteRange(op.DeleteRange, out)
		case *api.Op_Batch:
			err = e.nested(op.Batch, out)
		case *api.Op_Ledger:
			err = e.ledger(op.Ledger, out)
		case *api.Op_Transaction, *api.Op_Step:
			err = undo(api.Code_CODE_INVALID, "a transaction cannot run as an ordinary batch")
		}
		if err != nil {
			return err
		}
		if e.exhausted() && !e.lone {
			return errExamined
		}
	}
	return nil
}
