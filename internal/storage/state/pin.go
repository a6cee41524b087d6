package state

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// spoolBytes is how much a pin reads at a time, which is enough for read-ahead to pay.
const spoolBytes = 1 << 20

// pin keeps one instant of a range, for a stream that may take minutes.
//
// It has no iterator open while the stream waits. An iterator holds its memtables,
// which Pebble charges to the block cache, so a dozen would leave no cache at all.
// A pebble.Snapshot would lose the keys that an ingest excises.
type pin struct {
	view *pebble.EventuallyFileOnlySnapshot
}

// pin does not touch the disk. No install over desc's keys may be running: Pebble
// panics if one has begun and then meets the pin.
func (e *Engine) pin(desc *ranges.Descriptor) pin {
	var protected []pebble.KeyRange
	for _, x := range []extent{prefixExtent(idPrefix), prefixExtent(rangePrefix), dataExtent(extent{}, desc.Space, desc.Span)} {
		protected = append(protected, pebble.KeyRange{Start: x.lo, End: x.hi})
	}
	return pin{e.db.NewEventuallyFileOnlySnapshot(protected)}
}

// Close lets go of the view. It may be called more than once.
func (p *pin) Close() {
	if p.view != nil {
		_ = p.view.Close() // It never fails.
		p.view = nil
	}
}

// stream writes header and then the records of extents, less the first strip bytes
// of each key.
func (p *pin) stream(to io.Writer, header []byte, extents []extent, strip int) (written int64, err error) {
	w := newChunkWriter(header)
	for len(extents) > 0 {
		err := withCursor(p.view, func(c *cursor) (err error) {
			extents, err = c.spool(w, extents, strip)
			return err
		})
		if err != nil {
			return written, err
		}
		if len(extents) == 0 {
			w.finish()
		}
		n, err := w.spooled.WriteTo(to)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// spool adds records to w until it has spoolBytes, and returns what is left of extents.
func (c *cursor) spool(w *chunkWriter, extents []extent, strip int) ([]extent, error) {
	for ; len(extents) > 0; extents = extents[1:] {
		var next []byte
		err := c.walk(extents[0], false, func(key, value []byte) (bool, error) {
			if w.spooled.Len() >= spoolBytes {
				next = bytes.Clone(key)
				return false, nil
			}
			w.addRecord(key[strip:], checksummed(key, value))
			return true, nil
		})
		if err != nil || next != nil {
			extents[0].lo = next
			return extents, err
		}
	}
	return nil, nil
}
