package raftlog

import (
	"encoding/binary"
	"fmt"
	"math"
)

// A segment is a label and then one frame for each write. Integers outside
// records are little-endian, and checksums are CRC-32C.
//
//	label:  magic[8] version:u32 segment:u32 value:u64 checksum:u32
//	frame:  header body
//	header: position:u64 length:u32 body-checksum:u32 checksum:u32
//
// A segment's label has the position before its first frame as its value. The
// manifest is a lone label that names the first segment, with the last as value.
//
// After a frame is synced, a receipt follows it: a header with the same position
// and no body. It tells damage to the newest frame from a write that was cut short.
// It has no sync of its own, so a reader must do without it.
const (
	version       = 1
	segmentMagic  = "LKRAFTSG"
	manifestMagic = "LKRAFTMF"
	labelSize     = 28
	headerSize    = 20
	receiptLength = math.MaxUint32
)

var le = binary.LittleEndian

func encodeLabel(magic string, id segmentID, value uint64) []byte {
	buf := le.AppendUint64(le.AppendUint32(le.AppendUint32([]byte(magic), version), uint32(id)), value)
	return le.AppendUint32(buf, checksum(buf))
}

// decodeLabel checks the checksum before the version, so that a flipped bit is not
// taken for another release. Every version must therefore keep the label's layout.
func decodeLabel(magic string, data []byte) (id segmentID, value uint64, err error) {
	if len(data) < labelSize || string(data[:8]) != magic || le.Uint32(data[24:]) != checksum(data[:24]) {
		return 0, 0, fmt.Errorf("%w: the file's label is damaged", ErrCorrupt)
	}
	if v := le.Uint32(data[8:]); v != version {
		return 0, 0, fmt.Errorf("%w: found %d, but this release reads %d: run the release that wrote it", ErrVersion, v, version)
	}
	return segmentID(le.Uint32(data[12:])), le.Uint64(data[16:]), nil
}

type header struct {
	position Position
	length   uint32
	sum      uint32
}

func receipt(p Position) header { return header{position: p, length: receiptLength} }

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

// scanner walks the frames of one segment.
type scanner struct {
	data     []byte
	at       address  // the end of what has been accepted
	position Position // of the last frame accepted
	receipt  bool     // that frame's receipt has been accepted too
}

func (s *scanner) header(offset int) (header, bool) {
	buf := s.data[offset:]
	if len(buf) < headerSize || le.Uint32(buf[16:]) != headerSum(buf, address{s.at.segment, uint32(offset)}) {
		return header{}, false
	}
	return header{Position(le.Uint64(buf)), le.Uint32(buf[8:]), le.Uint32(buf[12:])}, true
}

// next returns the body of the next frame, if it is whole. The body ends at s.at.
func (s *scanner) next() (body []byte, ok bool) {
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
func (s *scanner) stoppedShort() bool {
	for offset := int(s.at.offset); offset+headerSize <= len(s.data); offset++ {
		// Among millions of offsets a checksum can match by chance. A position that
		// the file has room for cannot as well.
		p := Position(le.Uint64(s.data[offset:]))
		if p <= s.position || p-s.position > Position(len(s.data)) {
			continue
		}
		if h, ok := s.header(offset); ok && (h == receipt(p) || p > s.position+1) {
			return true
		}
	}
	return false
}
