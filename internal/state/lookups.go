package state

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/wire"
)

// maxLookupBytes is about where sending the answers costs more than finding them.
const maxLookupBytes = 1 << 10

// Lookups is what one write found in the store, in the order that it looked. Most
// of a write's cost is in looking, and every replica would find the same, so one
// that has another's Lookups for the same entry need not read at all.
//
// It starts with a version. Nil means that there are none to share.
type Lookups []byte

// lookupsVersion changes whenever the evaluator may look in another order.
const lookupsVersion = 1

// recorder is a view that keeps its answers.
type recorder struct {
	*view
	// found is empty once the write has done something that cannot be replayed.
	found  Lookups
	record []byte
}

func (r *recorder) start() { r.found = append(r.found[:0], lookupsVersion) }

func (r *recorder) Get(key []byte) (batch.Record, error) {
	rec, err := r.view.Get(key)
	if len(r.found) == 0 || len(r.found)+len(rec.Value) > maxLookupBytes {
		r.found = r.found[:0]
		return rec, err
	}
	r.record = r.record[:0]
	if rec.Exists() {
		r.record = appendRecord(r.record, rec)
	}
	r.found = wire.AppendBytes(r.found, r.record)
	return rec, err
}

func (r *recorder) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	r.found = r.found[:0]
	return r.view.Scan(span, reverse, visit)
}

// player is a view that gives a recorder's answers again.
type player struct {
	rest wire.Reader
}

var errLookups = fmt.Errorf("%w: the holder's lookups do not fit its write", ErrCorrupt)

func (p *player) Get(key []byte) (batch.Record, error) {
	switch record := p.rest.Bytes(); {
	case p.rest.Err() != nil:
		return batch.Record{}, errLookups
	case len(record) == 0:
		return batch.Record{}, nil
	default:
		return decodeRecord(key, record)
	}
}

func (p *player) Scan(keys.Span, bool, func([]byte, batch.Record) bool) error { return errLookups }
