package allocator

import (
	"bytes"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	// hotFor is how long load must last to split a range. A split makes requests wait, so a
	// burst should not.
	hotFor = 10 * time.Second
	// A split for load must take one request in leastShare off the busier half.
	leastShare = 5
	// minSample gives that share to within about 5 points.
	minSample = 64
	// From busyLoad requests a second, a split by size looks at where the range's reads go.
	busyLoad = 200
)

// divisible reports whether any split of the range could be right. One that is
// exactly a key group never is, so no holder searches a huge group for a place to cut.
func divisible(desc *ranges.Descriptor) bool {
	if desc.System() && string(desc.Span.Start) < system.Directory {
		return false
	}
	return !desc.Span.IsGroup()
}

// cutAt returns the key at which span can split nearest below group, or nil.
func cutAt(span keys.Span, group []byte) []byte {
	key := group[:min(len(group), directory.MaxBoundary)]
	if len(key) == 0 || !span.Contains(key) || bytes.Equal(key, span.Start) {
		return nil
	}
	return key
}

// policyCut returns the middle one of the splits that the policies need, or nil.
// Both halves can then go on at once.
func policyCut(table *placement.Table, desc *ranges.Descriptor) []byte {
	if desc.System() {
		return nil
	}
	var cuts [][]byte
	for span := desc.Span; ; cuts = append(cuts, span.Start) {
		if span.Start = table.Boundary(span); span.Start == nil {
			break
		}
	}
	if len(cuts) == 0 {
		return nil
	}
	return cuts[len(cuts)/2]
}

// groupCut returns a split that brings span closer to being key's group alone, or nil.
func groupCut(span keys.Span, key []byte) []byte {
	group := keys.GroupSpan(key)
	if len(group.End) > directory.MaxBoundary {
		return nil
	}
	if cut := cutAt(span, group.Start); cut != nil {
		return cut
	}
	return cutAt(span, group.End)
}

// busyCut returns a split above middle that has to its right all the sampled reads that middle has, or nil.
//
// The right half of a split serves nothing until it has its first lease. Busy keys that lie just above a growing
// part of a range, as a merchant's archived IDs do above its archived entries, would be in the right half of every
// split by size. Cutting at their common prefix makes this split the last that they wait for.
func busyCut(span keys.Span, middle []byte, reads [][]byte) []byte {
	above := slices.DeleteFunc(slices.Clone(reads), func(group []byte) bool { return bytes.Compare(group, middle) < 0 })
	if len(above) < minSample/4 {
		return nil
	}
	lowest, highest := slices.MinFunc(above, bytes.Compare), slices.MaxFunc(above, bytes.Compare)
	// The shortest prefix that will do also takes the keys of the same kind that the sample missed.
	for n := 1; n <= len(lowest) && bytes.HasPrefix(highest, lowest[:n]); n++ {
		if bytes.Compare(lowest[:n], middle) > 0 {
			return cutAt(keys.Span{Start: middle, End: span.End}, lowest[:n])
		}
	}
	return nil
}

// loadCut returns the split that best halves the earlier sample of requests' groups,
// if it also divides the later one. So a range is not split for one busy group, nor
// for writes that keep moving to its end, which would go on for ever.
func loadCut(span keys.Span, earlier, later [][]byte) []byte {
	if len(earlier) < minSample || len(later) < minSample {
		return nil
	}
	sorted := slices.SortedFunc(slices.Values(earlier), bytes.Compare)
	var best []byte
	bestLighter := 0
	for i := 1; i < len(sorted); i++ {
		if lighter := min(i, len(sorted)-i); lighter > bestLighter && !bytes.Equal(sorted[i-1], sorted[i]) {
			best, bestLighter = sorted[i], lighter
		}
	}
	cut := cutAt(span, best)
	for _, sample := range [][][]byte{earlier, later} {
		left := 0
		for _, group := range sample {
			if bytes.Compare(group, cut) < 0 {
				left++
			}
		}
		if leastShare*min(left, len(sample)-left) < len(sample) {
			return nil
		}
	}
	return cut
}
