package txn

import (
	"math"
	"math/bits"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// field names one of the integers in a key's value, which has count of them.
type field struct {
	key             string
	position, count int
}

// in returns the field's value in r, or false if r does not hold such a field.
func (f field) in(r batch.Record) (int64, bool) { return batch.Integer(r, f.position, f.count) }

// sum is all that one commuting part does to one field.
//
// Each add is a function that never falls as its input rises. So if the part succeeds from
// the lowest and the highest value that it may find, it succeeds from every value between.
type sum struct {
	field
	adds []boundedAdd
	// fall is at most zero, and rise at least zero. From a value v, the part leaves the field
	// between v+fall and max(v, raise)+rise.
	fall, rise wide
	raise      int64
}

type boundedAdd struct {
	*api.Add
	// least and most are the bounds on its result.
	least, most int64
}

func newSum(at field) *sum { return &sum{field: at, raise: math.MinInt64} }

// append takes the part's next add. If its result is padded into a key, it must not be negative.
func (s *sum) append(add *api.Add, padded bool) {
	a := boundedAdd{Add: add, least: math.MinInt64, most: math.MaxInt64}
	if add.Min != nil {
		a.least = *add.Min
	}
	if add.Max != nil {
		a.most = *add.Max
	}
	if padded {
		a.least = max(a.least, 0)
	}
	_, raise := batch.Raises(add)
	s.adds, s.raise = append(s.adds, a), max(s.raise, raise)
	s.fall, s.rise = s.fall.plus(widen(min(add.Delta, 0))), s.rise.plus(widen(max(add.Delta, 0)))
}

// bounds returns the narrowest of its adds' bounds.
func (s *sum) bounds() (least, most int64) {
	least, most = math.MinInt64, math.MaxInt64
	for _, a := range s.adds {
		least, most = max(least, a.least), min(most, a.most)
	}
	return least, most
}

func (s *sum) changes() bool { return s.fall != wide{} || s.rise != wide{} || s.raise != math.MinInt64 }

// side is an end of the values that a field may have, or the way in which an add fails.
type side int8

const (
	low side = iota - 1
	neither
	high
)

// fails returns the side on which the part fails from the given value, if it does. Where an add
// raises the field to a time that is not known yet, that is taken to be at the given end.
func (s *sum) fails(value wide, end side) side {
	for _, a := range s.adds {
		n, outside := value.plus(widen(a.Delta)).narrow()
		raise, highest := batch.Raises(a.Add)
		if end == high {
			raise = highest
		}
		switch n = max(n, raise); {
		case outside != neither:
			return outside
		case n < a.least:
			return low
		case n > a.most:
			return high
		}
		value = widen(n)
	}
	return neither
}

// escrow is what some parts may do to one field. Any of them may commit, in any order.
type escrow struct {
	sums       []*sum
	fall, rise wide
	raise      int64
}

func escrowAt(open []*Record, at field) escrow {
	e := escrow{sums: make([]*sum, 0, len(open)+1), raise: math.MinInt64}
	for _, r := range open {
		if s := r.reach().sumAt(at); s != nil {
			e.add(s)
		}
	}
	return e
}

func (e *escrow) add(s *sum) {
	e.sums, e.raise = append(e.sums, s), max(e.raise, s.raise)
	e.fall, e.rise = e.fall.plus(s.fall), e.rise.plus(s.rise)
}

// reach returns bounds on what the field can become from its present value.
func (e escrow) reach(value int64) (lowest, highest wide) {
	return widen(value).plus(e.fall), widen(max(value, e.raise)).plus(e.rise)
}

// holdsFrom reports whether every part succeeds, whatever becomes of the others.
func (e escrow) holdsFrom(value int64) bool { return e.keeps(e.sums, value) }

// keeps is holdsFrom for only some of the parts.
func (e escrow) keeps(some []*sum, value int64) bool {
	lowest, highest := e.reach(value)
	for _, s := range some {
		if s.fails(lowest.minus(s.fall), low) != neither || s.fails(highest.minus(s.rise), high) != neither {
			return false
		}
	}
	return true
}

// admits reports whether s, and each of e's parts, would succeed whatever became of the others.
func (e escrow) admits(s *sum, value int64) bool {
	lowest, highest := e.reach(value)
	earlier := e.sums
	e.add(s)
	return s.fails(lowest, low) == neither && s.fails(highest, high) == neither && e.keeps(earlier, value)
}

// dooms reports whether s fails whatever becomes of e's parts.
func (e escrow) dooms(s *sum, value int64) bool {
	lowest, highest := e.reach(value)
	return s.fails(highest, high) == low || s.fails(lowest, low) == high
}

// wide is a 128-bit integer. The amounts of many parts can add up to more than 64 bits hold.
type wide struct {
	hi int64
	lo uint64
}

func widen(n int64) wide { return wide{n >> 63, uint64(n)} }

func (w wide) plus(other wide) wide {
	lo, carry := bits.Add64(w.lo, other.lo, 0)
	return wide{w.hi + other.hi + int64(carry), lo}
}

func (w wide) minus(other wide) wide {
	lo, borrow := bits.Sub64(w.lo, other.lo, 0)
	return wide{w.hi - other.hi - int64(borrow), lo}
}

// narrow returns w, or else the side on which it is outside 64 bits.
func (w wide) narrow() (n int64, outside side) {
	switch n = int64(w.lo); {
	case w == widen(n):
		return n, neither
	case w.hi < 0:
		return 0, low
	}
	return 0, high
}
