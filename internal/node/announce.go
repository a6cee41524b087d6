package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

const (
	announceEvery = 250 * time.Millisecond
	// The pause between rounds of gossip doubles while they do not help.
	minGossipPause, maxGossipPause = 100 * time.Millisecond, 2 * time.Second
	gossipTimeout                  = time.Second
	// maxGossip is how many of the --join addresses one round asks, and how many others.
	maxGossip = 8
)

// misrecorded reports whether the node's record has another address, or says that it is gone.
func (m *member) misrecorded() bool {
	self, _ := m.tracker.View().Node(m.id.Node)
	return self.Addr != m.advertise || self.Gone()
}

// zone returns the one that the node's record should have. Release 0.4 would move replicas without regard to it.
func (m *member) zone() string {
	if m.version.Allows(version.Residency) {
		return m.cfg.Zone
	}
	self, _ := m.tracker.View().Node(m.id.Node)
	return self.Zone
}

// announce keeps the node's record true, and the node in touch with its cluster.
func (m *member) announce(ctx context.Context) {
	var gossiping sync.WaitGroup
	defer gossiping.Wait()
	gossiping.Go(func() { m.gossip(ctx) })
	system.Repeat(ctx, m.log, "recording this node's address", announceEvery, func(ctx context.Context) error {
		if err := m.tracker.CheckOwner(ctx, m.id.Node, m.id.Directory); err != nil {
			if errors.Is(err, membership.ErrIDTaken) {
				m.fail(err)
			}
			return err
		}
		// Until peers have had their say, this may be an old copy of a node that runs elsewhere.
		if self, _ := m.tracker.View().Node(m.id.Node); !m.misrecorded() && self.Zone == m.zone() || !m.store.Monitor.Status().Vetted {
			return nil
		}
		if err := m.lobby.formation.CheckOwnAddress(ctx); err != nil {
			return err
		}
		_, err := m.tracker.Register(ctx, membership.Applicant{Directory: m.id.Directory, Addr: m.advertise, Region: m.id.Region, Zone: m.zone()})
		return err
	})
}

// gossip asks the --join nodes where everybody is, for as long as the node's own list
// is wrong, incomplete or out of reach. It also does while its start waits for silent peers.
// Those may all have been replaced, by nodes that can prove this directory old.
// A copy asks its callers too, since the --join nodes may all be copies that have no addresses either.
//
// While the list is out of reach it also calls the nodes on it. One that was away when this node
// joined has no other way to hear of it, and a recovery that began there would miss its copies.
func (m *member) gossip(ctx context.Context) {
	others := slices.DeleteFunc(slices.Clone(m.cfg.Join), func(addr string) bool { return addr == m.advertise })
	began := time.Now()
	for pause, running := minGossipPause, true; running; running = system.Pause(ctx, pause) {
		unanswered := time.Since(began) >= announceEvery && !m.store.Monitor.Status().Vetted
		astray := unanswered || m.misrecorded() || lacksAddresses(m.tracker.View())
		if !astray && !m.tracker.Stale() {
			pause = announceEvery
			continue
		}
		pause = min(pause*3/2, maxGossipPause)
		// Every node's list goes stale at once, and each visit costs a handshake. So only a few act on that at a time.
		if !astray && m.compareEditions() && rand.N(max(m.tracker.View().Size(), 1)) >= system.FewNodes {
			continue
		}
		addrs := someOf(others, maxGossip)
		if lacksAddresses(m.tracker.View()) {
			addrs = append(addrs, someOf(m.book.unlistedCallers(), maxGossip)...)
		}
		if m.tracker.Stale() {
			addrs = append(addrs, someOf(m.beyondJoin(), maxGossip)...)
		}
		var asking sync.WaitGroup
		for _, addr := range addrs {
			asking.Go(func() {
				if err := m.gossipWith(ctx, addr); err != nil {
					m.log.Debug("cannot ask for addresses", "addr", addr, "error", err)
				}
			})
		}
		asking.Wait()
	}
}

