package raftlog

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/migrate"
)

func labelOfVersion1(magic string, id segmentID, value uint64) []byte {
	buf := encodeLabel(magic, id, value)
	le.PutUint32(buf[8:], 1)
	le.PutUint32(buf[24:], checksum(buf[:24]))
	return buf
}

// logOfVersion1 returns a log of one segment, with three writes of one entry of 700 bytes.
func logOfVersion1(t *testing.T) directory {
	return logOfVersion1With(t, bytes.Repeat([]byte{1}, 700), bytes.Repeat([]byte{2}, 700), bytes.Repeat([]byte{3}, 700))
}

// logOfVersion1With returns a log of one segment, with a write for each entry.
func logOfVersion1With(t *testing.T, entries ...[]byte) directory {
	d := directory{fs: vfs.NewMem(), path: dir}
	data := labelOfVersion1(segmentMagic, 1, 0)
	for i, entry := range entries {
		index := uint64(i + 1)
		body := appendEntryHead(appendEntriesHead(nil, one, HardState{Term: 1}, index, 1), 1, shapeOf(Entry{Data: entry}))
		body = append(body, entry...)
		data = migrate.Header{Position: ranges.LogPosition(index), Length: uint32(len(body)), Sum: checksum(body)}.AppendTo(data, 1)
		data = append(data, body...)
		data = migrate.Receipt(ranges.LogPosition(index)).AppendTo(data, 1)
	}
	must(t, errors.Join(disk.MakeDir(d.fs, dir), disk.WriteFile(d.fs, d.segment(1), data), disk.WriteFile(d.fs, d.manifest(), labelOfVersion1(manifestMagic, 1, 1))))
	return d
}

func TestALogOfVersion1GoesOnInVersion2(t *testing.T) {
	d := logOfVersion1(t)
	for last := 5; last <= 9; last += 2 {
		l, err := Open(d.fs, dir, everything, Options{})
		must(t, err)
		fill(t, l, 2, 1, 700)
		entries, err := readAll(l.Group(one))
		if err != nil || len(entries) != last || l.files.last != 2 {
			t.Fatalf("%d entries in %d segments, want %d in 2: %v", len(entries), l.files.last, last, err)
		}
		for _, e := range entries {
			if !bytes.Equal(e.Data, bytes.Repeat([]byte{byte(e.Index)}, 700)) {
				t.Fatalf("entry %d holds %v", e.Index, e.Data)
			}
		}
	}
	l, err := Open(d.fs, dir, everything, Options{})
	must(t, err)
	flush(t, l)
	spares := l.files.lastNamed()
	l.Truncate(0, 0, func(Key) uint64 { return 2 })
	flush(t, l)
	entries, err := readAll(open(t, d.fs, Options{}).Group(one))
	if err != nil || len(entries) != 7 || entries[0].Data[699] != 3 || l.files.lastNamed() != spares {
		t.Fatalf("%d entries, and spares up to %d and not %d, once the old segment has gone: %v", len(entries), l.files.lastNamed(), spares, err)
	}
}

func TestTheLastWriteOfVersion1IsTornOnlyWithoutItsReceipt(t *testing.T) {
	d := logOfVersion1(t)
	edit(t, d.fs, d.segment(1), func(data []byte) []byte { return flip(len(data) - 100)(data) })
	if _, err := Open(d.fs, dir, nothing, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("with its receipt: got %v", err)
	}
	edit(t, d.fs, d.segment(1), func(data []byte) []byte { return data[:len(data)-migrate.HeaderSize] })
	if l := open(t, d.fs, Options{}); l.Group(one).Last() != 2 || l.Torn() == 0 {
		t.Fatalf("without it: %d entries, and %d bytes cut", l.Group(one).Last(), l.Torn())
	}
}

func TestNoFlippedByteOfVersion1LosesDataSilently(t *testing.T) {
	small := func() directory { return logOfVersion1With(t, []byte("one"), []byte("two")) }
	whole, err := disk.ReadFile(small().fs, small().segment(1))
	must(t, err)
	for offset := range whole {
		d := small()
		edit(t, d.fs, d.segment(1), flip(offset))
		l, err := Open(d.fs, dir, nothing, Options{})
		if lastReceipt := offset >= len(whole)-migrate.HeaderSize; !lastReceipt && !errors.Is(err, ErrCorrupt) || lastReceipt && (err != nil || l.Group(one).Last() != 2) {
			t.Fatalf("byte %d of %d: got %v", offset, len(whole), err)
		}
	}
}

// The same holes are a torn write without its receipt, and damage with it.
func TestHolesInTheLastWriteOfVersion1(t *testing.T) {
	const block, blocks = 4096, 4
	first := []byte("first")
	before := logOfVersion1With(t, first)
	kept, err := disk.ReadFile(before.fs, before.segment(1))
	must(t, err)
	start := len(kept) - migrate.HeaderSize // The first write's receipt is unsynced too.
	for lost := 1; lost < 1<<blocks; lost++ {
		for _, synced := range []bool{false, true} {
			d := logOfVersion1With(t, first, bytes.Repeat([]byte{2}, (blocks-1)*block))
			edit(t, d.fs, d.segment(1), func(data []byte) []byte {
				frame := data[:len(data)-migrate.HeaderSize]
				for b := range blocks {
					if lost>>b&1 != 0 {
						clear(frame[max(start, b*block):min(len(frame), (b+1)*block)])
					}
				}
				if synced {
					return data
				}
				return frame
			})
			l, err := Open(d.fs, dir, nothing, Options{})
			if synced && !errors.Is(err, ErrCorrupt) || !synced && (err != nil || l.Position() != 1 || l.Group(one).Last() != 1 || l.Torn() == 0) {
				t.Errorf("without blocks %04b, and with synced %t: got %v", lost, synced, err)
			}
		}
	}
}

func TestACopyOfASegmentInATornWriteOfVersion1IsNotAFrame(t *testing.T) {
	other := logOfVersion1(t)
	value, err := disk.ReadFile(other.fs, other.segment(1))
	must(t, err)
	d := logOfVersion1With(t, append(value, "end"...))
	edit(t, d.fs, d.segment(1), func(data []byte) []byte { return data[:len(data)-migrate.HeaderSize-1] })
	if last := open(t, d.fs, Options{}).Group(one).Last(); last != 0 {
		t.Fatalf("kept %d entries", last)
	}
}
