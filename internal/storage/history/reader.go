package history

import (
	"errors"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Reader goes through a Log's records in order, and passes over those that are missing. It
// holds no file or block between calls, so a slow one delays nothing. One goroutine uses it.
type Reader struct {
	log *Log
	// number is the block to read next, and taken is how many bytes of its records have been read.
	number uint64
	taken  int
	// inFile is where to go on in the segment that was last read.
	inFile filePosition
	// rest has the records that have been copied to buffer, and not yet returned.
	buffer block
	rest   wire.Reader
	// restOf is the number of their block, and restEnd where they end among its records.
	restOf  uint64
	restEnd int
	record  Record
}

// filePosition is where a block begins, in the segment that begins with the block numbered first.
type filePosition struct {
	first, number uint64
	offset        int64
}

// NewReader returns a reader of the records that are appended from now on.
func (l *Log) NewReader() *Reader {
	r := &Reader{log: l}
	r.SkipToEnd()
	return r
}

// SkipToEnd passes over every record so far.
func (r *Reader) SkipToEnd() {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	r.number, r.taken = r.log.end()
	r.rest = wire.Reader{}
}

// end returns the position of a reader that has had every record.
func (l *Log) end() (number uint64, taken int) {
	if l.filling {
		return l.next - 1, len(l.blocks[len(l.blocks)-1].data) - headerBytes
	}
	return l.next, 0
}

// Rewind moves r back, if it has passed any record with a timestamp above after.
func (r *Reader) Rewind(after clock.Timestamp) {
	// The buffer may have the block before r.number.
	if number := r.log.firstAbove(after); number <= r.number {
		if r.rest.More() && r.taken == 0 {
			number = min(number, r.number-1)
		}
		r.number, r.taken, r.rest = number, 0, wire.Reader{}
	}
}

// firstAbove returns the number of a block before which no record has a timestamp above after.
func (l *Log) firstAbove(after clock.Timestamp) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].before > after }); i > 0 {
		return l.blocks[i-1].number
	}
	if i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].before > after }); i > 0 {
		return l.segments[i-1].first
	}
	return 0
}

// Next returns the next record, which is good until the next call, or nil at the end of the
// log. It may wait on the disk.
func (r *Reader) Next() *Record {
	for !r.rest.More() || r.record.read(&r.rest) != nil || r.record.erased {
		if !r.rest.More() && !r.fill() {
			return nil
		}
	}
	return &r.record
}

// Appended returns a channel that is closed once Next may have another record.
func (r *Reader) Appended() <-chan struct{} {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if number, taken := l.end(); r.rest.More() || number != r.number || taken != r.taken {
		already := make(chan struct{})
		close(already)
		return already
	}
	if l.appended == nil {
		l.appended = make(chan struct{})
	}
	return l.appended
}

// Shed lets go of a buffer that a large record has stretched, since r may not be used again for long.
// Any records that were left in it will be read again.
func (r *Reader) Shed() {
	if cap(r.buffer.data) <= 2*blockBytes {
		return
	}
	if r.rest.More() {
		r.number, r.taken = r.restOf, r.restEnd-len(r.rest.Rest())
	}
	r.buffer.data, r.rest, r.record = nil, wire.Reader{}, Record{}
}

// fill moves on by one block, or over some that are missing. It reports false at the end of the log.
func (r *Reader) fill() bool {
	l := r.log
	l.mu.Lock()
	if r.number >= l.firstInMemory() {
		defer l.mu.Unlock()
		return r.fillFromMemory()
	}
	following := l.firstInMemory()
	i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > r.number })
	if i < len(l.segments) {
		following = min(following, l.segments[i].first)
	}
	var containing segment
	if i > 0 {
		containing = l.segments[i-1]
	}
	l.mu.Unlock()

	if i == 0 || !r.fillFromFile(containing) {
		r.number, r.taken = following, 0
	}
	return true
}

// setRest takes the records that follow r's position.
func (r *Reader) setRest(records []byte) {
	r.rest, r.restOf, r.restEnd = wire.NewReader(records), r.number, r.taken+len(records)
}

// fillFromMemory copies, since the log uses a block's memory again. The caller holds Log.mu.
func (r *Reader) fillFromMemory() bool {
	l := r.log
	if r.number == l.next {
		return false
	}
	unread := l.blocks[r.number-l.firstInMemory()].data[headerBytes+r.taken:]
	r.buffer.data = append(r.buffer.data[:0], unread...)
	r.setRest(r.buffer.data)
	if l.filling && r.number == l.next-1 {
		r.taken += len(unread)
		return len(unread) > 0
	}
	r.number, r.taken = r.number+1, 0
	return true
}

// fillFromFile reports false if the segment ends, is damaged or has been deleted before the wanted block.
func (r *Reader) fillFromFile(s segment) bool {
	f, err := r.log.fs.Open(r.log.path(s))
	if err != nil {
		return false
	}
	defer f.Close()
	if r.inFile.first != s.first || r.inFile.number > r.number {
		r.inFile = filePosition{first: s.first, number: s.first}
	}
	for r.inFile.number <= r.number {
		err := r.buffer.readAt(f, r.inFile.offset)
		if errors.Is(err, errBadBlock) {
			r.log.logger.Warn("part of the history of changes is damaged, so feeds must find it on another node", "file", r.log.path(s), "offset", r.inFile.offset)
		}
		if err != nil || r.buffer.number != r.inFile.number {
			return false
		}
		r.inFile.number, r.inFile.offset = r.inFile.number+1, r.inFile.offset+int64(len(r.buffer.data))
	}
	r.setRest(r.buffer.data[min(headerBytes+r.taken, len(r.buffer.data)):])
	r.number, r.taken = r.number+1, 0
	return true
}
