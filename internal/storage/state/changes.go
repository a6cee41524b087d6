package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxSpareChanges is the most memory that is kept from one commit for the next. It fits
// the commits of a backlog, each of which would otherwise copy its changes five times in growing.
const maxSpareChanges = 8 << 20

// rowsAhead is how far the fetching of rows runs ahead of holding them. Each is otherwise a cache miss.
const rowsAhead = 8

// changes gathers sets and deletes until something must see them. They then go to
// Pebble in key order, which its skip lists take far faster, and only the last for
// each key.
type changes struct {
	// spare is for sorting list.
	list, spare []change
	// data has each change's key, and then its value.
	data []byte
	// deleted says that a key has been deleted since the last commit, and written that a user's key has changed.
	deleted, written bool
	// held and heldTails list the rows and tails of the keys that have been moved and not committed.
	rows      *rowCache
	tails     *tails
	held      []*row
	heldTails []*tail
}

// change marks out its part of data, which a Writer's caller keeps far below 4 GB.
type change struct {
	key, value, end uint32
	deletes         bool
}

// set returns the room for a value of the given size, which the caller fills at once.
func (c *changes) set(key []byte, size int) []byte {
	start := len(c.data)
	value := start + len(key)
	c.data = append(slices.Grow(c.data, len(key)+size), key...)[:value+size]
	c.list = append(c.list, change{key: uint32(start), value: uint32(value), end: uint32(value + size)})
	return c.data[value:]
}

func (c *changes) delete(key []byte) {
	c.set(key, 0)
	c.list[len(c.list)-1].deletes, c.deleted = true, true
}

func (c *changes) key(ch change) []byte { return c.data[ch.key:ch.value] }

// moveTo leaves no changes, even if it fails.
func (c *changes) moveTo(b *pebble.Batch) (err error) {
	c.spare = slices.Grow(c.spare[:0], len(c.list))
	c.sort(c.list, 0)
	for i, ch := range c.list {
		if i+rowsAhead < len(c.list) {
			c.rows.prefetch(c.key(c.list[i+rowsAhead]))
		}
		key, value := c.key(ch), c.data[ch.value:ch.end]
		if i+1 < len(c.list) && bytes.Equal(key, c.key(c.list[i+1])) {
			continue
		}
		c.written = c.written || key[0] == dataPrefix
		if r := c.rows.hold(key, value); r != nil {
			c.held = append(c.held, r)
		}
		if t := c.tails.hold(key, value); t != nil {
			c.heldTails = append(c.heldTails, t)
		}
		if ch.deletes {
			err = cmp.Or(err, b.Delete(key, nil))
		} else {
			err = cmp.Or(err, b.Set(key, value, nil))
		}
	}
	c.list, c.data = c.list[:0], c.data[:0]
	if cap(c.data) > maxSpareChanges {
		c.list, c.spare, c.data = nil, nil, nil
	}
	return err
}

// committed follows the commit of all that has been moved.
func (c *changes) committed() {
	for _, r := range c.held {
		c.rows.release(r)
	}
	for _, t := range c.heldTails {
		t.release()
	}
	c.held, c.heldTails = c.held[:0], c.heldTails[:0]
	c.deleted, c.written = false, false
}
