package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/net/meter"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// lookupsIdleAfter closes a gRPC connection that only lookups have used.
const lookupsIdleAfter = 10 * time.Second

// connector reaches nodes in frames if it can, and otherwise by gRPC. An address that hangs up on
// frames may be a proxy that knows only gRPC, or a node that will say there why it refuses.
type connector struct {
	// frames is nil if the caller has given options that only gRPC can follow.
	frames   *kvframes.Dialer
	security rpc.Security
	options  []grpc.DialOption
	lookups  *rpc.Pool
}

func newConnector(security rpc.Security, opts Options) *connector {
	c := &connector{security: security, options: []grpc.DialOption{grpc.WithIdleTimeout(lookupsIdleAfter)}}
	if opts.Connect != nil {
		c.options = append(c.options, grpc.WithContextDialer(opts.Connect))
	}
	if len(opts.DialOptions) == 0 {
		c.frames = kvframes.NewDialer(security, opts.Connect)
	}
	c.options = slices.Concat(c.options, opts.DialOptions)
	c.lookups = rpc.NewPool(security, c.options...)
	return c
}

func (c *connector) locate(ctx context.Context, addr, cluster string, req *api.LocateRequest) (*api.LocateResponse, error) {
	if c.frames != nil {
		page, err := dial.Race(ctx, addr, func(ctx context.Context) (*api.LocateResponse, error) {
			return c.frames.Locate(ctx, addr, cluster, req)
		})
		if !errors.Is(err, kvframes.ErrTurnedAway) {
			return page, err
		}
	}
	conn, err := c.lookups.Conn(addr)
	if err != nil {
		return nil, err
	}
	return api.NewKVClient(conn).Locate(rpc.ForCluster(ctx, cluster), req)
}

// open gives each stream a connection of its own, which ends with ctx. So a router that
// gives up on a silent stream does not get the same dead connection for the next.
func (c *connector) open(ctx context.Context, addr, cluster string) (router.Stream, error) {
	if c.frames != nil {
		if stream, err := c.frames.Open(ctx, addr, cluster); !errors.Is(err, kvframes.ErrTurnedAway) {
			return stream, err
		}
	}
	m := new(meter.Meter)
	metered := []grpc.DialOption{grpc.WithTransportCredentials(m.Below(c.security.Credentials()))}
	conn, err := rpc.Dial(addr, c.security, append(metered, c.options...)...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // It fails only if repeated.
	stream, err := api.NewKVClient(conn).Stream(rpc.ForCluster(ctx, cluster))
	return meteredStream{stream, m}, err
}

type meteredStream struct {
	router.Stream
	router.Meter
}

// close leaves the streams, which end with the router.
func (c *connector) close() error {
	if c.frames != nil {
		c.frames.Close()
	}
	return c.lookups.Close()
}
