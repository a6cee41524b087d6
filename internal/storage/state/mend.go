package state

import (
	"cmp"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// FirstKeys returns a piece's worth of the range's keys, which are all that it has before end.
// It stops short of any damage, and fails if that leaves nothing.
func (s *Snapshot) FirstKeys() (kvs []*api.KeyValue, end []byte, _ error) {
	desc := s.State.Desc
	data := dataExtent(extent{}, desc.Space, desc.Span)
	p, err := s.Piece(data.lo)
	if err != nil {
		return nil, nil, err
	}
	if p.Empty() {
		_, err = s.damageAt(data.lo, data) // That lists it.
		return nil, nil, cmp.Or(err, fmt.Errorf("%w: range %d cannot be read at %q", ErrCorrupt, desc.ID, desc.Span.Start))
	}
	if end = desc.Span.End; !p.last {
		end = p.Next[dataPrefixLen:]
	}
	err = eachKey(p.records, func(kv *api.KeyValue) error {
		kvs = append(kvs, kv)
		return nil
	})
	return kvs, end, err
}

// Replace makes kvs the only keys of span, even if it is damaged. It leaves the request IDs.
func (w *Writer) Replace(space api.Space, span keys.Span, kvs []*api.KeyValue) {
	w.clear(dataExtent(extent{}, space, span))
	for _, kv := range kvs {
		w.key = dataKey(w.key[:0], space, kv.Key)
		w.set(w.key, appendRecord(nil, kv.Key, importedRecord(kv)))
	}
}

// MendingKeys precedes a Replace of span. Call its result once that has been committed. Keys
// that are listed because their groups have lost request IDs stay so. It waits for the disk.
func (e *Engine) MendingKeys(space api.Space, span keys.Span) (mend func() error) {
	mendKeys := e.losses.mending(dataExtent(extent{}, space, span), func(l loss) bool { return !l.forIDs })
	return func() error {
		if err := e.Flush(); err != nil {
			return err
		}
		return mendKeys()
	}
}
