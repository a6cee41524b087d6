package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// operator keeps ordering leases to a node that is behind, and watches for any that
// go there, whoever sent them. It does not take a leader's word for who has caught
// up: a replica lags until it has itself applied what its range had at the start.
type operator struct {
	admin  api.AdminClient
	target uint32
	// start has each range as it was before the node returned.
	start map[api.Space][]*api.ReplicaView

	// refused counts orders that were turned down while the replica lagged, and
	// early the times that a lease was released to it all the same.
	refused, early int
}

func newOperator(ctx context.Context, admin api.AdminClient, target uint32) (*operator, error) {
	o := &operator{admin: admin, target: target, start: map[api.Space][]*api.ReplicaView{}}
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		for req := (&api.RangesRequest{Space: space}); ; {
			page, err := admin.Ranges(ctx, req)
			if err != nil {
				return nil, fmt.Errorf("listing the ranges: %w", err)
			}
			o.start[space], req.Resume = append(o.start[space], page.Ranges...), page.Resume
			if len(req.Resume) == 0 {
				break
			}
		}
	}
	return o, nil
}

// sighting is one look at a range. The replica may not answer, and is then neither
// behind nor current.
type sighting struct {
	behind, current bool
	// sent means that the lease has been released to it since the start.
	sent bool
}

func (o *operator) look(ctx context.Context, start *api.ReplicaView) (s sighting) {
	// An error leaves no replicas. If it lasts, so does the wait for the range.
	views, _ := o.admin.Explain(ctx, &api.RangeRef{Id: start.Range.Id})
	for _, view := range views.GetReplicas() {
		if view.NodeId == o.target {
			s.behind, s.current = view.Applied < start.Applied, view.Applied >= start.Applied
		}
		s.sent = s.sent || slices.ContainsFunc(view.History, func(c *api.LeaseChange) bool {
			return c.Released && c.Target == o.target && c.Sequence >= start.LeaseSequence
		})
	}
	return s
}

func (o *operator) hasAll(ctx context.Context, space api.Space) bool {
	return !slices.ContainsFunc(o.start[space], func(r *api.ReplicaView) bool { return !o.look(ctx, r).current })
}

// pester goes round the user ranges until none lags.
func (o *operator) pester(ctx context.Context) error {
	left := slices.Clone(o.start[api.Space_SPACE_USER])
	return until(ctx, "no replica lags", 20*time.Millisecond, func(ctx context.Context) (bool, error) {
		r := left[0]
		left = left[1:]
		if !o.order(ctx, r) {
			left = append(left, r)
		}
		return len(left) == 0, nil
	})
}

// order reports whether the replica has caught up. One that lags afterwards lagged
// all through, so nothing here races with its snapshot.
func (o *operator) order(ctx context.Context, r *api.ReplicaView) (current bool) {
	before := o.look(ctx, r)
	if !before.behind {
		return before.current
	}
	_, err := o.admin.Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Id: r.Range.Id}, To: o.target})
	switch after := o.look(ctx, r); {
	case !after.behind:
	case err == nil || before.sent:
		o.early++
	default:
		o.refused++
	}
	return false
}
