package node

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admin"
	"tallybrook.example/leasekeeper/internal/bootstrap"
	"tallybrook.example/leasekeeper/internal/datadir"
	"tallybrook.example/leasekeeper/internal/node/formation"
	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/transport"
)

// lobbyGrace lets an Init that is under way finish after the node starts serving.
const lobbyGrace = 30 * time.Second

// lobby answers gRPC while the node has no store: it takes part in formation,
// and tells every other caller why it cannot serve.
type lobby struct {
	api.UnimplementedAdminServer
	peerpb.UnimplementedFormationServer
	servers *transport.Servers

	// formation is set before opened is closed.
	formation *formation.Node
	opened    chan struct{}
	// serving is closed when a member has taken over.
	serving chan struct{}
}

func (p *process) openLobby() *lobby {
	l := &lobby{opened: make(chan struct{}), serving: make(chan struct{})}
	l.servers = p.endpoint.NewServers(l.called, transport.Guard(func(_ context.Context, method string) error {
		if method == api.Admin_Init_FullMethodName || strings.HasPrefix(method, "/grpc.") {
			return nil
		}
		return status.Errorf(codes.Unavailable, "the node at %s is %s", p.advertise, *p.phase.Load())
	})...)
	probe := health.NewServer()
	probe.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	registerPublic(l.servers.Clients, datadir.Identity{}, api.UnimplementedKVServer{}, l, probe)
	api.RegisterBackupServer(l.servers.Clients, api.UnimplementedBackupServer{})
	peerpb.RegisterFormationServer(l.servers.Nodes, l)
	api.RegisterKVServer(l.servers.Nodes, api.UnimplementedKVServer{})
	api.RegisterAdminLocalServer(l.servers.Nodes, api.UnimplementedAdminLocalServer{})
	l.servers.Start()
	return l
}

// leave makes way for a member's servers.
func (l *lobby) leave() {
	close(l.serving)
	go l.servers.Stop(lobbyGrace)
}

func (l *lobby) close() { l.servers.Stop(0) }

func await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (l *lobby) called(member string) {
	select {
	case <-l.opened:
		l.formation.Called(member)
	default:
	}
}

func (l *lobby) Hello(ctx context.Context, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	if err := await(ctx, l.opened); err != nil {
		return nil, err
	}
	return l.formation.Hello(ctx, req)
}

func (l *lobby) Offer(ctx context.Context, req *peerpb.OfferRequest) (*peerpb.OfferResponse, error) {
	if err := await(ctx, l.opened); err != nil {
		return nil, err
	}
	return l.formation.Offer(ctx, req)
}

func (l *lobby) Begin(ctx context.Context, req *peerpb.BeginRequest) (*peerpb.Done, error) {
	if err := await(ctx, l.opened); err != nil {
		return nil, err
	}
	return l.formation.Begin(ctx, req)
}

func (l *lobby) Init(stream api.Admin_InitServer) error {
	ctx := stream.Context()
	req, err := admin.ReceiveInit(stream)
	if err != nil {
		return err
	}
	if err := await(ctx, l.opened); err != nil {
		return err
	}
	var plan *bootstrap.Plan
	cluster, created, err := l.formation.Init(ctx, int(req.Nodes), func(cluster string, waiting []*peerpb.Candidate) ([]byte, error) {
		nodes := make([]bootstrap.Node, len(waiting))
		for i, c := range waiting {
			nodes[i] = bootstrap.Node{Directory: c.GetDirectory(), Addr: c.GetAddr(), Region: c.GetRegion()}
		}
		if plan, err = bootstrap.NewPlan(cluster, nodes, bootstrap.LayoutFromProto(req)); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		return plan.Encode(), nil
	})
	if err != nil {
		return err
	}
	if !created {
		return stream.SendAndClose(&api.InitResponse{Existed: true, ClusterId: cluster})
	}
	// That the cluster has begun is durable only once some node has taken its ID.
	if err := await(ctx, l.serving); err != nil {
		return err
	}
	return stream.SendAndClose(&api.InitResponse{ClusterId: cluster, Nodes: uint32(len(plan.Nodes())), UserRanges: uint64(plan.UserRanges())})
}