// someOf returns up to n of the items, at random.
func someOf[T any](items []T, n int) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(len(items), n)]
}

// beyondJoin returns the addresses of the other nodes that --join does not name.
func (m *member) beyondJoin() (addrs []string) {
	for _, node := range addresses(m.tracker.View()) {
		if ranges.NodeID(node.Id) != m.id.Node && !slices.Contains(m.cfg.Join, node.Addr) {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

func lacksAddresses(view *membership.View) bool {
	return slices.ContainsFunc(view.Nodes, func(n membership.Node) bool { return n.Addr == "" && n.Staying() })
}

func (m *member) gossipWith(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	return m.visit(ctx, contact{addr: addr}, func(hello *peerpb.HelloResponse, client peerpb.FormationClient) error {
		return m.askForView(ctx, hello, client)
	})
}

func (m *member) askForView(ctx context.Context, hello *peerpb.HelloResponse, client peerpb.FormationClient) error {
	req := &peerpb.GossipRequest{Self: &api.NodeAddress{Id: uint32(m.id.Node), Addr: m.advertise}}
	if view := m.tracker.View(); !lacksAddresses(view) {
		req.Version = view.Version
	}
	resp, err := client.Gossip(ctx, req)
	if err != nil {
		return m.transport.Heed(err)
	}
	view, err := membership.DecodeView(resp.View)
	if err != nil {
		return fmt.Errorf("its view of the cluster: %w", err)
	}
	m.tracker.Merge(view)
	m.book.heard(ranges.NodeID(hello.Node), hello.Self.GetAddr())
	for _, a := range resp.Moved {
		m.book.note(ranges.NodeID(a.GetId()), a.GetAddr(), false)
	}
	return nil
}

// memberFormation answers the Formation service for a member.
type memberFormation struct {
	peerpb.FormationServer
	*member
}

func (f memberFormation) Hello(ctx context.Context, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	return f.lobby.Hello(ctx, req)
}

func (f memberFormation) Gossip(_ context.Context, req *peerpb.GossipRequest) (*peerpb.GossipResponse, error) {
	f.book.heard(ranges.NodeID(req.Self.GetId()), req.Self.GetAddr())
	view := *f.tracker.View()
	if req.Version >= view.Version {
		view.Nodes = nil
	}
	return &peerpb.GossipResponse{View: view.Encode(), Moved: f.book.moves()}, nil
}

func (f memberFormation) Join(ctx context.Context, req *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	if req.Cluster != f.id.Cluster {
		return nil, status.Errorf(codes.FailedPrecondition, "%s is in cluster %q, and the caller in %q", f.advertise, f.id.Cluster, req.Cluster)
	}
	if req.Summoned {
		// The call that it follows may be from a member that slept through a decommission.
		if err := f.tracker.RefreshNodes(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		if addr := req.Self.GetAddr(); f.tracker.View().Vacated(addr) {
			return nil, status.Errorf(codes.FailedPrecondition, "the node at %s was decommissioned: name a member in --join to add one there", addr)
		}
	}
	applicant := membership.Applicant{
		Directory: req.Self.GetDirectory(), Addr: req.Self.GetAddr(), Region: req.Self.GetRegion(), Replaces: ranges.NodeID(req.Replaces),
	}
	if f.version.Allows(version.Residency) {
		applicant.Zone = req.Self.GetZone()
	}
	applicant.Replaces = f.tracker.View().Predecessor(applicant, req.FormerDirectory)
	req.Replaces = uint32(applicant.Replaces)
	if err := f.lobby.formation.Screen(ctx, req, f.book.resolve(applicant.Replaces)); err != nil {
		return nil, err
	}
	node, err := f.tracker.Register(ctx, applicant)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &peerpb.JoinResponse{Node: uint32(node.ID), View: f.tracker.View().Encode(), ClusterVersion: uint32(f.version.Active())}, nil
}
