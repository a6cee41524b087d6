// Package wire reads and writes the varint fields that frames, log records and
// commands are made of. These are coded millions of times a second, mostly a few
// bytes at a time, so they are not protocol buffers.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that the bytes are not what an encoder wrote.
var ErrMalformed = errors.New("malformed encoding")

// Integer is any field that is written as an unsigned varint.
type Integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

// Append adds one integer to buf.
func Append[T Integer](buf []byte, v T) []byte { return binary.AppendUvarint(buf, uint64(v)) }

// AppendBytes adds data and its length to buf.
func AppendBytes(buf, data []byte) []byte { return append(Append(buf, len(data)), data...) }

// AppendSigned adds an integer that may be negative to buf.
func AppendSigned(buf []byte, v int64) []byte { return binary.AppendVarint(buf, v) }

// AppendBool adds one byte to buf.
func AppendBool(buf []byte, v bool) []byte {
	if v {
		return append(buf, 1)
	}
	return append(buf, 0)
}

// Reader consumes fields. After the first bad one every read gives zero, so a
// decoder checks Err once, at the end.
type Reader struct {
	rest []byte
	bad  bool
}

// NewReader reads from data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Read consumes one integer into v.
func Read[T Integer](r *Reader, v *T) {
	wide, n := binary.Uvarint(r.rest)
	if n <= 0 || uint64(T(wide)) != wide {
		r.Fail()
		*v = 0
		return
	}
	r.rest = r.rest[n:]
	*v = T(wide)
}

// Signed consumes what AppendSigned wrote.
func (r *Reader) Signed() int64 {
	v, n := binary.Varint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Bool consumes what AppendBool wrote.
func (r *Reader) Bool() bool {
	var v uint8
	if Read(r, &v); v > 1 {
		r.Fail()
	}
	return v == 1
}

// Count consumes the length of a list whose items take at least a byte each. It
// fails on a length that the rest could not hold, so the result is safe to
// allocate.
func (r *Reader) Count() int {
	var n uint64
	Read(r, &n)
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes consumes what AppendBytes wrote. The result shares the reader's memory.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	data := r.rest[:n:n]
	r.rest = r.rest[n:]
	return data
}

// Rest consumes all that is left.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// More reports whether anything is left to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.bad = nil, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}
