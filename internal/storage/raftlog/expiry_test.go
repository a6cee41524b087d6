package raftlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestNoFileKeepsAnExpiredEntry(t *testing.T) {
	// Segments end by their count of entries, so the small ones never write over the end of a reused file.
	for name, c := range map[string]struct{ writes, entries, keepEntries int }{
		"an idle log":                {writes: 20, keepEntries: 1 << 20},
		"a slow one":                 {writes: 20, entries: 1, keepEntries: 1 << 20},
		"one whose files are reused": {writes: 200, entries: 10, keepEntries: 100},
	} {
		t.Run(name, func(t *testing.T) {
			fs, opts, secret := vfs.NewMem(), Options{SegmentBytes: 256 << 10, SegmentEntries: 50}, []byte("a card's number")
			l := open(t, fs, opts)
			write := func() {
				w := l.StartWrite()
				must(t, w.Run())
				finish(t, l, w)
			}
			onDisk := func() (found bool) {
				ids, err := l.files.list()
				must(t, err)
				for _, id := range ids {
					content, err := disk.ReadFile(fs, l.files.segment(id))
					must(t, err)
					found = found || bytes.Contains(content, secret)
				}
				return found
			}
			g := l.Group(one)
			g.Append(HardState{Term: 1}, []Entry{{Index: 1, Term: 1, Data: append(make([]byte, 100<<10), bytes.Repeat(secret, 3)...)}})
			write()
			for calls := range 4 {
				for range c.writes {
					size, _ := l.Size()
					l.Truncate(size-l.Expired(), c.keepEntries, func(Key) uint64 { return g.Last() })
					for range c.entries {
						add(g, 1, 10)
					}
					write()
				}
				if found := onDisk(); calls == 0 && !found || calls == 3 && found {
					t.Fatalf("after %d calls of Age, the entry's being on the disk is %t", calls, found)
				}
				l.Age()
			}
			last := g.Last()
			must(t, l.Close())
			reopened, err := Open(fs, l.files.path, func(Key) uint64 { return last }, opts)
			if must(t, err); reopened.Group(one).Last() != last {
				t.Errorf("the log ends at %d, and ended at %d", reopened.Group(one).Last(), last)
			}
			must(t, reopened.Close())
		})
	}
}

func TestAFenceGetsEveryFileDeletedAndKeepsWhatIsNeeded(t *testing.T) {
	fs, opts := vfs.NewMem(), Options{SegmentBytes: 256 << 10, SegmentEntries: 50}
	l := open(t, fs, opts)
	g := l.Group(one)
	for range 40 {
		add(g, 1, 10)
		flush(t, l)
	}
	fence, needed := l.Fence(), g.Last()-3
	for writes := 0; ; writes++ {
		gone, err := l.Deleted(fence)
		if must(t, err); gone && writes == 0 || writes > 30 {
			t.Fatalf("after %d writes, the files' being deleted is %t", writes, gone)
		} else if gone {
			break
		}
		l.Expire(fence)
		size, _ := l.Size()
		l.Truncate(size-l.Expired(), 1<<20, func(Key) uint64 { return needed })
		flush(t, l)
	}
	if g.Base().Index != needed || g.Last() != needed+3 {
		t.Errorf("the log has the entries after %d up to %d, and those after %d are needed", g.Base().Index, g.Last(), needed)
	}
}
