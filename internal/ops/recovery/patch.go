package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Patch is keys that a range's source has lost, and that another copy of the same moment can
// give it. Without that, a key group that is damaged in every copy would lose keys that some have.
type Patch struct {
	Span keys.Span
	From *Copy
}

// planPatches divides the source's damage into r.Patches and r.Damaged.
func (p *Plan) planPatches(r *Rebuild) {
	r.Damaged = r.Source.damageIn(r.Desc.Span)
	if r.Source.ruined() || r.CatchingUp {
		return
	}
	for _, c := range r.Copies {
		if !sameData(c, r.Source) || p.catchingUp(c) {
			continue
		}
		if r.Source.GetLostRequestIds() && c != r.Source && !c.ruined() {
			r.PartsFrom = append(r.PartsFrom, c)
		}
		sound := []keys.Span{SpanOf(c.GetSpan())}
		for _, damaged := range c.GetDamaged() {
			_, sound = keys.CutEach(sound, SpanOf(damaged))
		}
		for _, span := range sound {
			var given []keys.Span
			given, r.Damaged = keys.CutEach(r.Damaged, span)
			for _, part := range given {
				r.Patches = append(r.Patches, Patch{part, c})
			}
		}
	}
}

// patch comes before any range is rebuilt, since a rebuilt range replaces the other copies.
func (r *round) patch(ctx context.Context) error {
	for _, next := range r.Ranges {
		for _, patch := range next.Patches {
			if err := r.carry(ctx, next, patch); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w damaged keys from other copies", errRebuilding)
}

// carry takes one patch to a range's source, a piece at a time.
func (r *round) carry(ctx context.Context, to *Rebuild, patch Patch) error {
	rest := to.Desc.Proto()
	rest.Start, rest.End = patch.Span.Start, patch.Span.End
	for {
		var part *api.CopyPart
		err := r.call(patch.From.Host, func(node api.RecoveryClient) (err error) {
			part, err = node.ReadCopy(ctx, &api.CopyPart{ClusterId: r.View.Cluster, Range: rest, Copy: patch.From.RangeCopy})
			return err
		})
		if err != nil {
			return err
		}
		part.Copy = to.Source.RangeCopy
		err = r.call(to.Source.Host, func(node api.RecoveryClient) error {
			_, err := node.MendCopy(ctx, part)
			return err
		})
		if rest.Start = part.GetRange().GetEnd(); err != nil || bytes.Equal(rest.Start, rest.End) {
			return err
		}
	}
}

// gatherParts returns the records of a range's transactions that any of its other newest copies can read.
// Copies with the same writes have the same records, so each adds only what the source had.
func (r *round) gatherParts(ctx context.Context, to *Rebuild) (parts []*api.KeyValue, _ error) {
	for _, c := range to.PartsFrom {
		shared, _ := SpanOf(c.GetSpan()).Cut(to.Desc.Span)
		req := &api.CopyPart{ClusterId: r.View.Cluster, Range: to.Desc.Proto(), Copy: c.RangeCopy, WantsParts: true}
		req.Range.Start, req.Range.End = shared.Start, shared.End
		err := r.call(c.Host, func(node api.RecoveryClient) error {
			resp, err := node.ReadCopy(ctx, req)
			parts = append(parts, resp.GetParts()...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(parts, func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(parts, func(a, b *api.KeyValue) bool { return bytes.Equal(a.Key, b.Key) }), nil
}
