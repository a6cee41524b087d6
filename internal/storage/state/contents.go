package state

import (
	"bytes"
	"errors"
	"fmt"
)

// MaxContents bounds what a merge carries in one entry of the log: a range's keys and request IDs.
const MaxContents = 4 << 20

// ErrTooLarge means that a range has over MaxContents.
var ErrTooLarge = fmt.Errorf("a range can be merged into the one before it only if its keys and recent results take at most %d MiB", MaxContents>>20)

// Contents is a snapshot of a sealed range, whole and in memory. A log entry carries it to the range that merges it.
type Contents []byte

// Contents returns all that the snapshot has. The error is ErrTooLarge if that is over limit.
func (s *Snapshot) Contents(limit int) (Contents, error) {
	var all Contents
	_, err := s.WriteTo(writerFunc(func(data []byte) (int, error) {
		if len(all)+len(data) > limit {
			return 0, ErrTooLarge
		}
		all = append(all, data...)
		return len(data), nil
	}))
	if errors.Is(err, ErrTooLarge) {
		return nil, ErrTooLarge
	} else if err == nil {
		_, err = all.Check()
	}
	return all, err
}

// Header reads no further than that.
func (c Contents) Header() (Header, error) {
	h, _, _, err := c.open()
	return h, err
}

func (c Contents) open() (h Header, forgotten bucketSet, rest *chunkReader, err error) {
	rest = &chunkReader{from: bytes.NewReader(c), buf: []byte{}} // Even the header is no larger than a chunk.
	header, err := rest.next()
	if err == nil {
		forgotten, err = h.decode(header)
	}
	return h, forgotten, rest, err
}

// Check verifies every checksum, and that no record would land outside the range.
func (c Contents) Check() (Header, error) {
	h, _, rest, err := c.open()
	if err != nil {
		return h, err
	} else if len(c) > MaxContents {
		return h, ErrTooLarge
	}
	desc := h.State.Desc
	data := dataExtent(extent{}, desc.Space, desc.Span)
	return h, rest.eachRecord(func(key, value []byte) (err error) {
		switch b, isID := bucketOfKey(key); {
		case isID && b.extent(desc.Space, desc.Span).contains(key):
		case len(key) >= dataPrefixLen && data.contains(key):
			_, err = decodeRecord(key[dataPrefixLen:], value)
		default:
			err = fmt.Errorf("%w: key %q is outside range %d", ErrCorrupt, key, desc.ID)
		}
		return err
	})
}

func (r *chunkReader) eachRecord(visit func(key, value []byte) error) error {
	for {
		body, err := r.next()
		if err != nil || len(body) == 0 {
			return err
		}
		if err := eachRecord(body, visit); err != nil {
			return err
		}
	}
}

// Absorb replaces whatever is stored in a range's span with its contents, which have been checked.
// It saves no descriptor. A failure is reported by Commit.
func (w *Writer) Absorb(c Contents) {
	h, forgotten, rest, err := c.open()
	if w.fail(err) || w.fail(w.engine.noteForgotten(forgotten...)) {
		return
	}
	w.Clear(h.State.Desc.Space, h.State.Desc.Span)
	w.fail(rest.eachRecord(func(key, value []byte) error {
		w.engine.noteID(key)
		w.set(key, value)
		return nil
	}))
}
