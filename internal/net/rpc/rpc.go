// Package rpc makes every gRPC connection and server, so that both ends agree
// on the codec, windows, message sizes and keepalives. A nil Security means
// plain text.
package rpc

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"
)

// MaxMessage bounds one message in either direction.
const MaxMessage = 64 << 20

// HandshakeTimeout frees a connection whose caller never proves who it is.
const HandshakeTimeout = 10 * time.Second

const (
	// StreamWindow is the most that gRPC buffers for a stream. Fixed windows spare the pings that gRPC would send after each burst to
	// size them. 4 MiB carries 28 MB/s over a round trip of 150 ms.
	StreamWindow = 4 << 20
	connWindow   = 16 << 20

	// Keepalives only clear away dead connections: requests leave a silent node
	// long before. gRPC allows no shorter interval.
	pingEvery   = 10 * time.Second
	pingTimeout = 5 * time.Second
)

// reconnect finds a restarted node within half a second.
var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
	MinConnectTimeout: 3 * time.Second,
}

func newClient(to target, security Security, connect Connector, extra []grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(to.Scheme()+":///"+to.addr, append([]grpc.DialOption{
		grpc.WithResolvers(to), grpc.WithContextDialer(connect), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(security.Credentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessage), grpc.MaxCallSendMsgSize(MaxMessage)),
		grpc.WithStaticStreamWindowSize(StreamWindow),
		grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingEvery, Timeout: pingTimeout}),
		grpc.WithConnectParams(reconnect),
	}, extra...)...)
}

// NewServer returns a server with no services.
func NewServer(security Security, extra ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(security.Credentials()),
		grpc.ConnectionTimeout(HandshakeTimeout),
		grpc.ForceServerCodecV2(codec{serving: true}),
		receiveGzip(),
		grpc.MaxRecvMsgSize(MaxMessage),
		grpc.MaxSendMsgSize(MaxMessage),
		grpc.StaticStreamWindowSize(StreamWindow),
		grpc.StaticConnWindowSize(connWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * pingEvery, Timeout: 2 * pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingEvery / 2, PermitWithoutStream: true}),
	}, extra...)...)
}
