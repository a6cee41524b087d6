package state

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// cursor reads the store through one iterator, and so at one instant. What it
// returns lasts until its next call.
type cursor struct {
	it      *pebble.Iterator
	bounded bool
	// meter is set if the iterator was opened by it, for a request.
	meter *meter
}

// refresh opens the cursor on b, or makes it show what b has gained since.
func (c *cursor) refresh(b *pebble.Batch) (err error) {
	c.bounded = false
	if c.it == nil {
		c.it, err = b.NewIter(&iterOptions)
	} else {
		c.it.SetOptions(&iterOptions)
	}
	return err
}

func (c *cursor) close() error {
	it := c.it
	c.it = nil
	if it == nil {
		return nil
	}
	return it.Close()
}

func (c *cursor) get(key []byte) (value []byte, found bool, err error) {
	c.bound(extent{})
	// The whole key is its prefix, so this consults the filters and finds no other.
	if !c.it.SeekPrefixGE(key) {
		return nil, false, c.it.Error()
	}
	value, err = c.it.ValueAndErr()
	return value, true, err
}

func (c *cursor) bound(x extent) {
	if c.bounded || x.lo != nil {
		c.it.SetBounds(x.lo, x.hi)
		c.bounded = x.lo != nil
	}
}

// walk visits the keys of x in order, until visit returns false or an error.
func (c *cursor) walk(x extent, reverse bool, visit func(key, value []byte) (bool, error)) error {
	c.bound(x)
	if c.meter != nil {
		return c.meter.walk(c.it, x, reverse, visit)
	}
	first, next := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		first, next = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for ok := first(c.it); ok; ok = next(c.it) {
		value, err := c.it.ValueAndErr()
		if err != nil {
			return err
		}
		if more, err := visit(c.it.Key(), value); !more || err != nil {
			return err
		}
	}
	return c.it.Error()
}

// each visits every key of x in order, until visit fails.
func (c *cursor) each(x extent, visit func(key, value []byte) error) error {
	return c.walk(x, false, func(key, value []byte) (bool, error) { return true, visit(key, value) })
}

// first returns the lowest key of x, or nil.
func (c *cursor) first(x extent) ([]byte, error) {
	c.bound(x)
	if !c.it.First() {
		return nil, c.it.Error()
	}
	return c.it.Key(), nil
}

// withCursor runs use on a cursor of its own.
func withCursor(r pebble.Reader, use func(*cursor) error) error {
	it, err := r.NewIter(&iterOptions)
	if err != nil {
		return err
	}
	err = use(&cursor{it: it})
	return cmp.Or(it.Close(), err)
}
