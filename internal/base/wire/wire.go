// Package wire reads and writes the varint fields that frames, log records and
// commands are made of. These are coded millions of times a second, mostly a few
// bytes at a time, so they are not protocol buffers.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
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
	// data[at:] is left. Moving an index is cheaper than reslicing, which writes a pointer.
	data []byte
	at   int
	bad  bool
}

// NewReader reads from data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Read consumes one integer into v.
func Read[T Integer](r *Reader, v *T) {
	if at := r.at; at < len(r.data) && r.data[at] < 0x80 {
		*v, r.at = T(r.data[at]), at+1
		return
	}
	wide := r.uvarint()
	if *v = T(wide); uint64(*v) != wide {
		r.Fail()
		*v = 0
	}
}

// uvarint takes up to nine bytes without a loop. Each entry of a log has times that long.
func (r *Reader) uvarint() uint64 {
	rest := r.data[r.at:]
	if len(rest) > 8 {
		word := binary.LittleEndian.Uint64(rest)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.at += bits.TrailingZeros64(ends)/8 + 1
			return joinSevens(word & (ends ^ (ends - 1)))
		}
		if rest[8] < 0x80 {
			r.at += 9
			return joinSevens(word) | uint64(rest[8])<<56
		}
	}
	wide, n := binary.Uvarint(rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return wide
}

// joinSevens packs the low seven bits of each byte together.
func joinSevens(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// Signed consumes what AppendSigned wrote.
func (r *Reader) Signed() int64 {
	var zigzag uint64
	Read(r, &zigzag)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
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
	if n > uint64(len(r.data)-r.at) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes consumes what AppendBytes wrote. The result shares the reader's memory.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	data := r.data[r.at:][:n:n]
	r.at += n
	return data
}

// Rest consumes all that is left.
func (r *Reader) Rest() []byte {
	rest := r.data[r.at:]
	r.data, r.at = nil, 0
	return rest
}

// More reports whether anything is left to read.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.at, r.bad = nil, 0, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}
