package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/internal/base/prefetch"
)

const (
	// One part in rowShare of the cache is rows. They are on Go's heap, where the collector
	// allows garbage in proportion, so there are at most maxRows. That is four for each
	// merchant that a full node serves.
	rowShare, maxRows = 16, 64 << 20 / rowBytes
	// recentSpans is how many changes to spans a row can go unused for, and still answer.
	recentSpans = 256
	// rowRoom of a row is for a key and its record. A busy merchant's balance takes about 110 bytes.
	rowBytes = 160
	rowRoom  = rowBytes - 32
)

// rowCache remembers what small keys hold, or that they are missing. It answers in one
// cache miss, where Pebble takes dozens. Each key has one row that it may be in.
//
// A row is also a small Bloom filter of its keys that have been written since the last flush.
// A lookup of any other key skips the write buffers, where a search that finds nothing is the
// dearest part of a write's evaluation. That costs a writer no further cache miss.
//
// It never shows anything but what Pebble would. A writer holds a key's row from before
// its change can be seen until after, and meanwhile the row neither answers nor learns.
// It is safe for concurrent use.
type rowCache struct {
	table []row
	// changing counts the changes to whole spans that are under way. No row is used meanwhile.
	changing atomic.Int32
	// changed is nil until the first has ended. It is replaced under mu.
	changed atomic.Pointer[spanChanges]
	mu      sync.Mutex
	// commits is the engine's count, which rises before a commit releases or resumes any row.
	// flushed is how many of them are known to be in tables.
	commits *atomic.Uint64
	flushed atomic.Uint64
}

// commitMark is the low half of a count of commits.
type commitMark uint32

// buffered reports whether the commits up to mark may not all be in tables. It errs only
// towards yes, for a mark that is two billion commits old.
func (c *rowCache) buffered(mark commitMark) bool {
	return int32(mark-commitMark(c.flushed.Load())) > 0
}

// noteFlushed records that at least so many commits are in tables.
func (c *rowCache) noteFlushed(commits uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushed.Store(max(c.flushed.Load(), commits))
}

func (c *rowCache) mark() commitMark { return commitMark(c.commits.Load()) }

// spanChanges lists the latest changes to whole spans. Each voids only the rows of its own
// keys, so one range's snapshots or bulk deletes do not send every range's reads to the disk.
// It never changes once shared.
type spanChanges struct {
	era era
	// recent is in order, and its last began the present era.
	recent []extent
	// hull covers each changed span that may not be flushed, as they all are once mark is.
	hull extent
	mark commitMark
}

// spared reports whether key is known to have been in no span that changed after the given era.
func (s *spanChanges) spared(key []byte, since era) bool {
	later, listed := s.after(since)
	return listed && !slices.ContainsFunc(later, func(x extent) bool { return x.contains(key) })
}

// sparedAll is spared for every key of x.
func (s *spanChanges) sparedAll(x extent, since era) bool {
	later, listed := s.after(since)
	return listed && !slices.ContainsFunc(later, x.overlaps)
}

// after returns the spans that changed after the given era, if they are all still listed.
func (s *spanChanges) after(since era) (_ []extent, listed bool) {
	count := uint32(s.era - since)
	if count > uint32(len(s.recent)) {
		return nil, false
	}
	return s.recent[len(s.recent)-int(count):], true
}

type row struct {
	mu sync.Mutex
	// era is one in which the record was right. A span that has changed since may have the key.
	era era
	// turn counts holds, so that a reader can tell that none came while it read.
	turn, holds uint32
	// written has the bits of each key that was held since mark was last found flushed.
	written uint32
	mark    commitMark
	// rival stands for the last key that missed here since the last hit. A key must
	// miss twice running to take the row, so those that are used once displace nothing.
	rival uint16
	// keySize is zero for a free row, and recordSize for a missing key.
	keySize, recordSize uint8
	data                [rowRoom]byte
}

// era counts the spans that have changed.
type era uint32

// claim is leave to fill a row with what is read next. The zero claim gives none.
type claim struct {
	row  *row
	era  era
	turn uint32
	// inTables means that the key's latest change, if it has had any, has been flushed.
	inTables bool
}

