package txn

import (
	"math"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// crowdedFrom is the number of open parts from which a group keeps a crowd. Below it, comparing
// a new part with each of them is quicker.
const crowdedFrom = 8

// crowd sums up the commuting parts of a busy group, so that a new one can be accepted without being compared
// with each. Otherwise a backlog would make every prepare slower, and so feed itself.
//
// It covers every open part, and some that have been resolved. So it may fail to admit a part
// that fits, which the full comparison then accepts. It never admits one that does not.
type crowd struct {
	// size is how many parts it covers.
	size int
	keys map[string]keyUse
	// spliced has one put for each start that a spliced key has.
	spliced []splicedPut
	fields  map[field]fieldUse
}

// keyUse is what the parts do with one key that they name in full.
type keyUse struct {
	put bool
	// tests has one condition of each kind, and sums one sum for each field and for whether it changes that.
	tests []*api.Condition
	sums  []*sum
}

type splicedPut struct {
	*api.Put
	// hits means that it may write one of the crowd's keys.
	hits bool
}

// fieldUse is how far the parts together can move one field, and the narrowest of their bounds.
type fieldUse struct {
	fall, rise         wide
	raise, least, most int64
}

func newCrowd(keys int) *crowd {
	return &crowd{keys: make(map[string]keyUse, keys), fields: map[field]fieldUse{}}
}

// crowdWith returns the crowd for a group's open parts, of which c covers all but the last. Either may be nil.
func crowdWith(c *crowd, open []*Record) *crowd {
	newest := open[len(open)-1]
	if c != nil && c.size < 3*len(open) && !newest.locked() {
		c.add(newest.footprint)
		return c
	}
	if len(open) < crowdedFrom || slices.ContainsFunc(open, (*Record).locked) {
		return nil
	}
	// Starting again only once most of it has been resolved keeps the cost for each part constant.
	c = newCrowd(3 * len(open))
	for _, r := range open {
		c.add(r.footprint)
	}
	return c
}

func (c *crowd) add(f *footprint) {
	c.size++
	for _, test := range f.tests {
		alike := func(other *api.Condition) bool {
			return other.Target == test.Target && other.Field == test.Field && other.Fields == test.Fields && testsExistence(other) == testsExistence(test)
		}
		if use := c.keys[string(test.Key)]; !slices.ContainsFunc(use.tests, alike) {
			use.tests = append(use.tests, test)
			c.set(test.Key, use)
		}
	}
	for _, s := range f.sums {
		c.fields[s.field] = c.fieldWith(s)
		if use := c.keys[s.key]; !slices.ContainsFunc(use.sums, func(other *sum) bool { return other.field == s.field && other.changes() == s.changes() }) {
			use.sums = append(use.sums, s)
			c.set(s.adds[0].Key, use)
		}
	}
	for _, put := range f.puts {
		if len(put.KeySplices) == 0 {
			use := c.keys[string(put.Key)]
			use.put = true
			c.set(put.Key, use)
		} else if found, known := c.splicedLike(put); !known {
			c.spliced = append(c.spliced, found)
		}
	}
}

func (c *crowd) set(key []byte, use keyUse) {
	c.keys[string(key)] = use
	for i, put := range c.spliced {
		c.spliced[i].hits = put.hits || batch.MayWrite(put.Put, key)
	}
}

// splicedLike returns the entry that c has, or would have, for a put with a spliced key.
func (c *crowd) splicedLike(put *api.Put) (_ splicedPut, known bool) {
	start := func(p *api.Put) []byte { return p.Key[:p.KeySplices[0].Offset] }
	if i := slices.IndexFunc(c.spliced, func(other splicedPut) bool { return slices.Equal(start(other.Put), start(put)) }); i >= 0 {
		return c.spliced[i], true
	}
	for key := range c.keys {
		if batch.MayWrite(put, []byte(key)) {
			return splicedPut{put, true}, false
		}
	}
	return splicedPut{put, false}, false
}

// fieldWith returns the use of a sum's field, were the sum added.
func (c *crowd) fieldWith(s *sum) fieldUse {
	use, known := c.fields[s.field]
	if !known {
		use = fieldUse{raise: math.MinInt64, least: math.MinInt64, most: math.MaxInt64}
	}
	use.fall, use.rise, use.raise = use.fall.plus(s.fall), use.rise.plus(s.rise), max(use.raise, s.raise)
	for _, a := range s.adds {
		use.least, use.most = max(use.least, a.least), min(use.most, a.most)
	}
	return use
}

// uses reports whether any of the parts tests key, adds to it, or puts it under a fixed name.
func (c *crowd) uses(key []byte) bool {
	_, used := c.keys[string(key)]
	return used
}

// writes reports whether any of the parts may put key.
func (c *crowd) writes(key []byte) bool {
	return c.keys[string(key)].put || slices.ContainsFunc(c.spliced, func(put splicedPut) bool { return batch.MayWrite(put.Put, key) })
}

// disturbs reports whether running f could change what any of the parts tests or puts, or leave a value
// that it cannot add to, or the other way round. Bounds are left to escrow.
func (c *crowd) disturbs(f *footprint, exists func(key []byte) bool) bool {
	return slices.ContainsFunc(f.puts, func(put *api.Put) bool {
		if len(put.KeySplices) > 0 {
			found, _ := c.splicedLike(put)
			return found.hits
		}
		return c.uses(put.Key) || c.writes(put.Key)
	}) || slices.ContainsFunc(f.tests, func(test *api.Condition) bool {
		return c.writes(test.Key) || slices.ContainsFunc(c.keys[string(test.Key)].sums, func(theirs *sum) bool { return theirs.alters(test, exists) })
	}) || slices.ContainsFunc(f.sums, func(s *sum) bool {
		use := c.keys[s.key]
		return c.writes(s.adds[0].Key) || slices.ContainsFunc(use.sums, func(theirs *sum) bool { return theirs.count != s.count }) ||
			slices.ContainsFunc(use.tests, func(test *api.Condition) bool { return s.alters(test, exists) })
	})
}

// admits reports whether every value that a field can reach from the given one, with s and any of the parts, is within the bounds of them all.
func (c *crowd) admits(s *sum, value int64) bool {
	use := c.fieldWith(s)
	lowest, highest := escrow{fall: use.fall, rise: use.rise, raise: use.raise}.reach(value)
	least, below := lowest.narrow()
	most, above := highest.narrow()
	return below == neither && above == neither && use.least <= least && most <= use.most
}
