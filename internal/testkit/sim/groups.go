package sim

import (
	"bytes"
	"fmt"
	"iter"
	"math/bits"
	"sort"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var regions = [...]string{"east", "north", "west"}

// group is one of the key groups that clients use. Ranges split only between them,
// so a set of groups says exactly which keys a lease covers.
type group uint8

const (
	groupsPerRegion = 19
	userGroups      = group(groupsPerRegion * len(regions))
	allGroups       = 64
)

// Each group has these keys, in this order.
const (
	// ballastKey is in the first group alone, and may make its range too large for
	// a snapshot to be staged in memory.
	ballastKey = "ballast"
	// entryKey, followed by the count, names the attempt that raised it to there.
	entryKey = "entry/"
	// countKey counts the group's writes.
	countKey = "n"
	valueKey = "x"
	endKey   = "y"
	// bankKey starts the keys of an account, in the groups that have one.
	bankKey = "z/"
)

var groupNames = func() (names [allGroups][]byte) {
	for g := range group(allGroups) {
		if g < userGroups {
			names[g] = fmt.Appendf(nil, "%s/{%02d}", regions[g/groupsPerRegion], g%groupsPerRegion)
		} else {
			names[g] = fmt.Appendf(nil, "system/{%02d}", g-userGroups)
		}
	}
	return names
}()

// groupAtOrBefore returns the user group whose range has key.
func groupAtOrBefore(key []byte) group {
	return group(sort.Search(int(userGroups), func(g int) bool { return bytes.Compare(groupNames[g], key) > 0 }) - 1)
}

func (g group) String() string { return string(groupNames[g]) }

func (g group) key(name string) []byte { return append(bytes.Clone(groupNames[g]), name...) }

func (g group) space() api.Space {
	if g < userGroups {
		return api.Space_SPACE_USER
	}
	return api.Space_SPACE_SYSTEM
}

// groupSet has a bit for each group.
type groupSet uint64

const everyGroup = ^groupSet(0)

func (s groupSet) has(g group) bool { return s>>g&1 != 0 }

func (s groupSet) first() group { return group(bits.TrailingZeros64(uint64(s))) }

func (s groupSet) all() iter.Seq[group] {
	return func(yield func(group) bool) {
		for ; s != 0 && yield(s.first()); s &= s - 1 {
		}
	}
}

func groupsOf(desc *ranges.Descriptor) groupSet {
	lo, hi := 0, int(userGroups)
	if desc.System() {
		lo, hi = hi, allGroups
	}
	find := func(key []byte) int {
		return lo + sort.Search(hi-lo, func(i int) bool { return bytes.Compare(groupNames[lo+i], key) >= 0 })
	}
	end := hi
	if len(desc.Span.End) > 0 {
		end = find(desc.Span.End)
	}
	return everyGroup << find(desc.Span.Start) &^ (everyGroup << end)
}
