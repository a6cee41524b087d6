package batch

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Guard returns view, changed so that any batch which looks at one of the lost keys is undone
// with api.Code_CODE_KEYS_LOST. Every operation reads the keys that it writes, so that covers
// reads, scans, conditions and writes alike.
func Guard(view View, lost *keys.Set) View {
	if lost == nil {
		return view
	}
	return guardedView{view, lost}
}

type guardedView struct {
	View
	lost *keys.Set
}

func (v guardedView) Get(key []byte) (Record, error) {
	if _, lost := v.lost.Find(key); lost {
		return Record{}, keysLost(fmt.Sprintf("%q is among keys that", key))
	}
	return v.View.Get(key)
}

// Scan fails only if it gets as far as a lost key, so a scan that stops short of one is answered.
func (v guardedView) Scan(span keys.Span, reverse bool, visit func([]byte, Record) bool) error {
	ahead := v.lost.Overlapping(span)
	if len(ahead) == 0 {
		return v.View.Scan(span, reverse, visit)
	}
	nearest := ahead[0]
	sound, some := keys.Span{Start: span.Start, End: nearest.Start}, bytes.Compare(span.Start, nearest.Start) < 0
	if reverse {
		nearest = ahead[len(ahead)-1]
		sound, some = keys.Span{Start: nearest.End, End: span.End}, !nearest.ContainsBefore(span.End)
	}
	if some {
		more := true
		err := v.View.Scan(sound, reverse, func(key []byte, r Record) bool {
			more = visit(key, r)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	asked, _ := span.Cut(nearest)
	return keysLost(fmt.Sprintf("the keys in %v", asked))
}

// keysLost names only keys that were asked for, since the bounds of a loss may be outside the caller's rights.
func keysLost(which string) error {
	return undo(api.Code_CODE_KEYS_LOST, which+" are lost, and stay unavailable until an operator restores or releases them: see 'leasekeeper lost list'")
}

// LossSpan returns the keys that an import marks as lost, or as lost no longer.
func LossSpan(change *api.LossChange) keys.Span {
	return keys.Span{Start: change.GetStart(), End: change.GetEnd()}
}

// lossChange checks an import that changes which keys are lost.
func (c *checker) lossChange(in *api.Import) error {
	span := LossSpan(in.Loss)
	switch {
	case empty(span):
		return fmt.Errorf("the span %v has no keys", span)
	case in.Loss.TakeSurvivors && !in.Loss.Lost:
		return errors.New("an import that takes survivors cannot end a loss")
	case in.Loss.Lost && !in.Loss.TakeSurvivors && len(in.Kvs) > 0:
		return errors.New("an import that marks keys as lost cannot store any")
	case len(in.Kvs) > 0:
		if err := c.imported(in.Kvs); err != nil {
			return err
		}
		if !span.Contains(in.Kvs[0].Key) || !span.Contains(in.Kvs[len(in.Kvs)-1].Key) {
			return fmt.Errorf("the imported keys must be in %v", span)
		}
	}
	c.shape = Shape{Key: span.Start, Writes: true, Grows: len(in.Kvs) > 0 && !in.Loss.Lost}
	return nil
}
