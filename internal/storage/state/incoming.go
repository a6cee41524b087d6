package state

import (
	"bytes"
	"fmt"
	"io"
)

// maxSmallSnapshot is the most that is staged in memory and installed as a batch.
const maxSmallSnapshot = 1 << 20

// Incoming is a snapshot on its way in. Call Stage and then Install, and whatever
// happens, Discard last. One goroutine uses it at a time.
type Incoming struct {
	Header
	// Vital, which is set before Stage, means that the range has no majority without it.
	Vital bool
	// Optional, likewise, means that it is for a new replica, which is taken only if it fits in the engine's Room.
	Optional bool

	engine *Engine
	chunks chunkReader
	// The records are in small until they outgrow it, and from then on in tables.
	small  []byte
	tables *tableSet
	staged bool
	// These are its parts of the engine's intake.
	admitted, claimed, arrived int64

	// last is the latest record's key, and extent the one that it is in.
	last   []byte
	extent extent
}

// Receive reads a snapshot's header, and no more.
func (e *Engine) Receive(from io.Reader) (*Incoming, error) {
	in := &Incoming{engine: e, chunks: chunkReader{from: from}}
	if err := in.readHeader(); err != nil {
		return nil, fmt.Errorf("receiving a snapshot: %w", err)
	}
	return in, nil
}

func (in *Incoming) readHeader() error {
	header, err := in.chunks.next()
	if err != nil {
		return err
	}
	forgotten, err := in.decode(header)
	if err != nil {
		return err
	}
	return in.engine.noteForgotten(forgotten...)
}

// Stage reads and verifies the rest of the snapshot. It changes no replica.
func (in *Incoming) Stage() error {
	if in.Optional {
		if err := in.claim(); err != nil {
			return fmt.Errorf("receiving a snapshot of range %d: %w", in.State.Desc.ID, err)
		}
	}
	for !in.staged {
		body, err := in.chunks.next()
		switch {
		case err != nil:
		case len(body) == 0:
			err = in.finishStaging()
		default:
			err = in.stageRecords(body)
		}
		if err != nil {
			return fmt.Errorf("receiving a snapshot of range %d: %w", in.State.Desc.ID, err)
		}
	}
	return nil
}

func (in *Incoming) stageRecords(records []byte) error {
	if !in.State.Desc.System() {
		if err := in.admit(len(records)); err != nil {
			return err
		}
	}
	if in.tables == nil {
		if in.small = append(in.small, records...); len(in.small) <= maxSmallSnapshot {
			return nil
		}
		records, in.small, in.tables = in.small, nil, &tableSet{engine: in.engine}
	}
	return eachRecord(records, in.accept)
}

func (in *Incoming) finishStaging() (err error) {
	if in.tables == nil {
		err = eachRecord(in.small, in.accept)
	} else {
		err = in.tables.finishTable()
	}
	in.staged = err == nil
	return err
}

// accept makes sure that a record cannot land in another range, and stages it if
// the snapshot is large.
func (in *Incoming) accept(key, value []byte) error {
	desc := in.State.Desc
	entered := in.extent.lo == nil || !in.extent.contains(key)
	b, isID := bucketOfKey(key)
	if entered && isID {
		in.extent = b.extent(desc.Space, desc.Span)
	} else if entered {
		in.extent = dataExtent(extent{}, desc.Space, desc.Span)
	}
	if bytes.Compare(key, in.last) <= 0 || entered && !in.extent.contains(key) {
		return fmt.Errorf("%w: key %q is out of order or outside the range", ErrCorrupt, key)
	}
	in.last = append(in.last[:0], key...)
	if isID {
		in.engine.noteID(key)
	}
	if in.tables == nil {
		return nil
	}
	var err error
	if entered {
		err = in.tables.replace(in.extent)
	} else if in.tables.full() {
		err = in.tables.continueAt(key)
	}
	if err != nil {
		return err
	}
	return in.tables.set(key, value)
}

// Discard frees what was staged and not installed.
func (in *Incoming) Discard() {
	if in.tables != nil {
		in.tables.discard()
	}
	in.release()
	in.small, in.tables, in.staged = nil, nil, false
}
