package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A segment is a run of sectors. The first holds a label, and each write takes a whole
// number of the others. Integers outside records are little-endian, and checksums are
// CRC-32C.
//
//	label:  magic[8] version:u32 segment:u32 value:u64 checksum:u32
//	sector: payload[500] position:u64 checksum:u32
//	write:  length:u32 body-checksum:u32 body, spread over the payloads of its sectors
//
// A segment's label has the position before its first write as its value, and a spare's
// has all ones. The manifest is a lone label that names the first segment, with the last
// segment or spare as value.
//
// A write only ever replaces sectors that are already valid and synced: blank ones, whose
// position is zero, or those of the file's earlier life as another segment. A disk writes
// a sector whole or not at all, so a crash leaves each of them valid, with the old position
// or the new. An old position within a write therefore proves that the write was never
// synced, whereas zeros, garbage or a missing sector can only be damage.
//
// The body's checksum is CRC-32 with the IEEE polynomial. Being unrelated to the sectors',
// it can confirm a correction that was worked out from theirs.
const (
	version       = 2
	segmentMagic  = "LKRAFTSG"
	manifestMagic = "LKRAFTMF"
	labelSize     = 28

	sectorSize  = 512
	payloadSize = sectorSize - 12
	prefixSize  = 8
	// firstOffset is the address of a segment's first write. Addresses count payload
	// bytes only, so that an entry's are consecutive.
	firstOffset = payloadSize
)

var le = binary.LittleEndian

type label struct {
	version uint32
	segment segmentID
	value   uint64
}

func encodeLabel(magic string, id segmentID, value uint64) []byte {
	buf := le.AppendUint64(le.AppendUint32(le.AppendUint32([]byte(magic), version), uint32(id)), value)
	return le.AppendUint32(buf, checksum(buf))
}

// decodeLabel checks the checksum before the version, so that a flipped bit is not
// taken for another release. Every version must therefore keep the label's layout.
func decodeLabel(magic string, data []byte) (label, error) {
	if len(data) < labelSize || string(data[:8]) != magic || le.Uint32(data[24:]) != checksum(data[:24]) {
		return label{}, fmt.Errorf("%w: the file's label is damaged", ErrCorrupt)
	}
	l := label{le.Uint32(data[8:]), segmentID(le.Uint32(data[12:])), le.Uint64(data[16:])}
	if l.version < 1 || l.version > version {
		return label{}, fmt.Errorf("%w: found %d, but this release reads 1 to %d: run the release that wrote it", ErrVersion, l.version, version)
	}
	return l, nil
}

// labelSector returns the first sector of a segment whose writes follow the given position.
func labelSector(id segmentID, after ranges.LogPosition) []byte {
	return append(encodeLabel(segmentMagic, id, uint64(after)), make([]byte, sectorSize-labelSize)...)
}

// sectorsFor returns how many sectors hold so many bytes of payload.
func sectorsFor(bytes int) int { return (bytes + payloadSize - 1) / payloadSize }

// sectorSum ties a sector to its place, so that a misdirected write does not pass for
// what it replaced. It is never zero for a sector of zeros.
func sectorSum(sector []byte, index int) uint32 {
	return checksum(sector[:sectorSize-4]) ^ uint32(index)
}

// appendSectors appends payload as the sectors of one write, from the given index on.
func appendSectors(buf, payload []byte, index int, p ranges.LogPosition) []byte {
	var padding [payloadSize]byte
	for ; len(payload) > 0; index++ {
		n := min(len(payload), payloadSize)
		start := len(buf)
		buf = le.AppendUint64(append(append(buf, payload[:n]...), padding[n:]...), uint64(p))
		buf, payload = le.AppendUint32(buf, sectorSum(buf[start:], index)), payload[n:]
	}
	return buf
}

// appendBlanks appends the blank sectors from index from up to index to.
func appendBlanks(buf []byte, from, to int) []byte {
	for index := from; index < to; index++ {
		buf = appendSectors(buf, []byte{0}, index, 0)
	}
	return buf
}

// sectors is the content of a segment.
type sectors []byte

func (s sectors) count() int { return len(s) / sectorSize }

func (s sectors) payload(index int) []byte { return s[index*sectorSize:][:payloadSize] }

