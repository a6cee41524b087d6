package raftlog

import (
	"fmt"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A segment of version 1 is a label and then one frame for each write. Such segments
// are read, and never extended.
//
//	frame:  header body
//	header: position:u64 length:u32 body-checksum:u32 checksum:u32
//
// After a frame was synced, a receipt followed it: a header with the same position
// and no body. It had no sync of its own, so a reader must do without it. The file
// grew with each write, so the loss of its end looks like a write that was cut short.
const (
	headerSize    = 20
	receiptLength = math.MaxUint32
)

type header struct {
	position ranges.LogPosition
	length   uint32
	sum      uint32
}

func receipt(p ranges.LogPosition) header { return header{position: p, length: receiptLength} }

// headerSum ties a header to its address, so that a user's value that holds a copy
// of some segment does not pass for a frame.
func headerSum(buf []byte, at address) uint32 {
	const spread = 0x9e3779b1
	return checksum(buf[:headerSize-4]) ^ at.offset ^ uint32(at.segment)*spread
}

func (h header) put(buf []byte, at address) {
	le.PutUint64(buf, uint64(h.position))
	le.PutUint32(buf[8:], h.length)
	le.PutUint32(buf[12:], h.sum)
	le.PutUint32(buf[16:], headerSum(buf, at))
}

// frameScanner walks the frames of one segment of version 1.
type frameScanner struct {
	data     []byte
	at       address            // the end of what has been accepted
	position ranges.LogPosition // of the last frame accepted
	receipt  bool               // that frame's receipt has been accepted too
}

func (s *frameScanner) header(offset int) (header, bool) {
	buf := s.data[offset:]
	if len(buf) < headerSize || le.Uint32(buf[16:]) != headerSum(buf, address{s.at.segment, uint32(offset)}) {
		return header{}, false
	}
	return header{ranges.LogPosition(le.Uint64(buf)), le.Uint32(buf[8:]), le.Uint32(buf[12:])}, true
}

// next returns the body of the next frame, if it is whole. The body ends at s.at.
func (s *frameScanner) next() (body []byte, ok bool) {
	h, ok := s.header(int(s.at.offset))
	if ok && h == receipt(s.position) {
		s.at.offset += headerSize
		s.receipt = true
		h, ok = s.header(int(s.at.offset))
	}
	if !ok || h.position != s.position+1 {
		return nil, false
	}
	body = s.data[s.at.offset+headerSize:]
	if int64(h.length) > int64(len(body)) || checksum(body[:h.length]) != h.sum {
		return nil, false
	}
	s.at.offset += headerSize + h.length
	s.position, s.receipt = h.position, false
	return body[:h.length], true
}

// stoppedShort reports whether the write after s.position is known to have been
// synced. A crash can leave any part of that write, but neither its receipt nor a
// later frame, which are written only once the sync has returned.
func (s *frameScanner) stoppedShort() bool {
	for offset := int(s.at.offset); offset+headerSize <= len(s.data); offset++ {
		// Among millions of offsets a checksum can match by chance. A position that
		// the file has room for cannot as well.
		p := ranges.LogPosition(le.Uint64(s.data[offset:]))
		if p <= s.position || p-s.position > ranges.LogPosition(len(s.data)) {
			continue
		}
		if h, ok := s.header(offset); ok && (h == receipt(p) || p > s.position+1) {
			return true
		}
	}
	return false
}

// scanFrames reads a segment of version 1, whose writes follow the position after.
func scanFrames(id segmentID, data []byte, after ranges.LogPosition) scanned {
	var found scanned
	s := &frameScanner{data: data, at: address{id, labelSize}, position: after}
	for body, ok := s.next(); ok; body, ok = s.next() {
		found.writes = append(found.writes, storedWrite{s.position, body, s.at})
	}
	if s.stoppedShort() {
		found.doubt = fmt.Errorf("%w: write %d was synced, but is damaged at or after byte %d", ErrCorrupt, s.position+1, s.at.offset)
	}
	found.torn = int64(len(data)) - int64(s.at.offset)
	found.content = slices.Clip(data[:s.at.offset])
	if len(found.writes) > 0 && !s.receipt {
		found.content = append(found.content, make([]byte, headerSize)...)
		receipt(s.position).put(found.content[s.at.offset:], s.at)
	}
	found.end = uint32(len(found.content))
	return found
}
