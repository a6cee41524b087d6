package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/api"
)

func field(m protoreflect.ProtoMessage, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

func within(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

// nested returns a Batch of about size bytes that is nothing but batches in batches.
func nested(size int) []byte {
	thenOps, batch := field(&api.Batch{}, "then_ops"), field(&api.Op{}, "batch")
	var backwards, head []byte
	for len(backwards) < size {
		for _, number := range [...]protowire.Number{batch, thenOps} {
			head = binary.AppendUvarint(protowire.AppendTag(head[:0], number, protowire.BytesType), uint64(len(backwards)))
			slices.Reverse(head)
			backwards = append(backwards, head...)
		}
	}
	slices.Reverse(backwards)
	return backwards
}

func TestNestingCannotOverflowTheStack(t *testing.T) {
	for size, decodes := range map[int]bool{maxUncounted - 100: true, MaxMessage / 4: false} {
		request := within(field(&api.Request{}, "batch"), nested(size))
		frame := within(field(&api.Requests{}, "requests"), request)
		for into, data := range map[any]mem.SliceBuffer{new(api.Request): request, new(api.Requests): frame} {
			if err := (codec{serving: true}).Unmarshal(mem.BufferSlice{data}, into); (err == nil) != decodes {
				t.Errorf("%T of %d bytes: got %v", into, size, err)
			}
		}
	}
}

// empties returns n empty values of a list.
func empties(m protoreflect.ProtoMessage, list protoreflect.Name, n int) []byte {
	return bytes.Repeat(within(field(m, list), nil), n)
}

func TestAServerDecodesNothingPastALimit(t *testing.T) {
	const millions = MaxMessage/2 - 100
	inRequest := func(batch []byte) []byte { return within(field(&api.Request{}, "batch"), batch) }
	ops := func(n int) []byte { return inRequest(empties(&api.Batch{}, "then_ops", n)) }
	for name, c := range map[string]struct {
		into any
		data []byte
		want error
	}{
		"requests at the limit":  {new(api.Requests), empties(&api.Requests{}, "requests", maxInner), nil},
		"one request more":       {new(api.Requests), empties(&api.Requests{}, "requests", maxInner+1), errTooManyInner},
		"millions of requests":   {new(api.Requests), empties(&api.Requests{}, "requests", millions), errTooManyInner},
		"millions of operations": {new(api.Request), ops(millions), errTooManyInner},
		"millions of conditions": {new(api.Request), inRequest(empties(&api.Batch{}, "conditions", millions)), errTooManyInner},
		"many batches of many":   {new(api.Requests), bytes.Repeat(within(field(&api.Requests{}, "requests"), ops(1000)), 1000), errTooManyInner},
		"etcd's compares":        {new(etcd.TxnRequest), empties(&etcd.TxnRequest{}, "compare", millions), errTooManyInner},
		"keys to import":         {new(api.Import), empties(&api.Import{}, "kvs", millions), errTooManyInner},
		"keys at the limit":      {new(api.InitRequest), empties(&api.InitRequest{}, "split_keys", maxListed), nil},
		"one key more":           {new(api.InitRequest), empties(&api.InitRequest{}, "split_keys", maxListed+1), errTooManyListed},
		"packed numbers":         {new(api.ReplicasRequest), within(field(&api.ReplicasRequest{}, "only"), make([]byte, maxListed+1)), errTooManyListed},
		"a key that looks full":  {new(api.Get), within(field(&api.Get{}, "key"), ops(maxInner+1)), nil},
		"unknown fields":         {new(api.Request), bytes.Repeat(within(15, nil), maxListed+1), nil},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := codec{serving: true}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(c.data)}, c.into)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, c.want) || (err != nil && took > 1<<20) {
			t.Errorf("%s: got %v with %d bytes allocated, want %v", name, err, took, c.want)
		}
	}
}

func TestAResponseMayHoldMore(t *testing.T) {
	keys := mem.SliceBuffer(empties(&api.OpResult{}, "kvs", maxInner+1))
	if err := new(codec).Unmarshal(mem.BufferSlice{keys}, new(api.OpResult)); err != nil {
		t.Error(err)
	}
}
