package state

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Effects is what one evaluated write changes in the store. The log carries it, so that
// applying a write reads nothing, and costs a bounded amount for each byte logged.
//
// It is a list of changes. Each has a kind, one of the store's keys, and a second field.
type Effects []byte

type effectKind uint8

const (
	// The second field of setEffect is the stored value, and that of deleteEffect is empty.
	setEffect effectKind = iota + 1
	deleteEffect
	// clearEffect deletes every key from its own up to its second field. A scan seeks past
	// such a deletion, where it would step over single ones until a compaction came by.
	clearEffect
)

func (x Effects) add(kind effectKind, key, second []byte) Effects {
	return wire.AppendBytes(wire.AppendBytes(wire.Append(x, kind), key), second)
}

// each visits the changes in order. What it shows shares x's memory.
func (x Effects) each(visit func(kind effectKind, key, second []byte)) error {
	for r := wire.NewReader(x); r.More(); {
		var kind effectKind
		wire.Read(&r, &kind)
		key, second := r.Bytes(), r.Bytes()
		if r.Err() != nil || kind < setEffect || kind > clearEffect || len(key) == 0 {
			return fmt.Errorf("%w: the effects of a logged write", wire.ErrMalformed)
		}
		visit(kind, key, second)
	}
	return nil
}

// Store makes the changes of a write. A failure is reported by Commit.
func (w *Writer) Store(effects Effects) {
	w.fail(effects.each(func(kind effectKind, key, second []byte) {
		switch kind {
		case setEffect:
			if key[0] == idPrefix {
				w.engine.noteID(key)
			}
			w.set(key, second)
		case deleteEffect:
			w.changes.delete(key)
		case clearEffect:
			w.suspendRowCache(extent{key, second})
			// The changes that are still gathered are older, and must not land on top.
			if !w.fail(w.changes.moveTo(w.batch)) {
				w.fail(w.batch.DeleteRange(key, second, nil))
			}
		}
	}))
}
