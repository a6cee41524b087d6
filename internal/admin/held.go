package admin

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// maxHolderAttempts follows a lease that is on the move.
const maxHolderAttempts = 3

// atHolder calls act with the range's holder, and again if it answers
// codes.Aborted, which means that it no longer is.
func (s *Service) atHolder(ctx context.Context, ref *api.RangeRef, act func(context.Context, api.AdminLocalServer, *api.ReplicaView) error) error {
	for attempt := 1; ; attempt++ {
		found, err := s.Explain(ctx, ref)
		if err != nil {
			return err
		}
		view := found.GetReplicas()[0]
		if view.GetServing() {
			holder, err := s.node(ranges.NodeID(view.GetNodeId()))
			if err == nil {
				ctx, cancel := context.WithTimeout(ctx, changeTimeout)
				err = act(ctx, holder, view)
				cancel()
			}
			switch status.Code(err) {
			case codes.Aborted:
			case codes.OK, codes.FailedPrecondition:
				return err
			default:
				return refusef("node %d, which holds range %d, did not confirm the change, so it may have happened: %s\nIt is safe to repeat",
					view.GetNodeId(), view.GetRange().GetId(), status.Convert(err).Message())
			}
		}
		if attempt == maxHolderAttempts {
			return refusef("range %d has no holder that answers: 'leasekeeper lease explain %[1]d' says why", view.GetRange().GetId())
		}
		pause(ctx, moveTime)
	}
}

// Split starts a range at the key, unless one starts there already.
func (s *Service) Split(ctx context.Context, req *api.SplitRequest) (resp *api.SplitResponse, err error) {
	key := req.GetKey()
	if group := keys.Group(key); len(group) != len(key) {
		return nil, status.Errorf(codes.InvalidArgument, "a split never cuts a key group, and %q is inside one: split at %q", key, group)
	}
	err = s.atHolder(ctx, &api.RangeRef{Key: key}, func(ctx context.Context, holder api.AdminLocalServer, view *api.ReplicaView) error {
		if bytes.Equal(startOf(view), key) {
			resp = &api.SplitResponse{RangeId: view.GetRange().GetId(), Existed: true}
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
