package batch

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// model is batch.proto's comments in the plainest code: it copies the whole map,
// and tests each condition as it comes to it. It knows none of the size limits.
type model struct {
	now      map[string]Record
	bounds   keys.Span
	revision int64
	rules    Rules
}

func runModel(rules Rules, records map[string]Record, b *api.Batch, bounds keys.Span, revision int64) (*api.Response, map[string]Record) {
	m := model{maps.Clone(records), bounds, revision, rules}
	var frozen map[string]Record
	if rules == Format1 {
		frozen = records
	}
	result, failure := m.batch(b, 0, frozen)
	if failure != nil {
		return &api.Response{Error: failure}, records
	}
	return &api.Response{Result: result}, m.now
}

// batch runs b, which is at the given position. Its conditions see frozen, unless that is nil.
func (m *model) batch(b *api.Batch, at int, frozen map[string]Record) (*api.BatchResult, *api.Error) {
	if frozen == nil && b.ConditionsFirst {
		frozen = maps.Clone(m.now)
	}
	seen := m.now
	if frozen != nil {
		seen = frozen
	}
	result, ops, readable := choose(b, seen, frozen != nil)
	if !readable {
		return nil, &api.Error{Code: api.Code_CODE_NOT_INTEGER, Op: uint32(at)}
	}
	for i, op := range ops {
		out := new(api.OpResult)
		if nested := op.GetBatch(); nested != nil {
			var failure *api.Error
			if out.Batch, failure = m.batch(nested, i, frozen); failure != nil {
				return nil, failure
			}
		} else if code := m.op(op, result.Results, out); code != 0 {
			return nil, &api.Error{Code: code, Op: uint32(i)}
		}
		result.Results = append(result.Results, out)
	}
	return result, nil
}

// choose picks b's branch. It is not readable if an integer condition meets
// another value, which with deep set may be a condition nested in that branch.
func choose(b *api.Batch, data map[string]Record, deep bool) (result *api.BatchResult, ops []*api.Op, readable bool) {
	result, ops, readable = &api.BatchResult{Succeeded: true}, b.ThenOps, true
	if i := slices.IndexFunc(b.Conditions, func(c *api.Condition) bool { return fails(c, data, &readable) }); i >= 0 {
		result, ops = &api.BatchResult{FailedCondition: uint32(i)}, b.ElseOps
	}
	for _, op := range ops {
		if deep && readable && op.GetBatch() != nil {
			_, _, readable = choose(op.GetBatch(), data, true)
		}
	}
	return result, ops, readable
}

func fails(c *api.Condition, data map[string]Record, readable *bool) bool {
	tested := []string{string(c.Key)}
	if len(c.End) > 0 {
		if tested = keysIn(data, keys.Span{Start: c.Key, End: c.End}, false); len(tested) == 0 {
			tested = []string{""}
		}
	}
	return slices.ContainsFunc(tested, func(key string) bool {
		r, exists := data[key]
		fields, isInteger := asIntegers(r, c.Fields)
		if c.Target == api.Target_TARGET_INTEGER && !isInteger {
			*readable = false
			return true
		}
		order := []int{
			cmp.Compare(r.Version, c.Number), cmp.Compare(string(r.Value), string(c.Value)),
			cmp.Compare(r.CreateRevision, c.Number), cmp.Compare(r.ModRevision, c.Number), cmp.Compare(fields[c.Field], c.Number),
		}[c.Target]
		return !exists && c.Target == api.Target_TARGET_VALUE || ![]bool{order == 0, order != 0, order < 0, order > 0}[c.Comparison]
	})
}

func asIntegers(r Record, count uint32) (fields []int64, ok bool) {
	fields = make([]int64, max(1, count))
	words := strings.Split(string(r.Value), " ")
	if !r.Exists() || len(words) != len(fields) {
		return fields, !r.Exists()
	}
	for i, word := range words {
		n, ok := new(big.Int).SetString(word, 10)
		if !ok || !n.IsInt64() {
			return fields, false
		}
		fields[i] = n.Int64()
	}
	return fields, true
}

func (m *model) report(wanted bool, key string, out *api.OpResult) {
	if r, exists := m.now[key]; exists && wanted {
		out.Kvs = append(out.Kvs, &api.KeyValue{
			Key: []byte(key), Value: r.Value, CreateRevision: r.CreateRevision, ModRevision: r.ModRevision, Version: r.Version,
		})
	}
}

