package routes

import (
	"bytes"
	"encoding/binary"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/prefetch"
)

const (
	// A block is rebuilt whenever one of its routes changes, which takes a few microseconds.
	maxBlockRoutes = 64
	// A block takes no more routes once it has this many bytes, so offsets fit in 16 bits.
	maxBlockBytes = 32 << 10
)

// block holds consecutive routes in memory that has no pointers, so the garbage collector
// does not visit a million of them. Only its hints ever change.
type block struct {
	// first is the first route's start. All the starts share its first `shared` bytes.
	first  []byte
	shared int
	// records has, for each route: the length of the rest of its start, that rest, its
	// generation, and its voters. Numbers are unsigned varints.
	records []byte
	offsets []uint16
	hints   []Hint
}

// pack puts routes in blocks of about equal length.
func pack(routes []Route) (blocks []*block) {
	for len(routes) > 0 {
		parts := (len(routes) + maxBlockRoutes - 1) / maxBlockRoutes
		n, size := 0, 0
		for ; n*parts < len(routes) && size < maxBlockBytes; n++ {
			size += len(routes[n].Start) + len(routes[n].Voters) + 2*binary.MaxVarintLen64
		}
		blocks, routes = append(blocks, newBlock(routes[:n])), routes[n:]
	}
	return blocks
}

func newBlock(routes []Route) *block {
	b := &block{
		first: bytes.Clone(routes[0].Start), shared: commonPrefix(routes[0].Start, routes[len(routes)-1].Start),
		offsets: make([]uint16, len(routes)), hints: make([]Hint, len(routes)),
	}
	records := make([]byte, 0, 2048)
	for i, r := range routes {
		b.offsets[i], b.hints[i] = uint16(len(records)), r.Hint
		records = appendBytes(records, r.Start[b.shared:])
		records = append(binary.AppendUvarint(records, r.Generation), r.Voters...)
	}
	b.records = bytes.Clone(records)
	return b
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func appendBytes(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}

// record returns the part of route i's start that is not shared, and what follows it.
func (b *block) record(i int) (suffix, rest []byte) {
	record := b.records[b.offsets[i]:]
	if i+1 < len(b.offsets) {
		record = b.records[b.offsets[i]:b.offsets[i+1]]
	}
	length, n := binary.Uvarint(record)
	return record[n : n+int(length)], record[n+int(length) : len(record) : len(record)]
}

func (b *block) appendStart(to []byte, i int) []byte {
	suffix, _ := b.record(i)
	return append(append(to, b.first[:b.shared]...), suffix...)
}

func (b *block) replicas(i int) (generation uint64, voters Voters) {
	_, rest := b.record(i)
	generation, n := binary.Uvarint(rest)
	return generation, rest[n:]
}

// search returns the last route that starts at or before key, or with before, strictly
// before it. The first route must be such a one.
func (b *block) search(key []byte, before bool) int {
	// The search would otherwise wait for a cache miss at each step.
	prefetch.Slice(b.offsets)
	prefetch.Slice(b.records)
	prefetch.Slice(b.hints)
	rest, within := bytes.CutPrefix(key, b.first[:b.shared])
	if !within {
		return len(b.offsets) - 1
	}
	return sort.Search(len(b.offsets), func(i int) bool {
		suffix, _ := b.record(i)
		return startsAfter(suffix, rest, before)
	}) - 1
}

func startsAfter(start, key []byte, before bool) bool {
	order := bytes.Compare(start, key)
	return order > 0 || before && order == 0
}

// unpack appends the block's routes to the list.
func (b *block) unpack(routes []Route) []Route {
	starts := make([]byte, 0, len(b.records)+b.shared*len(b.offsets))
	for i, hint := range b.hints {
		from := len(starts)
		starts = b.appendStart(starts, i)
		generation, voters := b.replicas(i)
		routes = append(routes, Route{Start: starts[from:], Generation: generation, Voters: voters, Hint: hint})
	}
	return routes
}
