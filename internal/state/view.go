package state

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/keys"
)

// view is one key space as a batch.View.
type view struct {
	cursor
	space api.Space
	// buf is spare memory for the store's keys.
	buf extent
}

func (v *view) Get(key []byte) (batch.Record, error) {
	v.buf.lo = dataKey(v.buf.lo[:0], v.space, key)
	data, found, err := v.get(v.buf.lo)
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
