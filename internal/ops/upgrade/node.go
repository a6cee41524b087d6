package upgrade

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// Local is a node's own part in an upgrade.
type Local struct {
	api.UnimplementedUpgradeLocalServer
	Gate *version.Gate
	// Raise makes a stage durable, and then merges it into Gate.
	Raise func(version.Stage) error
}

// Advance implements api.UpgradeLocalServer.
func (l Local) Advance(_ context.Context, to *api.UpgradeStage) (*api.UpgradeStage, error) {
	// Merging would lower such a stage to this program's latest, which may not be final either.
	if wanted := version.Cluster(max(to.GetFloor(), to.GetActive())); wanted > version.Latest {
		return nil, status.Errorf(codes.FailedPrecondition, "it runs release %s, which does not speak version %d", version.Release, wanted)
	}
	if err := l.Raise(version.Stage{Floor: version.Cluster(to.GetFloor()), Active: version.Cluster(to.GetActive())}); err != nil {
		return nil, status.Errorf(codes.Unavailable, "it cannot write to its directory: %v", err)
	}
	stage := stageToProto(l.Gate.Stage())
	stage.Latest = uint32(version.Latest)
	return stage, nil
}

func stageToProto(s version.Stage) *api.UpgradeStage {
	return &api.UpgradeStage{Floor: uint32(s.Floor), Active: uint32(s.Active)}
}

// Node is how the service reaches one node.
type Node struct {
	Advance func(context.Context, *api.UpgradeStage) (*api.UpgradeStage, error)
	Pulse   func(context.Context, *api.PulseRequest) (*api.PulseResponse, error)
}

// Self returns the node that the service runs on.
func Self(local Local, vitals api.AdminLocalServer) Node {
	return Node{Advance: local.Advance, Pulse: vitals.Pulse}
}

// Peer returns the node at the other end of conn.
func Peer(conn grpc.ClientConnInterface) Node {
	return Node{
		Advance: func(ctx context.Context, to *api.UpgradeStage) (*api.UpgradeStage, error) {
			return api.NewUpgradeLocalClient(conn).Advance(ctx, to)
		},
		Pulse: func(ctx context.Context, req *api.PulseRequest) (*api.PulseResponse, error) {
			return api.NewAdminLocalClient(conn).Pulse(ctx, req)
		},
	}
}
