package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/node/formation"
	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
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

// findCluster returns once the directory has a node ID, with its view of the cluster.
func (p *process) findCluster(ctx context.Context, l *lobby) (*membership.View, error) {
	id := p.dir.Identity()
	view := p.cachedView(id.Cluster)
	cfg := formation.Config{
		Self: &peerpb.Candidate{Directory: id.Directory, Addr: p.advertise, Region: id.Region},
		Join: slices.Clone(p.cfg.Join), Cluster: id.Cluster, Replaces: uint32(id.Replaces),
		Promise: p.savePlan, Dial: p.endpoint.Stranger, Clock: p.cfg.Clock, Logger: p.log,
	}
	for _, peer := range addresses(view) {
		cfg.Join = append(cfg.Join, peer.Addr)
	}
	var err error
	if id.Cluster == "" {
		if cfg.Promised, err = p.savedPlan(); err != nil {
			return nil, err
		}
	}
	l.formation = formation.New(cfg)
	close(l.opened)
	if id.Node != 0 {
		return view, nil
	}

	phase := "waiting for 'leasekeeper init', or to find a running cluster through --join"
	if id.Cluster != "" {
		phase = "joining its cluster as a new node"
	}
	p.enter(phase)
	p.log.Info(phase)
	outcome, err := l.formation.Wait(ctx)
	if err != nil {
		return nil, err
	}
	node := ranges.NodeID(outcome.Joined.GetNode())
	if outcome.Plan != nil {
		node, view, err = p.found(outcome.Plan)
	} else {
		view, err = membership.DecodeView(outcome.Joined.View)
	}
	if err != nil {
		return nil, err
	}
	if err := p.dir.Write(datadir.CacheFile, view.Encode()); err != nil {
		return nil, err
	}
	return view, p.dir.Assign(outcome.Cluster, node)
}

// found creates the node's share of a new cluster.
func (p *process) found(promised *peerpb.Plan) (ranges.NodeID, *membership.View, error) {
	p.enter("creating its first replicas")
	plan, err := bootstrap.Decode(promised.Layout)
	if err != nil {
		return 0, nil, err
	}
	self, planned := plan.NodeOf(p.dir.Identity().Directory)
	if !planned {
		return 0, nil, fmt.Errorf("the plan of cluster %s leaves this directory out", plan.Cluster())
	}
	engine, err := p.openEngine()
	if err != nil {
		return 0, nil, err
	}
	return self.ID, plan.View(), errors.Join(bootstrap.Install(engine, plan, self.ID), engine.Close())
}

func (p *process) savePlan(plan *peerpb.Plan) error {
	data, err := plan.MarshalVT()
	if err != nil {
		return err
	}
	return p.dir.Write(datadir.PlanFile, data)
}

// savedPlan returns nil if the directory has promised nothing.
func (p *process) savedPlan() (*peerpb.Plan, error) {
	data, err := p.dir.Read(datadir.PlanFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	plan := new(peerpb.Plan)
	return plan, plan.UnmarshalVT(data)
}

// cachedView returns the saved view. It is only a cache, so if it is lost the node
// starts from an empty one and learns the rest from its peers.
func (p *process) cachedView(cluster string) *membership.View {
	if cluster == "" {
		return &membership.View{}
	}
	data, err := p.dir.Read(datadir.CacheFile)
	if err == nil {
		var view *membership.View
		if view, err = membership.DecodeView(data); err == nil {
			return view
		}
	}
	p.log.Warn("cannot read the cached list of nodes, so will ask the --join nodes", "error", err)
	return &membership.View{Cluster: cluster}
}
