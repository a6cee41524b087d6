package auth

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// MaySend returns an error unless the caller has a right to every key that the batch could
// reach, whichever of its branches runs. It also returns the spans that the batch could delete.
// It allocates only for those, and for an error.
func (c *Caller) MaySend(b *api.Batch) (deletes []keys.Span, _ error) {
	if err := c.Has(Client); err != nil {
		return nil, err
	}
	w := walk{caller: c, restricted: c.Rights != nil}
	if err := w.batch(b); err != nil {
		return nil, err
	}
	if w.restricted && !w.namesKey {
		// The first range would answer it, and give away its revision.
		return nil, w.key(Read, nil, nil)
	}
	return w.deletes, nil
}

// walk visits every key of one request. The request may be malformed, since it has yet to be checked.
type walk struct {
	caller     *Caller
	restricted bool
	namesKey   bool
	deletes    []keys.Span
}

func (w *walk) batch(b *api.Batch) error {
	if w.restricted {
		for _, cond := range b.GetConditions() {
			if err := w.condition(cond); err != nil {
				return err
			}
		}
	}
	for _, branch := range [...][]*api.Op{b.GetThenOps(), b.GetElseOps()} {
		for _, op := range branch {
			if err := w.op(op); err != nil {
				return err
			}
		}
	}
	return nil
}

// condition needs the right to read, since which branch runs tells the caller about the keys.
func (w *walk) condition(cond *api.Condition) error {
	if len(cond.GetEnd()) > 0 {
		return w.span(Read, keys.Span{Start: cond.Key, End: cond.End})
	}
	return w.key(Read, cond.GetKey(), nil)
}

func (w *walk) op(op *api.Op) error {
	switch op := op.GetOp().(type) {
	case nil:
		return nil // It reaches no key, and will be refused as invalid.
	case *api.Op_Get:
		return w.key(Read, op.Get.GetKey(), op.Get.GetKeySplices())
	case *api.Op_Scan:
		return w.scan(op.Scan)
	case *api.Op_Put:
		return w.key(Write, op.Put.GetKey(), op.Put.GetKeySplices())
	case *api.Op_Add:
		return w.key(Write, op.Add.GetKey(), nil)
	case *api.Op_Delete:
		return w.key(Write, op.Delete.GetKey(), nil)
	case *api.Op_DeleteRange:
		span := keys.Span{Start: op.DeleteRange.GetStart(), End: op.DeleteRange.GetEnd()}
		w.deletes = append(w.deletes, span)
		return w.span(Write, span)
	case *api.Op_Batch:
		return w.batch(op.Batch)
	case *api.Op_Transaction:
		for _, part := range op.Transaction.GetParts() {
			if err := w.batch(part.GetBatch()); err != nil {
				return err
			}
		}
		return nil
	case *api.Op_Ledger:
		w.namesKey = true
		return w.caller.mayCallLedger(op.Ledger)
	case *api.Op_PutMany:
		for _, pair := range op.PutMany.GetPairs() {
			if err := w.key(Write, pair.GetKey(), nil); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("permission denied: only nodes may send an operation of the kind %T", op.GetOp())
}

func (w *walk) scan(scan *api.Scan) error {
	span := keys.Span{Start: scan.GetStart(), End: scan.GetEnd()}
	if err := w.span(Read, span); err != nil {
		return err
	}
	// A reverse scan is answered by the range at its end, which may be anywhere if the span has no keys.
	if w.restricted && scan.GetReverse() && !w.caller.Rights.hasEnd(Read, span) {
		return w.caller.lacks(Read, fmt.Sprintf("the keys just below %.200q", span.End))
	}
	return nil
}

func (w *walk) key(right Right, key []byte, splices []*api.Splice) error {
	w.namesKey = true
	if right == Write && string(key) == account.RetentionKey {
		return w.caller.mayUseRetention()
	}
	if !w.restricted {
		return nil
	}
	if len(splices) == 0 {
		if w.caller.Rights.hasKey(right, key) {
			return nil
		}
		return w.caller.lacks(right, fmt.Sprintf("the key %.200q", key))
	}
	// Any number may be spliced in, so only what comes before the first is known.
	for _, splice := range splices {
		key = key[:min(uint64(len(key)), uint64(splice.GetOffset()))]
	}
	if w.caller.Rights.hasPrefix(right, key) {
		return nil
	}
	return w.caller.lacks(right, fmt.Sprintf("every key that starts with %.200q, any of which the batch could compute", key))
}

func (w *walk) span(right Right, span keys.Span) error {
	w.namesKey = true
	if !w.restricted || w.caller.Rights.hasSpan(right, span) {
		return nil
	}
	return w.caller.lacks(right, "all the keys in "+Brief(span))
}

// Brief is span.String with long bounds cut short.
func Brief(span keys.Span) string {
	if len(span.End) == 0 {
		return fmt.Sprintf("[%.200q, end)", span.Start)
	}
	return fmt.Sprintf("[%.200q, %.200q)", span.Start, span.End)
}
