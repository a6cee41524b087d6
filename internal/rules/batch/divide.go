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

// before returns the items whose positions are below end.
func (p *placed[T]) before(end int) placed[T] {
	n, _ := slices.BinarySearch(p.positions, end)
	return placed[T]{p.items[:n], p.positions[:n]}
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
	// Its recovery epoch is the highest of its groups, so that a recovery of any of them shows.
	*api.Response
	// Parts has, for each operation that ran, the result of its group's part.
	Parts []*api.PartResult
}

// Transact runs a transaction, and returns a response with a result or an error. It must fail
// in the end if it is called for ever.
type Transact func(*api.Transaction) *api.Response

// Run has transact run transactions until one decides the batch.
func (d *Divided) Run(transact Transact) Joined {
	if len(d.shares) == 0 {
		// Its only keys are in else_ops, which cannot run without a condition.
		return Joined{Response: &api.Response{Result: &api.BatchResult{Succeeded: true}}}
	}
	// doubted has the code of the last error in each branch that could not be confirmed.
	var doubted struct{ then, orElse api.Code }
	for {
		then := d.attempt(transact, nil, func(s *share) (*api.Part, []int) {
			return d.part(s.conditions.items, s.then.items, false), s.then.positions
		})
		if then.undone != nil {
			var stands bool
			if then, stands = d.confirmThen(transact, then); !stands && !then.recurs(&doubted.then) {
				continue
			}
		}
		if then.failed == nil || len(d.batch.ElseOps) == 0 {
			return then.Joined
		}
		orElse := d.attempt(transact, nil, func(s *share) (*api.Part, []int) {
			if s == then.failed {
				return d.part(s.conditions.items, s.orElse.items, true), s.orElse.positions
			}
			return d.part(nil, s.orElse.items, false), s.orElse.positions
		})
		if orElse.undone != nil && orElse.undone != then.failed {
			var stands bool
			if orElse, stands = d.confirmElse(transact, orElse, then.failed); !stands && !orElse.recurs(&doubted.orElse) {
				continue
			}
		}
		if orElse.failed == nil {
			return orElse.Joined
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

// attempted is the outcome of one transaction.
type attempted struct {
	Joined
	// failed is the share whose conditions made the transaction fail, and undone the one whose data gave its error.
	failed, undone *share
}

// attempt runs one transaction. partOf gives each share's part, and its operations' positions in
// the batch. Unless last is nil, its part is tried while all the others hold their locks.
func (d *Divided) attempt(transact Transact, last *share, partOf func(*share) (*api.Part, []int)) (joined attempted) {
	var (
		t         api.Transaction
		shares    []*share
		positions [][]int
	)
	order := d.shares
	if last != nil {
		order, t.LastPartWaits = append(slices.DeleteFunc(slices.Clone(order), func(s *share) bool { return s == last }), last), true
	}
	for _, s := range order {
		if part, at := partOf(s); part != nil {
			t.Parts, shares, positions = append(t.Parts, part), append(shares, s), append(positions, at)
		}
	}
	joined.Response = transact(&t)
	if e := joined.Error; e != nil {
		if _, malformed := Groups(&t); malformed == nil && (undoneByOp(e) || e.Code == api.Code_CODE_INVALID || e.Code == api.Code_CODE_KEYS_LOST) {
			joined.undone = shares[e.Part]
		}
		if at := positions[e.Part]; undoneByOp(e) && int(e.Op) < len(at) {
			e.Op = uint32(at[e.Op])
		}
		e.Part = 0
		return joined
	}
	outcome, whole := joined.Result.Results[0].Transaction, &api.BatchResult{Succeeded: true}
	if joined.Result = whole; outcome.Committed {
		ops := len(slices.Concat(positions...))
		whole.Results, joined.Parts = make([]*api.OpResult, ops), make([]*api.PartResult, ops)
	} else {
		joined.failed, joined.Revision = shares[outcome.FailedPart], outcome.Parts[outcome.FailedPart].Revision
	}
	for i, part := range outcome.Parts {
		joined.RecoveryEpoch = max(joined.RecoveryEpoch, part.RecoveryEpoch)
		if part.Result != nil && !part.Result.Succeeded {
			whole.Succeeded, whole.FailedCondition = false, uint32(shares[i].conditions.positions[part.Result.FailedCondition])
		}
		for j, result := range part.Result.GetResults() {
			whole.Results[positions[i][j]], joined.Parts[positions[i][j]] = result, part
		}
	}
	return joined
}
