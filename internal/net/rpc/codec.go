package rpc

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// buffers has every power of two up to 4 MiB. A pool clears all of a buffer before
// it lends it, and gRPC's own has no size between 32 KiB and 1 MiB.
var buffers = func() mem.BufferPool {
	pool, err := mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22)
	if err != nil {
		panic(err)
	}
	return pool
}()

// generated is a message with vtprotobuf's methods.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// reflected gives those methods to etcd's, health's and other services' messages.
type reflected struct{ proto.Message }

func (m reflected) SizeVT() int { return proto.Size(m.Message) }

// MarshalToSizedBufferVT must follow SizeVT, whose work it reuses.
func (m reflected) MarshalToSizedBufferVT(buf []byte) (int, error) {
	buf, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buf[:0], m.Message)
	return len(buf), err
}

func (m reflected) UnmarshalVT(data []byte) error { return proto.Unmarshal(data, m.Message) }

func methodsOf(v any) (generated, error) {
	switch m := v.(type) {
	case generated:
		return m, nil
	case proto.Message:
		return reflected{m}, nil
	}
	return nil, fmt.Errorf("%T is not a protobuf message", v)
}

// Size returns the length of a message's encoding, or 0 for what is no message.
func Size(message any) int {
	m, err := methodsOf(message)
	if err != nil {
		return 0
	}
	return m.SizeVT()
}

// codec writes ordinary protobuf, without reflection where it can. It is set
// on each connection and never registered, since that would change every other
// use of gRPC in a program that imports the client.
type codec struct {
	// serving makes it count a long message's parts before it decodes them.
	serving bool
}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	tracked, _ := v.(*Tracked)
	if tracked != nil {
		v = tracked.Message
	}
	m, err := methodsOf(v)
	if err != nil {
		return nil, err
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	buf := buffers.Get(size)
	_, err = m.MarshalToSizedBufferVT(*buf)
	return mem.BufferSlice{mem.NewBuffer(buf, tracked.pool(size))}, err
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	buf := data.MaterializeToBuffer(buffers)
	defer buf.Free() // UnmarshalVT copies what it keeps
	if sifted, ok := v.(*Sifted); ok {
		return sifted.Decode(buf.ReadOnlyData())
	}
	m, err := methodsOf(v)
	if err != nil {
		return err
	}
	if c.serving {
		return Decode(buf.ReadOnlyData(), v.(proto.Message))
	}
	return m.UnmarshalVT(buf.ReadOnlyData())
}
