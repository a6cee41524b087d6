package etcdkv

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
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

type watches struct {
	pb.UnimplementedWatchServer
	header *pb.ResponseHeader
}

// noWatchID is what etcd gives a watch that it refuses to create.
const noWatchID = -1

// Watch cancels the first watch before it ends the stream, because etcd3 opens a
// broken stream again for ever, whatever its code.
func (w watches) Watch(stream pb.Watch_WatchServer) error {
	if r, err := stream.Recv(); err == nil && r.GetCreateRequest() != nil {
		reason := status.Convert(errWatch).Message()
		err := stream.Send(&pb.WatchResponse{Header: w.header, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason})
		if err != nil {
			return err
		}
	}
	return errWatch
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
