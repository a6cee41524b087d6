package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// threeSegments returns a closed log with two writes of one entry in each segment.
func threeSegments(t *testing.T) directory {
	fs := vfs.NewMem()
	l := open(t, fs, Options{SegmentEntries: 2, SegmentBytes: 4 * payloadSize})
	fill(t, l, 6, 1, 10)
	must(t, l.Close())
	return directory{fs: fs, path: dir}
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

// smudge spoils more of a sector than can be corrected.
func smudge(offset int) func([]byte) []byte {
	return func(data []byte) []byte { return flip(offset + 2)(flip(offset)(data)) }
}

// onDisk returns where an address is in its file.
func onDisk(at address) int { return int(at.offset/payloadSize*sectorSize + at.offset%payloadSize) }

func TestNoFlippedByteLosesDataSilently(t *testing.T) {
	names := threeSegments(t)
	sound := open(t, threeSegments(t).fs, Options{}).Group(one).cache
	for _, path := range []string{names.manifest(), names.segment(1), names.segment(2), names.segment(3)} {
		info, err := names.fs.Stat(path)
		must(t, err)
		size := int(info.Size())
		for offset := range size {
			d := threeSegments(t)
			edit(t, d.fs, path, flip(offset))
			l, err := Open(d.fs, dir, nothing, Options{})
			// Each segment has a label, two writes, and blank sectors. The first of those
			// in the last segment is where a seventh write would be.
			sector := offset / sectorSize
			if offset < labelSize || sector == 3 && path == d.segment(3) {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%s, byte %d: got %v", path, offset, err)
				}
			} else if err != nil || !reflect.DeepEqual(l.Group(one).cache, sound) || (l.Mended() == 1) != (sector == 1 || sector == 2) {
				t.Fatalf("%s, byte %d: one bad byte cost entries: %v", path, offset, err)
			}
		}
	}
}

func TestNoWiderDamageLosesDataSilently(t *testing.T) {
	for segment := range segmentID(3) {
		for offset := sectorSize; offset < 3*sectorSize; offset++ {
			d := threeSegments(t)
			edit(t, d.fs, d.segment(segment+1), smudge(min(offset, offset/sectorSize*sectorSize+sectorSize-3)))
			if _, err := Open(d.fs, dir, nothing, Options{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("segment %d, byte %d: got %v", segment+1, offset, err)
			}
		}
	}
}

// The sector is made to look as if its only fault were one byte, which is really sound.
func TestAWrongCorrectionIsNotBelieved(t *testing.T) {
	d := threeSegments(t)
	edit(t, d.fs, d.segment(3), func(data []byte) []byte {
		sector := data[2*sectorSize:][:sectorSize]
		sector[20] ^= 1
		sector[21] ^= 1
		le.PutUint32(sector[sectorSize-4:], sectorSum(sector, 2))
		sector[21] ^= 1
		return data
	})
	if _, err := Open(d.fs, dir, nothing, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestEntriesAreJoinedAcrossADamagedWriteOnlyIfNothingCanBeMissing(t *testing.T) {
	for _, c := range []struct {
		name string
		// commit is saved before the damaged write, which has lost. after comes later.
		commit      uint64
		lost, after []Entry
		holed       bool
	}{
		{name: "the next entry is of the same term", after: []Entry{{Index: 3, Term: 1}}},
		{name: "it is of a later term, and those before it had committed", commit: 2, after: []Entry{{Index: 3, Term: 2}}},
		{name: "they had not, and were replaced", commit: 1, lost: []Entry{{Index: 2, Term: 2}}, after: []Entry{{Index: 3, Term: 2}}, holed: true},
		{name: "an entry is missing", commit: 2, lost: []Entry{{Index: 3, Term: 1}}, after: []Entry{{Index: 4, Term: 1}}, holed: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewMem()
			l := open(t, fs, Options{})
			g, last := l.Group(one), HardState{Term: 2, Vote: 3, Commit: 2}
			g.Append(HardState{Term: 1, Commit: c.commit}, []Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}})
			flush(t, l)
			g.Append(last, c.lost)
			add(l.Group(two), 1, 700)
			flush(t, l)
			damaged := onDisk(l.Group(two).slot(1).address) + 600
			l.Drop(two)
			g.Append(last, c.after)
			flush(t, l)
			edit(t, fs, l.files.segment(1), smudge(damaged))

			l = open(t, fs, Options{Expected: []Key{one}})
			g = l.Group(one)
			if l.Holed(one) != c.holed || (g.Base().Index == g.Last()) != c.holed || g.Last() != c.after[0].Index || g.HardState() != last {
				t.Fatalf("holed is %t, with entries (%d, %d] and %+v", l.Holed(one), g.Base().Index, g.Last(), g.HardState())
			}
		})
	}
}

