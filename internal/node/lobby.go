package node

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/formation"
	"tallybrook.example/leasekeeper/internal/gateway/etcdkv"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

// lobbyGrace lets an Init that is under way finish after the node starts serving.
const lobbyGrace = 30 * time.Second

// lobby answers gRPC while the node has no store: it takes part in formation,
// and tells every other caller why it cannot serve.
type lobby struct {
	api.UnimplementedAdminServer
	peerpb.UnimplementedFormationServer
	servers *transport.Servers
	process *process

	// formation is set before opened is closed.
	formation *formation.Node
	opened    chan struct{}
	// serving is closed when a member has taken over.
	serving chan struct{}
}

func (p *process) openLobby() *lobby {
	// A start can last as long as the disk is stalled, and clients should use another node meanwhile.
	p.endpoint.TurnNewAway(true)
	l := &lobby{process: p, opened: make(chan struct{}), serving: make(chan struct{})}
	l.servers = p.endpoint.NewServers(l.called, transport.Guard(func(_ context.Context, method string) error {
		if method == api.Admin_Init_FullMethodName || strings.HasPrefix(method, "/grpc.") || strings.HasPrefix(method, "/"+api.Recovery_ServiceDesc.ServiceName+"/") {
			return nil
		}
		return status.Errorf(codes.Unavailable, "the node at %s is %s", p.advertise, *p.phase.Load())
	})...)
	probe := health.NewServer()
	probe.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	p.registerPublic(l.servers.Clients, datadir.Identity{}, api.UnimplementedKVServer{}, nil, new(etcdkv.Interrupter), l, namedProbe{Server: probe, addresses: func() []string { return nil }})
	api.RegisterFeedServer(l.servers.Clients, api.UnimplementedFeedServer{})
	api.RegisterFeedServer(l.servers.Nodes, api.UnimplementedFeedServer{})
	api.RegisterBackupServer(l.servers.Clients, api.UnimplementedBackupServer{})
	api.RegisterSecurityServer(l.servers.Clients, api.UnimplementedSecurityServer{})
	api.RegisterUpgradeServer(l.servers.Clients, api.UnimplementedUpgradeServer{})
	api.RegisterUpgradeLocalServer(l.servers.Nodes, api.UnimplementedUpgradeLocalServer{})
	api.RegisterRecoveryServer(l.servers.Clients, p.recoveryWhileWaiting(l))
	peerpb.RegisterFormationServer(l.servers.Nodes, l)
	api.RegisterKVServer(l.servers.Nodes, api.UnimplementedKVServer{})
	api.RegisterAdminLocalServer(l.servers.Nodes, api.UnimplementedAdminLocalServer{})
	l.servers.Start()
	return l
}

// open lets the lobby answer for the directory. A node that has never had a cluster takes every
// client, since one of them may create it, and the others are best told why they must wait.
func (l *lobby) open(f *formation.Node) {
	l.process.endpoint.TurnNewAway(l.process.dir.Identity().Cluster != "")
	l.formation = f
	close(l.opened)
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

func (l *lobby) called(cluster, member string) {
	select {
	case <-l.opened:
		l.formation.Called(cluster, member)
	default:
	}
}

func (l *lobby) Hello(ctx context.Context, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	if err := await(ctx, l.opened); err != nil {
		return nil, err
	}
	l.process.noteApplicant(req)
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

// errDryRun ends an init once its plan has been checked, before any node is offered it.
var errDryRun = errors.New("the init was a dry run")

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
			nodes[i] = bootstrap.Node{Directory: c.GetDirectory(), Addr: c.GetAddr(), Region: c.GetRegion(), Zone: c.GetZone()}
		}
		layout := bootstrap.LayoutFromProto(req)
		layout.Version = commonVersion(waiting)
		if layout.Source.Backup != "" {
			now := l.process.cfg.Clock.Now().Wall
			layout.Source.Planned, layout.Source.Began = bootstrap.PlanTime(req.GetRestore(), now), bootstrap.RestoreTime(req.GetRestore(), now)
			// That is far above every sequence that the backup's keys can name, whatever the clocks say.
			layout.Source.Term = uint64(layout.Source.Revision)
		}
		if plan, err = bootstrap.NewPlan(cluster, nodes, layout); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		if req.GetDryRun() {
			return nil, errDryRun
		}
		return plan.Encode(), nil
	})
	if errors.Is(err, errDryRun) {
		return stream.SendAndClose(&api.InitResponse{Warning: strings.TrimSpace(admin.InitWarning(plan.Nodes()) + "\n" + plan.Warning())})
	} else if err != nil {
		return err
	}
	// That the cluster has begun is durable only once some node has taken its ID.
	if l.formation.Founds(cluster) {
		if err := await(ctx, l.serving); err != nil {
			return err
		}
	}
	if !created {
		return stream.SendAndClose(&api.InitResponse{Existed: true, ClusterId: cluster})
	}
	return stream.SendAndClose(&api.InitResponse{ClusterId: cluster, Nodes: uint32(len(plan.Nodes())), UserRanges: uint64(plan.UserRanges())})
}
