package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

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

func (s store) holds(c *api.Condition) bool {
	kvs := s.one(c.Key)
	if len(c.End) > 0 {
		kvs = s.span(string(c.Key), string(c.End))
	}
	if len(kvs) == 0 {
		if c.Target == api.Target_TARGET_VALUE {
			return false
		}
		kvs = []*api.KeyValue{{}}
	}
	return !slices.ContainsFunc(kvs, func(kv *api.KeyValue) bool {
		order := map[api.Target]int{
			api.Target_TARGET_VALUE:           bytes.Compare(kv.Value, c.Value),
			api.Target_TARGET_VERSION:         cmp.Compare(kv.Version, c.Number),
			api.Target_TARGET_CREATE_REVISION: cmp.Compare(kv.CreateRevision, c.Number),
			api.Target_TARGET_MOD_REVISION:    cmp.Compare(kv.ModRevision, c.Number),
		}[c.Target]
		return !map[api.Comparison]bool{
			api.Comparison_COMPARISON_EQUAL:     order == 0,
			api.Comparison_COMPARISON_NOT_EQUAL: order != 0,
			api.Comparison_COMPARISON_LESS:      order < 0,
			api.Comparison_COMPARISON_GREATER:   order > 0,
		}[c.Comparison]
	})
}

// execution is one outermost batch under way.
type execution struct {
	before, now store
	revision    int64
}

// apply returns the store after a batch whose writes get the revision, and the answer to expect.
func (s store) apply(b *api.Batch, revision int64) (store, *api.BatchResult, api.Code) {
	e := execution{s, maps.Clone(s), revision}
	result, code := e.batch(b)
	if result == nil {
		return s, nil, code
	}
	return e.now, result, code
}

func (e execution) batch(b *api.Batch) (*api.BatchResult, api.Code) {
	result, ops := &api.BatchResult{Succeeded: true}, b.ThenOps
	if i := slices.IndexFunc(b.Conditions, func(c *api.Condition) bool { return !e.before.holds(c) }); i >= 0 {
		result, ops = &api.BatchResult{FailedCondition: uint32(i)}, b.ElseOps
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
	sum := new(big.Int)
	for _, kv := range e.now.one(a.Key) {
		if _, ok := sum.SetString(string(kv.Value), 10); !ok {
			return 0, api.Code_CODE_NOT_INTEGER
		}
	}
	switch sum.Add(sum, big.NewInt(a.Delta)); {
	case !sum.IsInt64():
		return 0, api.Code_CODE_OVERFLOW
	case a.Min != nil && sum.Int64() < *a.Min, a.Max != nil && sum.Int64() > *a.Max:
		return 0, api.Code_CODE_OUT_OF_BOUNDS
	}
	e.set(a.Key, []byte(sum.String()))
	return sum.Int64(), api.Code_CODE_UNSPECIFIED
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
