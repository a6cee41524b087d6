package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// isMissing reports whether the backup cannot tell how a group has voted.
func (m *Manifest) isMissing(group []byte) bool {
	return slices.ContainsFunc(m.Missing, func(gap Gap) bool { return gap.span().Contains(group) }) &&
		!slices.ContainsFunc(m.Poll.Groups, func(asked []byte) bool { return bytes.Equal(asked, group) })
}

// findUndecided sets Undecided, once the share has been read. A shard also reads those of the
// other shards' pieces that may decide one of its transactions.
func (v *Verified) findUndecided(ctx context.Context, opts Options) error {
	own := slices.Concat(v.parts...)
	var groups []keys.Span
	for _, r := range own {
		if r.Open() && slices.ContainsFunc(r.Groups, v.isMissing) {
			for _, group := range r.Groups {
				groups = append(groups, keys.GroupSpan(group))
			}
		}
	}
	if len(groups) == 0 {
		return nil
	}
	span := v.span()
	elsewhere := keys.NewSet(groups...).Without(span)
	pieces := slices.DeleteFunc(slices.Clone(v.Pieces), func(p Piece) bool { return elsewhere.Within(p.span()) == nil })
	others := make([][]*txn.Record, len(pieces))
	err := spread(ctx, cmp.Or(opts.Parallel, leastParallel), len(pieces), new(Progress), func(ctx context.Context, _, i int) error {
		return pieces[i].read(ctx, v.store, new(seal).record, newMeter(0, new(Progress)), func(kv *api.KeyValue) error {
			return collectPart(&others[i], kv)
		})
	})
	if err != nil {
		return err
	}
	all := unfinished.Undecided(slices.Concat(own, slices.Concat(others...), v.votes), v.isMissing)
	v.Undecided = slices.DeleteFunc(all, func(r *txn.Record) bool { return !span.Contains(r.Group) || slices.Contains(v.votes, r) })
	return nil
}

// collectPart adds an item of an export to parts, if it is a transaction's record.
func collectPart(parts *[]*txn.Record, kv *api.KeyValue) error {
	if len(kv.Key) > 0 {
		return nil
	}
	record, err := unfinished.Decode(kv.Value)
	*parts = append(*parts, record)
	return err
}

// undecidedGroups returns the keys of which the backup cannot tell whether it has the latest values.
func (v *Verified) undecidedGroups() *keys.Set {
	var spans []keys.Span
	for _, r := range v.Undecided {
		spans = append(spans, keys.GroupSpan(r.Group))
	}
	return keys.NewSet(spans...)
}
