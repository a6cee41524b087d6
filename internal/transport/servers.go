package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/rpc"
	"tallybrook.example/leasekeeper/internal/rpc/pace"
)

// frameWindow is so wide that frames never wait for the receiver's credit, which
// would make a cut in one direction stop both. The receiver reads at
// once, so the window does not fill.
const frameWindow = 256 << 20

// Servers are the gRPC servers behind an endpoint, for one stage of a node's
// life. The next stage's may start while these finish their calls.
type Servers struct {
	// Clients and Nodes take their services before Start.
	Clients, Nodes *grpc.Server

	frames    *grpc.Server
	refuser   *grpc.Server
	listeners [lanes]*laneListener
}

// NewServers returns the servers of a node that is not yet serving. Of other
// nodes' calls they take only Formation's. called is told the address of each
// cluster member that is refused. clientOpts apply to Clients.
func (e *Endpoint) NewServers(called func(addr string), clientOpts ...grpc.ServerOption) *Servers {
	return e.newServers(peerpb.UnimplementedPeerServer{}, func(h handshake) error {
		called(h.addr)
		return errNotServing
	}, clientOpts)
}

// NewServers returns the servers of a cluster member.
func (t *Transport) NewServers(to Receiver) *Servers {
	return t.endpoint.newServers(&peerServer{store: to, sources: map[ranges.NodeID]*frameSource{}}, t.checkMember, nil)
}

func (e *Endpoint) newServers(peer peerpb.PeerServer, member memberCheck, clientOpts []grpc.ServerOption) *Servers {
	guard := append(Guard(member.guard), grpc.WaitForHandlers(true))
	if e.opts.Authorize != nil {
		clientOpts = append(Guard(e.opts.Authorize), clientOpts...)
	}
	clientOpts = append(clientOpts, pace.Options(e.opts.ServeClients.Credentials())...)
	s := &Servers{
		Clients: rpc.NewServer(e.opts.ServeClients, append(clientOpts, grpc.WaitForHandlers(true), grpc.MaxConcurrentStreams(maxCalls))...),
		Nodes:   rpc.NewServer(e.opts.ServeNodes, guard...),
		frames:  rpc.NewServer(e.opts.ServeNodes, append(guard, grpc.StaticStreamWindowSize(frameWindow), grpc.StaticConnWindowSize(frameWindow))...),
		refuser: e.newRefuser(),
	}
	for l := range s.listeners {
		s.listeners[l] = newLaneListener(e.listener.Addr(), e.accepted[l])
	}
	peerpb.RegisterPeerServer(s.Nodes, peer)
	peerpb.RegisterPeerServer(s.frames, peer)
	return s
}

// Guard returns the options that make a server refuse each call for which check
// returns an error.
func Guard(check func(ctx context.Context, method string) error) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			if err := check(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return next(ctx, req)
		}),
		grpc.ChainStreamInterceptor(func(srv any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
			if err := check(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return next(srv, stream)
		}),
	}
}

func (s *Servers) byLane() [lanes]*grpc.Server {
	return [lanes]*grpc.Server{clientLane: s.Clients, callLane: s.Nodes, frameLane: s.frames, refusedLane: s.refuser}
}

// Start begins to take connections.
func (s *Servers) Start() {
	for l, server := range s.byLane() {
		go server.Serve(s.listeners[l]) //nolint:errcheck // The listener fails only when Stop closes it.
	}
}

// Stop takes no more calls, and gives those in progress grace to finish. It
// returns once every handler has.
func (s *Servers) Stop(grace time.Duration) {
	var stopping sync.WaitGroup
	for _, l := range [...]lane{clientLane, callLane, refusedLane} {
		stopping.Go(func() {
			defer time.AfterFunc(grace, func() { s.abort(l) }).Stop()
			s.byLane()[l].GracefulStop()
		})
	}
	stopping.Wait()
	s.abort(frameLane)
}

// abort ends every connection of one lane.
func (s *Servers) abort(l lane) {
	s.listeners[l].hangUp()
	s.byLane()[l].Stop()
}
