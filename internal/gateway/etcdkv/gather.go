package etcdkv

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

const (
	// maxGatherBytes keeps a response within rpc.MaxMessage.
	maxGatherBytes = 60 << 20
	// A count needs every range of its span, and each may be a long round trip
	// away. So this many are asked at once, for 16 MiB between them.
	rangesAtOnce = 128
	glanceBytes  = 128 << 10
	// A glance of up to smallGlance, as for a count, needs no room of its own.
	smallGlance = 256
)

// page is a scan that counts, with its answer.
type page struct {
	scan *api.Scan
	answer
}

// whole reports whether p has all that its scan asked of one range.
func (p page) whole() bool {
	return int64(len(p.Kvs)) == p.Number || p.scan.MaxKeys > 0 && len(p.Kvs) == int(p.scan.MaxKeys)
}

// gatherer reads a span that one answer cannot hold, in key order. It sees each
// range at one instant.
type gatherer struct {
	*service
	chosen *selection
	// revision is the highest of any range read.
	revision int64
	// memory is charged for the glances that are in hand, and with reserved for what is chosen.
	memory   *admission.Client
	reserved int
}

func (g *gatherer) gather(ctx context.Context, first page) error {
	rest := []keys.Span{g.chosen.span()}
	if !first.scan.Reverse {
		if err := g.take(ctx, first); err != nil {
			return err
		}
		rest = after(rest[0], first.CountResume)
	}
	for len(rest) > 0 {
		var pieces []keys.Span
		var err error
		if pieces, rest, err = g.cut(ctx, rest[0]); err != nil {
			return err
		}
		if err := g.readAll(ctx, pieces); err != nil {
			return err
		}
	}
	return nil
}

// after returns the part of span from resume on, or nothing without a resume key.
func after(span keys.Span, resume []byte) []keys.Span {
	if len(resume) == 0 {
		return nil
	}
	return []keys.Span{{Start: resume, End: span.End}}
}

// cut divides the start of a non-empty span at its ranges' edges, and returns what
// is left of it, if anything. The directory may be stale, so a piece may still
// cross ranges.
func (s *service) cut(ctx context.Context, span keys.Span) (pieces, rest []keys.Span, err error) {
	located, err := s.backend.Locate(ctx, &api.LocateRequest{Key: span.Start, Limit: rangesAtOnce})
	if err != nil {
		return nil, nil, unavailable(err.Error())
	}
	for _, r := range located.Ranges {
		edge := r.Range.GetEnd()
		if bytes.Compare(edge, span.Start) <= 0 || !span.Contains(edge) {
			return append(pieces, span), nil, nil
		}
		pieces, span.Start = append(pieces, keys.Span{Start: span.Start, End: edge}), edge
	}
	if len(pieces) == 0 {
		return []keys.Span{span}, nil, nil
	}
	return pieces, []keys.Span{span}, nil
}

// readAll glances at every piece at once, which is enough for a count or a small
// range. Any other piece is read again in its turn.
func (g *gatherer) readAll(ctx context.Context, pieces []keys.Span) error {
	glances := make([]page, len(pieces))
	var held atomic.Int64
	defer func() { g.memory.Release(int(held.Load())) }()
	group, groupCtx := errgroup.WithContext(ctx)
	for i, piece := range pieces {
		p := &glances[i]
		p.scan = g.chosen.scan(piece)
		p.scan.MaxBytes = glanceBytes
		group.Go(func() (err error) {
			if p.answer, err = g.runOne(groupCtx, scanOp(p.scan)); err != nil {
				return err
			}
			if size := p.SizeVT(); size > smallGlance {
				if !g.memory.Gather(size) {
					return rpctypes.ErrGRPCRequestTooManyRequests
				}
				held.Add(int64(size))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, p := range glances {
		rest := pieces[i : i+1]
		if p.whole() || g.chosen.needs() == 0 {
			if err := g.take(ctx, p); err != nil {
				return err
			}
			rest = after(pieces[i], p.CountResume)
		}
		if err := g.readInTurn(ctx, rest); err != nil {
			return err
		}
	}
	return nil
}

func (g *gatherer) readInTurn(ctx context.Context, rest []keys.Span) (err error) {
	for len(rest) > 0 {
		p := page{scan: g.chosen.scan(rest[0])}
		if p.answer, err = g.runOne(ctx, scanOp(p.scan)); err != nil {
			return err
		}
		if err := g.take(ctx, p); err != nil {
			return err
		}
		rest = after(rest[0], p.CountResume)
	}
	return nil
}

// take adds one range's keys as they were when its first page was read. We keep no
// old values, but a key whose revision is no later is the same as it was then, and
// finding as many of those as were counted proves that none is missing.
func (g *gatherer) take(ctx context.Context, first page) error {
	g.chosen.count += first.Number
	g.revision = max(g.revision, first.revision)
	if err := g.keep(first.Kvs); err != nil || first.whole() || g.chosen.needs() == 0 {
		return err
	}
	span := keys.Span{End: first.scan.End}
	if len(first.CountResume) > 0 {
		span.End = first.CountResume
	}
	missing := first.Number - int64(len(first.Kvs))
	for rest := after(span, first.Resume); len(rest) > 0 && missing > 0; {
		scan := g.chosen.scan(rest[0])
		scan.Count, scan.MaxKeys = false, 0
		got, err := g.runOne(ctx, scanOp(scan))
		if err != nil {
			return err
		}
		unchanged := slices.DeleteFunc(got.Kvs, func(kv *api.KeyValue) bool { return kv.ModRevision > first.revision })
		if err := g.keep(unchanged); err != nil {
			return err
		}
		missing, rest = missing-int64(len(unchanged)), after(span, got.Resume)
	}
	if missing > 0 {
		return errChanged
	}
	return nil
}

func (g *gatherer) keep(kvs []*api.KeyValue) error {
	g.chosen.add(kvs)
	if g.chosen.size > maxGatherBytes {
		g.chosen.shed()
	}
	if g.chosen.size > maxGatherBytes {
		return errTooMuch
	}
	g.memory.Release(g.reserved)
	if g.reserved = 0; g.chosen.size > 0 && !g.memory.Gather(g.chosen.size) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	g.reserved = g.chosen.size
	return nil
}