func TestLostFilesAreCorruption(t *testing.T) {
	for name, damage := range map[string]func(d directory) error{
		"manifest":       func(d directory) error { return d.fs.Remove(d.manifest()) },
		"oldest segment": func(d directory) error { return d.fs.Remove(d.segment(1)) },
		"middle segment": func(d directory) error { return d.fs.Remove(d.segment(2)) },
		"newest segment": func(d directory) error { return d.fs.Remove(d.segment(3)) },
		"emptied":        func(d directory) error { return disk.WriteFile(d.fs, d.segment(3), nil) },
		"cut at a frame": func(d directory) error { return disk.WriteFile(d.fs, d.segment(2), labelSector(2, 2)) },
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

// The same holes in the last write are a torn write if they hold what was there before
// it, and damage if they hold zeros.
func TestHolesInTheLastWrite(t *testing.T) {
	const size = 4
	for lost := 1; lost < 1<<size; lost++ {
		for _, zeroed := range []bool{false, true} {
			t.Run(fmt.Sprintf("sectors %04b zeroed %v", lost, zeroed), func(t *testing.T) {
				fs := vfs.NewMem()
				l := open(t, fs, Options{})
				fill(t, l, 1, 1, 10)
				before, err := disk.ReadFile(fs, l.files.segment(1))
				must(t, err)
				if zeroed {
					clear(before)
				}
				fill(t, l, 1, 1, (size-1)*payloadSize)
				edit(t, fs, l.files.segment(1), func(data []byte) []byte {
					for i := range size {
						if at := (2 + i) * sectorSize; lost>>i&1 != 0 {
							copy(data[at:at+sectorSize], before[at:])
						}
					}
					return data
				})
				l, err = Open(fs, dir, nothing, Options{})
				if zeroed {
					if !errors.Is(err, ErrCorrupt) {
						t.Fatalf("got %v", err)
					}
					return
				}
				must(t, err)
				if l.Position() != 1 || l.Group(one).Last() != 1 {
					t.Fatalf("position %d, last %d", l.Position(), l.Group(one).Last())
				}
			})
		}
	}
}

// A tail that is zeroed or cut must never pass for a write that was not finished, in a
// new segment or in one that is used again.
func TestALostTailIsNeverTakenForATornWrite(t *testing.T) {
	harms := map[string]func(data []byte, from int) []byte{
		"zeroed": func(data []byte, from int) []byte { clear(data[from:]); return data },
		"cut":    func(data []byte, from int) []byte { return data[:from] },
	}
	for _, earlier := range []int{0, 40} {
		fs, opts := vfs.NewCrashableMem(), Options{SegmentBytes: 12 * payloadSize}
		l := open(t, fs, opts)
		fillAndTruncate(t, l, earlier)
		fill(t, l, 3, 1, 700)
		last, end, path := l.Group(one).Last(), onDisk(l.synced), l.files.segment(l.files.last)
		for name, harm := range harms {
			for from := 0; from < l.files.capacity*sectorSize; from += 37 {
				harmed := fs.CrashClone(vfs.CrashCloneCfg{})
				edit(t, harmed, path, func(data []byte) []byte { return harm(data, from) })
				got, err := Open(harmed, dir, everything, opts)
				switch {
				case from < end && !errors.Is(err, ErrCorrupt):
					t.Fatalf("%s from byte %d of %d, after %d writes: got %v", name, from, end, earlier, err)
				case from >= end+2*sectorSize && (err != nil || got.Group(one).Last() != last):
					t.Fatalf("%s from byte %d, past the log's end at %d: entries were lost: %v", name, from, end, err)
				}
			}
		}
	}
}

// fillAndTruncate makes that many writes, and drops each segment once it is full.
func fillAndTruncate(t *testing.T, l *Log, writes int) {
	for range writes {
		l.Truncate(0, 0, func(Key) uint64 { return l.Group(one).Last() })
		fill(t, l, 1, 1, 300)
	}
}

// Write 2 is damaged. It held an entry of one group, and perhaps anything else.
func TestADamagedWriteIsSkippedOnlyIfNothingCanNeedIt(t *testing.T) {
	for _, c := range []struct {
		name           string
		applied        uint64
		quietNeighbour bool
		expected       []Key
		heals          bool
	}{
		{"the state covers it", 3, false, []Key{one, two}, true},
		{"the state ends with it, so its term cannot be checked and the replica must wait", 2, false, []Key{one, two}, true},
		{"another group has written nothing since", 3, true, []Key{one, two}, false},
		{"a replica has no record at all", 3, false, []Key{one, two, {3, 1}}, false},
		{"the replicas are not known", 3, false, nil, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewMem()
			l := open(t, fs, Options{})
			for write := range 5 {
				if add(l.Group(one), 1, 700); write == 0 || !c.quietNeighbour {
					add(l.Group(two), 1, 1)
				}
				flush(t, l)
			}
			edit(t, fs, l.files.segment(1), smudge(onDisk(l.Group(one).slot(2).address)+600))
			// Twice, since the first Open rewrites the segment.
			for range 2 {
				l, err := Open(fs, dir, func(Key) uint64 { return c.applied }, Options{Expected: c.expected})
				if !c.heals {
					if !errors.Is(err, ErrCorrupt) {
						t.Fatalf("got %v", err)
					}
					continue
				}
				must(t, err)
				entries, err := readAll(l.Group(one))
				if err != nil || len(entries) != 2 || entries[0].Index != 4 || l.Skipped() != 1 || l.Holed(one) != (c.applied < 3) || l.Position() != 5 {
					t.Fatalf("%d entries at position %d, with %d writes skipped: %v", len(entries), l.Position(), l.Skipped(), err)
				}
			}
		})
	}
}

func TestSalvageKeepsWhatFollowsTheState(t *testing.T) {
	for _, c := range []struct {
		name    string
		damaged uint64
		applied replica.Position
		entries int
	}{
		{"damage after the state ends the run", 5, replica.Position{Index: 2, Term: 1}, 2},
		{"damage before it does not", 1, replica.Position{Index: 3, Term: 1}, 3},
		{"the last write is damaged", 6, replica.Position{Index: 2, Term: 1}, 3},
		{"the state is of another branch", 6, replica.Position{Index: 2, Term: 7}, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := threeSegments(t)
			at := open(t, d.fs, Options{}).Group(one).slot(c.damaged).address
			edit(t, d.fs, d.segment(at.segment), smudge(onDisk(at)))
			must(t, d.fs.Remove(d.manifest()))
			runs, err := Salvage(d.fs, dir, map[Key]replica.Position{one: c.applied})
			if run := runs[one].Entries; err != nil || len(run) != c.entries || len(run) > 0 && (run[0].Index != c.applied.Index+1 || len(run[0].Data) != 10) {
				t.Fatalf("got %v, %v", run, err)
			}
		})
	}
}

