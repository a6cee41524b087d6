package quota

import (
	"context"
	"net"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/peer"

	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc/pace"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// Caller stands for one certificate on one host, and is the same at every node. A connection
// would not do, since the Go client opens one for each feed.
type Caller uint64

// CallerOf returns the caller of an incoming call.
func CallerOf(ctx context.Context) Caller {
	var host string
	if p, ok := peer.FromContext(ctx); ok && p.Addr != nil {
		host, _, _ = net.SplitHostPort(p.Addr.String()) // Addresses of other forms count as one host.
	}
	key := auth.CallerOf(ctx).Key
	return Caller(xxhash.Sum64(append(key[:], host...)))
}

type framedKey struct{}

// WithFrames returns the context for the calls of a client that speaks in frames.
func WithFrames(ctx context.Context, conn *framed.Conn) context.Context {
	return context.WithValue(ctx, framedKey{}, conn)
}

// LinksOf returns both directions of an incoming call's connection.
func LinksOf(ctx context.Context) (in, out Link) {
	if conn, ok := ctx.Value(framedKey{}).(*framed.Conn); ok {
		return Link{Moved: conn.Received, Cut: conn.Close}, outgoing(socketOf(conn.NetConn()), conn.Drained, conn.Close)
	}
	if conn := pace.ConnOf(ctx); conn != nil {
		return Link{Moved: conn.Received.Load, Cut: conn.Close}, outgoing(socketOf(conn.NetConn()), conn.Written.Load, conn.Close)
	}
	return Link{}, Link{}
}
