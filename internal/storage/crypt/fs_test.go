package crypt

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

const (
	segment = "d/0000000001.seg"
	table   = "d/000001.sst"
)

var unpaced = rate.NewLimiter(rate.Inf, pieceBytes)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, inner vfs.FS, keys ...Key) *FS {
	t.Helper()
	check(t, disk.MakeDir(inner, "d"))
	c := New(inner, "d", "public")
	found, err := c.Unlock(keys)
	if check(t, err); !found {
		check(t, c.Rotate(keys[0]))
	}
	return c
}

func randomBytes(r *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

func expectContent(t *testing.T, files vfs.FS, name string, want []byte) {
	t.Helper()
	got, err := disk.ReadFile(files, name)
	if check(t, err); !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes that are not the %d that were written", name, len(got), len(want))
	}
}

func TestAnyPartOfAFileReadsAsItWasWritten(t *testing.T) {
	for _, name := range []string{segment, table} {
		r, mem := rand.New(rand.NewPCG(1, 2)), vfs.NewMem()
		c, marker := open(t, mem, NewKey()), []byte("a customer's name")
		// Some sectors share a position, and the last is partial.
		want := append(bytes.Repeat(append(marker, make([]byte, 111)...), 9000), randomBytes(r, 5000)...)
		check(t, disk.WriteFile(c, name, want))
		if stored := must(disk.ReadFile(mem, name)); bytes.Contains(stored, marker) || bytes.Contains(stored[headerPages:], make([]byte, 8)) {
			t.Errorf("%s shows its content", name)
		}
		if size := must(c.Stat(name)).Size(); size != int64(len(want)) {
			t.Errorf("%s has %d bytes, want %d", name, size, len(want))
		}
		f := must(c.Open(name))
		for i := range 2000 {
			at, got := r.IntN(len(want)), make([]byte, 1+r.IntN(3000))
			if i%2 == 0 {
				at = len(want) - r.IntN(6000)
			}
			n, err := f.ReadAt(got, int64(at))
			if short := at+len(got) > len(want); !bytes.Equal(got[:n], want[at:min(at+len(got), len(want))]) || short != errors.Is(err, io.EOF) {
				t.Fatalf("%s: reading %d bytes at %d gave %d, and %v", name, len(got), at, n, err)
			}
		}
	}
}

// Whoever has two images of a disk adds them up, and gets the sum of the two contents if a key stream was used twice.
func TestTwoImagesOfASectorRevealNothing(t *testing.T) {
	for name, reveals := range map[string]bool{segment: false, table: true} {
		mem := vfs.NewMem()
		f := must(open(t, mem, NewKey()).OpenReadWrite(name, ""))
		image := func(position uint64, text string) []byte {
			sector := make([]byte, sectorBytes)
			copy(sector, text)
			binary.LittleEndian.PutUint64(sector[raftlog.PositionAt:], position)
			must(f.WriteAt(sector, 0))
			return must(disk.ReadFile(mem, name))
		}
		sum := image(0, "")
		subtle.XORBytes(sum, sum, image(7, "a customer's name"))
		if bytes.Contains(sum, []byte("a customer's name")) != reveals {
			t.Errorf("for %s, want %v", name, reveals)
		}
	}
}

func TestAFileOutlivesEitherHeader(t *testing.T) {
	for page := range int64(2) {
		mem, want := vfs.NewMem(), bytes.Repeat([]byte("content"), 2000)
		key := NewKey()
		check(t, disk.WriteFile(open(t, mem, key), table, want))
		unreadable := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == table && op.Offset == page*pageBytes {
				return syscall.EIO
			}
			return nil
		}))
		expectContent(t, open(t, unreadable, key), table, want)
		must(must(mem.OpenReadWrite(table, "")).WriteAt([]byte("rot"), page*pageBytes+10))
		expectContent(t, open(t, mem, key), table, want)
	}
}

func TestAValueCannotPassForAHeader(t *testing.T) {
	mem := vfs.NewMem()
	c := open(t, mem, NewKey())
	want := append(make([]byte, pageBytes), newHeader(NewKey().ID(), false).pages()...)
	check(t, disk.WriteFile(mem, table, want))
	expectContent(t, c, table, want)
}

func TestAFileThatWasCutWithinItsHeadersIsWrittenEncrypted(t *testing.T) {
	mem := vfs.NewMem()
	c := open(t, mem, NewKey())
	check(t, disk.WriteFile(c, "d/audit", nil))
	check(t, disk.WriteFile(mem, "d/audit", must(disk.ReadFile(mem, "d/audit"))[:100]))
	must(must(c.OpenReadWrite("d/audit", "")).WriteAt([]byte("a record"), must(c.Stat("d/audit")).Size()))
	expectContent(t, c, "d/audit", []byte("a record"))
	if bytes.Contains(must(disk.ReadFile(mem, "d/audit")), []byte("a record")) {
		t.Error("the record is not encrypted")
	}
}

