package state

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// shop is a store of several ranges, each with one value that fills a block.
type shop struct {
	*node
	states []*replica.State
	values []string
}

func shopKey(i int) string { return merchant(10*i) + "/balance" }

func newShop(t *testing.T, fs vfs.FS) *shop {
	s := &shop{node: openOn(t, fs)}
	for i := range 8 {
		s.states = append(s.states, s.create(ranges.ID(i+1), merchant(10*i), merchant(10*i+10)))
		s.values = append(s.values, noise(blockBytes+1000))
		s.w.Put(api.Space_SPACE_USER, []byte(shopKey(i)), []byte(s.values[i]), 1)
	}
	must(t, s.w.Commit())
	must(t, s.Flush())
	return s
}

// noise does not compress, so it can be found in a table.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

func (n *node) files(part string) (paths []string) {
	names, err := n.fs.List("state")
	must(n.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, part) {
			paths = append(paths, n.fs.PathJoin("state", name))
		}
	}
	return paths
}

// tableOf returns the newest table that starts with a key of the given prefix.
func (n *node) tableOf(prefix byte) (number tableNumber, path string) {
	tables, err := liveTables(n.db)
	must(n.t, err)
	for _, t := range tables {
		if t.smallest.UserKey[0] == prefix {
			number = t.number
		}
	}
	return number, n.tablePath(number)
}

func contents(t testing.TB, fs vfs.FS, path string) []byte {
	data, err := disk.ReadFile(fs, path)
	must(t, err)
	return data
}

// flip changes the file in place, so that those who have it open see the change.
func flip(t testing.TB, fs vfs.FS, path string, offset int, bits byte) {
	was := contents(t, fs, path)[offset]
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte{was ^ bits}, int64(offset))
	must(t, errors.Join(err, f.Sync(), f.Close()))
}

func (s *shop) spoil(i int) {
	_, path := s.tableOf(dataPrefix)
	flip(s.t, s.fs, path, bytes.Index(contents(s.t, s.fs, path), []byte(s.values[i][100:120])), 0x11)
}

func (n *node) clone() *vfs.MemFS { return n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }

func (n *node) scrub() (bad int) {
	tables, err := n.Tables(nil)
	must(n.t, err)
	for _, t := range tables {
		found, err := n.CheckTable(t.Number, func(int) error { return nil })
		must(n.t, err)
		bad += found
	}
	return bad
}

func (n *node) lost(key string) bool {
	return slices.ContainsFunc(n.Losses()[api.Space_SPACE_USER], func(s keys.Span) bool { return s.Contains([]byte(key)) })
}

// expectLost checks that the store has lost the values of the given ranges, and still has
// the others.
func (s *shop) expectLost(n *node, want ...int) {
	n.t.Helper()
	stored := n.dump(dataPrefix)
	for i, value := range s.values {
		record := stored[string(dataKey(nil, api.Space_SPACE_USER, []byte(shopKey(i))))]
		if lost := n.lost(shopKey(i)); lost != slices.Contains(want, i) || !lost && !strings.Contains(record, value) {
			n.t.Errorf("value %d: lost is %v, and it has %d bytes; the losses are %v", i, lost, len(record), n.Losses())
		}
	}
}

func (n *node) compactAll() {
	n.t.Helper()
	must(n.t, n.db.Set([]byte("e"), nil, pebble.NoSync)) // With the next, it overlaps every table.
	must(n.t, n.db.DeleteRange([]byte("e"), []byte("e\x00"), pebble.NoSync))
	must(n.t, n.db.Delete(dataKey(nil, api.Space_SPACE_USER, nil), pebble.NoSync))
	must(n.t, n.db.Delete(dataKey(nil, api.Space_SPACE_SYSTEM, nil), pebble.NoSync))
	must(n.t, n.db.Compact(context.Background(), []byte("a"), []byte("z"), false))
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting until " + what)
		}
	}
}

