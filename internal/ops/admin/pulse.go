package admin

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Pulse counts the leases that the node serves, without involving the store's loop.
func (l *Local) Pulse(context.Context, *api.PulseRequest) (*api.PulseResponse, error) {
	now, held := l.store.Status(), stats.CountLeases(l.store.Leases())
	return &api.PulseResponse{
		Vitals: vitals(now, now.Replicas, held.User+held.System), System: uint64(held.System), Away: uint64(held.User - held.Preferred),
	}, nil
}

// NodePulse is one node's answer, or else in Silence why there is none.
type NodePulse struct {
	Node    membership.Node
	Pulse   *api.PulseResponse
	Silence string
}

// Home counts the user ranges that the node serves in their preferred region.
func (n NodePulse) Home() uint64 {
	return n.Pulse.GetVitals().GetLeases() - n.Pulse.GetSystem() - n.Pulse.GetAway()
}

// Pulses asks every node at once, and waits no longer than timeout.
func (s *Service) Pulses(ctx context.Context, timeout time.Duration) (pulses []NodePulse) {
	for _, a := range askAllWithin(ctx, s, timeout, api.AdminLocalServer.Pulse, &api.PulseRequest{}) {
		if !a.node.Gone() {
			pulses = append(pulses, NodePulse{a.node, a.report, a.silence})
		}
	}
	return pulses
}

// Skipping returns a service that does not wait for the nodes for which silent
// gives an error. They count as having given no report, for that reason.
func (s *Service) Skipping(silent func(ranges.NodeID) error) *Service {
	cfg := s.cfg
	cfg.Conn = func(id ranges.NodeID) (grpc.ClientConnInterface, error) {
		if err := silent(id); err != nil {
			return nil, err
		}
		return s.cfg.Conn(id)
	}
	return New(cfg)
}
