package etcdkv

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (*service) Compact(context.Context, *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return nil, errCompaction
}

// maintenance lists no alarms, which `etcdctl endpoint health` asks for once its
// read has succeeded.
type maintenance struct {
	pb.UnimplementedMaintenanceServer
	header *pb.ResponseHeader
}

func (m maintenance) Alarm(_ context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action != pb.AlarmRequest_GET {
		return nil, errAlarm
	}
	return &pb.AlarmResponse{Header: m.header}, nil
}

type keyLeases struct{ pb.UnimplementedLeaseServer }

func (keyLeases) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return nil, errKeyLease
}

func (keyLeases) LeaseRevoke(context.Context, *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return nil, errKeyLease
}

func (keyLeases) LeaseKeepAlive(pb.Lease_LeaseKeepAliveServer) error { return errKeyLease }

func (keyLeases) LeaseTimeToLive(context.Context, *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return nil, errKeyLease
}

func (keyLeases) LeaseLeases(context.Context, *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return nil, errKeyLease
}