var noSpanChanges spanChanges

func (c *rowCache) spans() *spanChanges { return cmp.Or(c.changed.Load(), &noSpanChanges) }

// suspend must come before a change to keys whose rows are not held, and resume after it.
func (c *rowCache) suspend() { c.changing.Add(1) }

// resume is told where keys have changed, and keeps the extents.
func (c *rowCache) resume(changed ...extent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := c.spans()
	all := slices.Concat(was.recent, changed)
	now := &spanChanges{era: was.era + era(len(changed)), recent: all[max(len(all)-recentSpans, 0):], mark: c.mark()}
	if c.buffered(was.mark) {
		now.hull = was.hull
	}
	for _, x := range changed {
		now.hull = now.hull.with(x)
	}
	c.changed.Store(now)
	c.changing.Add(-1)
}

// find returns nil for a key that no row can have.
func (c *rowCache) find(key []byte) (r *row, stamp uint32) {
	if len(key) > rowRoom || key[0] != dataPrefix {
		return nil, 0
	}
	hash := xxhash.Sum64(key)
	return &c.table[uint64(uint32(hash))*uint64(len(c.table))>>32], uint32(hash >> 32)
}

// prefetch fetches what hold will need.
func (c *rowCache) prefetch(key []byte) {
	if r, _ := c.find(key); r != nil {
		prefetch.Between(r, &r.data[1])
	}
}

// writtenBits returns a key's two bits in its row's filter.
func writtenBits(stamp uint32) uint32 { return 1<<(stamp>>16&31) | 1<<(stamp>>21&31) }

func (r *row) has(key []byte) bool { return bytes.Equal(r.data[:r.keySize], key) }

// get appends key's record to buf, which is nothing for a missing key. After a miss the
// caller reads the latest commit, and offers what it finds to the claim.
func (c *rowCache) get(key, buf []byte) (record []byte, hit bool, _ claim) {
	r, stamp := c.find(key)
	if r == nil {
		return buf, false, claim{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.holds > 0 || c.changing.Load() > 0 {
		return buf, false, claim{}
	}
	// This comes second, so it lists every change that had begun by the check above.
	spans := c.spans()
	if r.era != spans.era && r.keySize > 0 && !spans.spared(r.data[:r.keySize], r.era) {
		r.keySize = 0
	}
	r.era = spans.era
	if r.has(key) {
		r.rival = 0
		return append(buf, r.data[r.keySize:][:r.recordSize]...), true, claim{}
	}
	bits := writtenBits(stamp)
	buffered := r.written&bits == bits && c.buffered(r.mark) || spans.hull.lo != nil && spans.hull.contains(key) && c.buffered(spans.mark)
	if r.keySize == 0 || r.rival == uint16(stamp) {
		return buf, false, claim{r, spans.era, r.turn, !buffered}
	}
	r.rival = uint16(stamp)
	return buf, false, claim{inTables: !buffered}
}

func (c claim) fill(key, record []byte) {
	r := c.row
	if r == nil || len(key)+len(record) > rowRoom {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turn == c.turn {
		r.era, r.rival, r.keySize = c.era, 0, uint8(copy(r.data[:], key))
		r.recordSize = uint8(copy(r.data[r.keySize:], record))
	}
}

// hold notes that key is about to have record, which is empty for a deletion. It returns
// the row to release once that is committed, or nil. If it never is, neither is the row.
func (c *rowCache) hold(key, record []byte) *row {
	r, stamp := c.find(key)
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.holds == 0 && !c.buffered(r.mark) {
		r.written = 0
	}
	r.written |= writtenBits(stamp)
	r.turn++
	r.holds++
	switch {
	case !r.has(key):
	case r.recordSize == 0 || len(key)+len(record) > rowRoom:
		r.keySize = 0 // Most new keys are looked up only to be written.
	default:
		r.recordSize = uint8(copy(r.data[r.keySize:], record))
	}
	return r
}

func (c *rowCache) release(r *row) {
	r.mu.Lock()
	r.holds, r.mark = r.holds-1, c.mark()
	r.mu.Unlock()
}
