package state

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

const tableSuffix = ".sst"

// tableNumber names a table's file. Numbers rise, and are not used twice.
type tableNumber uint64

func (n tableNumber) name() string { return fmt.Sprintf("%06d%s", n, tableSuffix) }

// table is what Pebble's manifest says of one file.
type table struct {
	number tableNumber
	// parts are the extents for which Pebble consults the file, in order. There is one,
	// unless the file is virtual: an excise has cut pieces out of it.
	parts   []extent
	virtual bool
	// size is the file's, unless it is virtual.
	size     int64
	smallest pebble.InternalKey
	oldest   pebble.SeqNum
}

// liveTables lists the tables that db is made of, by number. It does not touch the disk.
func liveTables(db *pebble.DB) ([]table, error) {
	levels, err := db.SSTables()
	infos := slices.Concat(levels...)
	slices.SortFunc(infos, func(a, b pebble.SSTableInfo) int {
		if a.BackingSSTNum != b.BackingSSTNum {
			return int(a.BackingSSTNum) - int(b.BackingSSTNum)
		}
		return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	})
	var tables []table
	for _, info := range infos {
		if number := tableNumber(info.BackingSSTNum); len(tables) == 0 || tables[len(tables)-1].number != number {
			tables = append(tables, table{number: number, virtual: info.Virtual, smallest: info.Smallest, oldest: info.SmallestSeqNum})
		}
		part := extent{info.Smallest.UserKey, info.Largest.UserKey}
		if !info.Largest.IsExclusiveSentinel() {
			part.hi = keys.Next(part.hi)
		}
		t := &tables[len(tables)-1]
		t.parts, t.size = append(t.parts, part), t.size+int64(info.Size)
	}
	return tables, err
}

