package quota

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/rpc/pace"
)

const (
	// inboxBytes has room for the largest message, and for others beside it.
	inboxBytes = 2 * rpc.MaxMessage
	// A message of up to smallMessage takes less memory than its call does, and is not counted.
	smallMessage = 8 << 10
	// maxWaiting bounds the gRPC calls that wait for room, since gRPC buffers up to 4 MiB for each meanwhile.
	maxWaiting = 128
)

// Inbox is a node's memory for the messages that package admission does not count as they arrive.
// Each counts from before it is read until the node has done with it.
type Inbox struct {
	bytes, waiting *Quota
	unread         unreads
	laggards       Laggards
}

// NewInbox returns an empty Inbox.
func NewInbox() *Inbox {
	bytes := New(inboxBytes, fmt.Sprintf("%d MiB for streamed requests", inboxBytes>>20))
	waiting := New(maxWaiting, fmt.Sprintf("%d streamed requests that wait for memory", maxWaiting))
	unread := New(unreadBytes, fmt.Sprintf("%d MiB for streams that it is not reading", unreadBytes>>20))
	return &Inbox{bytes: bytes, waiting: waiting, unread: unreads{quota: unread, conns: map[*pace.Conn]*unreadConn{}}, laggards: Laggards{Short: bytes.Short, Grace: StallTime}}
}

// Admit waits for room for a message of the call with the given context. Its error is a status.
func (in *Inbox) Admit(ctx context.Context, size int) (release func(), _ error) {
	claim, err := in.bytes.Await(ctx, CallerOf(ctx), size)
	if err != nil {
		return nil, err
	}
	link, _ := LinksOf(ctx)
	done := in.laggards.Await(link)
	return func() {
		done()
		claim.Release()
	}, nil
}

// ServerOption counts the messages of all of a server's streams. It reads them in place of gRPC, so
// it takes the place before every chained interceptor, whose checks it would otherwise pass over.
func (in *Inbox) ServerOption() grpc.ServerOption {
	return grpc.StreamInterceptor(func(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		r := &reader{inbox: in, call: stream.Context(), single: !info.IsClientStream}
		defer r.end()
		if info.IsClientStream {
			r.unread = in.unread.follow(r.call)
			defer r.unread.end()
		}
		return next(srv, readStream{stream, r})
	})
}

type readStream struct {
	grpc.ServerStream
	reader *reader
}

func (s readStream) RecvMsg(into any) error { return s.reader.next(into) }

// Unary returns a registrar whose services have the requests of their unary calls counted too.
func (in *Inbox) Unary(next grpc.ServiceRegistrar) grpc.ServiceRegistrar { return registrar{in, next} }

type registrar struct {
	inbox *Inbox
	next  grpc.ServiceRegistrar
}

func (r registrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods = slices.Clone(desc.Methods)
	for i, method := range desc.Methods {
		desc.Methods[i].Handler = func(srv any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			request := &reader{inbox: r.inbox, call: ctx, single: true}
			defer request.end()
			return method.Handler(srv, ctx, request.next, intercept)
		}
	}
	r.next.RegisterService(&desc, impl)
}

// reader reads one gRPC call. A message counts until the next is asked for, or the handler returns.
type reader struct {
	inbox  *Inbox
	call   context.Context
	single bool
	// unread is nil for a call that has one request.
	unread *unread

	// A handler may return while another goroutine reads.
	mu      sync.Mutex
	release func()
	ended   bool
}

func (r *reader) next(into any) error {
	r.hold(nil, false)
	r.unread.asks()
	size := 0
	err := rpc.ReceiveNext(r.call, into, r.single, func(bytes int) error {
		size = bytes
		return r.admit(size)
	})
	if err == nil {
		r.unread.took(size) // After an error or the last message, nothing more is buffered.
	}
	return err
}

func (r *reader) end() { r.hold(nil, true) }

func (r *reader) admit(size int) error {
	if size <= smallMessage {
		return nil
	}
	place, err := r.inbox.waiting.Try(CallerOf(r.call), 1)
	if err != nil {
		return err
	}
	defer place.Release()
	release, err := r.inbox.Admit(r.call, size)
	r.hold(release, false)
	return err
}

// hold replaces the message that counts.
func (r *reader) hold(release func(), ends bool) {
	r.mu.Lock()
	if !r.ended {
		release, r.release, r.ended = r.release, release, ends
	}
	r.mu.Unlock()
	if release != nil {
		release()
	}
}
