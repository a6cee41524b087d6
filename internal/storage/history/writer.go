package history

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
)

const (
	// writeBackBytes is how much is written before the kernel is told to start saving it. A whole
	// segment at once would hold up the syncs of the Raft log.
	writeBackBytes = 512 << 10
	// A segment that fills slowly is ended after one part in agingSteps of the retention, so that it can expire.
	agingSteps = 8
	// maxExpired is how many segments one Trim deletes for their age. All that a restart has found
	// expire together, and deleting gigabytes at once would hold up the Raft log too.
	maxExpired = 8
)

// writer is the part of a Log that waits on the disk.
type writer struct {
	// mu guards the rest. It is taken before Log.mu.
	mu sync.Mutex
	// file is the last segment's, or nil if the next block starts a segment.
	file vfs.File
	// These count the file's bytes: all, those that are being saved, and those that are durable.
	size, writtenBack, synced int64
	// now is the time of the last Trim, and startedAt that of the first to find records that no ended segment has.
	now, startedAt clock.Mono
	// noRoom means that blocks are dropped instead of written. failing means that the last one could not be written.
	noRoom, failing, closed bool
}

// Backlog reports whether Write has anything to do.
func (l *Log) Backlog() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.full()) > 0 && (!l.postponed || l.memory > maxPostponed)
}

// full returns the blocks that take no more records, and have yet to be written.
func (l *Log) full() []*block {
	waiting := l.blocks[l.unwritten-l.firstInMemory():]
	if l.filling {
		return waiting[:len(waiting)-1]
	}
	return waiting
}

// Write writes the blocks that are full. It waits on the disk.
func (l *Log) Write() {
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	l.writeFull()
}

// Sync makes every record so far durable, as far as the disk allows. It waits on the disk,
// unless they are durable already.
func (l *Log) Sync() {
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	l.writeAll()
	l.noteFailure(l.syncFile())
}

// Close leaves the files as a crash would, unless Sync has come first. Nothing is written afterwards.
func (l *Log) Close() {
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	l.closeFile()
	l.writer.closed = true
}

func (l *Log) writeAll() {
	l.mu.Lock()
	l.filling = false
	l.mu.Unlock()
	l.writeFull()
}

func (l *Log) writeFull() {
	l.mu.Lock()
	blocks := slices.Clone(l.full())
	l.mu.Unlock()
	for _, b := range blocks {
		saved := !l.writer.noRoom && !l.writer.closed && !l.noteFailure(l.writeBlock(b))
		l.mu.Lock()
		if l.postponed = !saved && l.writer.failing && l.memory <= maxPostponed; l.postponed {
			l.mu.Unlock()
			return
		}
		if !saved {
			l.dropped += uint64(len(b.data))
		}
		l.unwritten = b.number + 1
		l.evict(0)
		l.mu.Unlock()
	}
}

func (l *Log) writeBlock(b *block) error {
	w := &l.writer
	if w.file == nil {
		if err := l.startSegment(b); err != nil {
			return err
		}
	}
	b.seal()
	// Not Write, which vfs allows to change the data that readers still share.
	if _, err := w.file.WriteAt(b.data, w.size); err != nil {
		return err
	}
	w.size, w.failing = w.size+int64(len(b.data)), false
	l.mu.Lock()
	last := &l.segments[len(l.segments)-1]
	last.size, last.writtenAt = w.size, w.now
	l.mu.Unlock()
	switch {
	case w.size >= segmentBytes:
		return l.endSegment()
	case w.size-w.writtenBack >= writeBackBytes:
		w.writtenBack = w.size
		_, err := w.file.SyncTo(w.size)
		return err
	}
	return nil
}

func (l *Log) startSegment(first *block) error {
	if _, err := l.fs.Stat(l.dir); err != nil {
		if err := disk.MakeDir(l.fs, l.dir); err != nil {
			return err
		}
	}
	w, s := &l.writer, segment{first: first.number, before: first.before, writtenAt: l.writer.now}
	file, err := l.fs.Create(l.path(s), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.size, w.writtenBack, w.synced = file, 0, 0, 0
	l.mu.Lock()
	defer l.mu.Unlock()
	// A block that is tried again starts the same file afresh.
	l.segments = append(slices.DeleteFunc(l.segments, func(old segment) bool { return old.first == s.first }), s)
	return nil
}

func (l *Log) syncFile() error {
	w := &l.writer
	if w.file == nil || w.synced == w.size {
		return nil
	}
	err := w.file.SyncData()
	if err == nil && w.synced == 0 {
		err = disk.SyncDir(l.fs, l.dir)
	}
	w.synced = w.size
	return err
}

func (l *Log) endSegment() error {
	defer l.closeFile()
	l.writer.startedAt = 0
	return l.syncFile()
}

func (l *Log) closeFile() {
	if w := &l.writer; w.file != nil {
		_ = w.file.Close() // Whatever matters has been synced.
		w.file = nil
	}
}

// noteFailure reports whether err is one. The next block then starts a new segment, since a
// reader cannot go past a block that is partly written.
func (l *Log) noteFailure(err error) bool {
	if err == nil {
		return false
	}
	if !l.writer.failing {
		l.logger.Warn("cannot save the history of changes: if that lasts, a feed that is behind must find them on another node", "error", err)
	}
	l.writer.failing = true
	l.closeFile()
	return true
}

// Trim deletes the segments that are older than maxAge, and then the oldest until at most
// maxBytes are left. While maxBytes is not above zero, only the tail in memory is kept. It also tries
// again to write what the disk has refused. It waits on the disk, and should be called about once a second.
//
// Ages are by the monotonic clock, so a wrong wall clock deletes nothing. A restart starts them again.
func (l *Log) Trim(now clock.Mono, maxAge time.Duration, maxBytes int64) {
	w := &l.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now, w.noRoom = now, maxBytes <= 0
	if w.failing {
		l.writeFull()
	}
	size, _ := l.Usage()
	if w.startedAt == 0 && (w.file != nil || l.hasUnwritten()) {
		w.startedAt = now
	}
	if w.startedAt != 0 && now.Sub(w.startedAt) >= maxAge/agingSteps || w.file != nil && w.size > maxBytes {
		l.writeAll()
		l.noteFailure(l.endSegment())
		size, _ = l.Usage()
	}
	// Only the writer changes the list, so it reads it without Log.mu.
	for deleted := 0; len(l.segments) > 1 || len(l.segments) == 1 && w.file == nil; deleted++ {
		oldest := l.segments[0]
		if size <= maxBytes && (now.Sub(oldest.writtenAt) <= maxAge || deleted >= maxExpired) {
			return
		}
		if err := l.fs.Remove(l.path(oldest)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.noteFailure(err)
			return
		}
		size -= oldest.size
		l.forgetOldest(now.Sub(oldest.writtenAt) > maxAge)
	}
}

func (l *Log) hasUnwritten() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unwritten < l.next
}

// forgetOldest follows the deletion of a segment. If it has expired, so have its blocks in memory.
func (l *Log) forgetOldest(expired bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.segments = slices.Delete(l.segments, 0, 1); {
	case !expired:
	case len(l.segments) > 0:
		l.evict(l.segments[0].first)
	default:
		l.evict(l.unwritten)
	}
}