// clip returns the pieces of x for which Pebble consults t.
func (t *table) clip(x extent) (pieces []extent) {
	for _, part := range t.parts {
		if piece, some := x.within(part); some {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// tableFS makes an unreadable sector, or a table that has shrunk, count as corruption.
// Pebble says which table a corruption is in, and does not for other failures.
type tableFS struct{ vfs.FS }

func (fs tableFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return f, err
	}
	return markingFile{f}, nil
}

func (fs tableFS) Unwrap() vfs.FS { return fs.FS }

type markingFile struct{ vfs.File }

func (f markingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	// File systems that have checksums of their own answer with EIO or EBADMSG.
	if n < len(p) && (errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)) {
		err = fmt.Errorf("%w: reading %d bytes at %d: %w", pebble.ErrCorruption, len(p), offset, err)
	}
	if n == len(p) && n >= searchedBytes && !trailerMatches(p) {
		err = fmt.Errorf("%w: the block at offset %d has the wrong checksum", pebble.ErrCorruption, offset)
	}
	return n, err
}

// searchedBytes is the size from which a block is verified before Pebble sees it. Pebble searches
// a bad block for a flipped bit before it reports it, which takes a second at 64 KiB, and grows
// with the block. Each of its reads that is this large is of one block and its trailer.
const searchedBytes = 8 << 10

// trailerMatches takes a block with its trailer, which is a byte and the checksum of all before.
func trailerMatches(stored []byte) bool {
	end := len(stored) - crc32.Size
	return masked(crc32.Checksum(stored[:end], castagnoli)) == binary.LittleEndian.Uint32(stored[end:])
}

// tableFile reads a table's blocks from its file, and never from Pebble's cache.
type tableFile struct {
	file    vfs.File
	reader  *sstable.Reader
	options *pebble.Options
	buf     []byte
}

// openTable reads the table's footer, its properties and the list of its other blocks.
func (e *Engine) openTable(number tableNumber) (*tableFile, error) {
	file, err := tableFS{e.fs}.Open(e.tablePath(number), vfs.SequentialReadsOption)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	f := &tableFile{file: file, options: e.options}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		f.reader, err = sstable.NewReader(context.Background(), readable, e.options.MakeReaderOptions())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

func (e *Engine) tablePath(number tableNumber) string { return e.fs.PathJoin(e.dir, number.name()) }

func (f *tableFile) close() { _ = f.reader.Close() } // Nothing was written.

// stored returns a verified block as it is on disk. The result lasts until the next call.
func (f *tableFile) stored(h block.Handle) (data []byte, compression block.CompressionIndicator, err error) {
	size := int(h.Length + block.TrailerLen)
	f.buf = slices.Grow(f.buf[:0], size)[:size]
	if _, err := f.file.ReadAt(f.buf, int64(h.Offset)); err != nil {
		return nil, 0, err
	}
	if size < searchedBytes && !trailerMatches(f.buf) {
		return nil, 0, fmt.Errorf("%w: the block at offset %d has the wrong checksum", ErrCorrupt, h.Offset)
	}
	return f.buf[:h.Length], block.CompressionIndicator(f.buf[h.Length]), nil
}

// read returns a block's content, in memory of its own.
func (f *tableFile) read(h block.Handle) ([]byte, error) {
	data, compression, err := f.stored(h)
	if err != nil {
		return nil, err
	}
	if compression == block.NoCompressionIndicator {
		return bytes.Clone(data), nil
	}
	size, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	return content, block.DecompressInto(compression, data, content)
}

// dataBlock is a block of keys. They are all from after to last, both included: the
// versions of one key can lie on either side of a boundary.
type dataBlock struct {
	block.Handle
	// after is nil for the first block.
	after, last []byte
}

// extent returns the keys whose latest version may be in the block. That of after is not:
// a table has each key's newest version first.
func (b *dataBlock) extent() extent {
	if b.after == nil {
		return extent{nil, keys.Next(b.last)}
	}
	return extent{keys.Next(b.after), keys.Next(b.last)}
}

// dataBlocks reads the index.
func (f *tableFile) dataBlocks() (blocks []dataBlock, err error) {
	layout, err := f.reader.Layout()
	if err != nil {
		return nil, err
	}
	var after []byte
	for _, h := range layout.Index {
		content, err := f.read(h)
		if err != nil {
			return nil, err
		}
		var index colblk.IndexIter
		if err := index.Init(f.options.Comparer, content, sstable.NoTransforms); err != nil {
			return nil, err
		}
		for more := index.First(); more; more = index.Next() {
			entry, err := index.BlockHandleWithProperties()
			if err != nil {
				return nil, err
			}
			last := bytes.Clone(index.Separator())
			blocks, after = append(blocks, dataBlock{entry.Handle, after, last}), last
		}
	}
	return blocks, nil
}

// findBlocks is dataBlocks for a table that has lost its index. The blocks follow each
// other from the start of the file, and each ends in its own checksum. The result stops
// short of the first that is bad, and knows no keys.
func (f *tableFile) findBlocks() (blocks []dataBlock, complete bool, err error) {
	properties, err := f.reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return nil, false, err
	}
	data := make([]byte, properties.DataSize)
	n := 0
	// A page at a time, up to the first that cannot be read. A longer read would be taken for a block.
	for page := range slices.Chunk(data, searchedBytes/2) {
		if _, err := f.file.ReadAt(page, int64(n)); IsDamage(err) {
			break
		} else if err != nil {
			return nil, false, err
		}
		n += len(page)
	}
	start, sum := 0, uint32(0)
	for at := 0; at+block.TrailerLen <= n; at++ {
		sum = crc32.Update(sum, castagnoli, data[at:at+1])
		if masked(sum) == binary.LittleEndian.Uint32(data[at+1:]) {
			blocks = append(blocks, dataBlock{Handle: block.Handle{Offset: uint64(start), Length: uint64(at - start)}})
			start, sum = at+block.TrailerLen, 0
			at = start - 1
		}
	}
	return blocks, start == len(data), nil
}

// masked is the form in which Pebble stores a CRC-32C.
func masked(sum uint32) uint32 { return (sum>>15 | sum<<17) + 0xa282ead8 }