func TestALoadFromASegmentThatIsInUseAgainIsNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, Options{SegmentBytes: 64 << 10, SegmentEntries: 2})
	fill(t, l, 2, 1, 300)
	r, s := reader{directory: l.files.directory}, *l.Group(one).slot(1)
	defer r.close()
	must(t, r.open(s.segment))
	fillAndTruncate(t, l, 4+2*minSpares)
	if err := r.read(s, make([]byte, 300)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
}

func TestNothingReplacesABar(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, Options{})
	l.SetHighWater(3, ranges.Barred)
	l.SetHighWater(3, ranges.HighWater{Process: 1, Position: 2})
	flush(t, l)
	if got := open(t, fs, Options{}).HighWater(3); got != ranges.Barred {
		t.Fatalf("got %+v", got)
	}
}

func TestDamageAfterOpenIsNeitherLoadedNorCopied(t *testing.T) {
	d := threeSegments(t)
	l, err := Open(d.fs, dir, everything, Options{})
	must(t, err)
	g := l.Group(one)
	edit(t, d.fs, d.segment(1), flip(onDisk(g.slot(2).address)))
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
	f.Add(slices.Concat(reset, entries, appendHighWater(nil, 3, ranges.HighWater{Process: 4, Position: 5})))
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

// The replica's only entries are in the damaged write, and it has voted since. If it came
// back with an empty log, it would help to elect a leader that lacks them.
func TestAVoteAfterADamagedWriteDoesNotMakeALogWhole(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, Options{})
	add(l.Group(one), 1, 700)
	flush(t, l)
	l.Group(one).Append(HardState{Term: 9, Vote: 2}, nil)
	flush(t, l)
	edit(t, fs, l.files.segment(1), smudge(onDisk(l.Group(one).slot(1).address)+600))
	if l, err := Open(fs, dir, nothing, Options{Expected: []Key{one}}); err == nil {
		t.Fatalf("it opened with a log that ends at entry %d", l.Group(one).Last())
	} else if !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}
