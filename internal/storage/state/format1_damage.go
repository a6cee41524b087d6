package state

import (
	"cmp"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// An entry of format 1 is evaluated by every replica, damaged or not. One that cannot do so
// stops: see format1_loan.go. If it must go on all the same, it loses as little as it can, since the
// others may be damaged too, and need the rest of its copy.

// maxTargetsLost bounds the spans that a Writer lists one by one. After that it lists whole key
// groups, since each addition rewrites and syncs the list, and a log can hold 100,000 requests.
const maxTargetsLost = 1024

// lostAnswer is on record for a request that the replica could not evaluate. A salvage may
// spread it, so it must be safe as the answer to a retry.
var lostAnswer = &api.Response{Error: &api.Error{
	Code: api.Code_CODE_ID_TOO_OLD, Message: "the answer under this request ID was lost to damage: an earlier attempt may have applied",
}}

// checkedView fails a read of keys that are lost.
type checkedView struct {
	view   *view
	engine *Engine
	// unknown has further keys whose values a dry run could not work out.
	unknown extentSet
}

func (v checkedView) Get(key []byte) (batch.Record, error) {
	record, err := v.view.Get(key)
	return record, cmp.Or(v.intact(keys.Span{Start: key, End: keys.Next(key)}), err)
}

func (v checkedView) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	err := v.view.Scan(span, reverse, visit)
	return cmp.Or(v.intact(span), err)
}

func (v checkedView) intact(span keys.Span) error {
	x := dataExtent(extent{}, v.view.space, span)
	if unknown, some := v.unknown.firstIn(x); some {
		return lostRecordsError{unknown}
	}
	return v.engine.watchLosses().readable(x)
}

// hasID reports whether a request of the given key group is on record, and fails if its record may be lost.
func (v checkedView) hasID(id []byte, group keys.Span) (bool, error) {
	if _, found, err := v.view.get(id); found || err != nil {
		return found, err
	}
	// A loss of request IDs stays listed for good, but counts only until their groups have been refilled.
	if _, counts := v.engine.LossesIn(v.view.space, group); !counts {
		return false, nil
	}
	return false, v.engine.watchLosses().readable(extent{id, keys.Next(id)})
}

// readable is intact, but for the keys that are listed only for want of request IDs.
func (l *lossList) readable(x extent) error {
	for lost := range l.ofContent() {
		if lost.overlaps(x) {
			from, _ := lost.within(x)
			return lostRecordsError{extent{from.lo, lost.hi}}
		}
	}
	return nil
}

// lostRecordsError has a listed loss, from the first record of it that was read.
type lostRecordsError struct{ extent }

func (e lostRecordsError) Error() string {
	return fmt.Sprintf("%v: this node has lost its records from %q to %q", ErrCorrupt, e.lo, e.hi)
}

func (lostRecordsError) Unwrap() error { return ErrCorrupt }

// GiveUp notes that no replica can supply the first of the needed records. Replay then goes past
// the entries that depend on it, as ForceReplay does, and still stops for any other damage.
func (w *Writer) GiveUp(need Need) { w.givenUp.add(extent{need.From, keys.Next(need.From)}) }

// loseTargets lists as lost all the keys that a request might have changed.
func (w *Writer) loseTargets(req oldRequest) error {
	listed, desc := w.engine.watchLosses(), req.at.Desc
	var lost []loss
	for _, x := range req.targets() {
		w.givenUp.add(x)
		if !listed.covers(x) {
			lost = append(lost, loss{extent: x})
		}
	}
	if len(lost) == 0 {
		return nil
	}
	if w.targetsLost += len(lost); w.targetsLost <= maxTargetsLost {
		return w.engine.losses.add(lost...)
	}
	span := keys.GroupSpan(req.shape.Key)
	if req.shape.Spans {
		span = desc.Span
	}
	whole := dataExtent(extent{}, desc.Space, span)
	w.givenUp.add(whole)
	return w.engine.Condemn(desc.Space, span)
}
