package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Sizes of ranges that go in as a batch and as tables.
const (
	small = 10 << 10
	large = maxSmallSnapshot + 256<<10
)

func bothSizes(t *testing.T, test func(t *testing.T, size int)) {
	t.Run("small", func(t *testing.T) { test(t, small) })
	t.Run("large", func(t *testing.T) { test(t, large) })
}

// fill writes size bytes in 20 keys, with IDs in several buckets.
func (n *node) fill(st *replica.State, prefix string, size int) {
	value := make([]byte, size/20)
	for i := range 20 {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		n.write(st, request(id(now.Add(time.Duration(i%4)*3*time.Minute), i), put(fmt.Sprint(prefix, i), string(value))))
	}
}

func (n *node) contents() map[string]string {
	all := n.dump(dataPrefix)
	maps.Copy(all, n.dump(idPrefix))
	maps.Copy(all, n.dump(rangePrefix))
	return all
}

func (n *node) expect(want map[string]string) {
	n.t.Helper()
	if got := n.contents(); !maps.Equal(got, want) {
		n.t.Fatalf("the store has\n%q, want\n%q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
	if staged, err := n.fs.List(n.stagingDir); err != nil || len(staged) > 0 {
		n.t.Fatalf("staged files: %v, %v", staged, err)
	}
}

// replacement sets up a receiver whose replica of range 1 has missed a split and
// has other keys and IDs, beside a neighbour with writes that are not flushed.
func replacement(t *testing.T, fs vfs.FS, size int) (n *node, snapshot []byte, after map[string]string) {
	sender, n := newNode(t), openOn(t, fs)
	stale := n.create(1, "b", "y")
	n.fill(stale, "c", small)
	n.write(stale, request(id(now.Add(-5*time.Minute), 1), put("b", "in a bucket that the snapshot lacks")))
	must(t, n.Flush())
	for _, each := range []*node{sender, n} {
		// These are the right half's, and must outlive a snapshot of the left.
		each.fill(each.create(1, "b", "y"), "n", small)
		each.fill(each.create(9, "y", ""), "y", small)
	}
	current := sender.create(1, "b", "m")
	sender.fill(current, "d", size)
	after = sender.contents()

	sender.fill(sender.create(2, "m", "y"), "m", small)
	sender.fill(sender.create(3, "", "b"), "a", small)
	return n, sender.snapshot(current), after
}

func TestInstallReplacesAReplicaDurably(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		n, snapshot, after := replacement(t, vfs.NewCrashableMem(), size)
		_, err := n.install(snapshot)
		must(t, err)
		if ingested := n.db.Metrics().Ingest.Count > 0; ingested != (size == large) {
			t.Errorf("ingested: %t", ingested)
		}
		n.expect(after)
		n.crashed().expect(after)
	})
}

// lockedLinks keeps CrashClone from starting during a Link, which read-locks MemFS
// twice and would deadlock with it.
type lockedLinks struct {
	vfs.FS
	mu *sync.Mutex
}

func (fs lockedLinks) Link(oldname, newname string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Link(oldname, newname)
}

// A crash before each disk operation must leave the last flush, or that and the
// neighbour's writes, or those and the whole snapshot.
func TestCrashDuringInstall(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		disk := vfs.NewCrashableMem()
		var mu sync.Mutex
		var crashes []*vfs.MemFS
		var recording bool
		random := rand.New(rand.NewPCG(1, 1))
		record := func(on bool) {
			mu.Lock()
			defer mu.Unlock()
			recording = on
		}
		n, snapshot, after := replacement(t, errorfs.Wrap(lockedLinks{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if recording && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: random}))
			}
			return nil
		})), size)
		allowed := []map[string]string{openOn(t, disk.CrashClone(vfs.CrashCloneCfg{})).contents(), n.contents(), after}
		record(true)
		_, err := n.install(snapshot)
		record(false)
		must(t, err)

		seen := map[int]bool{}
		for _, crash := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
			n := openOn(t, crash)
			got := n.contents()
			i := slices.IndexFunc(allowed, func(want map[string]string) bool { return maps.Equal(got, want) })
			n.expect(allowed[max(i, 0)])
			seen[i] = true
		}
		if !seen[0] || !seen[2] {
			t.Fatalf("%d crashes gave only the states %v", len(crashes), seen)
		}
	})
}

