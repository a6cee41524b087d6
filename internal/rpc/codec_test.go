package rpc

import (
	"encoding/binary"
	"slices"
	"testing"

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
	for size, decodes := range map[int]bool{maxUnchecked - 100: true, MaxMessage / 4: false} {
		request := within(field(&api.Request{}, "batch"), nested(size))
		frame := within(field(&api.Requests{}, "requests"), request)
		for into, data := range map[any]mem.SliceBuffer{new(api.Request): request, new(api.Requests): frame} {
			if err := new(codec).Unmarshal(mem.BufferSlice{data}, into); (err == nil) != decodes {
				t.Errorf("%T of %d bytes: got %v", into, size, err)
			}
		}
	}
}
