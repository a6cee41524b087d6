package state

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// horizonShare is the bytes of cache for each slot, up to maxHorizonSlots. At 15,000 writes
// a second each of those is used once in 9 s, and a new ID is far younger.
const horizonShare, maxHorizonSlots = 4 << 10, 1 << 17

// horizon shows, without reading the store, that nearly every new request ID is new.
// An ID that is later than all those stored with its hash cannot be one of them.
//
// Every ID must be noted before it can be found in the store. Safe for concurrent use.
type horizon struct {
	// Each slot has a time, in Unix milliseconds, that all its IDs are before.
	slots []atomic.Int64
	// opened is the same for the IDs that the store had when it was opened.
	opened int64
}

func (h *horizon) load(c *cursor) error {
	return c.walk(extent{[]byte{idPrefix}, partsBucket.appendPrefix(nil)}, true, func(key, _ []byte) (bool, error) {
		last, _ := bucketOfKey(key)
		h.opened = (int64(last) + 1) << bucketBits
		return false, nil
	})
}

// find returns the slot and time of an ID's key. One too short to be that has any.
func (h *horizon) find(key []byte) (slot *atomic.Int64, unixMilli int64) {
	id, unixMilli := idOfKey(key)
	return &h.slots[xxhash.Sum64(id)%uint64(len(h.slots))], unixMilli
}

// idOfKey returns the end of a request ID's key, and its time. For any other key both are zero.
func idOfKey(key []byte) (id []byte, unixMilli int64) {
	const tail = 4 + batch.NonceBytes
	b, ok := bucketOfKey(key)
	if !ok || len(key) < tail {
		return nil, 0
	}
	id = key[len(key)-tail:]
	return id, int64(b)<<bucketBits | int64(binary.BigEndian.Uint32(id)&(1<<bucketBits-1))
}

func (h *horizon) note(key []byte) {
	slot, at := h.find(key)
	for was := slot.Load(); was <= at && !slot.CompareAndSwap(was, at+1); was = slot.Load() {
	}
}

// mayHave reports false only if the store has no ID with this key.
func (h *horizon) mayHave(key []byte) bool {
	slot, at := h.find(key)
	return at < max(h.opened, slot.Load())
}
