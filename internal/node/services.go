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
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/allocator"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/etcdkv"
	"tallybrook.example/leasekeeper/internal/gateway/feedserver"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/ops/guard"
	"tallybrook.example/leasekeeper/internal/ops/scrub"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/store/monitor"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const healthEvery = 500 * time.Millisecond

// registerPublic adds all that clients and operators may call. It returns the ledger's service, which the HTTP port serves too.
func (p *process) registerPublic(
	s *grpc.Server, id datadir.Identity, kv api.KVServer, feeds *feedserver.Server,
	etcdWrites *etcdkv.Interrupter, admin api.AdminServer, probe namedProbe,
) *ledgerapi.Service {
	books := registerKV(s, id, kv, feeds, etcdWrites)
	api.RegisterAdminServer(s, admin)
	api.RegisterKeysServer(s, p.encryption)
	grpc_health_v1.RegisterHealthServer(p.inbox.Unary(s), probe)
	described := reflection.ServerOptions{Services: s, DescriptorResolver: etcdkv.Descriptors{Files: protoregistry.GlobalFiles}}
	grpc_reflection_v1.RegisterServerReflectionServer(s, reflection.NewServerV1(described))
	grpc_reflection_v1alpha.RegisterServerReflectionServer(s, reflection.NewServer(described))
	return books
}

// namedProbe names the node's cluster in each health check, by which commands choose a node.
type namedProbe struct {
	*health.Server
	cluster string
	// addresses lists those of the cluster's nodes.
	addresses func() []string
}

func (p namedProbe) Check(ctx context.Context, req *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if err := rpc.NameCluster(ctx, p.cluster); err != nil {
		return nil, err
	}
	if err := rpc.NameAddresses(ctx, p.addresses); err != nil {
		return nil, err
	}
	return p.Server.Check(ctx, req)
}

// addresses includes the nodes that have left and the addresses that nodes have moved from, which an operator's list may still have.
func (m *member) addresses() (addrs []string) {
	for _, node := range m.tracker.View().Nodes {
		if addrs = append(addrs, node.Addr); node.MovedFrom != "" {
			addrs = append(addrs, node.MovedFrom)
		}
	}
	return addrs
}

func (m *member) newServers() (*transport.Servers, *admin.Service) {
	s := m.transport.NewServers(m.store)
	forUsers := server.New(server.Config{
		Cluster: m.id.Cluster, Store: m.sampled(), SampleClock: m.store.Server.SampleClock, Timeout: m.store.Peers.Heartbeats.Timeout, Slow: m.store.Peers.Published.Slow.Load,
		Router: m.router, Locate: m.directory.Locate, Closed: m.closed,
		Guard: m.guard, Signer: m.signer(), Version: m.version,
	})
	forNodes := server.New(server.Config{
		Cluster: m.id.Cluster, Store: m.sampled(), SampleClock: m.store.Server.SampleClock, Timeout: m.store.Peers.Heartbeats.Timeout, Slow: m.store.Peers.Published.Slow.Load,
		Router: m.router, Locate: m.directory.Known,
		System: true, Version: m.version,
	})
	local := admin.NewLocal(m.id.Node, m.shown(), m.tracker.View)
	local.RangeBytes = m.cfg.Limits.RangeBytes
	local.OnConfirm, local.Disks = m.confirm, disks{&m.blockages, &m.space}
	var operators *admin.Service
	m.eraser = m.newEraser(func() *admin.Service { return operators })
	local.Outside, local.RetentionBlocked = m.eraser.Outside, m.retention.Blocked
	m.web.ShowRetention(m.retention.Blocked)
	m.web.ShowOutside(func() int {
		outside, _ := m.eraser.Outside()
		return len(outside.Spans())
	})
	operators = admin.New(admin.Config{
		Node: m.id.Node, Local: local, Members: m.tracker, Version: m.version, Conn: m.transport.ControlConn, NextRangeID: m.rangeIDs.Next,
	})
	m.serveMerges(local, operators)
	feeds := m.serveFeeds(s)
	books := m.registerPublic(s.Clients, m.id, forUsers, feeds, &m.etcdWrites, operators, namedProbe{m.probe, m.id.Cluster, m.addresses})
	books.Version, books.Short, books.Arrive, books.Routes = m.version, forUsers.Admission().Short, forUsers.Arrive, m.router
	m.web.ServeLedger(ledgerapi.JSON(books, forUsers.Arrive, m.guard.Intercept))
	s.Sessions = func(ctx context.Context, conn *framed.Conn) {
		kvframes.Serve(m.withCaller(ctx, conn), conn, forUsers, m.inbox, &m.driver)
	}
	api.RegisterBackupServer(s.Clients, backup.NewService(backup.Node{
		Cluster: m.id.Cluster, Members: m.tracker, Store: m.store, Do: m.router.Do, FS: m.cfg.FS, Dir: m.cfg.Dir, Logger: m.log,
		Revoked: m.security, Version: m.version, Books: m.books,
	}))
	api.RegisterSecurityServer(s.Clients, m.security)
	api.RegisterSecurityLocalServer(s.Nodes, m.guarded)
	api.RegisterScrubServer(s.Clients, m.scrubber)
	api.RegisterScrubServer(s.Nodes, m.scrubber)
	api.RegisterRecoveryServer(s.Clients, m.recovery())
	m.serveUpgrades(s, local)
	api.RegisterRetentionLocalServer(s.Nodes, m.retention)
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
	case !m.informed():
		return guard.ErrUninformed.Error()
	}
	return ""
}

