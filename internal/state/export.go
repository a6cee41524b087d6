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
	desc  *ranges.Descriptor
	start []byte
	pin
}

// Export pins the present view of desc's keys from start on. It waits for the
// snapshots that are going in.
func (e *Engine) Export(desc *ranges.Descriptor, start []byte) *Export {
	e.installing.Lock()
	defer e.installing.Unlock()
	return &Export{desc, start, e.pin(desc)}
}

// WriteTo writes what ReadExport reads.
func (x *Export) WriteTo(to io.Writer) (written int64, err error) {
	// Progress is saved with each write, so it is above the revisions of deleted keys too.
	var at replica.State
	err = withCursor(x.view, func(c *cursor) error {
		progress, _, err := c.get(rangeKey(nil, x.desc.ID, progressSuffix))
		return cmp.Or(err, at.DecodeProgress(progress))
	})
	if err == nil {
		span := keys.Span{Start: x.start, End: x.desc.Span.End}
		header := wire.AppendBytes(wire.AppendBytes(wire.Append(nil, exportFormat), span.Start), span.End)
		written, err = x.stream(to, wire.Append(header, at.Applied.Index), []extent{dataExtent(extent{}, x.desc.Space, span)}, dataPrefixLen)
	}
	if err != nil {
		return written, fmt.Errorf("exporting range %d: %w", x.desc.ID, err)
	}
	return written, nil
}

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
