package admin

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// Merges is a node's part in merging ranges.
type Merges interface {
	// Merge joins a range that is served here to the one before it.
	Merge(context.Context, *ranges.Descriptor) (*ranges.Descriptor, error)
	// Absorb has a range that is served here take in the sealed one after it.
	Absorb(state.Contents, func(*ranges.Descriptor, error))
}

// Merge joins the range that starts at the key to the one before it, unless none starts there.
func (s *Service) Merge(ctx context.Context, req *api.MergeRequest) (resp *api.MergeResponse, err error) {
	if len(req.GetKey()) == 0 {
		return nil, status.Error(codes.InvalidArgument, "the first range has none before it: give the first key of another")
	}
	err = s.atHolder(ctx, &api.RangeRef{Key: req.GetKey()}, func(ctx context.Context, holder api.AdminLocalServer, view *api.ReplicaView) (err error) {
		if resp = (&api.MergeResponse{RangeId: view.GetRange().GetId()}); bytes.Equal(startOf(view), req.GetKey()) {
			resp, err = holder.MergeHeld(ctx, &api.MergeHeldRequest{RangeId: resp.RangeId})
		}
		if status.Code(err) == codes.Unimplemented {
			return refusef("node %d runs an earlier release: ranges merge only after 'leasekeeper upgrade finalize'", view.GetNodeId())
		}
		return err
	})
	return resp, err
}

// MergeHeld merges a range that the node holds into the one before it.
func (l *Local) MergeHeld(ctx context.Context, req *api.MergeHeldRequest) (*api.MergeResponse, error) {
	r, err := l.report(ctx, ranges.ID(req.GetRangeId()))
	if err != nil {
		return nil, err
	} else if r == nil {
		return nil, coded(fmt.Errorf("range %d: %w", req.GetRangeId(), replicas.ErrNotHolder))
	}
	merged, err := l.Merges.Merge(ctx, r.Desc)
	if err != nil {
		return nil, coded(passing(err))
	}
	return &api.MergeResponse{RangeId: uint64(merged.ID), MergedId: req.GetRangeId()}, nil
}

// Absorb has a range that the node holds take in the sealed one after it.
func (l *Local) Absorb(ctx context.Context, req *api.AbsorbRequest) (*api.Range, error) {
	results := make(chan *api.Range, 1)
	err := change(ctx, func(done func(error)) {
		l.Merges.Absorb(req.GetContents(), func(merged *ranges.Descriptor, err error) {
			if err == nil {
				results <- merged.Proto()
			}
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return <-results, nil
}

func (r remote) MergeHeld(ctx context.Context, req *api.MergeHeldRequest) (*api.MergeResponse, error) {
	return r.client.MergeHeld(ctx, req)
}

func (r remote) Absorb(ctx context.Context, req *api.AbsorbRequest) (*api.Range, error) {
	return r.client.Absorb(ctx, req)
}