func (n *node) awaitMended() {
	eventually(n.t, "the bad block is mended", func() bool {
		n.bad.mu.Lock()
		defer n.bad.mu.Unlock()
		return n.BadBlocks() > 0 && len(n.bad.suspects) == 0
	})
}

func TestBadBlockCostsOnlyItsKeys(t *testing.T) {
	for name, find := range map[string]func(*shop){
		"a read": func(s *shop) {
			if _, err := s.Read(request(nil, get(shopKey(3))), s.states[3].Desc); !IsDamage(err) {
				s.t.Errorf("the read gave %v", err)
			}
		},
		"a compaction": func(s *shop) {
			for range 2 * flushesPerCompaction {
				s.w.Put(api.Space_SPACE_USER, []byte(shopKey(3)+"/other"), nil, 1)
				must(s.t, errors.Join(s.w.Commit(), s.Flush()))
			}
		},
		"an outgoing snapshot": func(s *shop) {
			snap := s.Snapshot(*s.states[3], 7)
			defer snap.Close()
			if _, err := snap.WriteTo(io.Discard); !IsDamage(err) {
				s.t.Errorf("the snapshot gave %v", err)
			}
		},
		"the scrub": func(s *shop) { s.scrub() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, vfs.NewCrashableMem())
			s.spoil(3)
			find(s)
			s.awaitMended()
			must(t, s.MustReopen())
			s.expectLost(s.node, 3)
			s.expectLost(s.crashed(), 3)
			s.compactAll()
			s.expectLost(s.node, 3)
			if bad, kept := s.scrub(), s.files(damagedDir); bad != 0 || len(kept) != 1 {
				t.Errorf("%d bad blocks are left, and the original is in %v", bad, kept)
			}
		})
	}
}

// Left to itself, Pebble would search this block for minutes before it gave up.
func TestLargeBadBlockFailsAtOnce(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.values[3] = noise(8 << 20)
	s.w.Put(api.Space_SPACE_USER, []byte(shopKey(3)), []byte(s.values[3]), 2)
	must(t, errors.Join(s.w.Commit(), s.Flush()))
	s.spoil(3)
	began := time.Now()
	if _, err := s.Read(request(nil, get(shopKey(3))), s.states[3].Desc); !IsDamage(err) || time.Since(began) > 10*time.Second {
		t.Errorf("got %v after %v", err, time.Since(began))
	}
	s.awaitMended()
	s.expectLost(s.node, 3)
}

func TestUnreadableSectorIsABadBlock(t *testing.T) {
	var sector atomic.Int64
	var path atomic.Pointer[string]
	s := newShop(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if p := path.Load(); p == nil || op.Path != *p || op.Offset != sector.Load() {
			return nil
		}
		if op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		if op.Kind == errorfs.OpFileWriteAt {
			path.Store(nil) // The disk remaps the sector.
		}
		return nil
	})))
	number, name := s.tableOf(dataPrefix)
	f, err := s.openTable(number)
	must(t, err)
	blocks, err := f.dataBlocks()
	must(t, err)
	f.close()
	sector.Store(int64(blocks[5].Offset))
	path.Store(&name)
	if _, err := s.Read(request(nil, get(shopKey(5))), s.states[5].Desc); !IsDamage(err) {
		t.Errorf("the read gave %v", err)
	}
	s.awaitMended()
	s.expectLost(s.node, 5)
}

