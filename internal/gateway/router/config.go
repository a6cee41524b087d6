package router

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/session"
)

// DefaultTimeout bounds a request whose context has no deadline.
const DefaultTimeout = 15 * time.Second

// Stream is the client's end of KV.Stream. Unless it is also a Meter, a slow frame counts as silence.
type Stream interface {
	Send(*api.Requests) error
	Recv() (*api.Responses, error)
}

// Store is the store of the node that the router runs in.
type Store interface {
	session.Store
	Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID)
}

// Config connects a Router to a cluster.
type Config struct {
	// Locate returns a page of the directory. It may use the router itself.
	Locate func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
	// Open starts a stream to a node, which ends when the context does. addr is
	// the latest that Locate gave for the node, or empty if it gave none.
	Open func(ctx context.Context, node ranges.NodeID, addr string) (Stream, error)
	// Missed, if set, is told of a key whose request has no route, and reports whether that is being
	// loaded. It is called under the router's lock, and must not change the key.
	Missed func(key []byte) (loading bool)
	// InTransit, if set, is told on each sweep of a node whose stream has a long queue, and how long
	// that is. It is called under the router's lock, and must not block.
	InTransit func(node ranges.NodeID, wait time.Duration)
	// ShareGets lets identical reads of one key share a request, for as long as it has not been sent.
	ShareGets bool
	// Region is where the caller runs, if that is known.
	Region string
	// Timeout replaces DefaultTimeout if it is set.
	Timeout time.Duration

	// Node and Store are set on a node. Requests for that node then skip the
	// network, and its replicas are believed before the directory. Only a node waits for
	// Locate when it has no route. A client sends the request to a node instead.
	Node  ranges.NodeID
	Store Store
	// SystemPause, if set, returns the least pause before a node retries a call to a system range. It is called under the router's lock.
	SystemPause func() time.Duration

	// Host is nil except in a simulation.
	Host Host
}
