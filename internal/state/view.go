package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/keys"
)

// view is one key space as a batch.View.
type view struct {
	cursor
	// latest, if set, serves Get in place of the cursor, and so not at one instant.
	// For a single key it is the cheaper: it stops at the newest level that has it.
	latest *pebble.DB
	// rows, if set, is asked first. The view must then show the latest commit.
	rows  *rows
	space api.Space

	// Spare memory.
	buf   extent
	value []byte
}

func (v *view) lookUp(key []byte) (value []byte, found bool, err error) {
	if v.rows == nil {
		return v.read(key)
	}
	value, hit, claim := v.rows.get(key, v.value[:0])
	v.value = value
	if hit {
		return value, len(value) > 0, nil
	}
	if value, found, err = v.read(key); err == nil && found == (len(value) > 0) {
		claim.fill(key, value)
	}
	return value, found, err
}

func (v *view) read(key []byte) (value []byte, found bool, err error) {
	if v.latest == nil {
		return v.get(key)
	}
	value, closer, err := v.latest.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	v.value = append(v.value[:0], value...)
	return v.value, true, closer.Close()
}

func (v *view) Get(key []byte) (batch.Record, error) {
	v.buf.lo = dataKey(v.buf.lo[:0], v.space, key)
	data, found, err := v.lookUp(v.buf.lo)
	if !found || err != nil {
		return batch.Record{}, err
	}
	return decodeRecord(key, data)
}

func (v *view) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	v.buf = dataExtent(v.buf, v.space, span)
	return v.walk(v.buf, reverse, func(key, data []byte) (bool, error) {
		key = key[dataPrefixLen:]
		r, err := decodeRecord(key, data)
		return err == nil && visit(key, r), err
	})
}
