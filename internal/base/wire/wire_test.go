package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"
)

func TestReadRefusesWhatDoesNotFit(t *testing.T) {
	for _, c := range []struct {
		name string
		data []byte
		want uint32
		err  error
	}{
		{"the largest", Append(nil, uint64(math.MaxUint32)), math.MaxUint32, nil},
		{"one more", Append(nil, uint64(math.MaxUint32+1)), 0, ErrMalformed},
		{"nothing", nil, 0, ErrMalformed},
		{"cut short", []byte{0x80}, 0, ErrMalformed},
		{"over 64 bits", append(bytes.Repeat([]byte{0xff}, 10), 1), 0, ErrMalformed},
	} {
		r, got := NewReader(c.data), uint32(7)
		Read(&r, &got)
		if got != c.want || !errors.Is(r.Err(), c.err) {
			t.Errorf("%s: got %d, %v", c.name, got, r.Err())
		}
	}
}

func TestCountIsSafeToAllocate(t *testing.T) {
	for _, c := range []struct {
		name string
		data []byte
		want int
		err  error
	}{
		{"a byte for each item", []byte{2, 0, 0}, 2, nil},
		{"a byte too few", []byte{3, 0, 0}, 0, ErrMalformed},
		{"negative", Append(nil, -1), 0, ErrMalformed},
	} {
		r := NewReader(c.data)
		if got := r.Count(); got != c.want || !errors.Is(r.Err(), c.err) {
			t.Errorf("%s: got %d, %v", c.name, got, r.Err())
		}
	}
}

func TestNothingIsReadAfterAFailure(t *testing.T) {
	r := NewReader([]byte{9, 1, 1})
	r.Bytes()
	var next uint8
	Read(&r, &next)
	if next != 0 || r.More() || r.Err() == nil {
		t.Errorf("read %d, with error %v", next, r.Err())
	}
}

func TestAppendingToBytesSparesTheNextField(t *testing.T) {
	r := NewReader(AppendBytes(AppendBytes(nil, []byte("a")), []byte("b")))
	_ = append(r.Bytes(), "xx"...)
	if got := r.Bytes(); string(got) != "b" {
		t.Errorf("got %q", got)
	}
}

func FuzzFields(f *testing.F) {
	f.Add(int64(0), []byte(nil))
	f.Add(int64(math.MinInt64), []byte("value"))
	f.Fuzz(func(t *testing.T, number int64, data []byte) {
		r := NewReader(Append(AppendBytes(nil, data), number))
		gotData, gotNumber := r.Bytes(), int64(0)
		Read(&r, &gotNumber)
		if r.Err() != nil || r.More() || gotNumber != number || !bytes.Equal(gotData, data) {
			t.Fatalf("got %d, %q, %v", gotNumber, gotData, r.Err())
		}
		// Any bytes at all are used up, or refused.
		for r = NewReader(data); r.More(); {
			r.Bytes()
		}
	})
}

func FuzzReadAgreesWithTheStandardLibrary(f *testing.F) {
	for shift := range 64 {
		for _, v := range []uint64{1<<shift - 1, 1 << shift, 0xa5c3_96e1_7b2d_48f0 >> shift} {
			f.Add(Append(nil, v))
			f.Add(append(Append(nil, v), bytes.Repeat([]byte{0xff}, 9)...))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want, size := binary.Uvarint(data)
		wantSigned, _ := binary.Varint(data)
		r, signed, got := NewReader(data), NewReader(data), uint64(0)
		Read(&r, &got)
		if (r.Err() == nil) != (size > 0) || size > 0 && (got != want || signed.Signed() != wantSigned || len(r.Rest()) != len(data)-size) {
			t.Fatalf("read %d with error %v, want %d from %d bytes", got, r.Err(), want, size)
		}
	})
}