// shownStore is the store as probes and operators see it.
type shownStore struct {
	*replicas.Set
	*monitor.Service
	closed   func() string
	scrubber *scrub.Scrubber
}

func (s shownStore) Status() stats.Status {
	status := s.Service.Status()
	status.Diverged = s.scrubber.Diverged()
	if why := s.closed(); why != "" {
		status.NotReady = why
	}
	return status
}

func (s shownStore) Scrubbed() scrub.Status { return s.scrubber.Status() }

func (m *member) shown() shownStore {
	return shownStore{m.store.Replicas, m.store.Monitor, m.closed, m.scrubber}
}

// sampledStore is the store as requests reach it, in view of the allocator. A transaction goes
// to the driver instead, whose steps come back as requests of their own.
type sampledStore struct {
	*serve.Server
	*replicas.Set
	sampler *allocator.Sampler
	tracker *membership.Tracker
	driver  *transact.Driver
	books   *ledgerapi.Holder
	node    ranges.NodeID
}

// Now is the time by which callers date their request IDs. After a restore it is never one that the
// ranges refuse, since 6117f8f's client would fail its writes until the clock had caught up.
func (s sampledStore) Now() clock.Wall {
	return max(s.Server.Now(), s.tracker.View().Rules.Restore.FirstID)
}

func (s sampledStore) Serve(req *api.Request, ticket *admission.Ticket, done func(*api.Response)) {
	if batch.TransactionOf(req.Batch) != nil {
		ticket.Park() // Or it would hold a place that its own steps are waiting for.
		s.driver.Run(req, done)
		return
	}
	if driven := s.driver.Driven(req); driven != nil {
		driven.NodeId = uint32(s.node) // The sender's router takes that for the holder.
		done(driven)
		return
	}
	s.sampler.Observe(req)
	if op := batch.LedgerOpOf(req.Batch); op != nil {
		s.books.Serve(op, req, ticket, done)
	} else {
		s.Server.Serve(req, ticket, done)
	}
}

// newLedgerHolder needs no router yet, since it sends nothing until the node runs.
func (m *member) newLedgerHolder() *ledgerapi.Holder {
	return ledgerapi.NewHolder(m.id.Cluster, m.store.Server.Serve, func(ctx context.Context, req *api.Request) *api.Response {
		return server.Route(ctx, m.router, req)
	})
}

func (m *member) sampled() sampledStore {
	return sampledStore{m.store.Server, m.store.Replicas, &m.sampler, m.tracker, m.transactions, m.books, m.id.Node}
}
