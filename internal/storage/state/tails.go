package state

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

const (
	// A tail has enough for a list of 100 usual entries, and the key after them that shows there are more.
	tailKeys, tailBytes = 101, 128 << 10
	// Tails take at most one part in tailShare of the cache. Like rows, they are on Go's
	// heap, so there are at most maxTails, which is 64 MiB.
	tailShare, maxTails = 16, 512
)

// tails remembers the last keys of spans that are often scanned backwards, such as a merchant's
// newest entries. Pebble would seek in every level for them. Each key group has one tail that it may
// use, and a write to the end of the span extends that tail, so it survives the merchant's posts.
//
// It never shows anything but what Pebble would, by the same rules as rowCache, whose record of changed
// spans it shares. It is safe for concurrent use.
type tails struct {
	table []tail
	rows  *rowCache
}

type tail struct {
	mu sync.Mutex
	// era, turn and holds are as in a row.
	era         era
	turn, holds uint32
	// owner is the hash of the group that filled the tail, and rival that of the last other group
	// to miss here since the last hit. A group must miss twice running to take the tail.
	owner, rival uint64
	// records has every key of covers, in order. Nothing is known while covers is the zero extent.
	covers  extent
	records []storedRecord
	bytes   int
}

// storedRecord is one of the store's keys with its value. Its memory never changes.
type storedRecord struct{ key, data []byte }

func copyRecord(key, data []byte) storedRecord {
	both := slices.Concat(key, data)
	return storedRecord{both[:len(key):len(key)], both[len(key):]}
}

func (r storedRecord) size() int { return len(r.key) + len(r.data) }

// tailClaim is leave to fill a tail with what is read next. The zero claim gives none.
type tailClaim struct {
	tail  *tail
	group uint64
	era   era
	turn  uint32
}

// groupOf returns the start of a store's key up to the end of its key group, or nil if it has no others in its group.
func groupOf(key []byte) []byte {
	if key[0] != dataPrefix {
		return nil
	}
	group := keys.Group(key[dataPrefixLen:])
	if !keys.IsShared(group) {
		return nil
	}
	return key[:dataPrefixLen+len(group)]
}

func (c *tails) find(group []byte) (_ *tail, hash uint64) {
	hash = xxhash.Sum64(group)
	return &c.table[hash%uint64(len(c.table))], hash
}

// get appends to buf the last count records of x, or all if it has fewer, in key order. After
// a miss the caller reads the latest commit, and offers what it finds to the claim.
func (c *tails) get(x extent, count int, buf []storedRecord) (_ []storedRecord, hit bool, _ tailClaim) {
	group := groupOf(x.lo)
	if group == nil || !bytes.HasPrefix(x.hi, group) || count > tailKeys {
		return buf, false, tailClaim{}
	}
	t, hash := c.find(group)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holds > 0 || c.rows.changing.Load() > 0 {
		return buf, false, tailClaim{}
	}
	// This comes second, so it lists every change that had begun by the check above.
	spans := c.rows.spans()
	if t.era != spans.era && !spans.sparedAll(t.covers, t.era) {
		t.covers, t.records, t.bytes = extent{}, nil, 0
	}
	t.era = spans.era
	if bytes.Equal(t.covers.hi, x.hi) && (len(t.records) >= count || bytes.Compare(t.covers.lo, x.lo) <= 0) {
		first, _ := t.search(x.lo)
		t.rival = 0
		return append(buf, t.records[max(first, len(t.records)-count):]...), true, tailClaim{}
	}
	if t.owner == hash || t.rival == hash {
		return buf, false, tailClaim{t, hash, spans.era, t.turn}
	}
	t.rival = hash
	return buf, false, tailClaim{}
}

func (t *tail) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(t.records, key, func(r storedRecord, key []byte) int { return bytes.Compare(r.key, key) })
}

// fill keeps covers and records, which are all of its keys, in order.
func (c tailClaim) fill(covers extent, records []storedRecord) {
	t := c.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.turn != c.turn {
		return
	}
	t.era, t.owner, t.rival = c.era, c.group, 0
	t.covers, t.records, t.bytes = covers, records, 0
	for _, r := range records {
		t.bytes += r.size()
	}
}

// hold notes that key is about to have record, which is empty for a deletion. It returns
// the tail to release once that is committed, or nil.
func (c *tails) hold(key, record []byte) *tail {
	group := groupOf(key)
	if group == nil {
		return nil
	}
	t, _ := c.find(group)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.turn++
	t.holds++
	if t.covers.hi == nil || !t.covers.contains(key) {
		return t
	}
	if last := len(t.records) - 1; last >= 0 && bytes.Compare(key, t.records[last].key) <= 0 || len(record) > tailBytes {
		t.dropThrough(key)
	} else if len(record) > 0 {
		t.records, t.bytes = append(t.records, copyRecord(key, record)), t.bytes+len(key)+len(record)
		for len(t.records) > tailKeys || t.bytes > tailBytes {
			t.dropThrough(t.records[0].key)
		}
	}
	return t
}

// dropThrough leaves the tail with only what comes after key.
func (t *tail) dropThrough(key []byte) {
	t.covers.lo = append(append(t.covers.lo[:0], key...), 0)
	for len(t.records) > 0 && bytes.Compare(t.records[0].key, key) <= 0 {
		t.bytes -= t.records[0].size()
		t.records[0], t.records = storedRecord{}, t.records[1:]
	}
}

func (t *tail) release() {
	t.mu.Lock()
	t.holds--
	t.mu.Unlock()
}
