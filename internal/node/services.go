package node

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admin"
	"tallybrook.example/leasekeeper/internal/allocator"
	"tallybrook.example/leasekeeper/internal/backup"
	"tallybrook.example/leasekeeper/internal/datadir"
	"tallybrook.example/leasekeeper/internal/etcdkv"
	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/server"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/system"
	"tallybrook.example/leasekeeper/internal/transport"
)

const healthEvery = 500 * time.Millisecond

// registerPublic adds all that clients and operators may call.
func registerPublic(s *grpc.Server, id datadir.Identity, kv api.KVServer, admin api.AdminServer, probe *health.Server) {
	api.RegisterKVServer(s, kv)
	etcdkv.Register(s, kv, id.Cluster, id.Node)
	api.RegisterAdminServer(s, admin)
	grpc_health_v1.RegisterHealthServer(s, probe)
	described := reflection.ServerOptions{Services: s, DescriptorResolver: etcdkv.Descriptors{Files: protoregistry.GlobalFiles}}
	grpc_reflection_v1.RegisterServerReflectionServer(s, reflection.NewServerV1(described))
	grpc_reflection_v1alpha.RegisterServerReflectionServer(s, reflection.NewServer(described))
}

func (m *member) newServers() (*transport.Servers, *admin.Service) {
	s := m.transport.NewServers(m.store)
	forUsers := server.New(server.Config{Cluster: m.id.Cluster, Store: m.sampled(), Router: m.router, Locate: m.directory.Locate, Closed: m.closed, Overloaded: m.store.CountOverload})
	forNodes := server.New(server.Config{Cluster: m.id.Cluster, Store: m.sampled(), Router: m.router, Locate: m.directory.Known, System: true, Overloaded: m.store.CountOverload})
	local := admin.NewLocal(m.id.Node, m.shown(), m.tracker.View)
	operators := admin.New(admin.Config{
		Node: m.id.Node, Local: local, Members: m.tracker, Conn: m.transport.Conn, NextRangeID: m.rangeIDs.Next,
	})
	registerPublic(s.Clients, m.id, forUsers, operators, m.probe)
	api.RegisterBackupServer(s.Clients, backup.NewService(backup.Node{Cluster: m.id.Cluster, Members: m.tracker, Export: m.store.Export, Do: m.router.Do}))
	api.RegisterKVServer(s.Nodes, forNodes)
	api.RegisterAdminLocalServer(s.Nodes, local)
	peerpb.RegisterFormationServer(s.Nodes, memberFormation{m.lobby.formation, m})
	return s, operators
}

// reportHealth keeps gRPC's health service in step with /readyz.
func (m *member) reportHealth(ctx context.Context) {
	for running := true; running; running = system.Pause(ctx, healthEvery) {
		health := grpc_health_v1.HealthCheckResponse_SERVING
		if m.web.NotReady() != "" {
			health = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		m.probe.SetServingStatus("", health)
	}
}

// closed says why clients must be kept out, or "" if they need not.
func (m *member) closed() string {
	switch rules := &m.tracker.View().Rules; {
	case rules.Restore.Unfinished:
		return "the cluster holds only part of a backup: wait for 'leasekeeper restore', or repeat it if it has stopped"
	case rules.Version == 0:
		return "the node has lost its cache, and has yet to read the placement range"
	}
	return ""
}

// shownStore is the store as probes and operators see it.
type shownStore struct {
	*store.Store
	closed func() string
}

func (s shownStore) Status() store.Status {
	status := s.Store.Status()
	if why := s.closed(); why != "" {
		status.NotReady = why
	}
	return status
}

func (m *member) shown() shownStore { return shownStore{m.store, m.closed} }

// sampledStore is the store as requests reach it, in view of the allocator.
type sampledStore struct {
	*store.Store
	sampler *allocator.Sampler
}

func (s sampledStore) Submit(req *api.Request, done func(*api.Response)) {
	s.sampler.Observe(req)
	s.Store.Submit(req, done)
}

func (m *member) sampled() sampledStore { return sampledStore{m.store, &m.sampler} }
