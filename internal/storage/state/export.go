package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// exportFormat names a stream of chunks whose header is this version, a span and a
// revision, and whose records are users' keys with what appendExported writes.
// Backups keep these streams, so later versions must go on reading it.
//
// A range that has lost keys adds them to the header, and names lossyExportFormat. A program that
// would restore those keys as absent then refuses the export.
//
// A range that has parts of transactions names partsExportFormat, whether or not it has lost keys.
// Each part comes before the keys, as a record whose key is empty.
const exportFormat, lossyExportFormat, partsExportFormat = 1, 2, 3

// ErrReleased means that an export was closed before it had been written out.
var ErrReleased = errors.New("the pinned copy of the range has been released")

// Export keeps a range's keys as they were at one instant, for a backup that may take
// hours. It is safe for concurrent use.
//
// It is a Pebble snapshot, which costs the disk only the values that are overwritten or
// deleted while it is open. A pin would keep every file that is compacted meanwhile.
// An excise would take keys out of it unnoticed, so the engine must never excise.
type Export struct {
	exports  *exports
	desc     *ranges.Descriptor
	revision int64
	lease    lease.Period
	extended clock.Wall
	mark     clock.Wall
	lost     *keys.Set
	// mayHaveParts is false if the range is sure to have no parts of transactions.
	mayHaveParts bool
	// losses tells of any bad block that is taken out from under the view.
	losses *lossList
}

// exports holds the view of each open Export.
type exports struct {
	mu    sync.Mutex
	views map[*Export]*pebble.Snapshot
}

// Export pins the range's keys, which the engine must have exactly as of at. It does not
// touch the disk.
func (e *Engine) Export(at *replica.State) *Export {
	x := &Export{exports: &e.exports, desc: at.Desc, revision: at.Revision, lease: at.Lease.Period, extended: at.ExtendedAt(), mark: at.Mark, lost: at.Lost, mayHaveParts: at.Parts > 0, losses: e.watchLosses()}
	e.exports.mu.Lock()
	defer e.exports.mu.Unlock()
	if e.exports.views == nil {
		e.exports.views = map[*Export]*pebble.Snapshot{}
	}
	e.exports.views[x] = e.db.NewSnapshot()
	return x
}

// Close lets go of the view. It may be called more than once.
func (x *Export) Close() {
	x.exports.mu.Lock()
	defer x.exports.mu.Unlock()
	x.closeLocked()
}

func (x *Export) closeLocked() {
	if view := x.exports.views[x]; view != nil {
		_ = view.Close() // It never fails.
		delete(x.exports.views, x)
	}
}

// closeAll precedes the closing of the engine, which a backup does not hold up.
func (all *exports) closeAll() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for x := range all.views {
		x.closeLocked()
	}
}

// open returns a cursor, which keeps its view whatever then becomes of the export.
func (x *Export) open() (*cursor, error) {
	x.exports.mu.Lock()
	defer x.exports.mu.Unlock()
	view := x.exports.views[x]
	if view == nil {
		return nil, ErrReleased
	}
	it, err := view.NewIter(&iterOptions)
	return &cursor{it: it}, err
}

// IDsBefore returns a time that is later than each request ID that was dated ahead of the pin.
// It is no part of the export, since replicas forget IDs at different moments.
func (x *Export) IDsBefore() (clock.Wall, error) {
	c, err := x.open()
	if err != nil {
		return 0, err
	}
	var buckets []bucket
	err = c.eachBucket(firstBucket(x.extended), func(b bucket) {
		// A later ID was left by a wrong clock, and a repeat is refused as being in the future.
		if x.lease.Expires == 0 && b != partsBucket || b <= firstBucket(max(x.lease.Expires, x.mark).Add(batch.IDLifetime)) {
			buckets = append(buckets, b)
		}
	})
	before := x.mark
	for _, b := range buckets {
		ids := b.extent(x.desc.Space, x.desc.Span)
		err = cmp.Or(err, c.each(ids, func(key, _ []byte) error {
			_, unixMilli := idOfKey(key)
			before = max(before, clock.Wall((unixMilli+1)*int64(time.Millisecond)))
			return nil
		}), x.losses.intact(ids))
	}
	return before, cmp.Or(err, c.close())
}

