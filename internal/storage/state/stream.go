package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// A snapshot is a stream of chunks, each a length, a checksum and a body. The first
// body is the header, those that follow are the store's keys and values in order,
// and the last is empty. Each checksum covers all the bodies so far, so a chunk that
// is lost, repeated or moved is noticed too.
const (
	chunkHeadLen = 8
	// chunkBytes is where a chunk is cut, after the record that passes it.
	chunkBytes = 64 << 10
	// maxChunkBytes leaves ample room for the largest record, a request's response.
	maxChunkBytes = chunkBytes + 2*batch.MaxResultBytes
	// maxHeaderBytes leaves room for as many spans of lost keys as one message of a recovery can name.
	maxHeaderBytes = maxChunkBytes + 64<<20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// chunkWriter puts a stream together in memory, for the caller to drain.
type chunkWriter struct {
	spooled bytes.Buffer
	// body is the chunk that is being filled.
	body []byte
	sum  uint32
}

func newChunkWriter(header []byte) *chunkWriter {
	w := &chunkWriter{body: header}
	w.cut()
	return w
}

func (w *chunkWriter) addRecord(key, value []byte) {
	w.body = wire.AppendBytes(wire.AppendBytes(w.body, key), value)
	if len(w.body) >= chunkBytes {
		w.cut()
	}
}

func (w *chunkWriter) cut() {
	w.sum = crc32.Update(w.sum, castagnoli, w.body)
	head := binary.BigEndian.AppendUint32(w.spooled.AvailableBuffer(), uint32(len(w.body)))
	w.spooled.Write(binary.BigEndian.AppendUint32(head, w.sum))
	w.spooled.Write(w.body)
	w.body = w.body[:0]
}

func (w *chunkWriter) finish() {
	if len(w.body) > 0 {
		w.cut()
	}
	w.cut()
}

// chunkReader reads no further than the chunk that it returns.
type chunkReader struct {
	from io.Reader
	// buf is nil until the header is read.
	buf []byte
	sum uint32
}

// next returns a verified body, which lasts until the next call.
func (r *chunkReader) next() ([]byte, error) {
	limit := uint32(maxChunkBytes)
	if r.buf == nil {
		limit = maxHeaderBytes
	}
	head, err := r.read(chunkHeadLen)
	if err != nil {
		return nil, err
	}
	size, sum := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
	if size > limit {
		return nil, fmt.Errorf("%w: a chunk of %d bytes", ErrCorrupt, size)
	}
	body, err := r.read(int(size))
	if err != nil {
		return nil, err
	}
	if r.sum = crc32.Update(r.sum, castagnoli, body); r.sum != sum {
		return nil, fmt.Errorf("%w: a chunk has the wrong checksum", ErrCorrupt)
	}
	return body, nil
}

func (r *chunkReader) read(n int) ([]byte, error) {
	r.buf = slices.Grow(r.buf[:0], n)[:n]
	_, err := io.ReadFull(r.from, r.buf)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return r.buf, err
}

// eachRecord visits the records of one or more bodies.
func eachRecord(bodies []byte, visit func(key, value []byte) error) error {
	for r := wire.NewReader(bodies); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if err := r.Err(); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}
