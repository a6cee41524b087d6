package raftlog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const dir = "node/log"

var one, two = Key{1, 1}, Key{2, 1}

func nothing(Key) uint64    { return 0 }
func everything(Key) uint64 { return 1 << 60 }

// failer is the part of testing.TB that rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	if err != nil {
		t.Helper()
		t.Fatalf("%v", err)
	}
}

func open(t testing.TB, fs vfs.FS, opts Options) *Log {
	t.Helper()
	l, err := Open(fs, dir, nothing, opts)
	must(t, err)
	return l
}

func flush(t testing.TB, l *Log) {
	w := l.StartWrite()
	must(t, w.Run())
	finish(t, l, w)
}

// finish follows a write's Run.
func finish(t failer, l *Log, w *Write) {
	l.FinishWrite(w)
	if s := l.StartSweep(false); s != nil {
		must(t, s.Run())
	}
}

// add appends n entries of the given size.
func add(g *Group, n, size int) {
	for range n {
		index := g.Last() + 1
		g.Append(HardState{Term: 1}, []Entry{{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, size)}})
	}
}

// fill makes that many writes of n entries each.
func fill(t testing.TB, l *Log, writes, n, size int) {
	for range writes {
		add(l.Group(one), n, size)
		flush(t, l)
	}
}

func readAll(g *Group) (entries []Entry, err error) {
	if g.released() > g.Base().Index {
		if entries, err = g.StartLoad(g.Base().Index+1, g.Last()+1, 1<<30).Run(); err != nil {
			return nil, err
		}
	}
	for index := g.released() + 1; index <= g.Last(); index++ {
		e, _ := g.Cached(index)
		entries = append(entries, e)
	}
	return entries, nil
}

func TestTruncateMeetsItsLimits(t *testing.T) {
	// Ten segments of ten entries of 100 bytes, in which the cases differ only by limits.
	for _, c := range []struct {
		name    string
		bytes   int64
		entries int
		durable uint64
		base    uint64
	}{
		{"within both", 1 << 20, 100, 100, 0},
		{"one entry over", 1 << 20, 99, 100, 10},
		{"over in bytes", 6500, 100, 100, 70},
		{"nothing kept", 0, 0, 100, 100},
		{"a segment's worth is copied", 0, 0, 90, 90},
		{"more is not", 0, 0, 89, 80},
		{"nothing durable", 0, 0, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewMem()
			l := open(t, fs, Options{SegmentBytes: 64 << 10, SegmentEntries: 10})
			fill(t, l, 10, 10, 100)
			l.Group(one).Release(100)
			l.Truncate(c.bytes, c.entries, func(Key) uint64 { return c.durable })
			flush(t, l)

			size, entries := l.Size()
			if base := l.Group(one).Base().Index; base != c.base || entries != int(100-c.base) {
				t.Errorf("base is %d with %d entries, want %d", base, entries, c.base)
			}
			ids, err := l.files.list()
			must(t, err)
			for _, id := range ids {
				data, err := disk.ReadFile(fs, l.files.segment(id))
				must(t, err)
				if after := ranges.LogPosition(le.Uint64(data[16:])); after != notStarted {
					size -= int64(scanSectors(id, data, after).end)
				}
			}
			// A segment counts as soon as it is planned.
			if size != 0 && size != firstOffset {
				t.Errorf("Size is %d more than the files hold", size)
			}
		})
	}
}

func TestUnclaimedGroupsAreKeptAndDroppedOnesAreNot(t *testing.T) {
	fs, opts, gone := vfs.NewMem(), Options{SegmentEntries: 2}, Key{1, 7}
	l := open(t, fs, opts)
	add(l.Group(two), 1, 10)
	add(l.Group(gone), 1, 10)
	fill(t, l, 2, 2, 10)
	l.Drop(gone)
	flush(t, l)

	l = open(t, fs, opts)
	l.Truncate(0, 0, func(k Key) uint64 { return map[Key]uint64{one: 4}[k] })
	flush(t, l)

	l = open(t, fs, opts)
	if keys := l.Keys(); !slices.Equal(keys, []Key{one, two}) {
		t.Errorf("keys are %v", keys)
	}
	if _, ok := l.Group(two).Cached(1); !ok || l.Group(one).Base().Index != 4 {
		t.Errorf("unclaimed entry kept: %v; base of the other group: %v", ok, l.Group(one).Base())
	}
}

