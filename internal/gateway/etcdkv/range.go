package etcdkv

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func (s *service) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(r); err != nil {
		return nil, err
	}
	if crossesGroups(r) { // Several groups have no revision in common, and theirs have no order in time.
		if r.Revision > 0 {
			return nil, errOldRevision
		}
		if newSelection(r).filters() || r.SortTarget == pb.RangeRequest_CREATE || r.SortTarget == pb.RangeRequest_MOD {
			return nil, errRevisionsOfGroups
		}
	}
	resp, err := s.snapshot(ctx, r)
	switch {
	case err != nil:
		return nil, err
	case r.Revision > resp.Header.Revision:
		return nil, rpctypes.ErrGRPCFutureRev
	case r.Revision > 0 && r.Revision < resp.Header.Revision:
		return nil, errOldRevision
	}
	return resp, nil
}

func crossesGroups(r *pb.RangeRequest) bool {
	span := spanOf(r.Key, r.RangeEnd)
	return len(r.RangeEnd) > 0 && span.Contains(span.Start) && !keys.GroupSpan(r.Key).Covers(span)
}

// latest answers r from the present data, whatever revision it names. It reads each range at its
// own instant, and lists the readings unless one answer was enough.
func (s *service) latest(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, []reading, error) {
	op := rangeOp(r)
	got, err := s.runOne(ctx, op)
	if err != nil {
		return nil, nil, err
	}
	first := page{op.GetScan(), got}
	if first.scan == nil || first.whole() && len(got.CountResume) == 0 {
		return rangeResponse(r, got.OpResult, s.header(got.revision), false), nil, nil
	}
	g := gatherer{service: s, chosen: newSelection(r), memory: s.controller.NewClient(nil)}
	defer g.memory.Close()
	if err := g.gather(ctx, first); err != nil {
		return nil, nil, err
	}
	return g.chosen.response(s.header(g.revision())), g.readings, nil
}

// chunkBytes ends a chunk of a stream. With the key that passes it, a chunk is
// still within gRPC's default limit of 4 MiB.
const chunkBytes = 1 << 20

// RangeStream refuses what etcd's refuses, in etcd's words.
func (s *service) RangeStream(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	switch chosen, err := newSelection(r), checkRange(r); {
	case err != nil:
		return err
	case !chosen.ascending() && r.SortOrder != pb.RangeRequest_NONE:
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	case chosen.filters():
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	rest, err := s.Range(stream.Context(), r)
	if err != nil {
		return err
	}
	// The whole result stays in memory for as long as the caller takes to read it.
	memory := s.controller.NewClient(nil)
	defer memory.Close()
	memory.Hold(proto.Size(rest))
	for {
		size := 0
		n := slices.IndexFunc(rest.Kvs, func(kv *mvccpb.KeyValue) bool {
			full := size >= chunkBytes
			size += len(kv.Key) + len(kv.Value) + batch.ListingBytes
			return full
		})
		if n < 0 {
			return stream.Send(&pb.RangeStreamResponse{RangeResponse: rest})
		}
		if err := stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: rest.Kvs[:n]}}); err != nil {
			return err
		}
		rest.Kvs = rest.Kvs[n:]
	}
}
