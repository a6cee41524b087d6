package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// store is batch.proto's comments, as code. Its entries are never changed in place.
type store map[string]*api.KeyValue

func (s store) span(start, end string) (kvs []*api.KeyValue) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if start <= key && key < end {
			kvs = append(kvs, s[key])
		}
	}
	return kvs
}

func (s store) one(key []byte) []*api.KeyValue { return s.span(string(key), string(key)+"\x00") }

// integers reads a value as Add does. A missing key has only zeros.
func integers(kv *api.KeyValue, fields uint32) ([]int64, bool) {
	numbers := make([]int64, max(fields, 1))
	if kv.GetVersion() == 0 {
		return numbers, true
	}
	parts := strings.Split(string(kv.Value), " ")
	if len(parts) != len(numbers) {
		return nil, false
	}
	for i, part := range parts {
		var err error
		if numbers[i], err = strconv.ParseInt(part, 10, 64); err != nil {
			return nil, false
		}
	}
	return numbers, true
}

// holds also returns the code that undoes the batch, if the condition meets a value that is no integer.
func (s store) holds(c *api.Condition) (held bool, code api.Code) {
	kvs := s.one(c.Key)
	if len(c.End) > 0 {
		kvs = s.span(string(c.Key), string(c.End))
	}
	if len(kvs) == 0 {
		if c.Target == api.Target_TARGET_VALUE {
			return false, code
		}
		kvs = []*api.KeyValue{{}}
	}
	held = !slices.ContainsFunc(kvs, func(kv *api.KeyValue) bool {
		var integer int64
		if c.Target == api.Target_TARGET_INTEGER {
			numbers, ok := integers(kv, c.Fields)
			if !ok {
				code = api.Code_CODE_NOT_INTEGER
				return true
			}
			integer = numbers[c.Field]
		}
		order := map[api.Target]int{
			api.Target_TARGET_VALUE:           bytes.Compare(kv.Value, c.Value),
			api.Target_TARGET_VERSION:         cmp.Compare(kv.Version, c.Number),
			api.Target_TARGET_CREATE_REVISION: cmp.Compare(kv.CreateRevision, c.Number),
			api.Target_TARGET_MOD_REVISION:    cmp.Compare(kv.ModRevision, c.Number),
			api.Target_TARGET_INTEGER:         cmp.Compare(integer, c.Number),
		}[c.Target]
		return !map[api.Comparison]bool{
			api.Comparison_COMPARISON_EQUAL:     order == 0,
			api.Comparison_COMPARISON_NOT_EQUAL: order != 0,
			api.Comparison_COMPARISON_LESS:      order < 0,
			api.Comparison_COMPARISON_GREATER:   order > 0,
		}[c.Comparison]
	})
	return held, code
}

// branch returns a batch's empty result and the operations to run, or the code that undoes it.
func (s store) branch(b *api.Batch) (*api.BatchResult, []*api.Op, api.Code) {
	for i, c := range b.Conditions {
		if held, code := s.holds(c); code != api.Code_CODE_UNSPECIFIED {
			return nil, nil, code
		} else if !held {
			return &api.BatchResult{FailedCondition: uint32(i)}, b.ElseOps, code
		}
	}
	return &api.BatchResult{Succeeded: true}, b.ThenOps, api.Code_CODE_UNSPECIFIED
}

// testAll returns the first error in the conditions of a batch and of those that it will run.
func (s store) testAll(b *api.Batch) api.Code {
	_, ops, code := s.branch(b)
	for _, op := range ops {
		if code == api.Code_CODE_UNSPECIFIED && op.GetBatch() != nil {
			code = s.testAll(op.GetBatch())
		}
	}
	return code
}

// execution is one outermost batch under way.
type execution struct {
	now store
	// frozen is what conditions see inside a batch that has conditions_first.
	frozen   store
	revision int64
}

// apply returns the store after a batch whose writes get the revision, and the answer to expect.
func (s store) apply(b *api.Batch, revision int64) (store, *api.BatchResult, api.Code) {
	e := execution{now: maps.Clone(s), revision: revision}
	result, code := e.batch(b)
	if result == nil {
		return s, nil, code
	}
	return e.now, result, code
}