// Whichever byte of a table goes bad, each key is either listed as lost or reads as it did.
func TestNoBadByteOfATableGoesUnnoticed(t *testing.T) {
	n := newNode(t)
	key := func(i int) []byte { return dataKey(nil, api.Space_SPACE_USER, fmt.Appendf(nil, "%s/k", merchant(i))) }
	fill := func(step int) {
		for i := 0; i < 60; i += step {
			must(t, n.db.Set(key(i), []byte(noise(blockBytes/27)), pebble.NoSync))
		}
	}
	fill(1)
	n.compactAll()
	// The table under test hides older keys in three ways, and has a pin's versions too.
	fill(2)
	pinned := n.db.NewSnapshot()
	fill(4)
	must(t, n.db.Delete(key(7), pebble.NoSync))
	must(t, n.db.DeleteRange(key(40), key(45), pebble.NoSync))
	must(t, errors.Join(n.db.Flush(), pinned.Close()))
	want := n.dump(dataPrefix)
	_, path := n.tableOf(dataPrefix)

	outcomes, size := map[string]int{}, len(contents(t, n.fs, path))
	for offset := size - 1; offset >= 0; offset -= min(5+(size-offset)/40, 60) {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			fs := n.clone()
			flip(t, fs, path, offset, 0x11)
			m, how := openOn(t, fs), "in place"
			m.scrub()
			m.bad.stopWatching()
			if m.BadBlocks() == 0 {
				how = "unused"
			} else if m.MustReopen() != nil {
				m, how = m.crashed(), "rewritten"
			}
			lost := 0
			for range 2 {
				got := m.dump(dataPrefix)
				for i := range 60 {
					if k := string(key(i)); m.lost(k[dataPrefixLen:]) {
						lost++
					} else if got[k] != want[k] {
						t.Errorf("%s: %q has changed, and is not among %v", how, k, m.Losses())
					}
				}
				m = m.crashed()
				m.compactAll()
			}
			if bad := m.scrub(); bad > 0 {
				t.Errorf("%s: %d bad blocks are left", how, bad)
			}
			outcomes[fmt.Sprintf("%s, losing %s", how, []string{"none", "some", "all"}[(lost+110)/111])]++
		})
	}
	t.Log(outcomes)
	for _, outcome := range []string{"in place, losing none", "in place, losing some", "rewritten, losing none", "rewritten, losing all"} {
		if outcomes[outcome] == 0 {
			t.Errorf("no byte ended as %q: %v", outcome, outcomes)
		}
	}
}

func TestLostTableCostsOnlyItsKeys(t *testing.T) {
	for name, damage := range map[string]func(s *shop, fs vfs.FS, path string) error{
		"missing": func(_ *shop, fs vfs.FS, path string) error { return fs.Remove(path) },
		"cut short": func(s *shop, fs vfs.FS, path string) error {
			return disk.WriteFile(fs, path, contents(t, fs, path)[:900])
		},
		"swapped for another": func(s *shop, fs vfs.FS, path string) error {
			return disk.WriteFile(fs, path, contents(t, fs, s.files(tableSuffix)[0]))
		},
	} {
		for _, running := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, running %v", name, running), func(t *testing.T) {
				s := newShop(t, vfs.NewCrashableMem())
				for _, i := range []int{2, 3} {
					s.w.Put(api.Space_SPACE_USER, []byte(shopKey(i)), []byte(noise(5000)), 2)
				}
				must(t, errors.Join(s.w.Commit(), s.Flush()))
				_, path := s.tableOf(dataPrefix)
				fs := s.clone()
				must(t, errors.Join(damage(s, s.fs, path), disk.SyncDir(s.fs, "state")))
				if !running {
					must(t, damage(s, fs, path))
				} else if s.scrub(); name != "swapped for another" && !errors.Is(s.MustReopen(), ErrReopen) {
					t.Fatal("the engine does not ask to be reopened")
				} else {
					fs = s.clone()
				}
				n := openOn(t, fs)
				s.expectLost(n, 2, 3)

				// The rewritten table is not taken for damage at the next start.
				must(t, n.mending(api.Space_SPACE_USER, keys.Span{})())
				if n = n.crashed(); n.BadBlocks() > 0 || n.lost(shopKey(2)) {
					t.Errorf("it was lost again: %v", n.Losses())
				}
			})
		}
	}
}

