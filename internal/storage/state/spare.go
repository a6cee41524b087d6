package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// sparePrefix, in place of rangePrefix, is the key of a second copy of a descriptor or progress. It
// is written in the same commit as the first, and lies in another table. A replica's keys are of no
// use without those two records, and every node keeps those of the same ranges in its first few blocks.
const sparePrefix = 's'

func spareKey(key []byte) []byte { return append([]byte{sparePrefix}, key[1:]...) }

// setBoth saves one of a replica's records and its spare. It uses key as spare memory.
func (w *Writer) setBoth(key, value []byte) {
	w.set(key, value)
	key[0] = sparePrefix
	w.set(key, value)
}

// reconcileSpares makes each replica's descriptor and progress agree with their spares, from
// whichever copy is intact. An older version may show in place of one that is not.
//
// If neither is, it deletes both. The replica's keys stay, and so do its log and votes, which it
// takes up again when a peer sends it a snapshot.
//
// It reads all that Load will, so that Open meets any bad block there first. The loss stays
// listed until the caller has saved the tombstones again: see MendingRecords.
func (e *Engine) reconcileSpares() error {
	lost, stored, ids := e.watchLosses(), map[string][]byte{}, map[ranges.ID]bool{}
	err := withCursor(e.db, func(c *cursor) error {
		err := c.each(extent{[]byte{rangePrefix}, []byte{sparePrefix + 1}}, func(key, value []byte) error {
			if len(key) != rangeKeyLen {
				return fmt.Errorf("%w: stray key %q", ErrCorrupt, key)
			}
			stored[string(key)], ids[ranges.ID(binary.BigEndian.Uint64(key[1:]))] = bytes.Clone(value), true
			return nil
		})
		return cmp.Or(err, c.addSpareTombstones(make(map[ranges.ID]ranges.ReplicaID)))
	})
	batch := e.db.NewBatch()
	defer batch.Close()
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		both := extent{rangeKey(nil, id, descriptorSuffix), rangeKey(nil, id, progressSuffix+1)}
		for _, suffix := range []byte{descriptorSuffix, progressSuffix} {
			key := rangeKey(nil, id, suffix)
			var good []byte
			if lost.intact(both) == nil {
				good = stored[string(key)]
			} else if lost.intact(extent{spareKey(both.lo), spareKey(both.hi)}) == nil {
				good = stored[string(spareKey(key))]
			}
			for _, copied := range [][]byte{key, spareKey(key)} {
				switch {
				case bytes.Equal(stored[string(copied)], good):
				case good == nil:
					err = cmp.Or(err, batch.Delete(copied, nil))
				default:
					err = cmp.Or(err, batch.Set(copied, good, nil))
				}
			}
		}
	}
	if err != nil {
		return err
	}
	if lost.intact(prefixExtent(rangePrefix)) == nil {
		return e.commit(batch)
	}
	e.log.Error("some replicas may have lost their descriptors: those with no spare will be sent again by their peers")
	if err := e.losses.amend(func(f *damageFile) { f.droppedReplicas = true }); err != nil {
		return err
	}
	return cmp.Or(e.commit(batch), e.Flush())
}
