package state

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// maxPointDeletes is how many keys of an extent are deleted one by one. Pebble
// sorts all of a memtable's range deletions again after each new one, so thousands
// of tiny ranges must not bring some each.
const maxPointDeletes = 256

// DeleteReplica deletes a range's descriptor, progress and births. It leaves its keys.
func (w *Writer) DeleteReplica(id ranges.ID) {
	for _, key := range [][]byte{rangeKey(nil, id, descriptorSuffix), rangeKey(nil, id, progressSuffix)} {
		w.changes.delete(key)
		w.changes.delete(spareKey(key))
	}
	w.changes.delete(birthsKey(id))
}

// SaveTombstone records that the range's replicas on this node, up to and including
// through, have been removed. It replaces any earlier tombstone.
func (w *Writer) SaveTombstone(id ranges.ID, through ranges.ReplicaID) {
	w.set(rangeKey(nil, id, tombstoneSuffix), wire.Append(nil, through))
	w.set(spareTombstoneKey(id), wire.Append(nil, through))
}

// Clear deletes the keys, parts and request IDs of span, even if they are damaged. Request IDs
// that damage hides are left until they are forgotten, or a snapshot of the span is installed.
func (w *Writer) Clear(space api.Space, span keys.Span) {
	if w.fail(w.look()) {
		return
	}
	extents, err := w.view.extents(space, span, 0)
	if !IsDamage(err) {
		w.fail(err)
	}
	w.closeDamagedCursor()
	w.clear(extents...)
}

// clear deletes extents, of which only the last has users' keys.
func (w *Writer) clear(extents ...extent) {
	if w.fail(w.look()) {
		return
	}
	w.suspendRowCache(extents[len(extents)-1])
	for _, x := range extents {
		b, isID := bucketOfKey(x.lo)
		if deleted := w.clearExtent(x); isID && deleted > 0 {
			// The search for buckets stops at this key. Without it, each would step over
			// all that earlier ones have deleted from the bucket's start.
			w.fail(w.batch.Set(b.appendPrefix(nil), nil, nil))
		}
	}
	w.closeDamagedCursor()
}

// closeDamagedCursor keeps Commit from failing for damage that has been dealt with.
func (w *Writer) closeDamagedCursor() {
	if err := w.view.close(); !IsDamage(err) {
		w.fail(err)
	}
}

func (w *Writer) clearExtent(x extent) (deleted int) {
	err := w.view.walk(x, false, func(key, _ []byte) (bool, error) {
		if deleted++; deleted > maxPointDeletes {
			return false, w.batch.DeleteRange(key, x.hi, nil)
		}
		return true, w.batch.Delete(key, nil)
	})
	// Deleting what can be seen is not enough where there is damage, which may hide keys.
	if IsDamage(err) || err == nil && w.engine.intact(x) != nil {
		err = w.batch.DeleteRange(x.lo, x.hi, nil)
	}
	w.fail(err)
	return deleted
}
