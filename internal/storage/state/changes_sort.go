package state

import (
	"bytes"
	"slices"
)

// fewChanges are quicker to compare than to deal out.
const fewChanges = 12

// sort puts a part of the list in key order, and leaves the changes to one key in theirs. All its keys have the same first depth bytes.
//
// It is a radix sort. The keys of a commit share long prefixes, which comparisons would read again each time.
func (c *changes) sort(list []change, depth int) {
	if len(list) <= fewChanges {
		slices.SortStableFunc(list, func(x, y change) int { return bytes.Compare(c.key(x)[depth:], c.key(y)[depth:]) })
		return
	}
	depth += c.sharedBytes(list, depth)
	// A key's pile is one more than its next byte, or 0 if it has no more.
	pileOf := func(ch change) int {
		if at := ch.key + uint32(depth); at < ch.value {
			return 1 + int(c.data[at])
		}
		return 0
	}
	var next [1 + 256]uint32
	first, last := len(next), 0
	for _, ch := range list {
		pile := pileOf(ch)
		next[pile]++
		first, last = min(first, pile), max(last, pile)
	}
	for pile, start := first, uint32(0); pile <= last; pile++ {
		next[pile], start = start, start+next[pile]
	}
	for _, ch := range append(c.spare[:0], list...) {
		pile := pileOf(ch)
		list[next[pile]] = ch
		next[pile]++
	}
	for pile, start := first, uint32(0); pile <= last; pile, start = pile+1, next[pile] {
		if pile > 0 && next[pile]-start > 1 {
			c.sort(list[start:next[pile]], depth+1)
		}
	}
}

// sharedBytes returns how many bytes from depth on are the same in all the keys.
func (c *changes) sharedBytes(list []change, depth int) int {
	shared := c.key(list[0])[depth:]
	for i := len(list) - 1; i > 0 && len(shared) > 0; i-- {
		if key := c.key(list[i])[depth:]; !bytes.HasPrefix(key, shared) {
			n := 0
			for n < len(key) && key[n] == shared[n] {
				n++
			}
			shared = shared[:n]
		}
	}
	return len(shared)
}
