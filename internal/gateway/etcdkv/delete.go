package etcdkv

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func (s *service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkDelete(r); err != nil {
		return nil, err
	}
	if err := checkSize(&pb.InternalRaftRequest{DeleteRange: r}); err != nil {
		return nil, err
	}
	if r.PrevKv && len(r.RangeEnd) > 0 {
		// Values that are too large to return must be refused before they are gone.
		doomed, err := s.latest(ctx, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd})
		if err != nil {
			return nil, err
		}
		memory := s.controller.NewClient(nil)
		defer memory.Close()
		memory.Hold(proto.Size(doomed))
	}
	done, err := s.runOne(ctx, deleteOp(r))
	if err != nil {
		return nil, err
	}
	if err := s.deleteRest(ctx, r, &done); err != nil {
		// Whatever the last step's code says, the call as a whole may have had an effect.
		return nil, unknownOutcome(fmt.Sprintf("the delete stopped after at least %d keys: %s", done.Number, status.Convert(err).Message()))
	}
	return deleteResponse(done.OpResult, s.header(done.revision)), nil
}

// deleteRest goes on from where the first step stopped, and adds to its answer.
func (s *service) deleteRest(ctx context.Context, r *pb.DeleteRangeRequest, done *answer) (err error) {
	for rest := after(spanOf(r.Key, r.RangeEnd), done.Resume); len(rest) > 0; {
		var pieces []keys.Span
		if pieces, rest, err = s.cut(ctx, rest[0]); err != nil {
			return err
		}
		parts := make([]answer, len(pieces))
		var group errgroup.Group
		for i, piece := range pieces {
			parts[i].OpResult = new(api.OpResult)
			group.Go(func() error { return s.deletePiece(ctx, piece, r.PrevKv, &parts[i]) })
		}
		err = group.Wait()
		for _, part := range parts {
			done.add(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *service) deletePiece(ctx context.Context, piece keys.Span, previous bool, done *answer) error {
	for rest := []keys.Span{piece}; len(rest) > 0; {
		step, err := s.runOne(ctx, deleteSpanOp(rest[0], previous))
		if err != nil {
			return err
		}
		done.add(step)
		rest = after(piece, step.Resume)
	}
	return nil
}

func (a *answer) add(step answer) {
	a.Kvs, a.Number, a.revision = append(a.Kvs, step.Kvs...), a.Number+step.Number, max(a.revision, step.revision)
}
