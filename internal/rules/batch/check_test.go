package batch

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
)

func TestCheckLimits(t *testing.T) {
	text := func(n int) string { return strings.Repeat("x", n) }
	gets := func(n int) []*api.Op { return slices.Repeat([]*api.Op{get("k")}, n) }
	conditions := func(n int) *api.Batch {
		return &api.Batch{Conditions: slices.Repeat([]*api.Condition{{Key: []byte("k")}}, n)}
	}
	nested := func(depth int) *api.Batch {
		b := then()
		for range depth - 1 {
			b = then(nest(b))
		}
		return b
	}
	fieldAdd := func(field, fields uint32) *api.Op {
		return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Field: field, Fields: fields}}}
	}
	counter := add("g}n", 1)
	for _, c := range []struct {
		name  string
		batch *api.Batch
		want  string // part of the error, or empty for none
	}{
		{"no batch", nil, "no batch"},
		{"empty batch", then(), ""},
		{"empty operation", then(&api.Op{}), "operation 0: it is empty"},
		{"nil operation", then(nil), "operation 0: it is empty"},
		{"nil condition", &api.Batch{Conditions: []*api.Condition{nil}}, "condition 0: it is empty"},
		{"unknown target", &api.Batch{Conditions: []*api.Condition{{Key: []byte("k"), Target: 5}}}, "unknown target"},
		{"unknown comparison", &api.Batch{Conditions: []*api.Condition{{Key: []byte("k"), Comparison: 4}}}, "unknown comparison"},
		{"last field", then(fieldAdd(MaxFields-1, MaxFields)), ""},
		{"field past the last", then(fieldAdd(1, 0)), "field 1 of 1"},
		{"too many fields", then(fieldAdd(0, MaxFields+1)), "at most 16"},
		{"field of a version", &api.Batch{Conditions: []*api.Condition{{Key: []byte("k"), Fields: 2}}}, "only an integer"},
		{"empty key", then(get("")), "key is empty"},
		{"longest key", then(get(text(MaxKeyBytes))), ""},
		{"key too long", then(get(text(MaxKeyBytes + 1))), "limit is 4096"},
		{"span of the longest key", then(get(text(MaxKeyBytes)), scan(text(MaxKeyBytes), text(MaxKeyBytes)+"\x00", false)), ""},
		{"bound too long", then(scan("", text(MaxKeyBytes+2), false)), "a bound has"},
		{"longest value", then(put("k", text(MaxValueBytes))), ""},
		{"value too long", then(put("k", text(MaxValueBytes+1))), "limit is 1048576"},
		{"value too long once spliced", then(counter, put("g}v", text(MaxValueBytes-19), &api.Splice{})), "limit is 1048576"},
		{"request too long", then(put("k", text(MaxValueBytes)), put("k", text(MaxValueBytes))), "limit is 2097152"},
		{"most operations", then(gets(MaxOps)...), ""},
		{"too many operations, nested", then(nest(then(gets(MaxOps)...))), "1024 operations"},
		{"most conditions", conditions(MaxConditions), ""},
		{"too many conditions", conditions(MaxConditions + 1), "1024 conditions"},
		{"deepest", nested(MaxDepth), ""},
		{"too deep", nested(MaxDepth + 1), "nested past"},
		{"one group", then(get("a}1"), put("a}2}", "")), ""},
		{"two groups", &api.Batch{ThenOps: []*api.Op{get("a}1")}, ElseOps: []*api.Op{get("b}1")}}, `both "a}" and "b}"`},
		{"two keys with no brace", then(get("a"), get("ab")), `both "a" and "ab"`},
		{"span of a whole group", then(get("a}"), scan("a}", "a~", false)), ""},
		{"span past its group", then(get("a}"), deleteRange("a}", "a~\x00")), "leaves key group"},
		{"unbounded span", then(get("a}"), scan("a}", "", false)), "leaves key group"},
		{"nested scan is not alone", then(nest(then(scan("a", "z", false)))), "leaves key group"},
		{"splice after the group", then(counter, get("g}", &api.Splice{Offset: 2})), ""},
		{"splice inside the group", then(counter, get("g}", &api.Splice{Offset: 1})), "change the key group"},
		{"splice in a key with no brace", then(add("g", 1), get("g", &api.Splice{Offset: 1})), "change the key group"},
		{"splice past the end", then(counter, get("g}", &api.Splice{Offset: 3})), "offset 3"},
		{"splices out of order", then(counter, put("g}", "ab", &api.Splice{Offset: 1}, &api.Splice{})), "offset 0"},
		{"splice of a later add", then(put("g}", "", &api.Splice{Op: 1}), counter), "earlier add"},
		{"splice of a get", then(get("g}"), put("g}", "", &api.Splice{})), "earlier add"},
		{"splice too wide", then(counter, put("g}", "", &api.Splice{Width: MaxSpliceWidth + 1})), "width 33"},
		{"too many splices", then(counter, put("g}", "", slices.Repeat([]*api.Splice{{}}, MaxSplices+1)...)), "9 splices"},
	} {
		_, err := Check(&api.Request{Batch: c.batch})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestCheckEnvelope(t *testing.T) {
	nonce := make([]byte, NonceBytes)
	for name, req := range map[string]*api.Request{
		"short nonce":   {Id: &api.RequestID{Nonce: nonce[1:]}},
		"negative time": {Id: &api.RequestID{Nonce: nonce, UnixMilli: -1}},
		"nanoseconds":   {Id: &api.RequestID{Nonce: nonce, UnixMilli: 1.8e18}},
		"unknown space": {Space: 2},
	} {
		req.Batch = then(get("k"))
		if _, err := Check(req); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// Fields that this version does not know are kept, and logged with the request.
func TestCheckCountsUnknownFields(t *testing.T) {
	for size, valid := range map[int]bool{100: true, MaxRequestBytes + maxEnvelopeBytes: false} {
		unknown := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size))
		padded, paddedID := &api.Request{}, &api.Request{Id: &api.RequestID{Nonce: make([]byte, NonceBytes)}}
		padded.ProtoReflect().SetUnknown(unknown)
		paddedID.Id.ProtoReflect().SetUnknown(unknown)
		for _, req := range []*api.Request{padded, paddedID} {
			req.Batch = then(put("k", ""))
			if _, err := Check(req); (err == nil) != valid {
				t.Errorf("with %d unknown bytes: got %v", size, err)
			}
		}
	}
}

func TestShape(t *testing.T) {
	for name, c := range map[string]struct {
		batch *api.Batch
		want  Shape
	}{
		"get":          {then(get("a")), Shape{Key: []byte("a")}},
		"delete":       {then(del("a")), Shape{Key: []byte("a"), Writes: true}},
		"put in else":  {&api.Batch{ElseOps: []*api.Op{nest(then(put("a", "")))}}, Shape{Key: []byte("a"), Writes: true, Grows: true}},
		"splice":       {then(add("a}", 1), put("a}", "", &api.Splice{})), Shape{Key: []byte("a}"), Writes: true, Grows: true}},
		"scan":         {then(scan("a", "z", false)), Shape{Key: []byte("a"), Spans: true}},
		"reverse scan": {then(scan("a", "z", true)), Shape{Key: []byte("z"), Before: true, Spans: true}},
		"range delete": {then(deleteRange("a", "")), Shape{Key: []byte("a"), Writes: true, Spans: true}},
		"two scans":    {then(scan("a}", "a~", true), scan("a}", "a~", true)), Shape{Key: []byte("a}")}},
	} {
		req := &api.Request{Batch: c.batch}
		var got Shape
		var err error
		allocations := testing.AllocsPerRun(10, func() { got, err = Check(req) })
		if err != nil || allocations > 0 || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, %v with %v allocations, want %+v", name, got, err, allocations, c.want)
		}
	}
}
