package batch

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// A part that is undone holds no lock, so its error says nothing of the other groups at that
// moment. Their conditions may have called for the other branch. The error of a divided batch
// therefore counts only once the part has met it again while those conditions were locked.

// confirmThen follows an attempt at the then_ops that a part has undone. It returns that error or
// a failed condition, as of one moment. It returns first and false if the data has changed.
func (d *Divided) confirmThen(transact Transact, first attempted) (_ attempted, stands bool) {
	suspect, tested := first.undone, len(d.batch.Conditions)
	if len(suspect.conditions.items) == tested {
		return first, true
	}
	ops, harmless := rehearsal(suspect.then.items, first.Error.Code)
	for {
		again := d.attempt(transact, suspect, func(s *share) (*api.Part, []int) {
			conditions := s.conditions.before(tested).items
			if s == suspect {
				return d.part(conditions, ops, false), s.then.positions
			}
			return d.part(conditions, nil, false), nil
		})
		if again.undone == nil || again.undone == suspect {
			return again.confirms(first, harmless)
		}
		// One of another group's conditions cannot be tested. That is the answer unless an earlier one fails.
		suspect, ops, harmless = again.undone, nil, api.Code_CODE_UNSPECIFIED
		tested = slices.Max(suspect.conditions.before(tested).positions) + 1
	}
}

// confirmElse is confirmThen for the else_ops, which are due while the conditions of failed fail.
func (d *Divided) confirmElse(transact Transact, first attempted, failed *share) (_ attempted, stands bool) {
	ops, harmless := rehearsal(first.undone.orElse.items, first.Error.Code)
	return d.attempt(transact, first.undone, func(s *share) (*api.Part, []int) {
		switch s {
		case first.undone:
			return d.part(nil, ops, false), s.orElse.positions
		case failed:
			return d.part(s.conditions.items, nil, true), nil
		}
		return nil, nil
	}).confirms(first, harmless)
}

// confirms judges a rehearsal, which ends with the code harmless if its operations have succeeded.
func (a attempted) confirms(first attempted, harmless api.Code) (_ attempted, stands bool) {
	switch {
	case a.failed != nil:
	case a.Error == nil, a.Error.Code == harmless:
		return first, false
	case a.Error.Code == api.Code_CODE_OUTCOME_UNKNOWN, a.Error.Code == api.Code_CODE_ID_TOO_OLD:
		a.Error.Code = api.Code_CODE_UNAVAILABLE // A rehearsal never writes.
	}
	return a, true
}

// recurs reports whether an error that no rehearsal can meet has come twice running. A part's
// share of the results, and the size of its writes, are judged only if it runs to its end.
func (a attempted) recurs(last *api.Code) bool {
	again := *last == a.Error.Code && !undoneByOp(a.Error)
	*last = a.Error.Code
	return again
}

// rehearsal returns ops in a form that never writes. If they would, they are followed by two
// operations that undo the batch with the code harmless, which differs from the expected one.
func rehearsal(ops []*api.Op, expected api.Code) (_ []*api.Op, harmless api.Code) {
	key := writtenKey(ops)
	if key == nil {
		return ops, api.Code_CODE_UNSPECIFIED
	}
	if harmless = api.Code_CODE_KEY_NOT_FOUND; expected == harmless {
		harmless = api.Code_CODE_OUT_OF_BOUNDS
	}
	return slices.Concat(ops, undoing(key, harmless)), harmless
}

// undoing returns operations that always undo their batch, with one of the two harmless codes.
func undoing(key []byte, code api.Code) []*api.Op {
	last := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key, KeepValue: true}}}
	if code == api.Code_CODE_OUT_OF_BOUNDS {
		last.Op = &api.Op_Add{Add: &api.Add{Key: key, Min: new(int64(1))}}
	}
	return []*api.Op{{Op: &api.Op_Delete{Delete: &api.Delete{Key: key}}}, last}
}

// unrehearsed returns p without any operations that rehearsal has added, which count toward no
// limit. A part that has them cannot vote yes, so it is never stored.
func unrehearsed(p *api.Part) *api.Part {
	ops := p.GetBatch().GetThenOps()
	n := len(ops) - 2
	if n <= 0 || ops[n].GetDelete() == nil || p.Commuting || p.Otherwise {
		return p
	}
	key := writtenKey(ops[:n])
	added := func(code api.Code) bool {
		return slices.EqualFunc(ops[n:], undoing(key, code), func(a, b *api.Op) bool { return proto.Equal(a, b) })
	}
	if key == nil || !added(api.Code_CODE_KEY_NOT_FOUND) && !added(api.Code_CODE_OUT_OF_BOUNDS) {
		return p
	}
	plain := proto.CloneOf(p)
	plain.Batch.ThenOps = plain.Batch.ThenOps[:n]
	return plain
}

// writtenKey returns a key that whoever may run ops may write, or nil if they only read.
func writtenKey(ops []*api.Op) []byte {
	i := slices.IndexFunc(ops, writes)
	if i < 0 {
		return nil
	}
	op := ops[i]
	if b := op.GetBatch(); b != nil {
		return writtenKey(slices.Concat(b.ThenOps, b.ElseOps))
	}
	key := slices.Concat(op.GetPut().GetKey(), op.GetAdd().GetKey(), op.GetDelete().GetKey(), op.GetDeleteRange().GetStart())
	return key[:min(len(key), MaxKeyBytes)]
}
