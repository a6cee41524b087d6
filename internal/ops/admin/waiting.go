package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// EncodeWaiting returns a report for each range that waits.
func EncodeWaiting(all []stats.Waiting) (reports []*api.WaitingRanges) {
	for _, w := range all {
		report := &api.WaitingRanges{Unproved: nodeNumbers(w.Unproved), Silent: nodeNumbers(w.Silent)}
		if w.System {
			report.System = []uint64{uint64(w.Range)}
		} else {
			report.User = []uint64{uint64(w.Range)}
		}
		reports = append(reports, report)
	}
	return reports
}

func nodeNumbers(ids []ranges.NodeID) (numbers []uint32) {
	for _, id := range ids {
		numbers = append(numbers, uint32(id))
	}
	return numbers
}

// SumWaiting joins reports into one that names each range and node once. It returns nil for none.
func SumWaiting(reports []*api.WaitingRanges) *api.WaitingRanges {
	if len(reports) == 0 {
		return nil
	}
	sum := &api.WaitingRanges{}
	for _, r := range reports {
		sum.User, sum.System = append(sum.User, r.GetUser()...), append(sum.System, r.GetSystem()...)
		sum.Unproved, sum.Silent = append(sum.Unproved, r.GetUnproved()...), append(sum.Silent, r.GetSilent()...)
	}
	sum.User, sum.System, sum.Unproved, sum.Silent = distinct(sum.User), distinct(sum.System), distinct(sum.Unproved), distinct(sum.Silent)
	return sum
}

func distinct[ID uint32 | uint64](ids []ID) []ID {
	slices.Sort(ids)
	return slices.Compact(ids)
}

// waiting leaves out the ranges that have a holder. A replica that is cut off from the holder may
// think that its range waits, and no operator should be asked to vouch for a disk because of that.
func (c *census) waiting() *api.WaitingRanges {
	var reports []*api.WaitingRanges
	for _, a := range c.answers {
		for _, r := range a.report.GetWaiting() {
			if !slices.ContainsFunc(r.GetUser(), c.user.serves) && !slices.ContainsFunc(r.GetSystem(), c.system.serves) {
				reports = append(reports, r)
			}
		}
	}
	return SumWaiting(reports)
}

func (t *tally) serves(id uint64) bool {
	_, served := t.served[id]
	return served
}

// Confirm passes an operator's word to each of the nodes. It needs no range, since the system
// ranges may be among those that wait. It confirms none unless all of them answer first.
func (s *Service) Confirm(ctx context.Context, req *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	ids := distinct(slices.Clone(req.GetNodeIds()))
	if len(ids) == 0 {
		return nil, status.Error(codes.InvalidArgument, "name the nodes whose disks were not restored")
	}
	for _, id := range ids {
		if node, err := s.member(id); err != nil {
			return nil, err
		} else if node.Gone() {
			return nil, refusef("%s", s.renamed(node))
		}
	}
	for _, a := range askAll(ctx, s, api.AdminLocalServer.Survey, &api.SurveyRequest{}) {
		if a.report == nil && slices.Contains(ids, uint32(a.node.ID)) {
			return nil, refusef("no node was confirmed, because node %d does not answer: %s", a.node.ID, a.silence)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	failures := make([]error, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() { failures[i] = s.confirmOne(ctx, id) })
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, refusef("%v\nIt is safe to repeat. Any other node that you named was confirmed", err)
	}
	return &api.ConfirmResponse{}, nil
}

func (s *Service) confirmOne(ctx context.Context, id uint32) error {
	node, err := s.Node(ranges.NodeID(id))
	if err == nil {
		_, err = node.ConfirmDisk(ctx, &api.ConfirmDiskRequest{})
	}
	switch status.Code(err) {
	case codes.OK:
		return nil
	case codes.FailedPrecondition:
		return errors.New(status.Convert(err).Message())
	default:
		return fmt.Errorf("node %d may not have been confirmed: %s", id, whySilent(err, changeTimeout))
	}
}

// CopyUnseen is the answer of a copy that has taken an operator's word, and must still wait for the given peers.
func CopyUnseen(node ranges.NodeID, missing []ranges.NodeID) error {
	return status.Errorf(codes.FailedPrecondition, "node %d has your word, but its directory is a copy, and takes no part until nodes %v have seen it, "+
		"since they would still count its original: bring them back, or if they are gone for good run 'leasekeeper node decommission' "+
		"or 'leasekeeper recover --lost' for them", node, missing)
}

func (r remote) ConfirmDisk(ctx context.Context, req *api.ConfirmDiskRequest) (*api.ConfirmResponse, error) {
	return r.client.ConfirmDisk(ctx, req)
}

// ConfirmDisk takes an operator's word for this node's disk.
func (l *Local) ConfirmDisk(context.Context, *api.ConfirmDiskRequest) (*api.ConfirmResponse, error) {
	return &api.ConfirmResponse{}, l.OnConfirm()
}
