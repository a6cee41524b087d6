package kvframes

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/api"
)

// eachField returns, for every field of m's type and of the messages within it, a message that sets only that one.
func eachField(m protoreflect.Message, depth int) (all []protoreflect.Message) {
	for i, fields := 0, m.Descriptor().Fields(); depth > 0 && i < fields.Len(); i++ {
		field := fields.Get(i)
		zero := m.NewField(field)
		if field.IsList() {
			zero = zero.List().NewElement()
		}
		var values []protoreflect.Value
		switch zero := zero.Interface().(type) {
		case protoreflect.Message:
			for _, inner := range eachField(zero, depth-1) {
				values = append(values, protoreflect.ValueOf(inner))
			}
		case bool:
			values = append(values, protoreflect.ValueOfBool(true))
		case uint32:
			values = append(values, protoreflect.ValueOfUint32(1<<32-2))
		case uint64:
			values = append(values, protoreflect.ValueOfUint64(1<<64-2))
		case int64:
			values = append(values, protoreflect.ValueOfInt64(-1<<40))
		case protoreflect.EnumNumber:
			values = append(values, protoreflect.ValueOfEnum(1))
		case []byte:
			values = append(values, protoreflect.ValueOfBytes([]byte(field.Name())))
		}
		for _, value := range values {
			one := m.New()
			if all = append(all, one); field.IsList() {
				one.Mutable(field).List().Append(value)
			} else {
				one.Set(field, value)
			}
		}
	}
	return all
}

func encoded(t testing.TB, m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (r *requestFrame) free() {
	for _, memory := range r.memory {
		if memory != nil {
			memory.Free()
		}
	}
	r.reset()
}

// ordinary returns a request that has every field that an arena can hold, in lists that outgrow their first room.
func ordinary(t testing.TB) *api.Request {
	all := new(api.Request)
	for _, m := range eachField(all.ProtoReflect(), 5) {
		if req, _ := decodeOrdinary(encoded(t, m.Interface())); req != nil {
			proto.Merge(all, m.Interface())
		}
	}
	return all
}

func FuzzRequestsDecodeAsTheGeneratedCodeDoes(f *testing.F) {
	for _, m := range eachField(new(api.Requests).ProtoReflect(), 7) {
		f.Add(encoded(f, m.Interface()))
	}
	f.Add(encoded(f, &api.Requests{Requests: []*api.Request{ordinary(f), {Forward: true}, {}}, SampleClock: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) > longestLentFrame {
			t.Skip("the generated decoder has no limits")
		}
		var want api.Requests
		wantErr := want.UnmarshalVT(data)
		var got requestFrame
		for range 2 { // The second time has arenas that have been used.
			scratch := bytes.Clone(data)
			err := got.decode(scratch)
			clear(scratch)
			if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(encoded(t, &got.Requests), encoded(t, &want)) {
				t.Fatalf("got %x and %v, want %x and %v", encoded(t, &got.Requests), err, encoded(t, &want), wantErr)
			}
			got.free()
		}
	})
}

func TestKeysOutliveTheirRequestsArena(t *testing.T) {
	get := func(key string) []byte {
		return encoded(t, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}})
	}
	var kept [][]byte
	for _, key := range []string{"one", "two", "six"} {
		req, memory := decodeOrdinary(get(key))
		kept = append(kept, req.Batch.ThenOps[0].GetGet().Key)
		memory.Free()
	}
	if got := string(slices.Concat(kept...)); got != "onetwosix" {
		t.Errorf("the keys became %q", got)
	}
}

func TestRequestsThatOutliveTheirAnswersGetNoArena(t *testing.T) {
	only := func(op *api.Op) *api.Request { return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}} }
	for _, req := range []*api.Request{
		{Forward: true}, only(&api.Op{Op: &api.Op_Transaction{Transaction: new(api.Transaction)}}), only(&api.Op{Op: &api.Op_Step{Step: new(api.Step)}}),
	} {
		if _, memory := decodeOrdinary(encoded(t, req)); memory != nil {
			t.Errorf("%v has an arena", req)
		}
	}
}
