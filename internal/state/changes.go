package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxSpareChanges is the most memory that is kept from one commit for the next.
const maxSpareChanges = 2 << 20

// changes gathers sets and deletes until something must see them. They then go to
// Pebble in key order, which its skip lists take far faster, and only the last for
// each key.
type changes struct {
	list []change
	// data has each change's key, and then its value.
	data []byte
}

// change marks out its part of data. A later one starts further on.
type change struct {
	key, value, end int
	deletes         bool
}

// set returns the room for a value of the given size, which the caller fills at once.
func (c *changes) set(key []byte, size int) []byte {
	start := len(c.data)
	value := start + len(key)
	c.data = append(slices.Grow(c.data, len(key)+size), key...)[:value+size]
	c.list = append(c.list, change{key: start, value: value, end: value + size})
	return c.data[value:]
}

func (c *changes) delete(key []byte) {
	c.set(key, 0)
	c.list[len(c.list)-1].deletes = true
}

func (c *changes) key(ch change) []byte { return c.data[ch.key:ch.value] }

// moveTo leaves c empty, even if it fails.
func (c *changes) moveTo(b *pebble.Batch) (err error) {
	slices.SortFunc(c.list, func(x, y change) int { return cmp.Or(bytes.Compare(c.key(x), c.key(y)), x.key-y.key) })
	for i, ch := range c.list {
		switch key := c.key(ch); {
		case i+1 < len(c.list) && bytes.Equal(key, c.key(c.list[i+1])):
		case ch.deletes:
			err = cmp.Or(err, b.Delete(key, nil))
		default:
			err = cmp.Or(err, b.Set(key, c.data[ch.value:ch.end], nil))
		}
	}
	if c.list, c.data = c.list[:0], c.data[:0]; cap(c.data) > maxSpareChanges {
		*c = changes{}
	}
	return err
}
