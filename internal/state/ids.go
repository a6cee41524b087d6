package state

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

// maxIDLead is how far past a range's mark an ID may be: one lifetime to reach the
// present, and one for a caller's wrong clock. An ID from further ahead would have
// to be kept until its time came.
const maxIDLead = 2 * batch.IDLifetime

// recall fills in resp if the request whose ID has the key w.id must not run.
func (w *Writer) recall(id *api.RequestID, mark clock.Wall, resp *api.Response) (answered bool, err error) {
	// Before the lookup, because replicas delete old IDs at different moments.
	if id.UnixMilli < mark.UnixMilli() {
		resp.Error = &api.Error{Code: api.Code_CODE_ID_TOO_OLD, Message: fmt.Sprintf(
			"the request ID is from %s, and the range remembers none before %s: an earlier attempt may have applied",
			formatMilli(id.UnixMilli), formatMilli(mark.UnixMilli()))}
		return true, nil
	}
	first, found, err := w.findID()
	switch {
	case err != nil:
		return false, err
	case found:
		return true, resp.UnmarshalVT(first)
	case mark != 0 && id.UnixMilli > mark.Add(maxIDLead).UnixMilli():
		resp.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf(
			"the request ID is from %s, which is in the future: make IDs from the cluster's time", formatMilli(id.UnixMilli))}
		return true, nil
	}
	return false, nil
}

func (w *Writer) findID() (response []byte, found bool, err error) {
	if !w.engine.horizon.mayHave(w.id) {
		return nil, false, nil
	}
	if err := w.ids.refresh(w.batch); err != nil {
		return nil, false, err
	}
	return w.ids.get(w.id)
}

func formatMilli(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }

// remember stores resp under the key w.id.
func (w *Writer) remember(resp *api.Response) error {
	w.engine.horizon.note(w.id)
	_, err := resp.MarshalToSizedBufferVT(w.changes.set(w.id, resp.SizeVT()))
	return err
}

// ForgetIDs lets the next Commit delete request IDs from before the given time. It
// keeps any that a replica's saved mark still needs, so it never changes an answer.
// It costs nothing until before has moved on by about two minutes.
func (w *Writer) ForgetIDs(before clock.Wall) { w.forget = max(w.forget, firstBucket(before)) }

// forgetIDs goes by the marks in the store. The caller's may be ahead of what a
// crash would replay from, and may miss a snapshot that has just gone in.
func (w *Writer) forgetIDs() error {
	e := w.engine
	if !e.installing.TryLock() {
		return nil // The next Commit tries again.
	}
	defer e.installing.Unlock()
	w.forgotten = w.forget
	return withCursor(e.db, func(c *cursor) error {
		keep := w.forget
		err := c.eachRangeRecord(func(_ ranges.ID, suffix byte, value []byte) error {
			if suffix != progressSuffix {
				return nil
			}
			var st replica.State
			err := st.DecodeProgress(value)
			keep = min(keep, firstBucket(st.Mark))
			return err
		})
		if err != nil {
			return err
		}
		old := extent{[]byte{idPrefix}, keep.appendPrefix(nil)}
		if key, err := c.first(old); key == nil {
			return err
		}
		return e.db.DeleteRange(old.lo, old.hi, pebble.NoSync)
	})
}

// extents returns, in order, where span may have anything stored: its part of each
// bucket in use from the given one on, and last its keys.
func (c *cursor) extents(space api.Space, span keys.Span, from bucket) ([]extent, error) {
	var found []extent
	for rest := prefixExtent(idPrefix); ; from++ {
		rest.lo = from.appendPrefix(nil)
		key, err := c.first(rest)
		if err != nil {
			return nil, err
		}
		var ok bool
		if from, ok = bucketOfKey(key); !ok {
			return append(found, dataExtent(extent{}, space, span)), nil
		}
		found = append(found, from.extent(space, span))
	}
}
