package batch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// Divided is a batch whose keys are in several groups, as the transactions that run it.
//
// A transaction commits only if all its conditions hold. So the batch's then_ops are one
// transaction. If a group's conditions fail, its else_ops are another, which needs them to go on failing.
type Divided struct {
	batch  *api.Batch
	shares []*share
}

// share is what a batch has in one key group.
type share struct {
	group        []byte
	conditions   placed[api.Condition]
	then, orElse placed[api.Op]
}

// placed has some items of a list, with their positions in it.
type placed[T api.Condition | api.Op] struct {
	items     []*T
	positions []int
}

func (p *placed[T]) add(item *T, position int) {
	p.items, p.positions = append(p.items, item), append(p.positions, position)
}

// Divide returns nil for a batch that is to be sent as it is, because it does not name two key groups.
func Divide(b *api.Batch) (*Divided, error) {
	if _, err := Check(&api.Request{Batch: b}); !errors.Is(err, errTwoGroups) {
		return nil, nil
	}
	d := &Divided{batch: b}
	for i, cond := range b.Conditions {
		var c checker
		if err := c.condition(cond); err != nil {
			return nil, fmt.Errorf("condition %d: %w", i, err)
		}
		d.shareOf(c.group).conditions.add(cond, i)
	}
	err := d.divideOps(b.ThenOps, func(s *share) *placed[api.Op] { return &s.then })
	if err == nil && len(b.Conditions) > 0 {
		err = d.divideOps(b.ElseOps, func(s *share) *placed[api.Op] { return &s.orElse })
	}
	return d, err
}

func (d *Divided) shareOf(group []byte) *share {
	if i := slices.IndexFunc(d.shares, func(s *share) bool { return bytes.Equal(s.group, group) }); i >= 0 {
		return d.shares[i]
	}
	d.shares = append(d.shares, &share{group: group})
	return d.shares[len(d.shares)-1]
}

func (d *Divided) divideOps(ops []*api.Op, branchOf func(*share) *placed[api.Op]) error {
	for i, op := range ops {
		var c checker
		if err := c.op(op, ops[:i], 1); err != nil {
			return fmt.Errorf("operation %d: %w", i, err)
		}
		if c.group == nil {
			return fmt.Errorf("operation %d: it names no key, so it belongs to none of the batch's key groups", i)
		}
		branch := branchOf(d.shareOf(c.group))
		op, ok := renumbered(op, branch.positions)
		if !ok {
			return fmt.Errorf("operation %d: it splices a sum from another key group, and can use only those of its own", i)
		}
		branch.add(op, i)
	}
	return nil
}

// renumbered returns op for a branch that has only the operations at the given positions.
func renumbered(op *api.Op, positions []int) (_ *api.Op, ok bool) {
	splices := func() []*api.Splice {
		return slices.Concat(op.GetGet().GetKeySplices(), op.GetPut().GetKeySplices(), op.GetPut().GetValueSplices())
	}
	if len(splices()) > 0 {
		op = proto.CloneOf(op)
	}
	for _, s := range splices() {
		i := slices.Index(positions, int(s.Op))
		if i < 0 {
			return nil, false
		}
		s.Op = uint32(i)
	}
	return op, true
}

// Joined is the outcome of a Divided batch.
type Joined struct {
	// Response is as for an ordinary batch. Its revision and range are those of the group that was named first.
	*api.Response
	// Parts has, for each operation that ran, the result of its group's part.
	Parts []*api.PartResult
}

// Run has transact run transactions until one decides the batch. transact returns a response
// with a result or an error, and must fail in the end if it is called for ever.
func (d *Divided) Run(transact func(*api.Transaction) *api.Response) Joined {
	if len(d.shares) == 0 {
		// Its only keys are in else_ops, which cannot run without a condition.
		return Joined{Response: &api.Response{Result: &api.BatchResult{Succeeded: true}}}
	}
	for {
		joined, failed := d.attempt(transact, func(s *share) (*api.Part, []int) {
			return d.part(s.conditions.items, s.then.items, false), s.then.positions
		})
		if undoneByOp(joined.Error) && len(d.batch.Conditions) > 0 {
			// The operation was tried in its own group, and should not have run if another's conditions fail.
			var tested Joined
			if tested, failed = d.attempt(transact, func(s *share) (*api.Part, []int) { return d.part(s.conditions.items, nil, false), nil }); failed != nil {
				joined = tested
			} else if tested.Error != nil && !undoneByOp(tested.Error) {
				joined.Error = &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: tested.Error.Message}
			}
		}
		if failed == nil || len(d.batch.ElseOps) == 0 {
			return joined
		}
		joined, holdAgain := d.attempt(transact, func(s *share) (*api.Part, []int) {
			if s == failed {
				return d.part(s.conditions.items, s.orElse.items, true), s.orElse.positions
			}
			return d.part(nil, s.orElse.items, false), s.orElse.positions
		})
		if holdAgain == nil {
			return joined
		}
	}
}

func undoneByOp(e *api.Error) bool {
	return slices.Contains([]api.Code{api.Code_CODE_OUT_OF_BOUNDS, api.Code_CODE_OVERFLOW, api.Code_CODE_NOT_INTEGER, api.Code_CODE_KEY_NOT_FOUND}, e.GetCode())
}

// part returns nil if there is nothing to test or do.
func (d *Divided) part(conditions []*api.Condition, ops []*api.Op, otherwise bool) *api.Part {
	if len(conditions)+len(ops) == 0 {
		return nil
	}
	b := &api.Batch{Conditions: conditions, ThenOps: ops, ConditionsFirst: d.batch.ConditionsFirst}
	if otherwise {
		b.ThenOps, b.ElseOps = nil, ops
	}
	return &api.Part{Batch: b, Otherwise: otherwise}
}

// attempt runs one transaction. partOf gives each share's part, and its operations' positions in
// the batch. If a part's conditions make the transaction fail, attempt also returns its share.
func (d *Divided) attempt(transact func(*api.Transaction) *api.Response, partOf func(*share) (*api.Part, []int)) (joined Joined, failed *share) {
	var (
		t         api.Transaction
		shares    []*share
		positions [][]int
	)
	for _, s := range d.shares {
		if part, at := partOf(s); part != nil {
			t.Parts, shares, positions = append(t.Parts, part), append(shares, s), append(positions, at)
		}
	}
	joined.Response = transact(&t)
	if e := joined.Error; e != nil {
		if at := positions[e.Part]; undoneByOp(e) && int(e.Op) < len(at) {
			e.Op, e.Part = uint32(at[e.Op]), 0
		}
		return joined, nil
	}
	outcome, whole := joined.Result.Results[0].Transaction, &api.BatchResult{Succeeded: true}
	if joined.Result = whole; outcome.Committed {
		ops := len(slices.Concat(positions...))
		whole.Results, joined.Parts = make([]*api.OpResult, ops), make([]*api.PartResult, ops)
	} else {
		failed, joined.Revision = shares[outcome.FailedPart], outcome.Parts[outcome.FailedPart].Revision
	}
	for i, part := range outcome.Parts {
		if part.Result != nil && !part.Result.Succeeded {
			whole.Succeeded, whole.FailedCondition = false, uint32(shares[i].conditions.positions[part.Result.FailedCondition])
		}
		for j, result := range part.Result.GetResults() {
			whole.Results[positions[i][j]], joined.Parts[positions[i][j]] = result, part
		}
	}
	return joined, failed
}
