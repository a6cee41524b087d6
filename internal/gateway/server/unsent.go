package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// The responses of a connection that has closed are free only after a garbage collection,
// which an idle node may not need for minutes. So one is started every collectEvery, while
// collectAbove bytes are unsent and none has been freed.
const (
	collectEvery = time.Second
	collectAbove = 16 << 20
)

// unsent charges each connection for the responses that gRPC has yet to write to it.
type unsent struct {
	controller *admission.Controller
	readers    quota.Laggards

	mu sync.Mutex
	// connections has those with something unsent, by the peer's address.
	connections map[string]*connection
	bytes       int
	// watching means that collect is due, and freed that a response has gone since it last ran.
	watching, freed bool
}

type connection struct {
	*admission.Client
	bytes int
	// sent says that bytes has come back to zero.
	sent func()
}

func addressOf(ctx context.Context) string {
	if p, ok := peer.FromContext(ctx); ok && p.Addr != nil {
		return p.Addr.String()
	}
	return ""
}

// hasRoom reports whether the call's connection may be given a response of that size.
func (u *unsent) hasRoom(ctx context.Context, size int) bool {
	if size < rpc.MinTracked {
		return true
	}
	addr := addressOf(ctx)
	u.mu.Lock()
	defer u.mu.Unlock()
	if conn := u.connections[addr]; conn != nil {
		return conn.HasRoom(size)
	}
	return u.controller.HasRoom(size)
}

// Track implements rpc.Tracker.
func (u *unsent) Track(ctx context.Context, size int) (freed func()) {
	addr := addressOf(ctx)
	u.mu.Lock()
	defer u.mu.Unlock()
	conn := u.connections[addr]
	if conn == nil {
		if u.connections == nil {
			u.connections = make(map[string]*connection)
		}
		_, out := quota.LinksOf(ctx)
		conn = &connection{Client: u.controller.NewClient(nil), sent: u.readers.Await(out)}
		u.connections[addr] = conn
	}
	conn.Hold(size)
	conn.bytes += size
	if u.bytes += size; u.bytes > collectAbove && !u.watching {
		u.watching = true
		time.AfterFunc(collectEvery, u.collect)
	}
	return func() {
		conn.Release(size)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.bytes, u.freed = u.bytes-size, u.freed || size > collectAbove/16
		if conn.bytes -= size; conn.bytes == 0 {
			conn.sent()
			delete(u.connections, addr)
		}
	}
}

func (u *unsent) collect() {
	u.mu.Lock()
	u.watching = u.bytes > collectAbove
	watching, stuck := u.watching, !u.freed
	u.freed = false
	u.mu.Unlock()
	if !watching {
		return
	}
	if stuck {
		runtime.GC()
	}
	time.AfterFunc(collectEvery, u.collect)
}
