package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Refill gives a running cluster the backup's copy of those keys in wanted that it has lost, and returns how
// many it stored. It changes no other key, and is safe to repeat. Keys that the backup has lost too stay lost.
func (v *Verified) Refill(ctx context.Context, wanted *keys.Set, opts Options, progress *Progress) (int64, error) {
	r, err := v.newRefiller(ctx, opts, newMeter(opts.BytesPerSecond, progress))
	if err != nil {
		return 0, err
	}
	defer r.conns.Close()
	wanted = v.Knows(wanted)
	needed := v.piecesWith(wanted)
	var total atomic.Int64
	err = spread(ctx, opts.Parallel, len(needed), progress, func(ctx context.Context, _, i int) error {
		stored, err := r.refill(ctx, needed[i], wanted.Within(v.share[needed[i]].span()))
		total.Add(stored)
		return err
	})
	return total.Load(), err
}

// idBound returns a time in Unix nanoseconds that is later than the request ID of every write in the backup.
func (m *Manifest) idBound(now time.Time) int64 {
	if m.Instant.IsZero() {
		return m.IDsBefore
	}
	return max(m.IDsBefore, min(m.Instant.UnixNano(), now.UnixNano()))
}

// IsForeign reports whether the backup is neither of the cluster, nor of the one that it is known to have been restored from.
func (m *Manifest) IsForeign(ctx context.Context, opts Options) (bool, error) {
	c := newCluster(opts)
	defer c.conns.Close()
	about, err := c.describe(ctx, anyDescription())
	return err == nil && about.ClusterId != m.Cluster && about.RestoredFromCluster != m.Cluster && about.RestoredFrom != m.ID, err
}

// piecesWith returns the numbers of the share's pieces that have any of the keys.
func (v *Verified) piecesWith(set *keys.Set) (numbers []int) {
	for i, p := range v.share {
		if len(set.Overlapping(p.span())) > 0 {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

type refiller struct {
	*cluster
	from  *Verified
	meter meter
	// committed has the backup's open parts whose transactions commit.
	committed []*txn.Record
}

// newRefiller's caller closes the connections.
func (v *Verified) newRefiller(ctx context.Context, opts Options, meter meter) (refiller, error) {
	r := refiller{newCluster(opts), v, meter, unfinished.Committed(append(slices.Concat(v.parts...), v.votes...))}
	about, err := r.describe(ctx, anyDescription())
	if err == nil {
		err = v.checkNodes(about)
	}
	if err != nil {
		r.conns.Close()
	}
	return r, err
}

// read shows visit the numbered piece, with the transactions finished in the groups of the wanted keys, which lie in it.
func (r refiller) read(ctx context.Context, i int, wanted *keys.Set, visit unfinished.Visitor) error {
	v := r.from
	var parts []*txn.Record
	for _, part := range r.committed {
		group := keys.GroupSpan(part.Group)
		if wanted.Within(group) == nil {
			continue
		}
		if slices.ContainsFunc(v.share[i].Lost, group.Overlaps) {
			return fmt.Errorf("the backup has a transaction to finish in key group %q, and lacks some of that group's keys: use another backup for it", part.Group)
		}
		parts = append(parts, part)
	}
	copied := unfinished.Copy{Revision: v.share[i].Revision, Instant: v.Instant, Read: func(visit unfinished.Visitor) error {
		return v.read(ctx, i, v.seals[i].match, r.meter, visit)
	}}
	return copied.Apply(parts, visit)
}

// refill sends the wanted keys of the numbered piece. Each batch ends the loss only as far as its own keys go,
// so whatever an interruption leaves out is still lost. It ends inside a group only if the group needs several.
func (r refiller) refill(ctx context.Context, i int, wanted *keys.Set) (stored int64, err error) {
	// rest is what has yet to be sent of the present span, and next has its first keys.
	rest, later := wanted.Spans()[0], wanted.Spans()[1:]
	var next loadBatch
	finished := false
	send := func(span keys.Span) error {
		n, err := r.changeLoss(ctx, &api.LossChange{Start: span.Start, End: span.End, IdsBeforeUnixNanos: r.from.idBound(time.Now())}, next.take(span))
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
	err = r.read(ctx, i, wanted, func(kv *api.KeyValue) error {
		for !finished && !(keys.Span{End: rest.End}).Contains(kv.Key) {
			if err := finishSpan(); err != nil {
				return err
			}
		}
		if finished || !rest.Contains(kv.Key) {
			return nil
		}
		for !next.fits(kv, len(rest.Start)+max(len(rest.End), batch.MaxKeyBytes)) {
			end := keys.Group(kv.Key)
			if bytes.Compare(next.kvs[0].Key, end) >= 0 {
				end = kv.Key
			}
			if err := send(keys.Span{Start: rest.Start, End: end}); err != nil {
				return err
			}
			rest.Start = slices.Clone(end)
		}
		next.add(kv)
		return nil
	})
	for err == nil && !finished {
		err = finishSpan()
	}
	return stored, err
}
