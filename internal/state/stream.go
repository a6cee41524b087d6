package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/wire"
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
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type chunkWriter struct {
	to io.Writer
	// buf is room for a head, and then the body so far.
	buf     []byte
	sum     uint32
	written int64
}

func newChunkWriter(to io.Writer) *chunkWriter {
	return &chunkWriter{to: to, buf: make([]byte, chunkHeadLen, 512)}
}

func (w *chunkWriter) addRecord(key, value []byte) error {
	w.buf = wire.AppendBytes(wire.AppendBytes(w.buf, key), value)
	if len(w.buf) < chunkBytes {
		return nil
	}
	return w.cut()
}

func (w *chunkWriter) cut() error {
	body := w.buf[chunkHeadLen:]
	w.sum = crc32.Update(w.sum, castagnoli, body)
	binary.BigEndian.PutUint32(w.buf, uint32(len(body)))
	binary.BigEndian.PutUint32(w.buf[4:], w.sum)
	n, err := w.to.Write(w.buf)
	w.written += int64(n)
	w.buf = w.buf[:chunkHeadLen]
	return err
}

func (w *chunkWriter) finish() error {
	if len(w.buf) > chunkHeadLen {
		if err := w.cut(); err != nil {
			return err
		}
	}
	return w.cut()
}

// chunkReader reads no further than the chunk that it returns.
type chunkReader struct {
	from io.Reader
	buf  []byte
	sum  uint32
}

// next returns a verified body, which lasts until the next call.
func (r *chunkReader) next() ([]byte, error) {
	head, err := r.read(chunkHeadLen)
	if err != nil {
		return nil, err
	}
	size, sum := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
	if size > maxChunkBytes {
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
