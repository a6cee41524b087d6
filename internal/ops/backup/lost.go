package backup

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Lost returns the keys whose values the backup does not know: those whose ranges were down, those
// that the cluster had lost already, and the groups of undecided transactions.
func (v *Verified) Lost() *keys.Set {
	spans := slices.Clone(v.undecidedGroups().Spans())
	for _, gap := range v.Missing {
		spans = append(spans, gap.span())
	}
	for _, p := range v.Pieces {
		spans = append(spans, p.Lost...)
	}
	return keys.NewSet(spans...)
}

// ChangeLoss goes through the span range by range.
func (s *Service) ChangeLoss(ctx context.Context, req *api.Import) (*api.ChangeLossResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	if err := s.refuseOldCommand(ctx, codes.FailedPrecondition); err != nil && !req.GetLoss().GetLost() {
		return nil, err
	}
	switch rules := s.node.Members.View().Rules; {
	case req.GetLoss() == nil:
		return nil, status.Error(codes.InvalidArgument, "the request names no span")
	case rules.Restore.Unfinished && !req.Loss.Lost:
		return nil, status.Error(codes.FailedPrecondition, "the cluster holds only part of a backup: finish that restore first")
	case rules.Version > 0 && !rules.Restore.Unfinished && req.Loss.Lost:
		return nil, status.Error(codes.FailedPrecondition, "the cluster is not being restored, or another restore has just finished it")
	}
	resp := &api.ChangeLossResponse{}
	for rest := req; ; {
		result, err := s.run(ctx, &api.Op{Op: &api.Op_Import{Import: rest}})
		if err != nil {
			return nil, err
		}
		if resp.Stored += result.Number; len(result.Resume) == 0 {
			return resp, nil
		}
		next := &api.LossChange{Start: result.Resume, End: req.Loss.End, Lost: req.Loss.Lost, IdsBeforeUnixNanos: req.Loss.IdsBeforeUnixNanos}
		done := func(kv *api.KeyValue) bool { return !batch.LossSpan(next).Contains(kv.Key) }
		rest = &api.Import{Loss: next, Kvs: slices.DeleteFunc(slices.Clone(rest.Kvs), done)}
	}
}

// changeLoss returns how many of kvs were stored.
func (c *cluster) changeLoss(ctx context.Context, change *api.LossChange, kvs []*api.KeyValue) (int64, error) {
	resp, err := call(ctx, c, c.anywhere, api.BackupClient.ChangeLoss, &api.Import{Loss: change, Kvs: kvs})
	if err != nil {
		return 0, fmt.Errorf("the keys in %v: %w", batch.LossSpan(change), err)
	}
	return resp.Stored, nil
}

// changeEach marks spans as lost, or releases them. Each should lie in one range, or a few, so that a call ends within the timeout.
func (c *cluster) changeEach(ctx context.Context, spans []keys.Span, lost bool, progress *Progress) error {
	return spread(ctx, c.opts.Parallel, len(spans), progress, func(ctx context.Context, _, i int) error {
		_, err := c.changeLoss(ctx, &api.LossChange{Start: spans[i].Start, End: spans[i].End, Lost: lost}, nil)
		return err
	})
}

// markLost keeps what the backup lacks from reading as absent.
func (r restorer) markLost(ctx context.Context, v *Verified) error {
	if len(v.share) == 0 {
		return nil
	}
	if err := r.changeEach(ctx, v.Lost().Within(v.span()).Spans(), true, new(Progress)); err != nil {
		return fmt.Errorf("marking as lost %w", err)
	}
	return nil
}

// Release lets the lost keys in the spans read as absent. It changes no other key, and is safe to repeat.
func Release(ctx context.Context, spans []keys.Span, opts Options, progress *Progress) error {
	c := newCluster(opts)
	defer c.conns.Close()
	if _, err := c.describe(ctx, anyDescription()); err != nil {
		return err
	}
	return c.changeEach(ctx, spans, false, progress)
}

// Knows returns those of the given keys that the backup has, or shows to have been absent.
func (v *Verified) Knows(set *keys.Set) *keys.Set { return set.Minus(v.Lost()) }