func TestAReplicaIsDroppedOnlyIfBothCopiesOfItsRecordsAreLost(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	for _, st := range s.states[2:4] {
		st.Applied.Index++
		s.w.SaveProgress(st)
	}
	s.w.SaveTombstone(4, 2)
	s.w.DeleteReplica(4)
	must(t, errors.Join(s.w.Commit(), s.Flush()))
	// The newest table of records starts with the deletion of a note.
	for _, c := range []struct {
		bad  []byte
		want []ranges.ID
	}{
		{[]byte{notePrefix}, []ranges.ID{1, 2, 3, 5, 6, 7, 8}},
		{[]byte{sparePrefix}, []ranges.ID{1, 2, 3, 5, 6, 7, 8}},
		{[]byte{notePrefix, sparePrefix}, []ranges.ID{1, 2, 5, 6, 7, 8}},
	} {
		fs := s.clone()
		for _, prefix := range c.bad {
			_, path := s.tableOf(prefix)
			flip(t, fs, path, 20, 0x11)
		}
		n := openOn(t, fs)
		for range 2 {
			states, tombstones, err := n.Load()
			must(t, err)
			var ids []ranges.ID
			for _, st := range states {
				// Older progress is still there, and would make a replica apply entries twice.
				if ids = append(ids, st.Desc.ID); st.Applied != s.states[st.Desc.ID-1].Applied {
					t.Errorf("without %q range %d is at %v", c.bad, st.Desc.ID, st.Applied)
				}
			}
			if !slices.Equal(ids, c.want) || len(c.bad) == 1 && tombstones[4] != 2 {
				t.Errorf("without %q it loaded %v, and the tombstones %v", c.bad, ids, tombstones)
			}
			if len(c.bad) > 1 && !slices.Contains(ids, 3) {
				known.Failure(t, "descriptors-lost-everywhere", errors.New("no key of range 3 is lost, and none can be used"))
			}
			s.expectLost(n)
			n = n.crashed()
		}
	}
}

func TestLostBirthsAreKnownToBeLost(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.w.SaveBirths(1, Births{2})
	must(t, errors.Join(s.w.Commit(), s.Flush()))
	_, path := s.tableOf(notePrefix)
	fs := s.clone()
	flip(t, fs, path, 5, 0x11)
	n := openOn(t, fs)
	for range 2 {
		if notes, _ := n.LoadNotes(); !notes.Damaged {
			t.Errorf("the notes pass for whole: %v", notes)
		}
		n = n.crashed()
	}
}

func TestLostMarksAreWrittenAgain(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	must(t, s.noteForgotten(bucketRun{3, 5}))
	s.w.set(bucket(9).appendPrefix(nil), nil)
	must(t, errors.Join(s.w.Commit(), s.Flush()))
	for _, key := range [][]byte{formatKey, forgottenKey} {
		_, path := s.tableOf(key[0])
		fs := s.clone()
		must(t, fs.Remove(path))
		n := openOn(t, fs).crashed()
		s.expectLost(n)
		// Otherwise a retry whose ID was forgotten would apply again.
		if got := n.forgotten.Load(); !slices.Equal(got, bucketSet{{3, 5}}) || n.RecordsLost() {
			t.Errorf("without %q the store has forgotten %v, and lost %v", key, got, n.Losses())
		}
	}
}

func TestLostRequestIDsAreOwedByTheirGroups(t *testing.T) {
	at := func(b bucket, group string) []byte { return b.appendGroup(nil, api.Space_SPACE_USER, []byte(group)) }
	for name, c := range map[string]struct {
		ids        extent
		lost, kept []string
	}{
		"within a bucket":        {extent{at(7, "{b}"), at(7, "{d}")}, []string{"{b}", "{c}/x", "{d}/x"}, []string{"{a}/x", "{e}"}},
		"with bounds cut short":  {extent{at(7, "{b}")[:8], at(7, "{d}")[:8]}, []string{"{b}", "{d}/x"}, []string{"{a}/x", "{e}"}},
		"into the next bucket":   {extent{at(7, "{d}"), at(8, "{b}")}, []string{"{a}", "{b}/x", "{d}", "{z}"}, []string{"{c}"}},
		"across a whole bucket":  {extent{at(7, "{d}"), at(9, "{b}")}, []string{"{a}", "{c}", "{z}"}, nil},
		"with no bucket to read": {extent{[]byte{idPrefix}, at(7, "{b}")}, []string{"{a}", "{z}"}, nil},
	} {
		n := newNode(t)
		must(t, n.lose(1, []extent{c.ids}))
		for _, key := range slices.Concat(c.lost, c.kept) {
			if n.lost(key) != slices.Contains(c.lost, key) {
				t.Errorf("%s: %q is wrongly lost or kept: %v", name, key, n.Losses())
			}
		}
	}
}

