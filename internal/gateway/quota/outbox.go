package quota

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// Outbox is a node's memory for the responses of streams that never end by themselves. Each counts
// from before it is encoded until it has been written, and its stream waits while there is no room.
type Outbox struct {
	bytes    *Quota
	laggards Laggards
}

// NewOutbox takes the quota for the responses. short reports a shortage of other memory that stalled streams hold.
func NewOutbox(bytes *Quota, short func() bool) *Outbox {
	return &Outbox{bytes: bytes, laggards: Laggards{Short: func() bool { return bytes.Short() || short() }, Grace: StallTime}}
}

// ServerOption counts the responses of the streams with the given methods.
func (o *Outbox) ServerOption(methods ...string) grpc.ServerOption {
	return grpc.ChainStreamInterceptor(func(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		if slices.Contains(methods, info.FullMethod) {
			_, link := LinksOf(stream.Context())
			stream = &writer{ServerStream: stream, outbox: o, caller: CallerOf(stream.Context()), link: link, unwritten: newBacklog()}
		}
		return next(srv, stream)
	})
}

type writer struct {
	grpc.ServerStream
	outbox    *Outbox
	caller    Caller
	link      Link
	unwritten *backlog
}

// Context is made anew each time, since the guard changes a stream's once it has seen the request.
func (w *writer) Context() context.Context {
	return context.WithValue(w.ServerStream.Context(), backlogKey{}, w.unwritten)
}

func (w *writer) SendMsg(message any) error {
	if tracked, ok := message.(*rpc.Tracked); ok {
		message = tracked.Message // A stream that is not read must not take the memory for results.
	}
	size := rpc.Size(message)
	if size <= smallMessage {
		defer w.outbox.laggards.Await(w.link)()
		return w.ServerStream.SendMsg(message)
	}
	claim, err := w.outbox.bytes.Await(w.Context(), w.caller, size)
	if err != nil {
		return err
	}
	// gRPC leaves the messages of a closed connection to the collector, which may be minutes away.
	// These functions must not refer to the stream, or it could never collect them.
	cut, written := w.link.Cut, w.unwritten.add()
	done := w.outbox.laggards.Await(Link{Moved: w.link.Moved, Unseen: w.link.Unseen, Cut: func() { cut(); claim.Release() }})
	free := freeing(sync.OnceFunc(func() { done(); claim.Release(); written() }))
	if err = w.ServerStream.SendMsg(&rpc.Tracked{Message: message, Tracker: free}); err != nil {
		free()
	}
	return err
}

// freeing is the rpc.Tracker of one message that has been counted already.
type freeing func()

func (f freeing) Track(context.Context, int) func() { return f }
