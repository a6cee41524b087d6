package admin

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// holderTimeout is for a caller with no deadline. A range regains its lease within it.
const holderTimeout = 10 * time.Second

type holderAction func(context.Context, api.AdminLocalServer, *api.ReplicaView) error

// atHolder calls act with the range's holder. It waits for a range that is between
// holders or in another change, and gives up in time for the caller to hear why.
func (s *Service) atHolder(ctx context.Context, ref *api.RangeRef, act holderAction) error {
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = time.Now().Add(holderTimeout)
	}
	for {
		began := time.Now()
		err := s.tryHolder(ctx, ref, act)
		if status.Code(err) != codes.Aborted {
			return err
		}
		if ctx.Err() != nil || time.Until(deadline) < time.Since(began)+2*moveTime {
			return refusef("%s", status.Convert(err).Message())
		}
		pause(ctx, moveTime)
	}
}

// tryHolder answers codes.Aborted if nothing was changed and a later try may work.
func (s *Service) tryHolder(ctx context.Context, ref *api.RangeRef, act holderAction) error {
	found, err := s.Explain(ctx, ref)
	if err != nil {
		return err
	}
	view := found.GetReplicas()[0]
	if !view.GetServing() {
		return status.Errorf(codes.Aborted, "range %d has no holder that answers: 'leasekeeper lease explain %[1]d' says why", view.GetRange().GetId())
	}
	holder, err := s.Node(ranges.NodeID(view.GetNodeId()))
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		err = act(ctx, holder, view)
	}
	switch status.Code(err) {
	case codes.OK, codes.Aborted, codes.FailedPrecondition:
		return err
	default:
		return refusef("node %d, which holds range %d, did not confirm the change, so it may have happened: %s\nIt is safe to repeat",
			view.GetNodeId(), view.GetRange().GetId(), status.Convert(err).Message())
	}
}

// Split starts a range at the key, unless one starts there already. The allocator never merges it away.
func (s *Service) Split(ctx context.Context, req *api.SplitRequest) (resp *api.SplitResponse, err error) {
	key := req.GetKey()
	if group := keys.Group(key); len(group) != len(key) {
		return nil, status.Errorf(codes.InvalidArgument, "a split never cuts a key group, and %q is inside one: split at %q", key, group)
	}
	err = s.atHolder(ctx, &api.RangeRef{Key: key}, func(ctx context.Context, holder api.AdminLocalServer, view *api.ReplicaView) error {
		if bytes.Equal(startOf(view), key) {
			resp = &api.SplitResponse{RangeId: view.GetRange().GetId(), Existed: true}
			if view.GetRange().GetProvisional() {
				_, err = holder.SplitHeld(ctx, &api.SplitHeldRequest{RangeId: resp.RangeId, Key: key})
				return err
			}
			return nil
		}
		right, err := s.cfg.NextRangeID(ctx)
		if err != nil {
			return needsSystemRanges("naming a new range", err)
		}
		resp, err = holder.SplitHeld(ctx, &api.SplitHeldRequest{RangeId: view.GetRange().GetId(), Key: key, RightId: uint64(right)})
		return err
	})
	return resp, err
}

// Transfer moves a lease, or passes on its holder's refusal.
func (s *Service) Transfer(ctx context.Context, req *api.TransferRequest) (resp *api.TransferResponse, err error) {
	if req.GetRange() == nil {
		return nil, status.Error(codes.InvalidArgument, "name the range whose lease is to move, by its ID or by a key")
	}
	err = s.atHolder(ctx, req.GetRange(), func(ctx context.Context, holder api.AdminLocalServer, view *api.ReplicaView) (err error) {
		desc := ranges.FromProto(view.GetRange())
		if _, member := desc.On(ranges.NodeID(req.GetTo())); !member {
			return refusef("node %d has no replica of range %d: 'leasekeeper range show %[2]d' lists those that do", req.GetTo(), desc.ID)
		}
		resp = &api.TransferResponse{RangeId: uint64(desc.ID), From: view.GetNodeId()}
		if view.GetNodeId() != req.GetTo() {
			_, err = holder.TransferHeld(ctx, &api.TransferHeldRequest{RangeId: uint64(desc.ID), To: req.GetTo()})
		}
		return err
	})
	return resp, err
}
