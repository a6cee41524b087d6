package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A segment is a file of blocks with consecutive numbers. Its name has the first block's number,
// and the highest timestamp in all earlier segments. Each block has this header, in little-endian order:
//
//	4 bytes  CRC-32C of the rest of the header and of the records
//	4 bytes  the length of the records
//	8 bytes  the block's number
//	8 bytes  the highest timestamp in this block and all earlier ones
const (
	headerBytes = 24
	segmentName = "%016x-%016x.history"
	// segmentBytes is where a segment ends. A reader starts at the beginning of one.
	segmentBytes = 8 << 20
	// maxBlocksPerSegment is more than can fit.
	maxBlocksPerSegment = segmentBytes / headerBytes
	// maxBlockBytes is above the largest write, and bounds what a damaged header can make a reader allocate.
	maxBlockBytes = 32 << 20
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadBlock = errors.New("a block is not as it was written")
)

type segment struct {
	first  uint64
	before clock.Timestamp
	size   int64
	// writtenAt is about when it was last written to, or when this process found it.
	writtenAt clock.Mono
}

func (l *Log) path(s segment) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf(segmentName, s.first, int64(s.before)))
}

// findSegments lists what earlier processes wrote. It never appends to their files, so
// a block that a crash has torn is the last of its segment.
func (l *Log) findSegments(now clock.Mono) {
	names, err := l.fs.List(l.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.logger.Warn("cannot list the history of changes", "error", err)
	}
	slices.Sort(names)
	for _, name := range names {
		s := segment{writtenAt: now}
		if _, err := fmt.Sscanf(name, segmentName, &s.first, &s.before); err != nil {
			continue
		}
		if path := l.fs.PathJoin(l.dir, name); path != l.path(s) {
			_ = l.fs.Remove(path) // A crash has interrupted Erase.
			continue
		}
		if info, err := l.fs.Stat(l.path(s)); err == nil {
			s.size = info.Size()
			l.segments = append(l.segments, s)
		}
	}
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		l.next, l.latest = last.first+maxBlocksPerSegment, l.highestIn(last)
	}
}

// highestIn returns the highest timestamp that can be read in s and the segments before it.
func (l *Log) highestIn(s segment) clock.Timestamp {
	f, err := l.fs.Open(l.path(s))
	if err != nil {
		return s.before
	}
	defer f.Close()
	highest := s.before
	var b block
	for offset := int64(0); b.readAt(f, offset) == nil; offset += int64(len(b.data)) {
		highest = b.through
	}
	return highest
}

// seal fills in the header of a block that takes no more records.
func (b *block) seal() {
	binary.LittleEndian.PutUint32(b.data[4:], uint32(len(b.data)-headerBytes))
	binary.LittleEndian.PutUint64(b.data[8:], b.number)
	binary.LittleEndian.PutUint64(b.data[16:], uint64(b.through))
	binary.LittleEndian.PutUint32(b.data, crc32.Checksum(b.data[4:], castagnoli))
}

// readAt replaces b with the block at the given offset, in the same memory if that is large
// enough. The error wraps io.ErrUnexpectedEOF if the file ends before the block does.
func (b *block) readAt(f io.ReaderAt, offset int64) error {
	var header [headerBytes]byte
	if n, err := f.ReadAt(header[:], offset); n < headerBytes {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	length := int(binary.LittleEndian.Uint32(header[4:]))
	if length > maxBlockBytes {
		return errBadBlock
	}
	b.data = slices.Grow(append(b.data[:0], header[:]...), length)[:headerBytes+length]
	if n, err := f.ReadAt(b.data[headerBytes:], offset+headerBytes); n < length {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	if binary.LittleEndian.Uint32(b.data) != crc32.Checksum(b.data[4:], castagnoli) {
		return errBadBlock
	}
	b.number, b.through = binary.LittleEndian.Uint64(header[8:]), clock.Timestamp(binary.LittleEndian.Uint64(header[16:]))
	return nil
}
