package state

import (
	"cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// An entry of format 1 is evaluated by every replica, damaged or not. One that cannot do so
// must lose as little as it can: the others may be damaged too, and need the rest of its copy.

// checkedView fails a read of keys that are lost, or whose group has lost request IDs.
type checkedView struct {
	view   *view
	engine *Engine
}

func (v checkedView) Get(key []byte) (batch.Record, error) {
	record, err := v.view.Get(key)
	return record, cmp.Or(err, v.intact(keys.Span{Start: key, End: keys.Next(key)}))
}

func (v checkedView) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	err := v.view.Scan(span, reverse, visit)
	return cmp.Or(err, v.intact(span))
}

func (v checkedView) intact(span keys.Span) error {
	return v.engine.intact(dataExtent(extent{}, v.view.space, span))
}

// loseEffects lists as lost all that a request might have written: its key group, and the
// record of its ID. Each addition waits for the disk, and a log can hold very many requests, so
// the IDs go by the range's bucket, and the range goes whole if any request may be a repeat.
func (e *Engine) loseEffects(req *api.Request, shape batch.Shape, desc *ranges.Descriptor) error {
	listed, span := e.watchLosses(), keys.GroupSpan(shape.Key)
	group := dataExtent(extent{}, desc.Space, span)
	if _, mayRepeat := e.LossesIn(desc.Space, span); shape.Spans || mayRepeat && !listed.covers(group) {
		return e.losses.ensure(dataExtent(extent{}, desc.Space, desc.Span))
	}
	if req.Id != nil {
		ids := bucketOf(req.Id.UnixMilli).extent(desc.Space, desc.Span)
		if _, counted := e.LossesIn(desc.Space, desc.Span); !counted || !listed.covers(ids) {
			return e.losses.add(loss{extent: group}, loss{extent: ids}, loss{extent: group, forIDs: true})
		}
	}
	return e.losses.ensure(group)
}
