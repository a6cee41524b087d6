package state

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/keys"
)

// bridgeDeleted follows a lone DeleteRange, which left nothing between the first and
// the last key that it removed. If those were many it deletes that stretch again, as
// a whole. No reader's answer changes, and so no row. But a scan seeks past a range
// deletion, where it would read every deleted value until a compaction came by.
func (w *Writer) bridgeDeleted(space api.Space) {
	var first, last []byte
	count := 0
	for key := range w.evaluator.Writes() {
		count++
		if first == nil || bytes.Compare(key, first) < 0 {
			first = key
		}
		if bytes.Compare(key, last) > 0 {
			last = key
		}
	}
	// The changes that are still gathered are older, and must not land on top.
	if count > maxPointDeletes && !w.fail(w.changes.moveTo(w.batch)) {
		x := dataExtent(extent{}, space, keys.Span{Start: first, End: keys.Next(last)})
		w.fail(w.batch.DeleteRange(x.lo, x.hi, nil))
	}
}
