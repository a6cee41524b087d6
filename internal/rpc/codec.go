package rpc

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"tallybrook.example/leasekeeper/api"
)

// maxUnchecked is the longest request or frame of requests that vtprotobuf decodes.
// It has no limit on nesting, and takes up to 100 times a message's size in stack, so
// one of 10 MiB could end the process. The standard decoder stops at 10,000 levels.
const maxUnchecked = 512 << 10

// generated is a message with vtprotobuf's methods.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// codec writes ordinary protobuf, without reflection where it can. It is set
// on each connection and never registered, since that would change every other
// use of gRPC in a program that imports the client.
type codec struct {
	encoding.CodecV2 // for health, reflection and other services' messages
}

func newCodec() codec { return codec{encoding.GetCodecV2(proto.Name)} }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(generated)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	pool := mem.DefaultBufferPool()
	buf := pool.Get(size)
	_, err := m.MarshalToSizedBufferVT(*buf)
	return mem.BufferSlice{mem.NewBuffer(buf, pool)}, err
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(generated)
	switch v.(type) {
	case *api.Request, *api.Requests:
		ok = data.Len() <= maxUnchecked
	}
	if !ok {
		return c.CodecV2.Unmarshal(data, v)
	}
	buf := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buf.Free() // UnmarshalVT copies what it keeps
	return m.UnmarshalVT(buf.ReadOnlyData())
}
