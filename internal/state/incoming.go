package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// maxSmallSnapshot is the most that is staged in memory and installed as a batch.
const maxSmallSnapshot = 1 << 20

// Incoming is a snapshot on its way in. Call Stage and then Install, and whatever
// happens, Discard last. One goroutine uses it at a time.
type Incoming struct {
	State replica.State
	To    ranges.ReplicaID

	engine *Engine
	chunks chunkReader
	// The records are in small until they outgrow it, and from then on in tables.
	small  []byte
	tables *tableSet
	staged bool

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
	r := wire.NewReader(header)
	if version := r.Bytes(); string(version) != formatVersion {
		return fmt.Errorf("%w: it has version %.16q, and this program reads %q", ErrFormat, version, formatVersion)
	}
	wire.Read(&r, &in.To)
	in.State.Desc, err = replica.DecodeDescriptor(r.Bytes())
	if err = errors.Join(err, in.State.DecodeProgress(r.Rest())); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// Stage reads and verifies the rest of the snapshot. It changes no replica.
func (in *Incoming) Stage() error {
	if err := in.stage(); err != nil {
		return fmt.Errorf("receiving a snapshot of range %d: %w", in.State.Desc.ID, err)
	}
	in.staged = true
	return nil
}

func (in *Incoming) stage() error {
	for {
		body, err := in.chunks.next()
		switch {
		case err != nil:
		case len(body) == 0 && in.tables == nil:
			return eachRecord(in.small, in.accept)
		case len(body) == 0:
			return in.tables.finishTable()
		case in.tables != nil:
			err = eachRecord(body, in.accept)
		default:
			if in.small = append(in.small, body...); len(in.small) > maxSmallSnapshot {
				in.tables = &tableSet{engine: in.engine}
				err = eachRecord(in.small, in.accept)
				in.small = nil
			}
		}
		if err != nil {
			return err
		}
	}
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
		in.engine.horizon.note(key)
	}
	if in.tables == nil {
		return nil
	}
	if entered || !isID && in.tables.full() {
		if err := in.tables.startTable(); err != nil {
			return err
		}
		// An ingest can excise only one extent, which is that of the keys.
		if isID {
			if err := in.tables.clear(in.extent); err != nil {
				return err
			}
		}
	}
	return in.tables.set(key, value)
}

// Discard frees what was staged and not installed.
func (in *Incoming) Discard() {
	if in.tables != nil {
		in.tables.discard()
	}
	in.small, in.tables, in.staged = nil, nil, false
}