func TestLoadStopsAtItsLimits(t *testing.T) {
	l := open(t, vfs.NewMem(), Options{})
	fill(t, l, 1, 10, 100)
	l.Group(one).Release(8)
	for _, c := range []struct {
		hi             uint64
		maxBytes, want int
	}{{9, 0, 1}, {9, 299, 2}, {9, 300, 3}, {4, 1000, 3}, {11, 1000, 8}} {
		entries, err := l.Group(one).StartLoad(1, c.hi, c.maxBytes).Run()
		if err != nil || len(entries) != c.want {
			t.Errorf("%+v: got %d entries, %v", c, len(entries), err)
		}
	}
}

// A process killed between its write and its sync leaves a frame that reads well.
// The next process acknowledges those entries, so power loss must not take them.
func TestOpenMakesWhatItKeepsDurable(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), Options{})
	add(l.Group(one), 1, 10)
	if err := l.StartWrite().Run(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("the write gave %v", err)
	}
	kept := open(t, mem, Options{}).Group(one).Last()
	after := open(t, mem.CrashClone(vfs.CrashCloneCfg{}), Options{}).Group(one).Last()
	if kept != 1 || after != 1 {
		t.Fatalf("%d entries after the restart, %d after power loss", kept, after)
	}
}

// Under the race detector this shows that Run shares no memory with the loop.
func TestJobsRunBesideTheLoop(t *testing.T) {
	fs, opts := vfs.NewMem(), Options{SegmentEntries: 8}
	l := open(t, fs, opts)
	g := l.Group(one)
	for range 100 {
		add(g, 1, 50)
		through, w, errs := g.Last(), l.StartWrite(), make(chan error, 2)
		go func() { errs <- w.Run() }()
		if lo := g.Base().Index + 1; lo <= g.released() {
			ld := g.StartLoad(lo, through, 1<<20)
			go func() { _, err := ld.Run(); errs <- err }()
		} else {
			errs <- nil
		}
		add(g, 1, 50)
		l.Truncate(0, 0, func(Key) uint64 { return max(g.released(), 2) - 2 })
		for range 2 {
			if err := <-errs; !errors.Is(err, ErrTruncated) {
				must(t, err)
			}
		}
		finish(t, l, w)
		g.Release(through)
	}
	if g = open(t, fs, opts).Group(one); g.Last() != 199 || g.Base().Index < 150 {
		t.Fatalf("the log holds (%d, %d]", g.Base().Index, g.Last())
	}
}

func TestBrokenInvariantsPanic(t *testing.T) {
	hs := HardState{Term: 1}
	// Entries 1 and 2 are released, 3 is synced, and 4 is only buffered.
	for name, misuse := range map[string]func(*Log, *Group){
		"gap":                  func(_ *Log, g *Group) { g.Append(hs, []Entry{{Index: 6, Term: 1}}) },
		"gap within":           func(_ *Log, g *Group) { g.Append(hs, []Entry{{Index: 5, Term: 1}, {Index: 7, Term: 1}}) },
		"overwrite of applied": func(_ *Log, g *Group) { g.Append(hs, []Entry{{Index: 2, Term: 1}}) },
		"term goes back":       func(_ *Log, g *Group) { g.Append(HardState{}, nil) },
		"release of unsynced":  func(_ *Log, g *Group) { g.Release(4) },
		"load of cached":       func(_ *Log, g *Group) { g.StartLoad(3, 4, 1) },
		"use after drop":       func(l *Log, g *Group) { l.Drop(one); g.Reset(replica.Origin) },
		"two writes":           func(l *Log, _ *Group) { l.StartWrite(); l.StartWrite() },
		"finish without run":   func(l *Log, _ *Group) { l.FinishWrite(l.StartWrite()) },
	} {
		t.Run(name, func(t *testing.T) {
			l := open(t, vfs.NewMem(), Options{})
			fill(t, l, 1, 3, 1)
			g := l.Group(one)
			g.Release(2)
			add(g, 1, 1)
			defer func() {
				if _, ours := recover().(string); !ours {
					t.Error("no panic of the log's own")
				}
			}()
			misuse(l, g)
		})
	}
}
