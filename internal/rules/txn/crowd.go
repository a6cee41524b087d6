package txn

import (
	"math"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// crowdedFrom is the number of open parts from which a group keeps a crowd. Below it, comparing
// a write with each of them is quicker.
const crowdedFrom = 8

// crowd sums up exactly the open commuting parts of a busy group, so that a write or a new part can be accepted
// without being compared with each. Otherwise a backlog would make every one slower, and so feed itself.
//
// It holds all parts to the narrowest of their bounds. So close to a bound it may fail to admit
// what fits, which the full comparison then accepts. It never admits what does not.
type crowd struct {
	keys map[string]keyUse
	// spliced has one put for each start that a spliced key has.
	spliced []splicedPut
	fields  map[field]*fieldUse
}

// kinds has one item of each kind, and how many there are like it.
type kinds[T any] []kind[T]

type kind[T any] struct {
	item  T
	count int
}

// change counts n more like item, where n is 1 or -1.
func (k kinds[T]) change(item T, n int, alike func(a, b T) bool) kinds[T] {
	i := slices.IndexFunc(k, func(known kind[T]) bool { return alike(known.item, item) })
	if i < 0 {
		return append(k, kind[T]{item, n})
	}
	if k[i].count += n; k[i].count == 0 {
		return slices.Delete(k, i, i+1)
	}
	return k
}

func (k kinds[T]) some(is func(T) bool) bool {
	return slices.ContainsFunc(k, func(known kind[T]) bool { return is(known.item) })
}

// keyUse is what some parts do with one key that they name in full.
type keyUse struct {
	puts  int
	tests kinds[*api.Condition]
	sums  kinds[*sum]
}

func (u keyUse) unused() bool { return u.puts+len(u.tests)+len(u.sums) == 0 }

// testsAlike reports whether the same changes to their key matter to both conditions.
func testsAlike(a, b *api.Condition) bool {
	return a.Target == b.Target && a.Field == b.Field && a.Fields == b.Fields && testsExistence(a) == testsExistence(b)
}

func sumsAlike(a, b *sum) bool { return a.field == b.field && a.changes() == b.changes() }

// useOf is what a crowd of the given parts would have for key.
func useOf(open []*Record, key []byte) (use keyUse) {
	for _, r := range open {
		if r.reach().putsFixed(key) {
			use.puts++
		}
		for _, test := range naming(r.reach().tests, key) {
			use.tests = use.tests.change(test, 1, testsAlike)
		}
		for _, s := range naming(r.reach().sums, key) {
			use.sums = use.sums.change(s, 1, sumsAlike)
		}
	}
	return use
}

type splicedPut struct {
	*api.Put
	// count is how many puts it stands for, and hits how many of the crowd's keys it may write.
	count, hits int
}

// fieldUse is how far the parts together can move one field, and their bounds.
type fieldUse struct {
	sums       int
	fall, rise wide
	// These are in order, and leave out the values that mean none.
	raises, floors, ceilings []int64
}

func newCrowd() *crowd { return &crowd{keys: map[string]keyUse{}, fields: map[field]*fieldUse{}} }

// crowdWith returns the crowd for a group's open parts, of which c has all but the last. Either may be nil.
func crowdWith(c *crowd, open []*Record) *crowd {
	if newest := open[len(open)-1]; c != nil && !newest.locked() {
		c.change(newest.reach(), 1)
		return c
	}
	if len(open) < crowdedFrom || slices.ContainsFunc(open, (*Record).locked) {
		return nil
	}
	c = newCrowd()
	for _, r := range open {
		c.change(r.reach(), 1)
	}
	return c
}

// change adds a part if n is 1. If n is -1, it takes out one that was added.
func (c *crowd) change(f *footprint, n int) {
	for _, test := range f.tests {
		use := c.keys[string(test.Key)]
		use.tests = use.tests.change(test, n, testsAlike)
		c.set(test.Key, use)
	}
	for _, s := range f.sums {
		use := c.keys[s.key]
		use.sums = use.sums.change(s, n, sumsAlike)
		c.set(s.GetKey(), use)
		c.changeField(s, n)
	}
	for _, put := range f.puts {
		if len(put.KeySplices) == 0 {
			use := c.keys[string(put.Key)]
			use.puts += n
			c.set(put.Key, use)
		} else if like, i := c.splicedLike(put); i < 0 {
			c.spliced = append(c.spliced, like)
		} else if c.spliced[i].count += n; c.spliced[i].count == 0 {
			c.spliced = slices.Delete(c.spliced, i, i+1)
		}
	}
}

func (c *crowd) set(key []byte, use keyUse) {
	before := len(c.keys)
	if use.unused() {
		delete(c.keys, string(key))
	} else {
		c.keys[string(key)] = use
	}
	for i, put := range c.spliced {
		if len(c.keys) != before && batch.MayWrite(put.Put, key) {
			c.spliced[i].hits += len(c.keys) - before
		}
	}
}

// splicedLike returns the entry that c has for a put with a spliced key, and its position. If it
// has none, it returns the one that it would have, and -1.
func (c *crowd) splicedLike(put *api.Put) (splicedPut, int) {
	start := func(p *api.Put) []byte { return p.Key[:p.KeySplices[0].Offset] }
	if i := slices.IndexFunc(c.spliced, func(other splicedPut) bool { return slices.Equal(start(other.Put), start(put)) }); i >= 0 {
		return c.spliced[i], i
	}
	like := splicedPut{Put: put, count: 1}
	for key := range c.keys {
		if batch.MayWrite(put, []byte(key)) {
			like.hits++
		}
	}
	return like, -1
}

func (c *crowd) changeField(s *sum, n int) {
	use := c.fields[s.field]
	if use == nil {
		use = new(fieldUse)
		c.fields[s.field] = use
	}
	if use.sums += n; use.sums == 0 {
		delete(c.fields, s.field)
		return
	}
	move := wide.plus
	if n < 0 {
		move = wide.minus
	}
	use.fall, use.rise = move(use.fall, s.fall), move(use.rise, s.rise)
	least, most := s.bounds()
	use.raises = changeSorted(use.raises, s.raise, math.MinInt64, n)
	use.floors = changeSorted(use.floors, least, math.MinInt64, n)
	use.ceilings = changeSorted(use.ceilings, most, math.MaxInt64, n)
}

// changeSorted inserts value if n is 1, and otherwise deletes it once, unless it is none.
func changeSorted(sorted []int64, value, none int64, n int) []int64 {
	if value == none {
		return sorted
	}
	// It works at the end of any equal values, so that a bound which all parts share moves nothing.
	end, _ := slices.BinarySearchFunc(sorted, value, func(known, value int64) int {
		if known <= value {
			return -1
		}
		return 1
	})
	if n > 0 {
		return slices.Insert(sorted, end, value)
	}
	return slices.Delete(sorted, end-1, end)
}

// uses reports whether any of the parts tests key, adds to it, or puts it under a fixed name.
func (c *crowd) uses(key []byte) bool {
	_, used := c.keys[string(key)]
	return used
}

// writes reports whether any of the parts may put key.
func (c *crowd) writes(key []byte) bool {
	return c.keys[string(key)].puts > 0 || slices.ContainsFunc(c.spliced, func(put splicedPut) bool { return batch.MayWrite(put.Put, key) })
}

// disturbs reports whether running f could change what any of the parts tests or puts, or leave a value
// that it cannot add to, or the other way round. Bounds are left to escrow.
func (c *crowd) disturbs(f *footprint, exists func(key []byte) bool) bool {
	return slices.ContainsFunc(f.puts, func(put *api.Put) bool {
		if len(put.KeySplices) > 0 {
			like, _ := c.splicedLike(put)
			return like.hits > 0
		}
		return c.uses(put.Key) || c.writes(put.Key)
	}) || slices.ContainsFunc(f.tests, func(test *api.Condition) bool {
		return c.writes(test.Key) || c.keys[string(test.Key)].sums.some(func(theirs *sum) bool { return theirs.alters(test, exists) })
	}) || slices.ContainsFunc(f.sums, func(s *sum) bool {
		use := c.keys[s.key]
		return c.writes(s.GetKey()) || use.sums.some(func(theirs *sum) bool { return theirs.count != s.count }) ||
			use.tests.some(func(test *api.Condition) bool { return s.alters(test, exists) })
	})
}

// admits reports whether every value that a field can reach from the given one, with s and any of the parts, is within the bounds of them all.
func (c *crowd) admits(s *sum, value int64) bool {
	all := escrow{fall: s.fall, rise: s.rise, raise: s.raise}
	floor, ceiling := s.bounds()
	if use := c.fields[s.field]; use != nil {
		all.fall, all.rise = all.fall.plus(use.fall), all.rise.plus(use.rise)
		if n := len(use.raises); n > 0 {
			all.raise = max(all.raise, use.raises[n-1])
		}
		if n := len(use.floors); n > 0 {
			floor = max(floor, use.floors[n-1])
		}
		if len(use.ceilings) > 0 {
			ceiling = min(ceiling, use.ceilings[0])
		}
	}
	lowest, highest := all.reach(value)
	least, below := lowest.narrow()
	most, above := highest.narrow()
	return below == neither && above == neither && floor <= least && most <= ceiling
}

// holdsFrom is admits with no new part.
func (c *crowd) holdsFrom(at field, value int64) bool {
	return c.admits(&sum{field: at, raise: math.MinInt64}, value)
}
