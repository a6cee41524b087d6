package state

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// One part in rowShare of the cache is rows, which by default makes 131,072.
	rowShare = 16
	// A row fills two cache lines, and rowRoom of it is for a key and its record.
	rowBytes = 128
	rowRoom  = rowBytes - 28
)

// rows remembers what small keys hold, or that they are missing. It answers in one
// cache miss, where Pebble takes dozens. Each key has one row that it may be in.
//
// It never shows anything but what Pebble would. A writer holds a key's row from before
// its change can be seen until after, and meanwhile the row neither answers nor learns.
// It is safe for concurrent use.
type rows struct {
	table []row
	// begun and ended count changes to whole spans. Each makes every row void.
	begun, ended atomic.Uint32
}

type row struct {
	mu sync.Mutex
	// era is that of the rows when the key was read.
	era era
	// turn counts holds, so that a reader can tell that none came while it read.
	turn, holds uint32
	// rival stands for the last key that missed here since the last hit. A key must
	// miss twice running to take the row, so those that are used once displace nothing.
	rival uint32
	// keySize is zero for a free row, and recordSize for a missing key.
	keySize, recordSize uint16
	data                [rowRoom]byte
}

// era names a time in which no span changed. It is zero while one is changing.
type era uint32

// claim is leave to fill a row with what is read next. The zero claim gives none.
type claim struct {
	row  *row
	era  era
	turn uint32
}

func (c *rows) era() era {
	if ended := c.ended.Load(); ended == c.begun.Load() {
		return era(ended + 1)
	}
	return 0
}

// suspend must come before a change to keys whose rows are not held, and resume after it.
func (c *rows) suspend() { c.begun.Add(1) }
func (c *rows) resume()  { c.ended.Add(1) }

// find returns nil for a key that no row can have.
func (c *rows) find(key []byte) (r *row, stamp uint32) {
	if len(key) > rowRoom || key[0] != dataPrefix {
		return nil, 0
	}
	hash := xxhash.Sum64(key)
	return &c.table[uint64(uint32(hash))*uint64(len(c.table))>>32], uint32(hash >> 32)
}

func (r *row) has(key []byte) bool { return bytes.Equal(r.data[:r.keySize], key) }

// get appends key's record to buf, which is nothing for a missing key. After a miss the
// caller reads the latest commit, and offers what it finds to the claim.
func (c *rows) get(key, buf []byte) (record []byte, hit bool, _ claim) {
	r, stamp := c.find(key)
	if r == nil {
		return buf, false, claim{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := c.era(); {
	case r.holds > 0 || now == 0:
	case r.era == now && r.has(key):
		r.rival = 0
		return append(buf, r.data[r.keySize:][:r.recordSize]...), true, claim{}
	case r.era != now || r.keySize == 0 || r.rival == stamp:
		return buf, false, claim{r, now, r.turn}
	default:
		r.rival = stamp
	}
	return buf, false, claim{}
}

func (c claim) fill(key, record []byte) {
	r := c.row
	if r == nil || len(key)+len(record) > rowRoom {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turn == c.turn {
		r.era, r.rival, r.keySize = c.era, 0, uint16(copy(r.data[:], key))
		r.recordSize = uint16(copy(r.data[r.keySize:], record))
	}
}

// hold notes that key is about to have record, which is empty for a deletion. It returns
// the row to release once that is committed, or nil. If it never is, neither is the row.
func (c *rows) hold(key, record []byte) *row {
	r, _ := c.find(key)
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turn++
	r.holds++
	switch {
	case !r.has(key):
	case r.recordSize == 0 || len(key)+len(record) > rowRoom:
		r.keySize = 0 // Most new keys are looked up only to be written.
	default:
		r.recordSize = uint16(copy(r.data[r.keySize:], record))
	}
	return r
}

func (r *row) release() {
	r.mu.Lock()
	r.holds--
	r.mu.Unlock()
}
