package backup

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Edit returns what to store for a key, given its value in a backup, which is empty if there is none.
type Edit func(value []byte) []byte

// RefillEdited is Refill for single keys, each of which it stores with an edited value, even if the backup lacks it.
func (v *Verified) RefillEdited(ctx context.Context, wanted [][]byte, edit Edit, opts Options) error {
	r, err := v.newRefiller(ctx, opts, newMeter(0, new(Progress)))
	if err != nil {
		return err
	}
	defer r.conns.Close()
	var spans []keys.Span
	for _, key := range wanted {
		spans = append(spans, spanOfKey(key))
	}
	set, saved := keys.NewSet(spans...), map[string]*api.KeyValue{}
	for _, i := range v.piecesWith(set) {
		err := r.read(ctx, i, set.Within(v.share[i].span()), func(kv *api.KeyValue) error {
			if _, found := set.Find(kv.Key); found {
				saved[string(kv.Key)] = proto.CloneOf(kv)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return r.storeEdited(ctx, wanted, saved, edit, v.idBound(time.Now()))
}

// ReleaseEdited is RefillEdited with no backup.
func ReleaseEdited(ctx context.Context, wanted [][]byte, edit Edit, opts Options) error {
	c := newCluster(opts)
	defer c.conns.Close()
	if _, err := c.describe(ctx, anyDescription()); err != nil {
		return err
	}
	return c.storeEdited(ctx, wanted, nil, edit, 0)
}

func (c *cluster) storeEdited(ctx context.Context, wanted [][]byte, saved map[string]*api.KeyValue, edit Edit, idsBefore int64) error {
	return spread(ctx, c.opts.Parallel, len(wanted), new(Progress), func(ctx context.Context, _, i int) error {
		kv, span := saved[string(wanted[i])], spanOfKey(wanted[i])
		if kv == nil {
			kv = &api.KeyValue{Key: wanted[i], Version: 1, CreateRevision: 1, ModRevision: 1}
		}
		kv.Value = edit(kv.Value)
		_, err := c.changeLoss(ctx, &api.LossChange{Start: span.Start, End: span.End, IdsBeforeUnixNanos: idsBefore}, []*api.KeyValue{kv})
		return err
	})
}

func spanOfKey(key []byte) keys.Span {
	return keys.Span{Start: key, End: slices.Concat(key, []byte{0})}
}
