package state

import (
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Snapshot is one range as it was at one instant, on its way to another replica.
// One goroutine uses it at a time.
type Snapshot struct {
	State replica.State
	To    ranges.ReplicaID

	// An iterator, because installing another snapshot would remove keys from under
	// a pebble.Snapshot.
	cursor cursor
	err    error
}

// Snapshot pins the present view, in which the range must be at st. It does not
// touch the disk. Until it is closed it keeps the present memtables and tables from
// being freed, so the caller should not keep many waiting.
func (e *Engine) Snapshot(st replica.State, to ranges.ReplicaID) *Snapshot {
	it, err := e.db.NewIter(&iterOptions)
	return &Snapshot{State: st, To: to, cursor: cursor{it: it}, err: err}
}

// WriteTo writes what Receive reads.
func (s *Snapshot) WriteTo(to io.Writer) (int64, error) {
	w := newChunkWriter(to)
	if err := s.write(w); err != nil {
		return w.written, fmt.Errorf("sending a snapshot of range %d: %w", s.State.Desc.ID, err)
	}
	return w.written, nil
}

func (s *Snapshot) write(w *chunkWriter) error {
	if s.err != nil {
		return s.err
	}
	desc := s.State.Desc
	w.buf = wire.Append(wire.AppendBytes(w.buf, []byte(formatVersion)), s.To)
	w.buf = s.State.AppendProgress(wire.AppendBytes(w.buf, replica.EncodeDescriptor(desc)))
	if err := w.cut(); err != nil {
		return err
	}
	extents, err := s.cursor.extents(desc.Space, desc.Span, firstBucket(s.State.Mark))
	if err != nil {
		return err
	}
	for _, x := range extents {
		if err := s.cursor.each(x, w.addRecord); err != nil {
			return err
		}
	}
	return w.finish()
}

// Close lets go of the view. It may be called more than once.
func (s *Snapshot) Close() {
	if s.err == nil {
		// Any error is a read's, which WriteTo has reported.
		_ = s.cursor.it.Close()
		s.err = io.ErrClosedPipe
	}
}