func TestSnapshotKeepsItsInstant(t *testing.T) {
	n, replacing, _ := replacement(t, vfs.NewMem(), large)
	states, _, err := n.Load()
	must(t, err)
	want, snap := n.snapshot(&states[0]), n.Snapshot(states[0], 7)
	defer snap.Close()
	n.write(&states[0], request(id(now, 99), put("c", "later")))
	_, err = n.install(replacing)
	must(t, err)
	var got bytes.Buffer
	if _, err := snap.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("the snapshot changed after it was taken (%v)", err)
	}
}

func TestDamagedSnapshotChangesNothing(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		n, snapshot, _ := replacement(t, vfs.NewMem(), size)
		before := n.contents()
		for _, at := range []int{0, 5, 9, 20, 100, len(snapshot) / 2, len(snapshot) - chunkHeadLen - 1, len(snapshot) - chunkHeadLen, len(snapshot) - 1} {
			if _, err := n.install(snapshot[:at]); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("cut at %d: got %v", at, err)
			}
			flipped := slices.Clone(snapshot)
			flipped[at] ^= 0x40
			if _, err := n.install(flipped); !errors.Is(err, ErrCorrupt) {
				t.Errorf("flipped at %d: got %v", at, err)
			}
		}
		n.expect(before)
	})
}

func TestSnapshotCannotReachAnotherRange(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "b", "m")
	reader := chunkReader{from: bytes.NewReader(n.snapshot(st))}
	header, err := reader.next()
	must(t, err)
	send := func(header []byte, keys ...[]byte) error {
		w := newChunkWriter(bytes.Clone(header))
		for _, key := range keys {
			w.addRecord(key, nil)
		}
		w.finish()
		_, err := n.install(w.spooled.Bytes())
		return err
	}
	inside := dataKey(nil, 0, []byte("c"))
	for _, keys := range [][][]byte{
		{inside, dataKey(nil, 0, []byte("m"))}, {dataKey(nil, 1, []byte("c"))}, {inside, inside},
		{idKey(nil, 0, []byte("a"), id(now, 1))}, {rangeKey(nil, 2, progressSuffix)},
	} {
		if err := send(header, keys...); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%q: got %v", keys, err)
		}
	}
	if err := send(bytes.Replace(header, []byte(formatVersion), []byte("9"), 1)); !errors.Is(err, ErrFormat) {
		t.Errorf("another version: got %v", err)
	}
	must(t, send(header, inside))
}

func TestLargeSnapshotIsCutIntoTables(t *testing.T) {
	sender, n := openOn(t, vfs.NewMem()), openOn(t, vfs.NewMem())
	for i := range tableBytes>>20 + 2 {
		sender.w.Put(0, fmt.Append(nil, i), make([]byte, 1<<20), 1)
	}
	in, err := n.Receive(bytes.NewReader(sender.snapshot(sender.create(1, "", ""))))
	must(t, err)
	must(t, in.Stage())
	if len(in.tables.paths) != 2 || in.To != 7 {
		t.Errorf("staged %v for replica %d", in.tables.paths, in.To)
	}
	must(t, in.Install())
	in.Discard()
	n.expect(sender.contents())
}

func TestInstallsBesideAnOpenWriter(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		sender, n := newNode(t), newNode(t)
		busy := n.create(9, "z", "")
		n.apply(busy, request(nil, add("z", 1)))
		var installs errgroup.Group
		states := make([]*replica.State, 4)
		for i := range states {
			prefix := string(rune('a' + i))
			st := sender.create(ranges.ID(i+1), prefix, prefix+"~")
			sender.fill(st, prefix, size)
			sender.write(st, request(nil, add(prefix, 41)))
			snapshot := sender.snapshot(st)
			installs.Go(func() (err error) {
				states[i], err = n.install(snapshot)
				return err
			})
		}
		for range 99 {
			n.apply(busy, request(nil, add("z", 1)))
		}
		must(t, installs.Wait())
		var got []string
		for _, st := range append(states, busy) {
			got = append(got, fmt.Sprint(n.apply(st, request(nil, add(string(st.Desc.Span.Start), 1))).Result.Results[0].Number))
		}
		if strings.Join(got, " ") != "42 42 42 42 101" {
			t.Fatalf("counted to %v", got)
		}
	})
}
