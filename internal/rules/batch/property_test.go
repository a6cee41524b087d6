package batch

import (
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// generator draws from few keys and values, so that operations meet.
type generator struct {
	*rapid.T
	group string
	rules Rules
}

func pick[T string | int64 | uint32](g generator, from ...T) T {
	return rapid.SampledFrom(from).Draw(g.T, "pick")
}

func (g generator) upTo(n int) int { return rapid.IntRange(0, n).Draw(g.T, "n") }
func (g generator) flip() bool     { return rapid.Bool().Draw(g.T, "flip") }
func (g generator) key() []byte    { return []byte(g.group + pick(g, "1", "2", "", "1\x00", "3", "01")) }
func (g generator) value() []byte {
	return []byte(pick(g, "1", "-2", "7", "", "x", "3 -4", "3 ", "9223372036854775808"))
}

func (g generator) field() (field, fields uint32) {
	fields = pick[uint32](g, 0, 0, 2, 1)
	return uint32(g.upTo(int(max(fields, 1) - 1))), fields
}

func (g generator) end() []byte {
	if g.flip() {
		return g.key()
	}
	return keys.Prefix([]byte(g.group)).End
}

func (g generator) splices(earlier []*api.Op, lo, hi int) (splices []*api.Splice) {
	for i, op := range earlier {
		if op.GetAdd() != nil && g.flip() {
			lo += g.upTo(hi - lo)
			splices = append(splices, &api.Splice{Op: uint32(i), Offset: uint32(lo), Width: pick[uint32](g, 0, 2, MaxSpliceWidth)})
		}
	}
	return splices
}

func (g generator) scan(start, end []byte) *api.Op {
	return &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{
		Start: start, End: end, Reverse: g.flip(), KeysOnly: g.flip(), Count: g.flip(),
		MaxKeys: uint32(g.upTo(3)), MaxBytes: pick[uint32](g, 0, 1, 4, 9),
	}}}
}

func (g generator) deleteRange(start, end []byte) *api.Op {
	return &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: start, End: end, ReturnPrevious: g.flip()}}}
}

func (g generator) op(earlier []*api.Op, depth int) *api.Op {
	key := g.key()
	switch pick(g, "put", "add", "scan", "put", "get", "nest", "delete", "keep", "deleteRange") {
	case "put":
		value := g.value()
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{
			Key: key, KeySplices: g.splices(earlier, len(g.group), len(key)),
			Value: value, ValueSplices: g.splices(earlier, 0, len(value)), ReturnPrevious: g.flip(),
		}}}
	case "keep":
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key, KeepValue: true}}}
	case "add":
		op := add(string(key), pick[int64](g, 1, -1, 0, 3, math.MaxInt64, math.MinInt64))
		if g.flip() {
			op.GetAdd().Min, op.GetAdd().Max = new(int64(-g.upTo(1))), new(int64(g.upTo(8)))
		}
		op.GetAdd().Field, op.GetAdd().Fields = g.field()
		if g.upTo(3) == 3 {
			op.GetAdd().RaiseTo = new(int64(g.upTo(8)))
		}
		return op
	case "scan":
		return g.scan(key, g.end())
	case "delete":
		return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: key, ReturnPrevious: g.flip()}}}
	case "deleteRange":
		return g.deleteRange(key, g.end())
	case "nest":
		if depth < 3 {
			return nest(g.batch(depth + 1))
		}
	}
	return get(string(key), g.splices(earlier, len(g.group), len(key))...)
}

func (g generator) batch(depth int) *api.Batch {
	b := &api.Batch{ConditionsFirst: g.upTo(3) == 3}
	for range g.upTo(2) {
		c := &api.Condition{
			Key: g.key(), Target: api.Target(g.upTo(int(g.rules.lastTarget()))), Comparison: api.Comparison(g.upTo(3)), Value: g.value(), Number: int64(g.upTo(6)),
		}
		if g.flip() {
			c.End = g.end()
		}
		if c.Target == api.Target_TARGET_INTEGER {
			c.Field, c.Fields = g.field()
		}
		b.Conditions = append(b.Conditions, c)
	}
	for _, ops := range []*[]*api.Op{&b.ThenOps, &b.ElseOps} {
		for range g.upTo(6) {
			*ops = append(*ops, g.op(*ops, depth))
		}
	}
	return b
}

func (g generator) request() *api.Request {
	bound := func() []byte { return []byte(pick(g, "", "a}2", "b}", "b}2", "c}", "d")) }
	switch pick(g, "batch", "batch", "scan", "batch", "deleteRange") {
	case "scan":
		return &api.Request{Batch: then(g.scan(bound(), bound()))}
	case "deleteRange":
		return &api.Request{Batch: then(g.deleteRange(bound(), bound()))}
	}
	return &api.Request{Batch: g.batch(1)}
}

func sizeOf(records map[string]Record) (size int64) {
	for key, r := range records {
		size += int64(len(key) + len(r.Value))
	}
	return size
}

func TestEvaluatorMatchesModel(t *testing.T) {
	spans := []keys.Span{{End: []byte("b}")}, {Start: []byte("b}"), End: []byte("c}")}, {Start: []byte("c}")}}
	var e Evaluator
	rapid.Check(t, func(t *rapid.T) {
		view, records := &mapView{records: map[string]Record{}}, map[string]Record{}
		var kept, keptCopy *api.BatchResult
		for revision := range int64(60) {
			g := generator{T: t}
			g.group = pick(g, "b}", "a}", "c}")
			if g.upTo(3) == 3 {
				g.rules = Format1
			}
			e.Rules = g.rules
			req := g.request()
			shape, err := g.rules.Check(req)
			if err != nil {
				t.Fatal(req, err)
			}
			for _, span := range spans {
				if !shape.In(span) {
					continue
				}
				var want *api.Response
				sizeBefore := sizeOf(records)
				want, records = runModel(g.rules, records, req.Batch, span, revision+1)
				got := view.run(&e, req.Batch, span, revision+1)
				if got.Error != nil {
					got.Error.Message = ""
				}
				if !proto.Equal(got, want) {
					t.Fatalf("%v in %v:\n got %v\nwant %v", req, span, got, want)
				}
				if growth := sizeOf(records) - sizeBefore; e.Growth() != growth {
					t.Fatalf("%v grew the data by %d bytes, and Growth is %d", req, growth, e.Growth())
				}
				if g.flip() {
					e.Keep()
					kept, keptCopy = got.Result, want.Result
				}
			}
			if !proto.Equal(kept, keptCopy) {
				t.Fatalf("a kept result changed from %v to %v", keptCopy, kept)
			}
			if diff := cmp.Diff(records, view.records, cmpopts.EquateEmpty()); diff != "" {
				t.Fatalf("data after %v:\n%s", req, diff)
			}
		}
	})
}

func TestStaysInGroupMatchesGroupSpan(t *testing.T) {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{'}', '~', 0, 'a', 0xff}), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			span := keys.Span{Start: key.Draw(t, "start"), End: key.Draw(t, "end")}
			if got := staysInGroup(span.Start, span.End); got != (empty(span) || keys.GroupSpan(span.Start).Covers(span)) {
				t.Fatalf("staysInGroup%v = %t", span, got)
			}
		}
	})
}
