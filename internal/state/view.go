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
	// latest, if set, must show the same keys as the cursor. Its Get stops at the
	// newest level that has the key, where an iterator reads a block from each. But it
	// ignores the last level's filters, so it is the slower way to find nothing.
	latest pebble.Reader
	space  api.Space

	// Spare memory.
	buf   extent
	value []byte
}

func (v *view) getLatest(key []byte) (value []byte, found bool, err error) {
	value, closer, err := v.latest.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	v.value = append(v.value[:0], value...)
	return v.value, true, closer.Close()
}

func (v *view) Get(key []byte, likely bool) (batch.Record, error) {
	v.buf.lo = dataKey(v.buf.lo[:0], v.space, key)
	get := v.get
	if likely && v.latest != nil {
		get = v.getLatest
	}
	data, found, err := get(v.buf.lo)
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
