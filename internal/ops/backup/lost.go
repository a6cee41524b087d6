package backup

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Lost returns the keys of which the backup knows nothing: those whose ranges were down, and
// those that the cluster had lost already.
func (m *Manifest) Lost() *keys.Set {
	var spans []keys.Span
	for _, gap := range m.Missing {
		spans = append(spans, gap.span())
	}
	for _, p := range m.Pieces {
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
	switch rules, early := s.node.Members.View().Rules, s.node.Version.Require(version.LostKeys); {
	case early != nil && req.GetLoss().GetLost():
		return nil, status.Error(codes.FailedPrecondition, early.Error())
	case early != nil:
		return nil, coded(early) // Keys are lost only at a later version, of which another node may know.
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
		next := &api.LossChange{Start: result.Resume, End: req.Loss.End, Lost: req.Loss.Lost}
		done := func(kv *api.KeyValue) bool { return !batch.LossSpan(next).Contains(kv.Key) }
		rest = &api.Import{Loss: next, Kvs: slices.DeleteFunc(slices.Clone(rest.Kvs), done)}
	}
}

// changeLoss returns how many of kvs were stored.
func (c *cluster) changeLoss(ctx context.Context, span keys.Span, lost bool, kvs []*api.KeyValue) (int64, error) {
	req := &api.Import{Loss: &api.LossChange{Start: span.Start, End: span.End, Lost: lost}, Kvs: kvs}
	resp, err := call(ctx, c, c.anywhere, api.BackupClient.ChangeLoss, req)
	if err != nil {
		return 0, fmt.Errorf("the keys in %v: %w", span, err)
	}
	return resp.Stored, nil
}

// changeEach marks spans as lost, or releases them. Each should lie in one range, or a few, so that a call ends within the timeout.
func (c *cluster) changeEach(ctx context.Context, spans []keys.Span, lost bool, progress *Progress) error {
	return spread(ctx, c.opts.Parallel, len(spans), progress, func(ctx context.Context, _, i int) error {
		_, err := c.changeLoss(ctx, spans[i], lost, nil)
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
func (m *Manifest) Knows(set *keys.Set) *keys.Set {
	for _, span := range m.Lost().Spans() {
		set = set.Without(span)
	}
	return set
}