func TestMendingClearsOnlyWhatWasKnownBeforehand(t *testing.T) {
	n := newNode(t)
	span := func(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }
	before := n.watchLosses()
	must(t, n.NoteLost(api.Space_SPACE_USER, span("a", "z")))
	mend := n.mending(api.Space_SPACE_USER, span("c", "m"))
	must(t, n.NoteLost(api.Space_SPACE_USER, span("e", "f")))
	must(t, mend())
	for _, n := range []*node{n, n.crashed()} {
		for key, want := range map[string]bool{"b": true, "c": false, "e": true, "f": false, "m": true} {
			if n.lost(key) != want {
				t.Errorf("%q is wrongly lost or kept: %v", key, n.Losses())
			}
		}
	}
	mended := dataExtent(extent{}, api.Space_SPACE_USER, span("c", "d"))
	if n.intact(mended) != nil || before.intact(mended) == nil {
		t.Error("only a pin from before the loss should still fail")
	}

	flip(t, n.fs, n.files(damageFileName)[0], 3, 1)
	if !n.crashed().lost("c") {
		t.Error("a list that cannot be read must count as listing every key")
	}
}

func TestStoreThatCannotOpenKeepsItsFiles(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.compactAll()
	s.save(s.states[0])
	must(t, s.Flush())
	store, err := pebble.Peek("state", s.fs)
	must(t, err)
	current := store.ManifestFilename
	middle := len(contents(t, s.fs, current)) / 2
	for name, damage := range map[string]func(vfs.FS){
		"no manifest":                 func(fs vfs.FS) { must(t, fs.Remove(current)) },
		"no mark of the manifest":     func(fs vfs.FS) { must(t, fs.Remove(s.files("marker.manifest")[0])) },
		"no mark of the format":       func(fs vfs.FS) { must(t, fs.Remove(s.files("marker.format-version")[0])) },
		"a bad bit in the manifest":   func(fs vfs.FS) { flip(t, fs, current, middle, 1) },
		"a bad byte in the manifest":  func(fs vfs.FS) { flip(t, fs, current, middle, 0x11) },
		"a manifest that has emptied": func(fs vfs.FS) { must(t, disk.WriteFile(fs, current, nil)) },
	} {
		fs := s.clone()
		// Pebble deletes replaced tables in the background.
		live, err := liveTables(s.db)
		must(t, err)
		for _, path := range s.files(tableSuffix) {
			if !slices.ContainsFunc(live, func(t table) bool { return s.tablePath(t.number) == path }) {
				_ = fs.Remove(path)
			}
		}
		damage(fs)
		sizes := func() map[string]int {
			found := map[string]int{}
			for _, path := range (&node{t: t, Engine: &Engine{fs: fs}}).files(tableSuffix) {
				found[path] = len(contents(t, fs, path))
			}
			return found
		}
		before := sizes()
		if _, err := Open(Options{FS: fs, Dir: "state"}); !errors.Is(err, ErrCorrupt) || !maps.Equal(before, sizes()) {
			t.Errorf("%s: got %v, and the tables went from %v to %v", name, err, before, sizes())
		}
	}
}

