// Package history keeps the writes that a node's replicas have lately applied, for feeds to read.
//
// It is one sequence of records for all ranges, in the order in which they applied. Records
// gather in blocks in memory, and blocks go to checksummed segment files, the oldest of which
// are deleted. After a crash, some records are appended again.
//
// History is never worth stopping a node for. Records can be missing anywhere, because of a full
// or failing disk, damage or a snapshot, and no method reports that. Each record names the write
// before it instead, and a reader must check that it has had that one.
package history

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// blockBytes is the size of a block, unless it has a single larger record. Writes of a quarter
	// of that cost the kernel about a third more for each byte.
	blockBytes = 256 << 10
	// tailBytes of blocks stay in memory once they are written, so that a feed which keeps up
	// reads no file. That is half a second on a node at its peak.
	tailBytes = 4 << 20
	// maxMemory bounds the blocks that wait for a slow disk. Further records are dropped.
	maxMemory = 64 << 20
	// maxPostponed bounds the blocks that wait for a disk which has refused them. Beyond it the oldest are
	// dropped, so that a feed which keeps up still gets every record.
	maxPostponed = maxMemory / 2
	// maxSpareBlocks covers what a busy node appends between two writes.
	maxSpareBlocks = 8
)

// Log is safe for concurrent use. Only the methods that say so wait on the disk.
type Log struct {
	fs     vfs.FS
	dir    string
	logger *slog.Logger

	// mu guards the fields below it, and is never held while waiting on the disk.
	mu sync.Mutex
	// blocks are the latest ones, with consecutive numbers. memory is their capacity.
	blocks []*block
	memory int
	spare  [][]byte
	// filling means that the last block takes more records.
	filling bool
	// postponed means that the disk has refused the first unwritten block, which waits for the next Trim or Sync.
	postponed bool
	// next is the number of the next block, and unwritten that of the first which the writer has not finished with.
	next, unwritten uint64
	// latest is the highest timestamp of any record so far.
	latest   clock.Timestamp
	segments []segment
	// appended, unless it is nil, is closed by the next Append.
	appended chan struct{}
	dropped  uint64

	writer writer
}

// block is a run of whole records.
type block struct {
	number uint64
	// before is the highest timestamp in any earlier block, and through includes this one.
	before, through clock.Timestamp
	// data begins with room for the header.
	data []byte
}

// Open reads the list of dir's segments. It creates nothing until there is something to write.
func Open(fs vfs.FS, dir string, now clock.Mono, logger *slog.Logger) *Log {
	l := &Log{fs: fs, dir: dir, logger: logger, writer: writer{now: now}}
	l.findSegments(now)
	l.unwritten = l.next
	return l
}

// InMemory returns a log that keeps only its latest records, and has no files.
func InMemory() *Log { return &Log{writer: writer{closed: true}} }

// Append adds a copy of r.
func (l *Log) Append(r *Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.blockWithRoom(r.maxSize())
	if b == nil {
		l.dropped += uint64(r.maxSize())
		return
	}
	l.latest = max(l.latest, r.Time)
	b.data, b.through = r.appendTo(b.data), l.latest
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
}

// blockWithRoom returns nil if too much is waiting for the disk.
func (l *Log) blockWithRoom(size int) *block {
	if l.filling {
		if last := l.blocks[len(l.blocks)-1]; len(last.data)+size <= cap(last.data) {
			return last
		}
	}
	if l.memory >= maxMemory {
		return nil
	}
	b := &block{number: l.next, before: l.latest}
	if last := len(l.spare) - 1; last >= 0 && headerBytes+size <= blockBytes {
		b.data, l.spare = l.spare[last], l.spare[:last]
	} else {
		b.data = make([]byte, headerBytes, max(headerBytes+size, blockBytes))
	}
	l.blocks, l.memory, l.filling = append(l.blocks, b), l.memory+cap(b.data), true
	l.next++
	return b
}

// firstInMemory returns the number of the first block that is still in memory, or else of the next.
func (l *Log) firstInMemory() uint64 { return l.next - uint64(len(l.blocks)) }

// evict frees the written blocks that are numbered below keepFrom, or that the tail has no room for.
func (l *Log) evict(keepFrom uint64) {
	n := 0
	for _, b := range l.blocks {
		if b.number >= l.unwritten || b.number >= keepFrom && l.memory <= tailBytes {
			break
		}
		if cap(b.data) == blockBytes && len(l.spare) < maxSpareBlocks {
			l.spare = append(l.spare, b.data[:headerBytes])
		}
		l.memory -= cap(b.data)
		n++
	}
	l.blocks = slices.Delete(l.blocks, 0, n)
}

// Horizon returns a timestamp that is at least that of every record which has been trimmed.
func (l *Log) Horizon() clock.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.segments) > 0:
		return l.segments[0].before
	case len(l.blocks) > 0:
		return l.blocks[0].before
	}
	return l.latest
}

// Usage returns the size of the files, and about how many bytes of records could not be saved.
func (l *Log) Usage() (onDisk int64, dropped uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		onDisk += s.size
	}
	return onDisk, l.dropped
}
