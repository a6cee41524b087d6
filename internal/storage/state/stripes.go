package state

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A stripe may have half of SpareBytes. A node that has just become full has room for four of those.
	stripesPerSpare = 2
	// maxStripes limits the tables that one flush makes. A third as many may have all the bytes, so some
	// pair is always small enough to be joined, and is not divided again at once.
	maxStripes = 48
	// samplesPerBuffer keys stand for the last write buffer's worth of commits.
	samplesPerBuffer = 256
	// restripeEvery samples come before Pebble's first flush, which takes half a buffer.
	restripeEvery = samplesPerBuffer / 4
)

// stripes bound the size of a compaction out of level 0, by ending all tables at the same keys.
//
// Each flush has keys from everywhere, and would end its tables at other keys than the last one did. Their overlaps
// would chain level 0 and the base level into one compaction, which frees nothing until it ends. If that finds
// no room, Pebble repeats it and runs no other, so neither deleted keys nor replaced replicas free any space.
type stripes struct {
	// bounds are in order.
	bounds atomic.Pointer[[][]byte]
	// committed counts the bytes of all batches.
	committed atomic.Uint64

	// mu guards the rest, and is held to change bounds.
	mu      sync.Mutex
	samples [samplesPerBuffer][]byte
	sampled int
}

// weight is some bytes that a compaction may have to rewrite, from a key on.
type weight struct {
	key   []byte
	bytes uint64
}

// sampleKeys notes where a batch is about to write, and now and then divides the stripes to suit.
func (e *Engine) sampleKeys(b *pebble.Batch) {
	s, every, size := &e.stripes, e.options.MemTableSize/samplesPerBuffer, uint64(b.Len())
	next := every - (s.committed.Add(size)-size)%every
	if e.spare == 0 || next > size {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := s.sampled
	for r := b.Reader(); next <= size; {
		_, key, _, ok, _ := r.Next() // The commit reports a bad batch.
		if !ok {
			break
		}
		for ; next <= size-uint64(len(r)); next += every {
			s.samples[s.sampled%samplesPerBuffer] = slices.Clone(key)
			s.sampled++
		}
	}
	if s.sampled/restripeEvery == earlier/restripeEvery {
		return
	}
	// Level 0 is weighed as it will be when it is due, since a bound comes too late for the tables that it has.
	_, base := e.upperLevels()
	weights := weighHeaps(base)
	for _, key := range s.samples[:min(s.sampled, samplesPerBuffer)] {
		weights = append(weights, weight{key, flushesPerCompaction * e.options.MemTableSize / uint64(min(s.sampled, samplesPerBuffer))})
	}
	s.bounds.Store(new(restripe(*s.bounds.Load(), weights, e.spare/stripesPerSpare)))
}

// findStripes takes up the bounds that an earlier process has left between the tables.
func (e *Engine) findStripes() {
	if e.spare > 0 {
		e.stripes.bounds.Store(new(restripe(nil, weighHeaps(slices.Concat(e.upperLevels())), e.spare/stripesPerSpare)))
	}
}

func (e *Engine) upperLevels() (zero, base []pebble.SSTableInfo) {
	levels, _ := e.db.SSTables() // With no options it reads no file, and cannot fail.
	if i := slices.IndexFunc(levels[1:], func(level []pebble.SSTableInfo) bool { return len(level) > 0 }); i >= 0 {
		base = levels[1+i]
	}
	return levels[0], base
}

// weighHeaps gives a weight to each set of tables that overlap.
func weighHeaps(tables []pebble.SSTableInfo) (weights []weight) {
	for _, heap := range joinOverlapping(tables, func(t *pebble.SSTableInfo) uint64 { return t.Size }) {
		weights = append(weights, weight{slices.Clone(heap.lo), heap.bytes})
	}
	return weights
}

// restripe halves the stripes that weigh more than limit, and then joins the lightest until few enough are left.
// It moves no bound, since the tables that ended at the old and the new one would chain their stripes.
func restripe(bounds [][]byte, weights []weight, limit uint64) [][]byte {
	slices.SortFunc(weights, func(a, b weight) int { return bytes.Compare(a.key, b.key) })
	limit = max(limit, 3*sumOf(weights)/maxStripes)
	var all []weight
	var start []byte
	for _, end := range bounds {
		n, _ := slices.BinarySearchFunc(weights, end, func(w weight, key []byte) int { return bytes.Compare(w.key, key) })
		all, start, weights = appendHalves(all, start, weights[:n], limit), end, weights[n:]
	}
	all = appendHalves(all, start, weights, limit)
	for len(all) > maxStripes {
		least := 0
		for i := range len(all) - 1 {
			if sumOf(all[i:i+2]) < sumOf(all[least:least+2]) {
				least = i
			}
		}
		all[least].bytes += all[least+1].bytes
		all = slices.Delete(all, least+1, least+2)
	}
	bounds = make([][]byte, len(all)-1)
	for i, stripe := range all[1:] {
		bounds[i] = stripe.key
	}
	return bounds
}

// appendHalves appends the stripe that has these sorted weights, after halving it as often as limit calls for.
func appendHalves(all []weight, start []byte, weights []weight, limit uint64) []weight {
	total, middle := sumOf(weights), 0
	for i, before := 1, uint64(0); total > limit && i < len(weights) && (middle == 0 || before < total/2); i++ {
		if before += weights[i-1].bytes; !bytes.Equal(weights[i-1].key, weights[i].key) {
			middle = i
		}
	}
	if middle == 0 {
		return append(all, weight{start, total})
	}
	return appendHalves(appendHalves(all, start, weights[:middle], limit), weights[middle].key, weights[middle:], limit)
}

func sumOf(weights []weight) (total uint64) {
	for _, w := range weights {
		total += w.bytes
	}
	return total
}

// endTables adds the bounds of the stripes, and of the ranges that are being loaded, to those of separateTables.
func (e *Engine) endTables(first []byte) (pebble.SpanPolicy, []byte, error) {
	policy, end, err := separateTables(first)
	return policy, nearestBound(*e.stripes.bounds.Load(), first, e.loadBounds.nearest(first, end)), err
}

// nearestBound returns the first of the sorted bounds that is above first, unless end comes sooner. A nil end is none.
func nearestBound(bounds [][]byte, first, end []byte) []byte {
	i, same := slices.BinarySearchFunc(bounds, first, bytes.Compare)
	if same {
		i++
	}
	if i < len(bounds) && (end == nil || bytes.Compare(bounds[i], end) < 0) {
		return bounds[i]
	}
	return end
}
