package batch

import (
	"fmt"
	"maps"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// unsplit is a store with no key groups, which runs any batch whole.
type unsplit map[string]Record

func (u unsplit) Get(key []byte) (Record, error) { return u[string(key)], nil }

func (unsplit) Scan(keys.Span, bool, func([]byte, Record) bool) error { panic("no batch here scans") }

func (u unsplit) run(b *api.Batch) *api.Response {
	var e Evaluator
	resp := new(api.Response)
	_ = e.Run(b, u, keys.Span{}, 1, resp) // The view never fails.
	for key, record := range e.Writes() {
		u[string(key)] = record
	}
	return resp
}

func (u unsplit) transact(t *api.Transaction) *api.Response {
	if _, err := Groups(t); err != nil {
		panic(err)
	}
	trial, result := maps.Clone(u), &api.TransactionResult{Committed: true}
	for range t.Parts {
		result.Parts = append(result.Parts, new(api.PartResult))
	}
	for i := 0; i < len(t.Parts) && result.Committed; i++ {
		resp := trial.run(t.Parts[i].Batch)
		if resp.Error != nil {
			resp.Error.Part = uint32(i)
			return resp
		}
		if result.Parts[i].Result = resp.Result; resp.Result.Succeeded == t.Parts[i].Otherwise {
			result.Committed, result.FailedPart, trial = false, uint32(i), nil
			for _, earlier := range result.Parts[:i] {
				earlier.Result = nil
			}
		}
	}
	maps.Copy(u, trial)
	return &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Transaction: result}}}}
}

func TestADividedBatchDoesWhatItWouldWithNoGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func() int64 { return rapid.Int64Range(-2, 2).Draw(t, "number") }
		key := func() []byte { return fmt.Appendf(nil, "%d}n", number()) }
		ops := func() (ops []*api.Op) {
			for range rapid.IntRange(0, 3).Draw(t, "adds") {
				add := &api.Add{Key: key(), Delta: number(), Min: new(int64(-1))}
				put := &api.Put{Key: fmt.Appendf(nil, "%s/copy", add.Key), ValueSplices: []*api.Splice{{Op: uint32(len(ops))}}}
				ops = append(ops, &api.Op{Op: &api.Op_Add{Add: add}}, &api.Op{Op: &api.Op_Put{Put: put}})
			}
			return ops
		}
		b := &api.Batch{ThenOps: ops(), ElseOps: ops()}
		for range rapid.IntRange(0, 2).Draw(t, "conditions") {
			b.Conditions = append(b.Conditions, &api.Condition{Key: key(), Target: api.Target_TARGET_INTEGER, Comparison: api.Comparison_COMPARISON_LESS, Number: number() + 1})
		}
		divided, err := Divide(b)
		if err != nil {
			t.Fatal(err)
		} else if divided == nil {
			t.Skip("it has one group")
		}
		whole, parted := unsplit{}, unsplit{}
		got, want := divided.Run(parted.transact), whole.run(b)
		if got.Result != nil && want.Result != nil {
			got.Result.FailedCondition = want.Result.FailedCondition // Any that failed may be named.
		}
		if got.Error.GetCode() != want.Error.GetCode() || !proto.Equal(got.Result, want.Result) || !reflect.DeepEqual(parted, whole) {
			t.Fatalf("%v\ngave %v and left %v\nwant %v and %v", b, got.Response, parted, want, whole)
		}
	})
}

func TestABatchWhoseOnlyKeysCannotBeReachedIsNoTransaction(t *testing.T) {
	b := &api.Batch{ElseOps: []*api.Op{get("a"), get("b")}}
	divided, err := Divide(b)
	if err != nil || !divided.Run(unsplit{}.transact).Result.GetSucceeded() {
		t.Errorf("it did not succeed: %v", err)
	}
	b.ThenOps = []*api.Op{nest(new(api.Batch))}
	if _, err := Divide(b); err == nil {
		t.Error("an operation with no key was given to some group")
	}
}

func TestADividedBatchShowsARecoveryOfAnyOfItsGroups(t *testing.T) {
	divided, err := Divide(&api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("a")}}}, {Op: &api.Op_Get{Get: &api.Get{Key: []byte("b")}}}}})
	if err != nil {
		t.Fatal(err)
	}
	joined := divided.Run(func(t *api.Transaction) *api.Response {
		resp := unsplit{}.transact(t)
		resp.Result.Results[0].Transaction.Parts[1].RecoveryEpoch = 7
		return resp
	})
	if joined.RecoveryEpoch != 7 {
		t.Errorf("the second group is in epoch 7, and the batch reports %d", joined.RecoveryEpoch)
	}
}
