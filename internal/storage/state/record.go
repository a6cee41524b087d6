package state

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// A key's record is two zero bytes, a checksum, its version, its revisions and its value. The
// holder computes the checksum when it evaluates the write, and every read verifies it. So
// a value that has changed anywhere between the two is neither served nor built upon.
//
// From version 5 on, a zero byte and the record's writer may come before its version, which is never zero.
//
// In format 1 a record had no checksum, and started with its version and a revision, so neither
// of its first two bytes is zero. With a single zero, one flipped bit would pass for that format.
const (
	recordMarker = 2
	recordHeader = recordMarker + crc32.Size
	writerBytes  = 1 + 8
)

// recordChecksum covers the user's key too, so a record is not good under another.
func recordChecksum(key, fields []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, fields)
}

func appendRecord(buf, key []byte, r batch.Record) []byte {
	start := len(buf)
	buf = appendRecordFields(append(buf, make([]byte, recordHeader)...), r)
	binary.LittleEndian.PutUint32(buf[start+recordMarker:], recordChecksum(key, buf[start+recordHeader:]))
	return buf
}

func appendRecordFields(buf []byte, r batch.Record) []byte {
	if r.Writer != 0 {
		buf = binary.LittleEndian.AppendUint64(append(buf, 0), r.Writer)
	}
	buf = wire.Append(wire.Append(buf, r.Version), r.CreateRevision)
	return append(wire.Append(buf, r.ModRevision-r.CreateRevision), r.Value...)
}

// hasChecksum reports whether a record is of the present format.
func hasChecksum(data []byte) bool { return len(data) > recordHeader && (data[0] == 0 || data[1] == 0) }

// checksummed returns one of the store's values as the present format has it. Each node gives its old
// records checksums at its own moment, so whatever is compared or sent goes through this.
func checksummed(storeKey, value []byte) []byte {
	if storeKey[0] != dataPrefix || hasChecksum(value) {
		return value
	}
	record := append(make([]byte, recordHeader, recordHeader+len(value)), value...)
	binary.LittleEndian.PutUint32(record[recordMarker:], recordChecksum(storeKey[dataPrefixLen:], value))
	return record
}

func decodeRecord(key, data []byte) (rec batch.Record, err error) {
	if hasChecksum(data) {
		if data[0] != data[1] || binary.LittleEndian.Uint32(data[recordMarker:]) != recordChecksum(key, data[recordHeader:]) {
			return rec, badRecordError{bytes.Clone(key)}
		}
		if data = data[recordHeader:]; data[0] == 0 && len(data) > writerBytes {
			rec.Writer, data = binary.LittleEndian.Uint64(data[1:]), data[writerBytes:]
		}
	}
	r := wire.NewReader(data)
	wire.Read(&r, &rec.Version)
	wire.Read(&r, &rec.CreateRevision)
	wire.Read(&r, &rec.ModRevision)
	rec.ModRevision += rec.CreateRevision
	rec.Value = r.Rest()
	if r.Err() != nil || !rec.Exists() {
		return rec, badRecordError{bytes.Clone(key)}
	}
	return rec, nil
}
