package batch

import (
	"bytes"
	"cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// decide tests the conditions of b on the data as it is now. It returns a result
// with an empty place for each operation that will run. If ahead is set, or b asks
// for it, the batches nested in the chosen branch are decided now as well.
func (e *Evaluator) decide(b *api.Batch, ahead bool) (*api.BatchResult, error) {
	result := &e.results.batches.take(1, chunkValues)[0]
	result.Succeeded = true
	for i, cond := range b.Conditions {
		holds, err := e.test(cond)
		if err != nil {
			return nil, err
		}
		if e.exhausted() {
			return nil, errExamined
		}
		if !holds {
			result.Succeeded, result.FailedCondition = false, uint32(i)
			break
		}
	}
	ops := branch(b, result)
	result.Results = e.results.forOps(len(ops))
	if !ahead && !e.Rules.conditionsFirst(b) {
		return result, nil
	}
	for i, op := range ops {
		if nested := op.GetBatch(); nested != nil {
			var err error
			if result.Results[i].Batch, err = e.decide(nested, true); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

func branch(b *api.Batch, result *api.BatchResult) []*api.Op {
	if result.Succeeded {
		return b.ThenOps
	}
	return b.ElseOps
}

func (e *Evaluator) test(cond *api.Condition) (bool, error) {
	if len(cond.End) > 0 {
		return e.testSpan(cond)
	}
	found, err := e.data.load(cond.Key)
	if err != nil {
		return false, err
	}
	return e.satisfies(cond.Key, found.now, cond)
}

func (e *Evaluator) testSpan(cond *api.Condition) (bool, error) {
	holds, unreadable := e.satisfies(cond.Key, Record{}, cond)
	err := e.data.scan(keys.Span{Start: cond.Key, End: cond.End}, false, func(key []byte, r Record) bool {
		holds, unreadable = e.satisfies(key, r, cond)
		return holds && !e.exhausted()
	})
	return holds, cmp.Or(err, unreadable)
}

func (e *Evaluator) satisfies(key []byte, r Record, cond *api.Condition) (bool, error) {
	var order int
	number := e.clockOr(cond.ClockUnit, cond.Number)
	switch cond.Target {
	case api.Target_TARGET_VALUE:
		if !r.Exists() {
			return false, nil
		}
		order = bytes.Compare(r.Value, cond.Value)
	case api.Target_TARGET_INTEGER:
		field, count := Current.field(cond)
		c, err := readCounters(key, r, count)
		if err != nil {
			return false, err
		}
		order = cmp.Compare(c.values[field], number)
	case api.Target_TARGET_VERSION:
		order = cmp.Compare(r.Version, number)
	case api.Target_TARGET_CREATE_REVISION:
		order = cmp.Compare(r.CreateRevision, number)
	case api.Target_TARGET_MOD_REVISION:
		order = cmp.Compare(r.ModRevision, number)
	}
	return Holds(cond.Comparison, order), nil
}

// Holds reports whether a comparison is true of two things in the given order,
// which is as cmp.Compare returns it.
func Holds(comparison api.Comparison, order int) bool {
	switch comparison {
	case api.Comparison_COMPARISON_NOT_EQUAL:
		return order != 0
	case api.Comparison_COMPARISON_LESS:
		return order < 0
	case api.Comparison_COMPARISON_GREATER:
		return order > 0
	default:
		return order == 0
	}
}