// WriteTo writes what ReadExport reads. Like a pin, it has no iterator open while it waits.
func (x *Export) WriteTo(to io.Writer) (written int64, err error) {
	span, format, lost := x.desc.Span, exportFormat, []byte(nil)
	if x.lost != nil {
		format, lost = lossyExportFormat, x.lost.Append(nil)
	}
	parts, err := x.parts()
	if err != nil {
		return 0, fmt.Errorf("exporting range %d: %w", x.desc.ID, err)
	}
	if len(parts) > 0 {
		format = partsExportFormat
	}
	header := wire.AppendBytes(wire.AppendBytes(wire.Append(nil, format), span.Start), span.End)
	w := newChunkWriter(append(wire.Append(header, x.revision), lost...))
	for _, record := range parts {
		w.addRecord(nil, record)
	}
	for rest := dataExtent(extent{}, x.desc.Space, span); rest.lo != nil; {
		if rest.lo, err = x.spool(w, rest); err != nil {
			return written, fmt.Errorf("exporting range %d: %w", x.desc.ID, err)
		}
		if rest.lo == nil {
			w.finish()
		}
		n, err := w.spooled.WriteTo(to)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (x *Export) parts() (records [][]byte, err error) {
	if !x.mayHaveParts {
		return nil, nil
	}
	c, err := x.open()
	if err != nil {
		return nil, err
	}
	// A loss of parts counts as a loss of their groups' keys, which spool then reports.
	err = c.eachPart(x.desc, func(_, record []byte) { records = append(records, bytes.Clone(record)) })
	return records, cmp.Or(err, c.close())
}

// spool adds the records of rest to w until it has spoolBytes, and returns the key to go
// on from, or nil. Each record is decoded, so a damaged one never reaches a backup.
func (x *Export) spool(w *chunkWriter, rest extent) (next []byte, err error) {
	c, err := x.open()
	if err != nil {
		return nil, err
	}
	var buf []byte
	err = c.walk(rest, false, func(key, data []byte) (bool, error) {
		if w.spooled.Len() >= spoolBytes {
			next = bytes.Clone(key)
			return false, nil
		}
		r, err := decodeRecord(key[dataPrefixLen:], data)
		if err == nil {
			buf = appendExported(buf[:0], r)
			w.addRecord(key[dataPrefixLen:], buf)
		}
		return true, err
	})
	return next, cmp.Or(err, c.close(), x.losses.intact(rest))
}

// appendExported is apart from the engine's own encoding, so that changing that does not
// change what backups hold.
func appendExported(buf []byte, r batch.Record) []byte {
	buf = wire.Append(wire.Append(buf, r.Version), r.CreateRevision)
	return append(wire.Append(buf, r.ModRevision-r.CreateRevision), r.Value...)
}

func decodeExported(kv *api.KeyValue, key, data []byte) error {
	r := wire.NewReader(data)
	wire.Read(&r, &kv.Version)
	wire.Read(&r, &kv.CreateRevision)
	wire.Read(&r, &kv.ModRevision)
	kv.Key, kv.Value, kv.ModRevision = key, r.Rest(), kv.CreateRevision+kv.ModRevision
	if r.Err() != nil || kv.Version <= 0 {
		return fmt.Errorf("%w: the record of %q", ErrCorrupt, key)
	}
	return nil
}

// Exported sums up a whole export.
type Exported struct {
	// End is exclusive, and empty at the end of the space.
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// Revision is at least that of every write that the range had applied.
	Revision int64 `json:"revision"`
	Keys     int64 `json:"keys"`
	// Parts counts the records of unfinished transactions.
	Parts int64 `json:"parts,omitempty"`
	// Checksum is the CRC-32C of all the chunks' bodies.
	Checksum uint32 `json:"checksum"`
	// Lost has the keys that the range had lost, in order.
	Lost []keys.Span `json:"lost,omitempty"`
}

// ExportChecksum returns Exported.Checksum, given the last bytes of an export.
func ExportChecksum(tail [crc32.Size]byte) uint32 { return binary.BigEndian.Uint32(tail[:]) }

// ReadExport shows visit each key once its chunk has been verified, and reads no
// further than the export's end. What visit is shown lasts until it returns.
// The record of a transaction's part is shown as the value of an empty key, which no user has.
func ReadExport(from io.Reader, visit func(*api.KeyValue) error) (x Exported, err error) {
	chunks := chunkReader{from: from}
	body, err := chunks.next()
	if err != nil {
		return x, err
	}
	header, format := wire.NewReader(body), 0
	wire.Read(&header, &format)
	if format < exportFormat || format > partsExportFormat {
		return x, fmt.Errorf("%w: the export has format %d, and this version reads up to %d", ErrFormat, format, partsExportFormat)
	}
	x.Start, x.End = bytes.Clone(header.Bytes()), bytes.Clone(header.Bytes())
	wire.Read(&header, &x.Revision)
	if format == lossyExportFormat || format == partsExportFormat && header.More() {
		x.Lost = keys.ReadSet(&header).Spans()
	}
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
			if len(key) == 0 && format == partsExportFormat {
				x.Parts++
				return visit(&api.KeyValue{Value: data})
			}
			if err := decodeExported(&kv, key, data); err != nil {
				return err
			}
			x.Keys++
			return visit(&kv)
		})
		if err != nil {
			return x, err
		}
	}
}
