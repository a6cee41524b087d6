package recovery

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

// Choice is a range that still has a majority, although its keys have another history. It would
// go on as it is, in a new recovery epoch, and every copy of the other would be saved in a file.
type Choice struct {
	Desc *ranges.Descriptor
	// Holder is the copy that serves it, or nil while it elects one.
	Holder *Copy
	// Others are the copies that have stopped, or that serve the other history.
	Others []*Copy
}

// holder returns the serving copy whose log ends latest, or nil.
func (s *stretch) holder() *Copy {
	serving := slices.DeleteFunc(slices.Clone(s.copies), func(c *Copy) bool { return !c.GetServing() })
	if len(serving) == 0 {
		return nil
	}
	return slices.MaxFunc(serving, byLog)
}

// rivals returns the copies of another history than desc's, unless an override has settled that. desc may be nil.
func (s *stretch) rivals(desc *ranges.Descriptor) []*Copy {
	return slices.DeleteFunc(slices.Clone(s.copies), func(c *Copy) bool {
		if !c.GetForked() && !c.GetServing() || c.GetOldFiles() != nil {
			return true
		}
		other := ranges.FromProto(c.GetApplied())
		if desc != nil && desc.Overrides(other) {
			return !c.GetServing() || desc.RecoveryEpoch() > other.RecoveryEpoch() // Only an epoch stops it unasked.
		}
		return !c.GetForked() && (desc == nil || !ranges.Apart(desc, other))
	})
}

// choose notes that a stretch which works has another history, if it has.
func (p *Plan) choose(s *stretch, desc *ranges.Descriptor) {
	holder := s.holder()
	if holder != nil {
		desc = ranges.FromProto(holder.GetApplied())
	}
	rivals := s.rivals(desc)
	if len(rivals) == 0 {
		return
	}
	i := slices.IndexFunc(p.Choices, func(c *Choice) bool { return c.Desc.ID == desc.ID })
	if i < 0 {
		i, p.Choices = len(p.Choices), append(p.Choices, &Choice{Desc: desc, Holder: holder})
	}
	for _, c := range rivals {
		if !slices.Contains(p.Choices[i].Others, c) {
			p.Choices[i].Others = append(p.Choices[i].Others, c)
		}
	}
}

// chooseOne overrides the first of the plan's choices. Two histories may have split at different
// keys, so each choice changes what the others should be.
func (r *round) chooseOne(ctx context.Context) error {
	next := r.Choices[0]
	if next.Holder == nil {
		return fmt.Errorf("waiting for range %d, which has two histories, to elect a holder", next.Desc.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, r.opts.Timeout)
	defer cancel()
	err := r.callMembers(func(h *Host, node api.RecoveryClient) error {
		holder := h == next.Holder.Host
		_, err := node.Choose(ctx, &api.ChooseRequest{ClusterId: r.View.Cluster, Range: next.Desc.Proto(), Holder: holder, HighestEpoch: r.highestEpoch()})
		return err
	})
	if err != nil {
		return err
	}
	return fmt.Errorf("choosing between two histories, which %d ranges have", len(r.Choices))
}

// Choose implements api.RecoveryServer.
func (s *Service) Choose(ctx context.Context, req *api.ChooseRequest) (*api.RecoveryDone, error) {
	return s.asMember(ctx, req.GetClusterId(), nil, func(Directory, *membership.View) error {
		chosen := ranges.FromProto(req.GetRange())
		if len(chosen.Replicas) == 0 {
			return status.Error(codes.InvalidArgument, "the request names no range")
		}
		done := make(chan error, 1)
		s.Member.Store.Lifecycle.PassEpoch(ranges.RecoveryEpoch(req.GetHighestEpoch()))
		s.Member.Store.Lifecycle.Choose(chosen, req.GetHolder(), func(err error) { done <- err })
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	})
}
