package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A read from the page cache costs about as much as copying maxGap, so entries that lie closer than that share one.
	maxGap = 4 << 10
	// maxRun keeps a shared read in the processor's cache.
	maxRun = 128 << 10
)

// piece is one entry's Data, to be read into data.
type piece struct {
	slot
	data []byte
	// load is the one that wants it, if any, and place is where in that load.
	load  *Load
	place int
}

func (p *piece) end() uint32 { return p.offset + uint32(len(p.data)) }

// readPieces reads them in the order of the log, so that it opens each segment once. It gives
// each error to failed, and stops if that returns one.
func (d directory) readPieces(pieces []piece, failed func(*piece, error) error) error {
	slices.SortFunc(pieces, func(a, b piece) int {
		return cmp.Compare(uint64(a.segment)<<32|uint64(a.offset), uint64(b.segment)<<32|uint64(b.offset))
	})
	r := reader{directory: d}
	defer r.close()
	for len(pieces) > 0 {
		first, end, n := &pieces[0], pieces[0].end(), 1
		for ; n < len(pieces) && pieces[n].segment == first.segment && pieces[n].offset <= end+maxGap && pieces[n].end() <= first.offset+maxRun; n++ {
			end = max(end, pieces[n].end())
		}
		if n > 1 {
			r.readAhead(first.address, int(end-first.offset))
		}
		for i := range n {
			if err := r.read(pieces[i].slot, pieces[i].data); err != nil {
				if err = failed(&pieces[i], err); err != nil {
					return err
				}
			}
		}
		pieces = pieces[n:]
	}
	return nil
}

// reader fetches entries' Data.
type reader struct {
	directory
	// file is the segment id, or nil.
	file vfs.File
	id   segmentID
	// buf has that segment's sectors from first on.
	buf   sectors
	first int
}

func (r *reader) open(id segmentID) error {
	if r.file != nil && r.id == id {
		return nil
	}
	r.close()
	file, err := r.fs.Open(r.segment(id))
	if err == nil {
		r.file, r.id = file, id
	}
	return asDamage(err)
}

// readAhead fills the buffer if it can. Otherwise each entry is read by itself, so that a bad block is blamed only on those that lie in it.
func (r *reader) readAhead(at address, size int) {
	if at.segment > r.framedThrough && r.open(at.segment) == nil {
		_, _ = r.fill(at, size)
	}
}

func (r *reader) read(s slot, data []byte) error {
	if err := r.open(s.segment); err != nil {
		return err
	}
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
	if whole, err = r.fill(at, len(data)); whole {
		for index, skip := int(at.offset/payloadSize)-r.first, at.offset%payloadSize; len(data) > 0; index, skip = index+1, 0 {
			data = data[copy(data, r.buf.payload(index)[skip:]):]
		}
	}
	return whole, err
}

// fill makes the buffer hold the sectors of size bytes at the address.
func (r *reader) fill(at address, size int) (whole bool, err error) {
	first, end := int(at.offset/payloadSize), sectorsFor(int(at.offset)+size)
	if r.first <= first && end <= r.first+r.buf.count() {
		return true, nil
	}
	size = (end - first) * sectorSize
	r.first, r.buf = first, slices.Grow(r.buf[:0], size)[:size]
	if whole, err = r.readAt(r.buf, int64(first)*sectorSize); !whole {
		r.buf = r.buf[:0]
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
	if r.file != nil {
		_ = r.file.Close() // Nothing was written, so nothing can be lost.
		r.file, r.buf = nil, r.buf[:0]
	}
}
