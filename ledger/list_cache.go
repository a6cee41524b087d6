package ledger

import (
	"container/list"
	"hash/maphash"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/client"
)

// Each list of a busy merchant repeats most of the one before it, and at the merchant's limit lists
// are 100 MB a second. So a Ledger caches the newest entries of the merchants that it lists often.
//
// The cache never answers by itself. Every list reads the key group, from its newest entry down to
// the newest that is cached. If that one is still stored as it was, the merchant has only been
// added to since, and the older cached entries are right too.

const (
	// maxCachedBytes holds a list of 100 usual entries for each of 100 merchants.
	maxCachedBytes = 8 << 20
	// maxRunBytes keeps one merchant's large entries from displacing all the others.
	maxRunBytes = 1 << 20
	// entryOverhead is about what an Entry takes beside its ID and data.
	entryOverhead = 128
	// A merchant is cached if it is listed twice within about this many lists of uncached
	// merchants. Most are listed too seldom to repay the copying.
	candidateSlots = 256
)

// cachedRun is some of a merchant's entries, with consecutive numbers. The zero value has none.
type cachedRun struct {
	// entries is oldest first. Its elements are never changed, so calls read them without a lock.
	entries []Entry
	// revision is the one that wrote the newest entry, and era is the eraOf the read that found it.
	revision int64
	era      uint64
}

func (run cachedRun) newest() Entry { return run.entries[len(run.entries)-1] }

// canFill reports whether run has all of a list's older entries, even if nothing has been posted since.
func (run cachedRun) canFill(limit int) bool {
	return len(run.entries) >= limit || len(run.entries) > 0 && run.entries[0].Seq == 1
}

// newestEntries is what the first read of a list found in the key group.
type newestEntries struct {
	era uint64
	// entries is newest first, and each was parsed from the same position in stored.
	entries []Entry
	stored  []*client.KeyValue
}

// confirms reports whether the read found the very entry with which run ends.
//
// An entry that is posted after an erasure has a later revision, even if it has the same number and content.
// Only a recovery or a restore can make a key group use a revision again, and those change the era.
func (read newestEntries) confirms(run cachedRun) bool {
	if len(read.entries) == 0 || len(run.entries) == 0 || read.era != run.era {
		return false
	}
	at := read.entries[0].Seq - run.newest().Seq
	return 0 <= at && at < int64(len(read.entries)) && read.stored[at].ModRevision == run.revision
}

// listCache has at most one run for each merchant, and drops the least recently used.
// It is safe for concurrent use, and the zero value is ready.
type listCache struct {
	mu sync.Mutex
	of map[Merchant]*cachedMerchant
	// byUse has each cached Merchant, with the latest to be listed in front.
	byUse list.List
	bytes int
	// candidates has the hashes of merchants that were lately listed and not cached.
	candidates [candidateSlots]uint64
}

type cachedMerchant struct {
	cachedRun
	use *list.Element
	// longest is the highest limit that a list has had, and bytes is the size of the run.
	longest, bytes int
}

var candidateSeed = maphash.MakeSeed()

func (c *listCache) get(m Merchant) cachedRun {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.of[m]
	if cached == nil {
		return cachedRun{}
	}
	c.byUse.MoveToFront(cached.use)
	return cached.cachedRun
}

// update takes the first read of a list with the given limit. before is what get returned before that read.
func (c *listCache) update(m Merchant, before cachedRun, read newestEntries, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.of[m]
	if cached == nil {
		if len(read.entries) == 0 || !c.isListedOften(m) {
			return
		}
		if c.of == nil {
			c.of = map[Merchant]*cachedMerchant{}
		}
		cached = &cachedMerchant{use: c.byUse.PushFront(m)}
		c.of[m] = cached
	}

	c.bytes -= cached.bytes
	cached.longest = max(cached.longest, limit)
	switch {
	case read.confirms(cached.cachedRun) && read.entries[len(read.entries)-1].Seq >= cached.entries[0].Seq:
		cached.extend(read, int(read.entries[0].Seq-cached.newest().Seq))
	case cached.revision == before.revision:
		// No list that was answered meanwhile has brought a newer entry, so this read is the latest word.
		cached.entries, cached.bytes = nil, 0
		cached.extend(read, len(read.entries))
	}
	c.bytes += cached.bytes

	if len(cached.entries) == 0 {
		c.drop(m)
	}
	for c.bytes > maxCachedBytes {
		c.drop(c.byUse.Back().Value.(Merchant))
	}
}

// isListedOften notes a list of a merchant that is not cached, and reports whether it follows another.
func (c *listCache) isListedOften(m Merchant) bool {
	hash := maphash.Comparable(candidateSeed, m)
	slot := &c.candidates[hash%candidateSlots]
	again := *slot == hash
	*slot = hash
	return again
}

func (c *listCache) drop(m Merchant) {
	c.bytes -= c.of[m].bytes
	c.byUse.Remove(c.of[m].use)
	delete(c.of, m)
}

// extend appends the newest count entries of read.
func (c *cachedMerchant) extend(read newestEntries, count int) {
	if count == 0 {
		return
	}
	c.revision, c.era = read.stored[0].ModRevision, read.era
	c.entries = slices.Grow(c.entries, count)
	for _, e := range slices.Backward(read.entries[:count]) {
		c.entries = append(c.entries, e)
		c.bytes += cachedSize(e)
	}
	// Trimming copies the run, so it waits until there is a good deal to drop.
	if len(c.entries) > 2*c.longest || c.bytes > maxRunBytes {
		c.trim()
	} else {
		unshareData(c.entries[len(c.entries)-count:])
	}
}

// trim keeps only the entries that a list can need. It copies them, since they share memory with the others.
func (c *cachedMerchant) trim() {
	kept := 0
	c.bytes = 0
	for _, e := range slices.Backward(c.entries) {
		if kept == c.longest || c.bytes+cachedSize(e) > maxRunBytes*3/4 {
			break
		}
		kept, c.bytes = kept+1, c.bytes+cachedSize(e)
	}
	c.entries = slices.Clone(c.entries[len(c.entries)-kept:])
	unshareData(c.entries)
}

func cachedSize(e Entry) int { return entryOverhead + len(e.ID) + len(e.Data) }
