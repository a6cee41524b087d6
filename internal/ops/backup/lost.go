package backup

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/account"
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
	if err := s.refuseOldRestore(ctx); err != nil && !req.GetLoss().GetLost() {
		return nil, err
	}
	if err := s.node.Version.Require(version.WholeGroups); err != nil && req.GetLoss().GetTakeSurvivors() {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	restoring := req.GetLoss().GetLost() && !req.Loss.TakeSurvivors
	switch rules := s.node.Members.View().Rules; {
	case req.GetLoss() == nil:
		return nil, status.Error(codes.InvalidArgument, "the request names no span")
	case rules.Restore.Unfinished && !restoring:
		return nil, status.Error(codes.FailedPrecondition, "the cluster holds only part of a backup: finish that restore first")
	case rules.Version > 0 && !rules.Restore.Unfinished && restoring:
		return nil, status.Error(codes.FailedPrecondition, "the cluster is not being restored, or another restore has just finished it")
	}
	if !restoring && batch.LossSpan(req.Loss).Contains([]byte(account.BooksKey)) {
		defer s.node.Books.DoubtBooks()
	}
	resp := &api.ChangeLossResponse{}
	for rest := req; ; {
		result, err := s.run(ctx, &api.Op{Op: &api.Op_Import{Import: rest}})
		if err != nil {
			return nil, err
		}
		if resp.Stored, resp.Survivors = resp.Stored+result.Number, result.Kvs; len(result.Resume) == 0 || len(result.Kvs) > 0 {
			return resp, nil
		}
		next := proto.CloneOf(req.Loss)
		next.Start = result.Resume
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

// Knows returns those of the given keys whose whole groups the backup has, or shows to have been absent.
func (v *Verified) Knows(set *keys.Set) *keys.Set { return set.Minus(v.Lost().WholeGroups()) }

// TakeSurvivors makes the whole key groups of the given lost keys lost, and deletes the keys that they still have.
// It deletes only what save has returned nil for. It is safe to repeat, and may then save some keys again.
func TakeSurvivors(ctx context.Context, lost *keys.Set, save func([]*api.KeyValue) error, opts Options) error {
	c := newCluster(opts)
	defer c.conns.Close()
	if _, err := c.describe(ctx, anyDescription()); err != nil {
		return err
	}
	// An interrupted call leaves a group wholly lost, with some survivors in it.
	for _, span := range slices.Concat(lost.PartedGroups(), lost.Spans()) {
		req := &api.Import{Loss: &api.LossChange{Start: span.Start, End: span.End, Lost: true, TakeSurvivors: true}}
		for more := true; more; more = len(req.Kvs) > 0 {
			resp, err := call(ctx, c, c.anywhere, api.BackupClient.ChangeLoss, req)
			if err == nil && len(resp.Survivors) > 0 {
				err = save(resp.Survivors)
			}
			if err != nil {
				return fmt.Errorf("the surviving keys in %v: %w", span, err)
			}
			if req.Kvs = resp.Survivors; len(req.Kvs) > 0 {
				req.Loss.Start = req.Kvs[0].Key // Or each step would read past all that the earlier ones have deleted.
			}
			for _, kv := range req.Kvs {
				kv.Value = nil
			}
		}
	}
	return nil
}
