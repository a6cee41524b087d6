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
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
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
	if _, err := c.describe(ctx, &api.DescribeRequest{AllowCached: true}); err != nil {
		return err
	}
	return c.changeEach(ctx, spans, false, progress)
}

// Refill gives a running cluster the backup's copy of those keys in wanted that it has lost, and returns how
// many it stored. It changes no other key, and is safe to repeat. Keys that the backup has lost too stay lost.
func (v *Verified) Refill(ctx context.Context, wanted *keys.Set, opts Options, progress *Progress) (int64, error) {
	r := restorer{newCluster(opts), v.store, newMeter(opts.BytesPerSecond, progress)}
	defer r.conns.Close()
	if _, err := r.describe(ctx, &api.DescribeRequest{AllowCached: true}); err != nil {
		return 0, err
	}
	wanted = v.Knows(wanted)
	var needed []int
	for i, p := range v.share {
		if len(wanted.Overlapping(p.span())) > 0 {
			needed = append(needed, i)
		}
	}
	committed, unknown := unfinished.Committed(slices.Concat(v.parts...)), v.Lost()
	stored := make([]int64, len(needed))
	err := spread(ctx, opts.Parallel, len(needed), progress, func(ctx context.Context, _, i int) (err error) {
		p := v.share[needed[i]]
		own := wanted.Within(p.span())
		parts := slices.DeleteFunc(slices.Clone(committed), func(r *txn.Record) bool { return own.Within(keys.GroupSpan(r.Group)) == nil })
		for _, r := range parts {
			if unknown.Within(keys.GroupSpan(r.Group)) != nil {
				return fmt.Errorf("the backup has a transaction to finish in key group %q, and lacks some of that group's keys: use another backup for it", r.Group)
			}
		}
		copied := unfinished.Copy{Revision: p.Revision, Instant: v.Instant, Read: func(visit unfinished.Visitor) error {
			return v.read(ctx, needed[i], v.seals[needed[i]].match, r.meter, visit)
		}}
		stored[i], err = r.refill(ctx, own.Spans(), func(visit unfinished.Visitor) error { return copied.Apply(parts, visit) })
		return err
	})
	var total int64
	for _, n := range stored {
		total += n
	}
	return total, err
}

// Knows returns those of the given keys that the backup has, or shows to have been absent.
func (m *Manifest) Knows(set *keys.Set) *keys.Set {
	for _, span := range m.Lost().Spans() {
		set = set.Without(span)
	}
	return set
}

// refill sends a piece's keys in the given spans, which are in order. Each batch ends the loss only
// as far as its own keys go, so whatever an interruption leaves out is still lost.
func (r restorer) refill(ctx context.Context, spans []keys.Span, read func(unfinished.Visitor) error) (stored int64, err error) {
	// rest is what has yet to be sent of the present span, and next has its first keys.
	rest, later := spans[0], spans[1:]
	var next loadBatch
	finished := false
	send := func(span keys.Span) error {
		n, err := r.changeLoss(ctx, span, false, next.take())
		stored += n
		return err
	}
	finishSpan := func() error {
		err := send(rest)
		if finished = len(later) == 0; !finished {
			rest, later = later[0], later[1:]
		}
		return err
	}
	err = read(func(kv *api.KeyValue) error {
		for !finished && !(keys.Span{End: rest.End}).Contains(kv.Key) {
			if err := finishSpan(); err != nil {
				return err
			}
		}
		if finished || !rest.Contains(kv.Key) {
			return nil
		}
		if !next.fits(kv, len(rest.Start)+max(len(rest.End), batch.MaxKeyBytes)) {
			if err := send(keys.Span{Start: rest.Start, End: kv.Key}); err != nil {
				return err
			}
			rest.Start = slices.Clone(kv.Key)
		}
		next.add(kv)
		return nil
	})
	for err == nil && !finished {
		err = finishSpan()
	}
	return stored, err
}