func (e execution) batch(b *api.Batch) (*api.BatchResult, api.Code) {
	if e.frozen == nil && b.ConditionsFirst {
		e.frozen = maps.Clone(e.now)
		if code := e.frozen.testAll(b); code != api.Code_CODE_UNSPECIFIED {
			return nil, code
		}
	}
	seen := e.now
	if e.frozen != nil {
		seen = e.frozen
	}
	result, ops, code := seen.branch(b)
	if result == nil {
		return nil, code
	}
	for _, op := range ops {
		out, code := e.op(op, result.Results)
		if code != api.Code_CODE_UNSPECIFIED {
			return nil, code
		}
		result.Results = append(result.Results, out)
	}
	return result, api.Code_CODE_UNSPECIFIED
}

func (e execution) op(op *api.Op, earlier []*api.OpResult) (out *api.OpResult, code api.Code) {
	out = &api.OpResult{}
	switch op := op.Op.(type) {
	case *api.Op_Get:
		out.Kvs = e.now.one(op.Get.Key)
	case *api.Op_Scan:
		out = e.scan(op.Scan)
	case *api.Op_Put:
		previous, value := e.now.one(op.Put.Key), op.Put.Value
		for _, s := range slices.Backward(op.Put.ValueSplices) {
			value = slices.Concat(value[:s.Offset], fmt.Append(nil, earlier[s.Op].Number), value[s.Offset:])
		}
		if op.Put.KeepValue {
			if len(previous) == 0 {
				return nil, api.Code_CODE_KEY_NOT_FOUND
			}
			value = previous[0].Value
		}
		if op.Put.ReturnPrevious {
			out.Kvs = previous
		}
		e.set(op.Put.Key, value)
	case *api.Op_Delete:
		out = e.remove(e.now.one(op.Delete.Key), op.Delete.ReturnPrevious)
	case *api.Op_DeleteRange:
		out = e.remove(e.now.span(string(op.DeleteRange.Start), string(op.DeleteRange.End)), op.DeleteRange.ReturnPrevious)
	case *api.Op_Add:
		out.Number, code = e.add(op.Add)
	case *api.Op_Batch:
		out.Batch, code = e.batch(op.Batch)
	}
	return out, code
}

func (e execution) scan(s *api.Scan) *api.OpResult {
	out, kvs := &api.OpResult{}, e.now.span(string(s.Start), string(s.End))
	if s.Reverse {
		slices.Reverse(kvs)
	}
	if s.Count {
		out.Number = int64(len(kvs))
	}
	if s.MaxKeys > 0 {
		kvs = kvs[:min(len(kvs), int(s.MaxKeys))]
	}
	for _, kv := range kvs {
		if s.KeysOnly {
			kv = &api.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version}
		}
		out.Kvs = append(out.Kvs, kv)
	}
	return out
}

func (e execution) add(a *api.Add) (int64, api.Code) {
	numbers, ok := integers(e.now[string(a.Key)], a.Fields)
	if !ok {
		return 0, api.Code_CODE_NOT_INTEGER
	}
	exact := new(big.Int).Add(big.NewInt(numbers[a.Field]), big.NewInt(a.Delta))
	if !exact.IsInt64() {
		return 0, api.Code_CODE_OVERFLOW
	}
	sum := exact.Int64()
	if a.RaiseTo != nil {
		sum = max(sum, *a.RaiseTo)
	}
	if a.Min != nil && sum < *a.Min || a.Max != nil && sum > *a.Max {
		return 0, api.Code_CODE_OUT_OF_BOUNDS
	}
	numbers[a.Field] = sum
	e.set(a.Key, bytes.Trim(fmt.Append(nil, numbers), "[]"))
	return sum, api.Code_CODE_UNSPECIFIED
}

func (e execution) set(key, value []byte) {
	old := e.now[string(key)]
	e.now[string(key)] = &api.KeyValue{Key: key, Value: value, CreateRevision: cmp.Or(old.GetCreateRevision(), e.revision), ModRevision: e.revision, Version: old.GetVersion() + 1}
}

func (e execution) remove(kvs []*api.KeyValue, returnPrevious bool) *api.OpResult {
	for _, kv := range kvs {
		delete(e.now, string(kv.Key))
	}
	out := &api.OpResult{Number: int64(len(kvs))}
	if returnPrevious {
		out.Kvs = kvs
	}
	return out
}
