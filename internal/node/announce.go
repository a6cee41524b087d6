package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/system"
)

const (
	gossipEvery   = 250 * time.Millisecond
	gossipTimeout = time.Second
)

func (m *member) address() *api.NodeAddress {
	return &api.NodeAddress{Id: uint32(m.id.Node), Addr: m.advertise, Region: m.id.Region}
}

// announce corrects the node's record if its address has changed, or its cache is
// lost. Until that succeeds, it asks the --join nodes where everybody is.
func (m *member) announce(ctx context.Context) {
	if self, _ := m.tracker.View().Node(m.id.Node); self.Addr == m.advertise {
		return
	}
	ctx, announced := context.WithCancel(ctx)
	var gossiping sync.WaitGroup
	defer gossiping.Wait()
	defer announced()
	for _, addr := range slices.DeleteFunc(slices.Clone(m.cfg.Join), func(addr string) bool { return addr == m.advertise }) {
		gossiping.Go(func() {
			system.Repeat(ctx, m.log, "asking "+addr+" for addresses", gossipEvery, func(ctx context.Context) error { return m.gossipWith(ctx, addr) })
		})
	}
	system.Repeat(ctx, m.log, "recording this node's address", gossipEvery, func(ctx context.Context) error {
		if m.dir.Identity().Copied {
			return errors.New("the data directory is a copy that peers have yet to prove current")
		}
		_, err := m.tracker.Register(ctx, membership.Applicant{Directory: m.id.Directory, Addr: m.advertise, Region: m.id.Region})
		if errors.Is(err, membership.ErrGone) {
			m.fail(err)
		} else if err == nil {
			announced()
		}
		return err
	})
}

func (m *member) gossipWith(ctx context.Context, addr string) error {
	conn, err := m.endpoint.Stranger(addr)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	resp, err := peerpb.NewFormationClient(conn).Gossip(ctx, &peerpb.GossipRequest{Cluster: m.id.Cluster, Self: m.address()})
	if err != nil {
		return err
	}
	view, err := membership.DecodeView(resp.View)
	if err != nil {
		return fmt.Errorf("its view of the cluster: %w", err)
	}
	m.tracker.Learn(view.System, slices.DeleteFunc(addresses(view), func(a *api.NodeAddress) bool { return ranges.NodeID(a.Id) == m.id.Node }))
	for _, a := range append(resp.Moved, resp.Self) {
		m.book.heard(ranges.NodeID(a.GetId()), a.GetAddr())
	}
	return nil
}

// memberFormation answers the Formation service for a member.
type memberFormation struct {
	peerpb.FormationServer
	*member
}

func (f memberFormation) sameCluster(cluster string) error {
	if cluster != f.id.Cluster {
		return status.Errorf(codes.FailedPrecondition, "%s is in cluster %q, and the caller in %q", f.advertise, f.id.Cluster, cluster)
	}
	return nil
}

func (f memberFormation) Gossip(_ context.Context, req *peerpb.GossipRequest) (*peerpb.GossipResponse, error) {
	if err := f.sameCluster(req.Cluster); err != nil {
		return nil, err
	}
	f.book.heard(ranges.NodeID(req.Self.GetId()), req.Self.GetAddr())
	return &peerpb.GossipResponse{Self: f.address(), View: f.tracker.View().Encode(), Moved: f.book.moves()}, nil
}

func (f memberFormation) Join(ctx context.Context, req *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	if err := f.sameCluster(req.Cluster); err != nil {
		return nil, err
	}
	node, err := f.tracker.Register(ctx, membership.Applicant{
		Directory: req.Self.GetDirectory(), Addr: req.Self.GetAddr(), Region: req.Self.GetRegion(), Replaces: ranges.NodeID(req.Replaces),
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &peerpb.JoinResponse{Node: uint32(node.ID), View: f.tracker.View().Encode()}, nil
}
