package migrate

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A log segment of version 1 is a label and then one frame for each write. Such segments
// are read, and never extended.
//
//	frame:  header body
//	header: position:u64 length:u32 body-checksum:u32 checksum:u32
//
// After a frame was synced, a receipt followed it: a header with the same position
// and no body. It had no sync of its own, so a reader must do without it. The file
// grew with each write, so the loss of its end looks like a write that was cut short.
const (
	// HeaderSize is the length of a frame's header, and so of a receipt.
	HeaderSize    = 20
	labelSize     = 28
	receiptLength = math.MaxUint32
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Header opens a frame.
type Header struct {
	Position ranges.LogPosition
	// Length and Sum are those of the body.
	Length, Sum uint32
}

// Receipt returns the header which shows that the write at p was synced.
func Receipt(p ranges.LogPosition) Header { return Header{Position: p, Length: receiptLength} }

// headerSum ties a header to its place, so that a user's value that holds a copy
// of some segment does not pass for a frame.
func headerSum(buf []byte, segment, offset uint32) uint32 {
	const spread = 0x9e3779b1
	return crc32.Checksum(buf[:HeaderSize-4], castagnoli) ^ offset ^ segment*spread
}

// AppendTo adds h to the whole content of a segment.
func (h Header) AppendTo(content []byte, segment uint32) []byte {
	offset := len(content)
	content = le.AppendUint32(le.AppendUint32(le.AppendUint64(content, uint64(h.Position)), h.Length), h.Sum)
	return le.AppendUint32(content, headerSum(content[offset:], segment, uint32(offset)))
}

// frameScanner walks the frames of one segment.
type frameScanner struct {
	segment  uint32
	data     []byte
	offset   uint32             // the end of what has been accepted
	position ranges.LogPosition // of the last frame accepted
	receipt  bool               // that frame's receipt has been accepted too
}

func (s *frameScanner) header(offset int) (Header, bool) {
	buf := s.data[offset:]
	if len(buf) < HeaderSize || le.Uint32(buf[16:]) != headerSum(buf, s.segment, uint32(offset)) {
		return Header{}, false
	}
	return Header{ranges.LogPosition(le.Uint64(buf)), le.Uint32(buf[8:]), le.Uint32(buf[12:])}, true
}

// next returns the body of the next frame, if it is whole. The body ends at s.offset.
func (s *frameScanner) next() (body []byte, ok bool) {
	h, ok := s.header(int(s.offset))
	if ok && h == Receipt(s.position) {
		s.offset += HeaderSize
		s.receipt = true
		h, ok = s.header(int(s.offset))
	}
	if !ok || h.Position != s.position+1 {
		return nil, false
	}
	body = s.data[s.offset+HeaderSize:]
	if int64(h.Length) > int64(len(body)) || crc32.Checksum(body[:h.Length], castagnoli) != h.Sum {
		return nil, false
	}
	s.offset += HeaderSize + h.Length
	s.position, s.receipt = h.Position, false
	return body[:h.Length], true
}

// stoppedShort reports whether the write after s.position is known to have been
// synced. A crash can leave any part of that write, but neither its receipt nor a
// later frame, which are written only once the sync has returned.
func (s *frameScanner) stoppedShort() bool {
	for offset := int(s.offset); offset+HeaderSize <= len(s.data); offset++ {
		// Among millions of offsets a checksum can match by chance. A position that
		// the file has room for cannot as well.
		p := ranges.LogPosition(le.Uint64(s.data[offset:]))
		if p <= s.position || p-s.position > ranges.LogPosition(len(s.data)) {
			continue
		}
		if h, ok := s.header(offset); ok && (h == Receipt(p) || p > s.position+1) {
			return true
		}
	}
	return false
}

// Write is one whole write to the log.
type Write struct {
	Position ranges.LogPosition
	Body     []byte
	// End is the offset in the segment at which the body ends.
	End uint32
}

// Segment is what could be read of a log segment of version 1.
type Segment struct {
	Writes []Write
	// Sound counts the bytes up to the end of the last whole write or receipt.
	Sound uint32
	// Damaged means that the write after these was synced, and cannot be read.
	Damaged bool
	// Content is the sound bytes, with a receipt for the last write.
	Content []byte
}

// ReadSegment reads the segment with the given number, whose label the caller has
// checked, and whose writes follow the position after.
func ReadSegment(number uint32, data []byte, after ranges.LogPosition) Segment {
	var found Segment
	s := &frameScanner{segment: number, data: data, offset: labelSize, position: after}
	for body, ok := s.next(); ok; body, ok = s.next() {
		found.Writes = append(found.Writes, Write{s.position, body, s.offset})
	}
	found.Sound, found.Damaged, found.Content = s.offset, s.stoppedShort(), slices.Clip(data[:s.offset])
	if len(found.Writes) > 0 && !s.receipt {
		found.Content = Receipt(s.position).AppendTo(found.Content, number)
	}
	return found
}
