package batch

import (
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// mapView spoils what it has handed out as soon as View's contract allows.
type mapView struct {
	records map[string]Record
	lent    []byte
}

func (v *mapView) lend(key string) ([]byte, Record) {
	r := v.records[key]
	clear(v.lent)
	v.lent = append([]byte(key), r.Value...)
	r.Value = v.lent[len(key):]
	return v.lent[:len(key):len(key)], r
}

func (v *mapView) Get(key []byte) (Record, error) {
	_, r := v.lend(string(key))
	return r, nil
}

func (v *mapView) Scan(span keys.Span, reverse bool, visit func([]byte, Record) bool) error {
	for _, key := range keysIn(v.records, span, reverse) {
		if !visit(v.lend(key)) {
			break
		}
	}
	clear(v.lent)
	return nil
}

func keysIn(records map[string]Record, span keys.Span, reverse bool) []string {
	found := slices.DeleteFunc(slices.Sorted(maps.Keys(records)), func(key string) bool { return !span.Contains([]byte(key)) })
	if reverse {
		slices.Reverse(found)
	}
	return found
}

// run evaluates b and stores its writes.
func (v *mapView) run(e *Evaluator, b *api.Batch, bounds keys.Span, revision int64) *api.Response {
	resp := new(api.Response)
	if err := e.Run(b, v, bounds, revision, resp); err != nil {
		panic(err)
	}
	for key, r := range e.Writes() {
		r.Value = slices.Clone(r.Value)
		if v.records[string(key)] = r; !r.Exists() {
			delete(v.records, string(key))
		}
	}
	return resp
}

func then(ops ...*api.Op) *api.Batch { return &api.Batch{ThenOps: ops} }

func get(key string, splices ...*api.Splice) *api.Op {
	return &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key), KeySplices: splices}}}
}

func put(key, value string, splices ...*api.Splice) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: []byte(value), ValueSplices: splices}}}
}

func add(key string, delta int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta}}}
}

func del(key string) *api.Op {
	return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(key)}}}
}

func scan(start, end string, reverse bool) *api.Op {
	return &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: []byte(start), End: []byte(end), Reverse: reverse}}}
}

func deleteRange(start, end string) *api.Op {
	return &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(start), End: []byte(end)}}}
}

func nest(b *api.Batch) *api.Op { return &api.Op{Op: &api.Op_Batch{Batch: b}} }
