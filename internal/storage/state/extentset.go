package state

import (
	"bytes"
	"slices"
	"sort"
)

// extentSet is a set of the store's keys, as extents that are in order and do not overlap.
type extentSet []extent

// endingAfter returns the index of the first extent that ends after key.
func (s extentSet) endingAfter(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].hi, key) > 0 })
}

// add keeps x's memory.
func (s *extentSet) add(x extent) {
	from := s.endingAfter(x.lo)
	to := from
	for ; to < len(*s) && (*s)[to].overlaps(x); to++ {
		x = x.with((*s)[to])
	}
	*s = slices.Replace(*s, from, to, x)
}

// firstIn returns the first part of x that is in the set, and whether there is any.
func (s extentSet) firstIn(x extent) (extent, bool) {
	if i := s.endingAfter(x.lo); i < len(s) {
		return s[i].within(x)
	}
	return extent{}, false
}

func (s extentSet) contains(key []byte) bool {
	i := s.endingAfter(key)
	return i < len(s) && s[i].contains(key)
}