func TestManifestThatGoesBadWhileOpenIsReplaced(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.compactAll()
	store, err := pebble.Peek("state", s.fs)
	must(t, err)
	for _, want := range []bool{false, true, false} {
		if want {
			flip(t, s.fs, store.ManifestFilename, 20, 0x11)
		}
		if bad, err := s.CheckManifest(t.Context()); bad != want || err != nil {
			t.Fatalf("got %v, %v, want %v", bad, err, want)
		}
	}
	s.expectLost(s.crashed())
}

func TestManifestCutShortDeletesNoTable(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.save(s.states[0])
	must(t, s.Flush())
	number, _ := s.tableOf(rangePrefix)
	store, err := pebble.Peek("state", s.fs)
	must(t, err)
	fs, manifest := s.clone(), contents(t, s.fs, store.ManifestFilename)
	must(t, disk.WriteFile(fs, store.ManifestFilename, manifest[:len(manifest)-3]))
	s.expectLost(openOn(t, fs))
	_, err = fs.Stat(fs.PathJoin("state", damagedDir, number.name()))
	must(t, err)
}

func TestDamagedOptionsFileCostsNothing(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	fs, path := s.clone(), s.files("OPTIONS")[0]
	flip(t, fs, path, bytes.Index(contents(t, fs, path), []byte("BytewiseComparator")), 1)
	s.expectLost(openOn(t, fs))
}

func TestSumsDifferOnlyIfReplicasDo(t *testing.T) {
	sum := func(change func(*node, *replica.State)) Sum {
		n := newNode(t)
		st := n.create(1, "a", "m")
		for _, key := range []string{"b", "c", "d"} {
			n.w.Put(api.Space_SPACE_USER, []byte(key), []byte("1000"), 1)
		}
		change(n, st)
		must(t, n.w.Commit())
		snap := n.Snapshot(*st, 7)
		defer snap.Close()
		whole, err := snap.Sum()
		must(t, err)
		m := snap.Summer()
		for done := false; !done; must(t, err) {
			done, err = m.Step(1)
		}
		if m.Sum() != whole {
			t.Error("the sum depends on the size of the steps")
		}
		return whole
	}
	put := func(key, value string, revision int64) func(*node, *replica.State) {
		return func(n *node, _ *replica.State) { n.w.Put(api.Space_SPACE_USER, []byte(key), []byte(value), revision) }
	}
	plain := sum(func(*node, *replica.State) {})
	for name, c := range map[string]struct {
		change func(*node, *replica.State)
		same   bool
	}{
		"another range's key": {put("m", "1", 1), true},
		"a request ID": {func(n *node, _ *replica.State) {
			n.w.set(idKey(nil, api.Space_SPACE_USER, []byte("b"), id(now, 1)), nil)
		}, true},
		"a value":      {put("c", "9000", 1), false},
		"a revision":   {put("c", "1000", 2), false},
		"an extra key": {put("e", "", 1), false},
		"its progress": {func(_ *node, st *replica.State) { st.Lease.Sequence++ }, false},
	} {
		if same := sum(c.change) == plain; same != c.same {
			t.Errorf("with %s changed, the sums are the same: %v", name, same)
		}
	}
}

func TestRewrittenValueCostsOnlyItsKey(t *testing.T) {
	for name, find := range map[string]func(*shop) error{
		"a read": func(s *shop) error {
			_, err := s.Read(request(nil, get(shopKey(3))), s.states[3].Desc)
			return err
		},
		"a checksum": func(s *shop) error {
			snap := s.Snapshot(*s.states[3], 7)
			defer snap.Close()
			_, err := snap.Sum()
			return err
		},
	} {
		s := newShop(t, vfs.NewCrashableMem())
		key := dataKey(nil, api.Space_SPACE_USER, []byte(shopKey(3)))
		record := []byte(s.dump(dataPrefix)[string(key)])
		record[len(record)-1]++
		s.w.set(key, record)
		must(t, s.w.Commit())
		if err := find(s); !IsDamage(err) || s.lost(shopKey(3)+"/other") {
			t.Errorf("%s gave %v, and the losses are %v", name, err, s.Losses())
		}
		s.expectLost(s.crashed(), 3)
	}
}
