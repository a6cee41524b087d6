package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Load reads released entries back from the disk.
type Load struct {
	directory directory
	entries   []Entry // all but Data
	slots     []slot
	bytes     int
	// missing is the place in slots of the entry whose segment Run did not find.
	missing int
}

// StartLoad plans a read of the entries [lo, hi). Entry lo must be in the log and
// released, and is always read. The read stops before the first entry that is still
// Cached, or that would bring the Data above maxBytes.
func (g *Group) StartLoad(lo, hi uint64, maxBytes int) *Load {
	if lo <= g.base.Index || lo > g.released() || hi <= lo {
		panic(fmt.Sprintf("raftlog: %+v: load of [%d, %d), but (%d, %d] is released", g.key, lo, hi, g.base.Index, g.released()))
	}
	ld := &Load{directory: g.log.files.directory}
	for index := lo; index < hi && index <= g.released(); index++ {
		s := *g.slot(index)
		if index > lo && ld.bytes+s.shape.size() > maxBytes {
			break
		}
		ld.bytes += s.shape.size()
		ld.slots = append(ld.slots, s)
		ld.entries = append(ld.entries, Entry{Index: index, Term: g.term(index), Conf: s.shape.conf()})
	}
	return ld
}

// Bytes returns the size of the entries' Data.
func (ld *Load) Bytes() int { return ld.bytes }

// Last returns the index of the last entry.
func (ld *Load) Last() uint64 { return ld.entries[len(ld.entries)-1].Index }

// Run returns the entries as they were at StartLoad. The error may be ErrTruncated
// or ErrCorrupt.
func (ld *Load) Run() ([]Entry, error) {
	var l Loader
	defer l.Close()
	return l.Run(ld)
}

// Loader runs several loads of one log, and keeps its segments open between them. A group's
// entries are spread over the segments, so opening one costs more than all that a load reads from it.
type Loader struct{ reader reader }

// Close closes the segments.
func (l *Loader) Close() { l.reader.close() }

// Run is Load.Run.
func (l *Loader) Run(ld *Load) ([]Entry, error) {
	r := &l.reader
	r.directory = ld.directory
	buf := make([]byte, ld.bytes)
	for i, s := range ld.slots {
		size := s.shape.size()
		if err := r.read(s, buf[:size]); errors.Is(err, os.ErrNotExist) {
			ld.missing = i
			return nil, ErrTruncated
		} else if err != nil {
			return nil, err
		}
		ld.entries[i].Data, buf = buf[:size:size], buf[size:]
	}
	return ld.entries, nil
}

// Lost follows a load that ended with ErrTruncated. It returns ErrCorrupt if the log still
// keeps the entry in the segment that was not found, which no truncation can then have removed.
func (g *Group) Lost(ld *Load) error {
	index, s := ld.entries[ld.missing].Index, ld.slots[ld.missing]
	if g.dropped || index <= g.base.Index || index > g.Last() || *g.slot(index) != s {
		return nil
	}
	return fmt.Errorf("%s: %w: the file is missing", ld.directory.segment(s.segment), ErrCorrupt)
}

// reader fetches entries' Data, and keeps some of the segments that it has used open.
type reader struct {
	directory
	// open has each segment at its ID modulo the length.
	open [16]openSegment
	// file is the one that is being read.
	file vfs.File
	buf  sectors
}

type openSegment struct {
	id   segmentID
	file vfs.File
}

func (o *openSegment) close() {
	if o.file != nil {
		_ = o.file.Close() // Nothing was written, so nothing can be lost.
		*o = openSegment{}
	}
}

func (r *reader) read(s slot, data []byte) error {
	open := &r.open[s.segment%segmentID(len(r.open))]
	if open.id != s.segment {
		open.close()
		file, err := r.fs.Open(r.segment(s.segment))
		if err != nil {
			return asDamage(err)
		}
		*open = openSegment{s.segment, file}
	}
	r.file = open.file
	whole, err := r.fetch(s.address, data)
	if err != nil || whole && checksum(data) == s.sum {
		return err
	}
	// A segment that was dropped while it was open here may be in use again.
	if _, err := r.fs.Stat(r.segment(s.segment)); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w: the entry at address %d is damaged", r.segment(s.segment), ErrCorrupt, s.offset)
}

// fetch fills data from the open segment, and reports false if the file ends too soon.
func (r *reader) fetch(at address, data []byte) (whole bool, err error) {
	if at.segment <= r.framedThrough {
		return r.readAt(data, int64(at.offset))
	}
	first, skip := int64(at.offset/payloadSize), int(at.offset%payloadSize)
	size := sectorsFor(skip+len(data)) * sectorSize
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if whole, err = r.readAt(r.buf, first*sectorSize); whole {
		for index := 0; len(data) > 0; index, skip = index+1, 0 {
			data = data[copy(data, r.buf.payload(index)[skip:]):]
		}
	}
	return whole, err
}

func (r *reader) readAt(buf []byte, offset int64) (whole bool, err error) {
	n, err := r.file.ReadAt(buf, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return n == len(buf), asDamage(err)
}

func (r *reader) close() {
	for i := range r.open {
		r.open[i].close()
	}
}
