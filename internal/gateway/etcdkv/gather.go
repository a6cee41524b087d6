package etcdkv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// maxGatherBytes keeps a response within rpc.MaxMessage.
	maxGatherBytes = batch.MaxSelectedBytes
	// A count needs every range of its span, and each may be a long round trip
	// away. So this many are asked at once, for 16 MiB between them.
	rangesAtOnce = 128
	glanceBytes  = 128 << 10
	// A glance of up to smallGlance, as for a count, needs no room of its own.
	smallGlance = 256
)

var errChanged = errors.New("keys changed while a range was being read in pages")

// page is a scan that counts, with its answer.
type page struct {
	scan *api.Scan
	answer
}

// whole reports whether p has all that its scan asked of one range.
func (p page) whole() bool {
	return int64(len(p.Kvs)) == p.Number || p.scan.MaxKeys > 0 && len(p.Kvs) == int(p.scan.MaxKeys)
}

// counted returns the part of p's span that is in the range which answered.
func (p page) counted() keys.Span {
	switch {
	case len(p.CountResume) == 0:
		return keys.Span{Start: p.scan.Start, End: p.scan.End}
	case p.scan.Reverse:
		return keys.Span{Start: p.CountResume, End: p.scan.End}
	}
	return keys.Span{Start: p.scan.Start, End: p.CountResume}
}

// gatherer reads a span that one answer cannot hold, in key order or its reverse. It
// sees each range at one instant.
type gatherer struct {
	*service
	chosen *selection
	// readings has one for each range whose keys have been taken.
	readings []reading
	// memory is charged for the glances that are in hand, and with reserved for what is chosen.
	memory   *admission.Client
	reserved int
}

func (g *gatherer) gather(ctx context.Context, first page) error {
	if err := g.take(ctx, first); err != nil {
		return err
	}
	pieces, err := g.cut(ctx, g.chosen.rest(g.chosen.span(), first.CountResume))
	if err != nil {
		return err
	}
	if g.chosen.backward() {
		slices.Reverse(pieces)
	}
	for some := range slices.Chunk(pieces, rangesAtOnce) {
		if err := g.readAll(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (g *gatherer) revision() (revision int64) {
	for _, r := range g.readings {
		revision = earliest(revision, r.at.revision)
	}
	return revision
}

// after returns the part of span from resume on, or nothing without a resume key.
func after(span keys.Span, resume []byte) []keys.Span {
	if len(resume) == 0 {
		return nil
	}
	return []keys.Span{{Start: resume, End: span.End}}
}

// cut divides rest, which is one non-empty span or nothing, at its ranges' edges. The
// directory may be stale, so a piece may still cross ranges.
func (s *service) cut(ctx context.Context, rest []keys.Span) (pieces []keys.Span, err error) {
	if len(rest) == 0 {
		return nil, nil
	}
	for span := rest[0]; ; {
		located, err := s.backend.Locate(ctx, &api.LocateRequest{Key: span.Start, Limit: rangesAtOnce})
		if err != nil {
			return nil, unavailable(err.Error())
		}
		if len(located.Ranges) == 0 {
			return append(pieces, span), nil
		}
		for _, r := range located.Ranges {
			edge := r.Range.GetEnd()
			if bytes.Compare(edge, span.Start) <= 0 || !span.Contains(edge) {
				return append(pieces, span), nil
			}
			pieces, span.Start = append(pieces, keys.Span{Start: span.Start, End: edge}), edge
		}
	}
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
			rest = g.chosen.rest(pieces[i], p.CountResume)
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
		rest = g.chosen.rest(rest[0], p.CountResume)
	}
	return nil
}

// take adds one range's keys as they were at one instant. It prefers pages, since one
// long answer holds up all the others on its way from the holder.
func (g *gatherer) take(ctx context.Context, first page) error {
	before, readings := *g.chosen, g.readings
	if !first.whole() {
		before.kept = slices.Clone(before.kept)
	}
	if err := g.takePages(ctx, first); !errors.Is(err, errChanged) {
		return err
	}
	*g.chosen, g.readings = before, readings
	return g.takeAtOnce(ctx, first.counted())
}

// takeAtOnce reads span with one scan for each range, of which a split may have made several.
func (g *gatherer) takeAtOnce(ctx context.Context, span keys.Span) error {
	for rest := []keys.Span{span}; len(rest) > 0; {
		scan := g.chosen.scanAtOnce(rest[0])
		got, err := g.runOne(ctx, scanOp(scan))
		if err != nil {
			return err
		}
		if err := g.count(page{scan, got}); err != nil {
			return err
		}
		rest = g.chosen.rest(rest[0], got.CountResume)
	}
	return nil
}

// count adds the first answer of a range.
func (g *gatherer) count(first page) error {
	g.readings = append(g.readings, reading{first.counted(), first.rangeRevision})
	g.chosen.count += first.Number
	return g.keep(first.Kvs)
}

// takePages adds one range's keys as they were when its first page was read. We keep no
// old values, but a key whose revision is no later is the same as it was then, and
// finding as many keys of that time as were counted proves that none is missing.
func (g *gatherer) takePages(ctx context.Context, first page) error {
	if err := g.count(first); err != nil || first.whole() || g.chosen.needs() == 0 {
		return err
	}
	span := first.counted()
	missing := first.Number - int64(len(first.Kvs))
	for rest := g.chosen.rest(span, first.Resume); len(rest) > 0 && missing > 0; {
		scan := g.chosen.scan(rest[0])
		scan.Count, scan.MaxKeys = false, 0
		got, err := g.runOne(ctx, scanOp(scan))
		if err != nil {
			return err
		}
		// A key that a recovery has taken back looks unchanged.
		if !got.sameHistory(first.answer) {
			return errChanged
		}
		existed := slices.DeleteFunc(got.Kvs, func(kv *api.KeyValue) bool { return kv.CreateRevision > first.revision })
		unchanged := existed
		if i := slices.IndexFunc(existed, func(kv *api.KeyValue) bool { return kv.ModRevision > first.revision }); i >= 0 {
			unchanged = existed[:i]
		}
		if err := g.keep(unchanged); err != nil {
			return err
		}
		// A key that was rewritten does no harm if it comes after the limit.
		if len(unchanged) < len(existed) && g.chosen.needs() > 0 {
			return errChanged
		}
		missing, rest = missing-int64(len(existed)), g.chosen.rest(span, got.Resume)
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