func TestARewriteMovesOpenFilesToTheNewKey(t *testing.T) {
	mem, key, want := vfs.NewMem(), NewKey(), bytes.Repeat([]byte("a customer's name"), 100_000)
	c := open(t, mem, key)
	check(t, errors.Join(disk.WriteFile(mem, table, want), disk.WriteFile(c, "d/public", want)))
	reader, writer := must(c.Open(table)), must(c.OpenReadWrite(table, ""))
	for range 2 {
		check(t, c.Rewrite(t.Context(), table, unpaced))
		_, current := c.KeyIDs()
		if files := must(c.Files()); len(files) != 1 || files[0].Key != current {
			t.Fatalf("the files are %v, want one under %v", files, current)
		}
		must(writer.WriteAt([]byte("more"), int64(len(want))))
		want = append(want, "more"...)
		if got := must(io.ReadAll(io.NewSectionReader(reader, 0, 1<<30))); !bytes.Equal(got, want) {
			t.Fatal("the reader does not see what the writer wrote")
		}
		check(t, c.Rotate(key))
	}
	expectContent(t, open(t, mem, key), table, want)
}

func TestARewriteLeavesTheHandlesOfAReplacedFileAlone(t *testing.T) {
	c := open(t, vfs.NewMem(), NewKey())
	replaced := must(c.Create(table, ""))
	must(must(c.Create(table, "")).Write([]byte("new")))
	check(t, c.Rewrite(t.Context(), table, unpaced))
	must(replaced.Write([]byte("old")))
	expectContent(t, c, table, []byte("new"))
}

// The user writes, syncs, renames and deletes files while they are rewritten without a pause.
func TestNoCrashDuringRewritesLosesASyncedWrite(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	r, mem, key := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), NewKey()
	// MemFS's CrashClone must not overlap its other calls.
	var running sync.RWMutex
	c := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error { runtime.Gosched(); return nil })), key)
	ctx, stop := context.WithCancel(t.Context())
	rewritten := 0
	var rewriter sync.WaitGroup
	rewriter.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			running.RLock()
			switch err := c.Rewrite(t.Context(), fmt.Sprintf("d/%d.seg", i%3), unpaced); {
			case err == nil:
				rewritten++
			case !errors.Is(err, ErrChanged) && !errors.Is(err, fs.ErrNotExist):
				t.Error(err)
			}
			running.RUnlock()
		}
	})
	defer rewriter.Wait()
	defer stop()
	type tracked struct {
		vfs.File
		want []byte
	}
	files := map[string]*tracked{}
	for step := range 6000 {
		name, other := fmt.Sprintf("d/%d.seg", r.IntN(3)), fmt.Sprintf("d/%d.seg", r.IntN(3))
		switch f, choice := files[name], r.IntN(20); {
		case f == nil || choice == 0:
			files[name] = &tracked{File: must(c.Create(name, ""))}
			check(t, errors.Join(files[name].Sync(), disk.SyncDir(c, "d")))
		case choice == 1 && name != other:
			check(t, errors.Join(c.Rename(name, other), disk.SyncDir(c, "d")))
			files[other] = f
			delete(files, name)
		case choice == 2:
			check(t, errors.Join(c.Remove(name), disk.SyncDir(c, "d")))
			delete(files, name)
		default:
			sector, at := randomBytes(r, sectorBytes), r.IntN(len(f.want)/sectorBytes+1)*sectorBytes
			must(f.WriteAt(sector, int64(at)))
			check(t, f.Sync())
			f.want = append(f.want, make([]byte, max(at+sectorBytes-len(f.want), 0))...)
			copy(f.want[at:], sector)
		}
		for range r.IntN(30) {
			runtime.Gosched()
		}
		if step%10 > 0 {
			continue
		}
		running.Lock()
		crashed := open(t, mem.CrashClone(vfs.CrashCloneCfg{}), key)
		running.Unlock()
		for i := range 3 {
			name := fmt.Sprintf("d/%d.seg", i)
			if f := files[name]; f != nil {
				expectContent(t, crashed, name, f.want)
			} else if _, err := crashed.Stat(name); err == nil {
				t.Fatalf("%s has come back", name)
			}
		}
	}
	stop()
	if rewriter.Wait(); rewritten == 0 {
		t.Error("no file was rewritten")
	}
}

func FuzzAnyFileOpens(f *testing.F) {
	key := NewKey()
	r := new(ring).rotated(key)
	f.Add(append(newHeader(r.current().id, true).pages(), "content"...), 3)
	f.Fuzz(func(t *testing.T, stored []byte, at int) {
		mem := vfs.NewMem()
		check(t, disk.WriteFile(mem, "f", stored))
		c := New(mem, ".")
		c.ring.Store(r)
		if file, err := c.Open("f"); err == nil {
			if n, _ := file.ReadAt(make([]byte, 700), int64(uint16(at))); n > len(stored) {
				t.Errorf("read %d bytes of %d", n, len(stored))
			}
		}
		if _, err := decodeRing(stored, Keys{key}); err == nil {
			t.Error("that passed for a key ring")
		}
	})
}

func BenchmarkCipher(b *testing.B) {
	for _, inSectors := range []bool{false, true} {
		for _, size := range []int{4 << 10, 128 << 10} {
			b.Run(fmt.Sprintf("sectors=%v/%d", inSectors, size), func(b *testing.B) {
				c, src, dst := newFileCipher(dataKey{}, header{InSectors: inSectors}), make([]byte, size), make([]byte, size)
				b.SetBytes(int64(size))
				for b.Loop() {
					c.encrypt(dst, src, 0)
				}
			})
		}
	}
}