// position returns the write that a sector belongs to, or false if it is damaged or missing.
func (s sectors) position(index int) (ranges.LogPosition, bool) {
	if index >= s.count() {
		return 0, false
	}
	sector := s[index*sectorSize:][:sectorSize]
	return ranges.LogPosition(le.Uint64(sector[payloadSize:])), discrepancy(sector, index) == 0
}

// untouchedSince reports whether there are sectors after the label, all valid and none of a write after p.
func (s sectors) untouchedSince(p ranges.LogPosition) bool {
	for index := 1; index < s.count(); index++ {
		if at, valid := s.position(index); !valid || at > p {
			return false
		}
	}
	return s.count() > 1
}

// A verdict is what the sectors show of one write.
type verdict uint8

const (
	whole verdict = iota
	// unfinished means that the write was never synced.
	unfinished
	// unreadable means that it is damaged, and may have been synced.
	unreadable
)

// read judges the write at position p, which would start at the given sector. It returns
// the body of a whole one, and the index of the first sector that is not known to be its own.
// It corrects sectors of a whole write that have one bad byte, and adds their number to mended.
func (s sectors) read(index int, p ranges.LogPosition, mended *int) (v verdict, body []byte, end int) {
	corrections := map[int]sectors{}
	for i := index; i == index || i < end; i++ {
		at, valid := s.position(i)
		var sector sectors
		switch {
		// A length that rests on an unconfirmed correction may reach past the write.
		case valid && at < p && corrections[index] == nil:
			return unfinished, nil, max(end, index)
		case valid && at == p:
			sector = s[i*sectorSize:]
		case !valid && v == whole:
			if sector = s.mend(i); sector != nil && ranges.LogPosition(le.Uint64(sector[payloadSize:])) == p {
				corrections[i] = sector
			} else {
				sector = nil
			}
		}
		if sector == nil {
			v = unreadable
			continue
		}
		if i == index {
			end = min(index+sectorsFor(prefixSize+int(le.Uint32(sector))), s.count())
		}
		body = append(body, sector.payload(0)...)
	}
	if v == whole {
		length, sum := int(le.Uint32(body)), le.Uint32(body[4:])
		if body = body[prefixSize:]; length <= len(body) && crc32.ChecksumIEEE(body[:length]) == sum {
			for i, sector := range corrections {
				copy(s[i*sectorSize:], sector)
			}
			*mended += len(corrections)
			return whole, body[:length], end
		}
	}
	return unreadable, nil, max(end, index)
}

// nextStart looks past damage to the write at position p, from the given sector on. It finds
// the first sector of a later write, which is one that follows a sector of the write before.
// If later sectors exist and none is known to be a first, later is true and index is zero.
func (s sectors) nextStart(from int, p ranges.LogPosition) (index int, at ranges.LogPosition, later bool) {
	for i := from; i < s.count(); i++ {
		if at, valid := s.position(i); valid && at > p {
			later = true
			if before, valid := s.position(i - 1); valid && before == at-1 {
				return i, at, true
			}
		}
	}
	return 0, 0, later
}

// scanSectors reads a segment whose writes follow the position after. It skips damaged
// writes that have whole ones after them, which the caller notices by their positions.
func scanSectors(id segmentID, data sectors, after ranges.LogPosition) (found scanned) {
	index, p := 1, after+1
	for {
		v, body, end := data.read(index, p, &found.mended)
		if v == whole {
			found.writes = append(found.writes, storedWrite{p, body, address{id, uint32(index*payloadSize + prefixSize + len(body))}})
			index, p = end, p+1
			continue
		}
		// A later write begins only once this one has been synced.
		next, at, later := data.nextStart(index, p)
		if following, valid := data.position(end); v == unreadable && end > index && valid && following == p+1 {
			next, at = end, following
		}
		if next != 0 {
			index, p = next, at
			continue
		}
		// A write that was skipped to, and then proves unfinished, leaves the one before it in doubt.
		skipped := p-1 > after && (len(found.writes) == 0 || found.writes[len(found.writes)-1].position < p-1)
		if v == unreadable || later || skipped {
			found.doubt = fmt.Errorf("%w: it is damaged or cut short at or before byte %d, where a synced write may have been", ErrCorrupt, max(index+1, end)*sectorSize)
		}
		found.torn = int64(max(end-index, 0)) * sectorSize
		found.end = uint32(index * payloadSize)
		found.content = slices.Clip(data[:min(index*sectorSize, len(data))])
		return found
	}
}
