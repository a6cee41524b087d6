package backup

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
)

// blockBytes is read at once by each of a restore's workers. A terabyte's seals take 32 MB.
const blockBytes = 256 << 10

var errChanged = errors.New("it has changed since it was checked, and nothing that changed was loaded")

// seal has the hash of each block of a piece, as Verify read it. A piece's own checksum comes
// at its end, by when a restore has loaded its first keys, and a repeat would keep those.
type seal []uint64

// inspector is shown each block's number and hash, in order, before the block is used.
type inspector func(number int, hash uint64) error

func (s *seal) record(_ int, hash uint64) error {
	*s = append(*s, hash)
	return nil
}

func (s *seal) match(number int, hash uint64) error {
	if number >= len(*s) || (*s)[number] != hash {
		return errChanged
	}
	return nil
}

// blockReader passes on no byte of a block that inspect refuses.
type blockReader struct {
	from        io.Reader
	inspect     inspector
	number      int
	block, rest []byte
	// err ends the reading, once rest is empty.
	err error
}

func newBlockReader(from io.Reader, size int64, inspect inspector) *blockReader {
	return &blockReader{from: from, inspect: inspect, block: make([]byte, min(max(size, 1), blockBytes))}
}

func (r *blockReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		r.rest, r.err = r.next()
	}
	if len(r.rest) == 0 {
		return 0, r.err
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (r *blockReader) next() ([]byte, error) {
	n, err := io.ReadFull(r.from, r.block)
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if err := r.inspect(r.number, xxhash.Sum64(r.block[:n])); err != nil {
		return nil, err
	}
	r.number++
	return r.block[:n], nil
}
