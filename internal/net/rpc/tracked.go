package rpc

import (
	"context"
	"runtime"

	"google.golang.org/grpc/mem"
)

// MinTracked is the size from which a Tracked message is reported.
const MinTracked = 4 << 10

// Tracker counts the memory of messages that gRPC has encoded and not yet written.
type Tracker interface {
	// Track is told of a message on the call with the given context. It returns what to
	// call, once, when its memory is free.
	Track(ctx context.Context, size int) (freed func())
}

// Tracked may be sent in place of its message. gRPC takes a message of any size at once, and
// keeps it for as long as the peer does not read, so its sender has no other way to know.
type Tracked struct {
	Message any
	Call    context.Context
	Tracker Tracker
}

// pool returns where gRPC must put the message's buffer back. t may be nil.
func (t *Tracked) pool(size int) mem.BufferPool {
	if t == nil || size < MinTracked {
		return buffers
	}
	p := &reportingPool{BufferPool: buffers, freed: t.Tracker.Track(t.Call, size)}
	// When a connection closes, gRPC leaves the buffers that it had queued to the collector.
	p.dropped = runtime.AddCleanup(p, func(freed func()) { freed() }, p.freed)
	return p
}

// reportingPool takes back one buffer.
type reportingPool struct {
	mem.BufferPool
	freed   func()
	dropped runtime.Cleanup
}

func (p *reportingPool) Put(buf *[]byte) {
	p.dropped.Stop()
	p.freed()
	p.BufferPool.Put(buf)
}
