package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// exportFormat names a stream of chunks whose header is this version, a span and a
// revision, and whose records are users' keys with what appendRecord writes.
// Backups keep these streams, so later versions must go on reading it.
const exportFormat = 1

// Export is a range's keys as they were at one instant, on their way to a backup.
// One goroutine uses it at a time.
type Export struct {
	desc   *ranges.Descriptor
	start  []byte
	cursor cursor
}

// Export pins the present view of desc's keys from start on, as Snapshot does.
func (e *Engine) Export(desc *ranges.Descriptor, start []byte) (*Export, error) {
	it, err := e.db.NewIter(&iterOptions)
	return &Export{desc, start, cursor{it: it}}, err
}

// WriteTo writes what ReadExport reads.
func (x *Export) WriteTo(to io.Writer) (int64, error) {
	w := newChunkWriter(to)
	if err := x.write(w); err != nil {
		return w.written, fmt.Errorf("exporting range %d: %w", x.desc.ID, err)
	}
	return w.written, nil
}

func (x *Export) write(w *chunkWriter) error {
	// Progress is saved with each write, so it is above the revisions of deleted keys too.
	var at replica.State
	progress, _, err := x.cursor.get(rangeKey(nil, x.desc.ID, progressSuffix))
	if err := cmp.Or(err, at.DecodeProgress(progress)); err != nil {
		return err
	}
	span := keys.Span{Start: x.start, End: x.desc.Span.End}
	w.buf = wire.AppendBytes(wire.AppendBytes(wire.Append(w.buf, exportFormat), span.Start), span.End)
	w.buf = wire.Append(w.buf, at.Applied.Index)
	if err := w.cut(); err != nil {
		return err
	}
	err = x.cursor.each(dataExtent(extent{}, x.desc.Space, span), func(key, record []byte) error {
		return w.addRecord(key[dataPrefixLen:], record)
	})
	if err != nil {
		return err
	}
	return w.finish()
}

// Close lets go of the view. Any error is a read's, which WriteTo has reported.
func (x *Export) Close() { _ = x.cursor.it.Close() }

// Exported sums up a whole export.
type Exported struct {
	// End is exclusive, and empty at the end of the space.
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// Revision is at least that of every write that the range had applied.
	Revision int64 `json:"revision"`
	Keys     int64 `json:"keys"`
	// Checksum is the CRC-32C of all the chunks' bodies.
	Checksum uint32 `json:"checksum"`
}

// ReadExport shows visit each key once its chunk has been verified, and reads no
// further than the export's end. What visit is shown lasts until it returns.
func ReadExport(from io.Reader, visit func(*api.KeyValue) error) (x Exported, err error) {
	chunks := chunkReader{from: from}
	body, err := chunks.next()
	if err != nil {
		return x, err
	}
	header, format := wire.NewReader(body), 0
	wire.Read(&header, &format)
	if format != exportFormat {
		return x, fmt.Errorf("%w: the export has format %d, and this version reads %d", ErrFormat, format, exportFormat)
	}
	x.Start, x.End = bytes.Clone(header.Bytes()), bytes.Clone(header.Bytes())
	wire.Read(&header, &x.Revision)
	if header.Err() != nil {
		return x, errors.Join(ErrCorrupt, header.Err())
	}
	var kv api.KeyValue
	for {
		if body, err = chunks.next(); err != nil || len(body) == 0 {
			x.Checksum = chunks.sum
			return x, err
		}
		err := eachRecord(body, func(key, data []byte) error {
			r, err := decodeRecord(key, data)
			if err != nil {
				return err
			}
			x.Keys++
			kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version = key, r.Value, r.CreateRevision, r.ModRevision, r.Version
			return visit(&kv)
		})
		if err != nil {
			return x, err
		}
	}
}
