package migrate

import (
	"hash/crc32"
	"testing"
)

// Package raftlog tests what a log makes of these segments.
func FuzzWhatIsKeptOfASegmentReadsTheSameAgain(f *testing.F) {
	body := []byte("body")
	frame := append(Header{1, uint32(len(body)), crc32.Checksum(body, castagnoli)}.AppendTo(make([]byte, labelSize), 7), body...)
	f.Add(frame[labelSize:])
	f.Add(Receipt(1).AppendTo(frame, 7)[labelSize:])
	f.Fuzz(func(t *testing.T, frames []byte) {
		first := ReadSegment(7, append(make([]byte, labelSize), frames...), 0)
		again := ReadSegment(7, first.Content, 0)
		if again.Damaged || len(again.Writes) != len(first.Writes) || int(again.Sound) != len(first.Content) {
			t.Errorf("the segment read as %+v, and then as %+v", first, again)
		}
	})
}
