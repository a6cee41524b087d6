package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Load reads released entries back from the disk.
type Load struct {
	directory directory
	entries   []Entry // all but Data
	slots     []slot
	bytes     int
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

// Run returns the entries as they were at StartLoad. The error may be ErrTruncated
// or ErrCorrupt.
func (ld *Load) Run() ([]Entry, error) {
	r := reader{directory: ld.directory}
	defer r.close()
	buf := make([]byte, ld.bytes)
	for i, s := range ld.slots {
		size := s.shape.size()
		if err := r.read(s, buf[:size]); errors.Is(err, os.ErrNotExist) {
			return nil, ErrTruncated
		} else if err != nil {
			return nil, err
		}
		ld.entries[i].Data, buf = buf[:size:size], buf[size:]
	}
	return ld.entries, nil
}

// reader fetches entries' Data, and keeps open the segment that it used last.
type reader struct {
	directory
	id   segmentID
	file vfs.File
}

func (r *reader) read(s slot, data []byte) error {
	if r.id != s.segment {
		r.close()
		file, err := r.fs.Open(r.segment(s.segment))
		if err != nil {
			return err
		}
		r.id, r.file = s.segment, file
	}
	n, err := r.file.ReadAt(data, int64(s.offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if n < len(data) || checksum(data) != s.sum {
		return fmt.Errorf("%s: %w: the entry at byte %d is damaged", r.segment(s.segment), ErrCorrupt, s.offset)
	}
	return nil
}

func (r *reader) close() {
	if r.file != nil {
		_ = r.file.Close() // Nothing was written, so nothing can be lost.
		r.id, r.file = 0, nil
	}
}
