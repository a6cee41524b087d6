package crypt

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A file begins with two pages, each of which has the header, so that one bad block does not lose the
// whole file. Its content therefore keeps its alignment to pages and sectors.
//
//	magic[8] data-key-ID[8] salt[16] in-sectors:u8 checksum:u32
const (
	fileMagic   = "LKCRYPT1"
	headerSize  = len(fileMagic) + len(KeyID{}) + saltBytes + 1 + crc32.Size
	saltBytes   = 16
	pageBytes   = 4 << 10
	headerPages = 2 * pageBytes
)

var errNotInRing = errors.New("is not in the file 'keys', which must be older than it or from another directory: put the right one back")

type header struct {
	Key  KeyID
	Salt [saltBytes]byte
	// InSectors says that the file is a segment of the Raft log.
	InSectors bool
}

func newHeader(key KeyID, inSectors bool) header {
	h := header{Key: key, InSectors: inSectors}
	rand.Read(h.Salt[:])
	return h
}

// pages returns all that comes before the file's content.
func (h header) pages() []byte {
	encoded := must(binary.Append([]byte(fileMagic), binary.LittleEndian, h))
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	pages := make([]byte, headerPages)
	copy(pages, encoded)
	copy(pages[pageBytes:], encoded)
	return pages
}

func decodeHeader(data []byte) (h header, ok bool) {
	const end = headerSize - crc32.Size
	if len(data) < headerSize || !bytes.HasPrefix(data, []byte(fileMagic)) || binary.LittleEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return h, false
	}
	must(binary.Decode(data[len(fileMagic):], binary.LittleEndian, &h))
	return h, true
}

// readCipher returns nil for a file that is not encrypted. One that has lost both headers passes for
// such a file, and its reader then finds it damaged. So does one whose first page cannot be read.
func (r *ring) readCipher(file io.ReaderAt) (*fileCipher, error) {
	var data [headerSize]byte
	for page := range int64(2) {
		n, err := file.ReadAt(data[:], page*pageBytes)
		if err != nil && !errors.Is(err, io.EOF) && !badBlock(err) {
			return nil, err
		}
		h, ok := decodeHeader(data[:n])
		if !ok {
			continue
		}
		if key, known := r.find(h.Key); known {
			return newFileCipher(key, h), nil
		}
		// In a file that is not encrypted, a user's value can lie where the second header would.
		if page == 0 {
			return nil, fmt.Errorf("its data key %v %w", h.Key, errNotInRing)
		}
	}
	return nil, nil
}