func (m *model) set(key, value string) {
	r := m.now[key]
	m.now[key] = Record{[]byte(value), cmp.Or(r.CreateRevision, m.revision), m.revision, r.Version + 1, 0}
}

func (m *model) remove(key string, previous bool, out *api.OpResult) {
	if m.report(previous, key, out); m.now[key].Exists() {
		out.Number++
	}
	delete(m.now, key)
}

func spliced(text []byte, splices []*api.Splice, earlier []*api.OpResult) string {
	s := string(text)
	for _, splice := range slices.Backward(splices) {
		s = s[:splice.Offset] + fmt.Sprintf("%.*d", max(int(splice.Width), 1), earlier[splice.Op].Number) + s[splice.Offset:]
	}
	return s
}

func (m *model) op(op *api.Op, earlier []*api.OpResult, out *api.OpResult) api.Code {
	switch op := op.Op.(type) {
	case *api.Op_Get:
		m.report(true, spliced(op.Get.Key, op.Get.KeySplices, earlier), out)
	case *api.Op_Put:
		key, value := spliced(op.Put.Key, op.Put.KeySplices, earlier), spliced(op.Put.Value, op.Put.ValueSplices, earlier)
		unsorted := func(s *api.Splice) bool { return s.Width > 0 && earlier[s.Op].Number < 0 }
		if m.rules == Current && slices.ContainsFunc(op.Put.KeySplices, unsorted) {
			return api.Code_CODE_OUT_OF_BOUNDS
		}
		if op.Put.KeepValue {
			if value = string(m.now[key].Value); !m.now[key].Exists() {
				return api.Code_CODE_KEY_NOT_FOUND
			}
		}
		m.report(op.Put.ReturnPrevious, key, out)
		m.set(key, value)
	case *api.Op_Delete:
		m.remove(string(op.Delete.Key), op.Delete.ReturnPrevious, out)
	case *api.Op_DeleteRange:
		var found []string
		found, out.Resume = m.inRange(op.DeleteRange.Start, op.DeleteRange.End, false)
		for _, key := range found {
			m.remove(key, op.DeleteRange.ReturnPrevious, out)
		}
	case *api.Op_Scan:
		m.scan(op.Scan, out)
	case *api.Op_Add:
		return m.add(op.Add, out)
	}
	return 0
}

func (m *model) inRange(start, end []byte, reverse bool) (found []string, edge []byte) {
	span := keys.Span{Start: start, End: end}
	if span.Contains(start) && reverse && !m.bounds.Contains(start) {
		edge = m.bounds.Start
	} else if span.Contains(start) && !reverse && span.Contains(m.bounds.End) {
		edge = m.bounds.End
	}
	return slices.DeleteFunc(keysIn(m.now, span, reverse), func(key string) bool { return !m.bounds.Contains([]byte(key)) }), edge
}

func (m *model) scan(s *api.Scan, out *api.OpResult) {
	var found []string
	if found, out.Resume = m.inRange(s.Start, s.End, s.Reverse); s.Count {
		out.Number, out.CountResume = int64(len(found)), out.Resume
	}
	var returned strings.Builder
	for i, key := range found {
		if i > 0 && (i == int(s.MaxKeys) || s.MaxBytes > 0 && returned.Len() >= int(s.MaxBytes)) {
			if out.Resume = []byte(key); s.Reverse {
				out.Resume = []byte(found[i-1])
			}
			return
		}
		if m.report(true, key, out); s.KeysOnly {
			out.Kvs[i].Value = nil
		}
		returned.WriteString(key + string(out.Kvs[i].Value))
	}
}

func (m *model) add(a *api.Add, out *api.OpResult) api.Code {
	if m.rules == Format1 {
		a = &api.Add{Key: a.Key, Delta: a.Delta, Min: a.Min, Max: a.Max}
	}
	fields, ok := asIntegers(m.now[string(a.Key)], a.Fields)
	if !ok {
		return api.Code_CODE_NOT_INTEGER
	}
	sum := big.NewInt(fields[a.Field])
	if !sum.Add(sum, big.NewInt(a.Delta)).IsInt64() {
		return api.Code_CODE_OVERFLOW
	}
	if out.Number = sum.Int64(); a.RaiseTo != nil {
		out.Number = max(out.Number, *a.RaiseTo)
	}
	if a.Min != nil && out.Number < *a.Min || a.Max != nil && out.Number > *a.Max {
		return api.Code_CODE_OUT_OF_BOUNDS
	}
	fields[a.Field] = out.Number
	m.set(string(a.Key), strings.Trim(fmt.Sprint(fields), "[]"))
	return 0
}
