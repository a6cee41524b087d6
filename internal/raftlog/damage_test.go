package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// threeSegments returns a closed log with two writes of one entry in each segment.
func threeSegments(t *testing.T) directory {
	fs := vfs.NewMem()
	l := open(t, fs, Options{SegmentEntries: 2})
	fill(t, l, 6, 1, 10)
	must(t, l.Close())
	return directory{fs, dir}
}

func edit(t testing.TB, fs vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := disk.ReadFile(fs, path)
	must(t, err)
	must(t, disk.WriteFile(fs, path, change(data)))
}

func flip(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 0x10
		return data
	}
}

func TestNoFlippedByteLosesDataSilently(t *testing.T) {
	names := threeSegments(t)
	for _, path := range []string{names.manifest(), names.segment(1), names.segment(2), names.segment(3)} {
		info, err := names.fs.Stat(path)
		must(t, err)
		size := int(info.Size())
		for offset := range size {
			d := threeSegments(t)
			edit(t, d.fs, path, flip(offset))
			l, err := Open(d.fs, dir, nothing, Options{})
			if lastReceipt := path != d.manifest() && offset >= size-headerSize; !lastReceipt {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%s, byte %d: got %v", path, offset, err)
				}
			} else if err != nil || l.Group(one).Last() != 6 {
				t.Fatalf("%s, byte %d: a damaged receipt cost entries: %v", path, offset, err)
			}
		}
	}
}

func TestLostFilesAreCorruption(t *testing.T) {
	for name, damage := range map[string]func(d directory) error{
		"manifest":       func(d directory) error { return d.fs.Remove(d.manifest()) },
		"oldest segment": func(d directory) error { return d.fs.Remove(d.segment(1)) },
		"middle segment": func(d directory) error { return d.fs.Remove(d.segment(2)) },
		"newest segment": func(d directory) error { return d.fs.Remove(d.segment(3)) },
		"emptied":        func(d directory) error { return disk.WriteFile(d.fs, d.segment(3), nil) },
		"cut at a frame": func(d directory) error { return disk.WriteFile(d.fs, d.segment(2), encodeLabel(segmentMagic, 2, 2)) },
		"misnamed": func(d directory) error {
			return errors.Join(d.fs.Remove(d.segment(1)), d.fs.Link(d.segment(2), d.segment(1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := threeSegments(t)
			must(t, damage(d))
			// Twice, since a refusal must not tidy the evidence away.
			for range 2 {
				if _, err := Open(d.fs, dir, nothing, Options{}); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("got %v", err)
				}
			}
		})
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	d := threeSegments(t)
	edit(t, d.fs, d.segment(2), func(data []byte) []byte {
		le.PutUint32(data[8:], version+1)
		le.PutUint32(data[24:], checksum(data[:24]))
		return data
	})
	if _, err := Open(d.fs, dir, nothing, Options{}); !errors.Is(err, ErrVersion) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// The same holes in the last write are a torn tail without its receipt, and
// corruption with it.
func TestHolesInTheLastWrite(t *testing.T) {
	const block, blocks = 4096, 4
	for lost := 1; lost < 1<<blocks; lost++ {
		for _, synced := range []bool{false, true} {
			t.Run(fmt.Sprintf("blocks %04b synced %v", lost, synced), func(t *testing.T) {
				fs := vfs.NewMem()
				l := open(t, fs, Options{})
				fill(t, l, 1, 1, 10)
				start, _ := l.Size()
				start -= headerSize // The first write's receipt is unsynced too.
				fill(t, l, 1, 1, (blocks-1)*block)
				edit(t, fs, l.files.segment(1), func(data []byte) []byte {
					frame := data[:len(data)-headerSize]
					for b := range blocks {
						if lost>>b&1 != 0 {
							clear(frame[max(int(start), b*block):min(len(frame), (b+1)*block)])
						}
					}
					if synced {
						return data
					}
					return frame
				})
				l, err := Open(fs, dir, nothing, Options{})
				if synced {
					if !errors.Is(err, ErrCorrupt) {
						t.Fatalf("got %v", err)
					}
					return
				}
				must(t, err)
				if l.Position() != 1 || l.Group(one).Last() != 1 || l.Torn() == 0 {
					t.Fatalf("position %d, last %d, %d bytes cut", l.Position(), l.Group(one).Last(), l.Torn())
				}
			})
		}
	}
}

func TestACopyOfASegmentInATornWriteIsNotAFrame(t *testing.T) {
	other := threeSegments(t)
	value, err := disk.ReadFile(other.fs, other.segment(1))
	must(t, err)
	fs := vfs.NewMem()
	l := open(t, fs, Options{})
	l.Group(one).Append(HardState{Term: 1}, []Entry{{Index: 1, Term: 1, Data: append(value, "end"...)}})
	flush(t, l)
	edit(t, fs, l.files.segment(1), func(data []byte) []byte { return data[:len(data)-headerSize-1] })
	if last := open(t, fs, Options{}).Group(one).Last(); last != 0 {
		t.Fatalf("kept %d entries", last)
	}
}

func TestDamageAfterOpenIsNeitherLoadedNorCopied(t *testing.T) {
	d := threeSegments(t)
	l, err := Open(d.fs, dir, everything, Options{})
	must(t, err)
	g := l.Group(one)
	edit(t, d.fs, d.segment(1), flip(int(g.slot(2).offset)))
	if _, err := g.StartLoad(1, 3, 100).Run(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the load gave %v", err)
	}
	l.Truncate(0, 0, nothing)
	if err := l.StartWrite().Run(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the copy gave %v", err)
	}
}

// FuzzRecords puts arbitrary bytes behind a valid checksum. Open must refuse them
// as corrupt, or else be able to serve every entry that it accepted.
func FuzzRecords(f *testing.F) {
	hs := HardState{Term: 2, Vote: 1, Commit: 1}
	entries := append(appendEntryHead(appendEntriesHead(nil, one, hs, 2, 1), 2, 3<<1), "abc"...)
	reset := appendBase(nil, kindReset, one, hs, replica.Origin)
	f.Add(entries)
	f.Add(entries[:len(entries)-1])
	f.Add(slices.Concat(reset, entries, appendWitness(nil, 3, Witness{4, 5})))
	f.Add(slices.Concat(entries, appendBase(nil, kindCheckpoint, one, hs, replica.Origin), appendDrop(nil, two)))
	f.Fuzz(func(t *testing.T, body []byte) {
		var rec record
		var malformed error
		for in := wire.NewReader(body); in.More() && malformed == nil; {
			malformed = rec.decode(&in)
			for _, e := range rec.entries {
				if !bytes.HasSuffix(body[:len(body)-e.trailing], e.Data) {
					t.Fatalf("entry %d is not where the decoder says", e.Index)
				}
			}
		}

		fs := vfs.NewMem()
		l := open(t, fs, Options{})
		l.next.frame = append(l.next.frame, body...)
		flush(t, l)
		l, err := Open(fs, dir, everything, Options{})
		if errors.Is(err, ErrCorrupt) {
			return
		}
		must(t, errors.Join(err, malformed))
		for _, g := range l.groups {
			if len(g.slots) > 0 {
				_, err := readAll(g)
				must(t, err)
			}
		}
	})
}
