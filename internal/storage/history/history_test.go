package history

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

const dir = "history"

func open(fs vfs.FS) *Log { return Open(fs, dir, 1, slog.New(slog.DiscardHandler)) }

func record(at clock.Timestamp, size int) *Record {
	return &Record{
		Span: keys.Span{Start: []byte("a"), End: []byte("b")}, Generation: 3, Epoch: 4, Previous: at - 1, Time: at, Closed: at / 2,
		Revision: 9, ChangesLoss: at%2 == 0, Effects: bytes.Repeat([]byte{byte(at)}, size),
	}
}

// fill appends the records from first to last.
func fill(l *Log, first, last clock.Timestamp, size int) {
	for at := first; at <= last; at++ {
		l.Append(record(at, size))
		l.Write()
	}
}

// runs reads the records above after, and returns the first and last of each run of consecutive ones.
func runs(t *testing.T, l *Log, after clock.Timestamp) (bounds []clock.Timestamp) {
	t.Helper()
	r := l.NewReader()
	r.Rewind(after)
	for got := r.Next(); got != nil; got = r.Next() {
		switch {
		case !reflect.DeepEqual(got, record(got.Time, len(got.Effects))):
			t.Fatalf("record %d is not as it was appended", got.Time)
		case got.Time <= after:
		case len(bounds) > 0 && bounds[len(bounds)-1] == got.Previous:
			bounds[len(bounds)-1] = got.Time
		default:
			bounds = append(bounds, got.Time, got.Time)
		}
	}
	return bounds
}

func wantRuns(t *testing.T, l *Log, after clock.Timestamp, want ...clock.Timestamp) {
	t.Helper()
	if got := runs(t, l, after); !slices.Equal(got, want) {
		t.Errorf("after %d, the runs of records have the bounds %v, want %v", after, got, want)
	}
}

func TestAReaderFindsEveryRecordAboveATimeInFilesAndInMemory(t *testing.T) {
	l := open(vfs.NewMem())
	fill(l, 1, 2000, 10<<10)
	for _, after := range []clock.Timestamp{0, 1, 900, 1900, 1999} {
		wantRuns(t, l, after, after+1, 2000)
	}
}

func TestALossOfPowerKeepsWhatWasSynced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(fs)
	fill(l, 1, 1000, 10<<10)
	l.Sync()
	fill(l, 1001, 1100, 10<<10)
	l = open(fs.CrashClone(vfs.CrashCloneCfg{}))
	wantRuns(t, l, 0, 1, 1000)
	// The Raft log is applied again from the engine's last flush.
	fill(l, 990, 1200, 10<<10)
	wantRuns(t, l, 995, 996, 1000, 996, 1200)
	wantRuns(t, l, 1000, 1001, 1200)
}

func TestAnIdleLogTouchesNoFile(t *testing.T) {
	syncs := 0
	fs := disk.Observe(vfs.NewMem(), func() { syncs++ })
	l := open(fs)
	idle := func() {
		l.Write()
		l.Sync()
		l.Trim(clock.Mono(time.Minute), time.Hour, math.MaxInt64)
	}
	idle()
	if _, err := fs.Stat(dir); err == nil || syncs > 0 {
		t.Errorf("a log with no records has made its directory, or %d syncs", syncs)
	}
	fill(l, 1, 1, 10)
	idle()
	syncs = 0
	if idle(); syncs > 0 {
		t.Errorf("%d syncs followed no record", syncs)
	}
}

func TestDamageCostsOnlyTheRestOfItsSegment(t *testing.T) {
	fs := vfs.NewMem()
	l := open(fs)
	fill(l, 1, 20, 1<<20)
	l.Sync()
	f, err := fs.OpenReadWrite(l.path(l.segments[0]), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt([]byte{0xee}, 5<<19)
	}
	if err != nil {
		t.Fatal(err)
	}
	wantRuns(t, open(fs), 0, 1, 2, 9, 20)
}

func TestTrimmingKeepsToTheSizeAndTheAgeWhateverReadersDo(t *testing.T) {
	l := open(vfs.NewMem())
	slow := l.NewReader()
	fill(l, 1, 20, 1<<20)
	slow.Next()
	l.Trim(2, time.Hour, 13<<20)
	wantRuns(t, l, 0, 9, 20)
	if next := slow.Next(); next.Time != 9 || l.Horizon() != 8 {
		t.Errorf("the reader went on at %d, and the horizon is %d", next.Time, l.Horizon())
	}
	for minute := range 70 {
		if l.Trim(clock.Mono(time.Duration(minute+1)*time.Minute), time.Hour, math.MaxInt64); minute == 58 {
			wantRuns(t, l, 0, 9, 20)
		}
	}
	wantRuns(t, l, 0)
	if size, _ := l.Usage(); size != 0 || l.Horizon() != 20 {
		t.Errorf("%d bytes are left, and the horizon is %d", size, l.Horizon())
	}
}

// openFailing returns a log whose writes fail while the flag is set.
func openFailing() (*Log, *atomic.Bool) {
	failing := new(atomic.Bool)
	return open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))), failing
}

func TestAFullOrFailingDiskLeavesTheTailAndLaterAGap(t *testing.T) {
	const last = maxPostponed>>20 + 4
	for name, firstKept := range map[string]clock.Timestamp{"full": last + 1, "failing": last + 2 - maxPostponed>>20} {
		l, failing := openFailing()
		if failing.Store(name == "failing"); name == "full" {
			l.Trim(2, time.Hour, -1)
		}
		live := l.NewReader()
		for at := clock.Timestamp(1); at <= last; at++ {
			if fill(l, at, at, 1<<20); live.Next().Time != at {
				t.Fatalf("on a %s disk, a reader that keeps up has missed record %d", name, at)
			}
		}
		l.Sync()
		failing.Store(false)
		l.Trim(3, time.Hour, math.MaxInt64)
		fill(l, last+1, last+10, 1<<20)
		wantRuns(t, l, 0, firstKept, last+10)
	}
}

func TestHistoryOutlastsAMomentWithNoRoom(t *testing.T) {
	l, failing := openFailing()
	fill(l, 1, 3, 1<<20)
	failing.Store(true)
	fill(l, 4, 12, 1<<20)
	l.Trim(2, time.Hour, math.MaxInt64)
	if l.Backlog() {
		t.Error("the disk would be tried again without a pause")
	}
	failing.Store(false)
	l.Trim(3, time.Hour, math.MaxInt64)
	l.Sync()
	wantRuns(t, l, 0, 1, 12)
	restarted := open(l.fs)
	wantRuns(t, restarted, 0, 1, 12)
	if !slices.EqualFunc(l.segments, restarted.segments, func(a, b segment) bool { return a.first == b.first && a.size == b.size }) {
		t.Errorf("the log lists %v, and the disk has %v", l.segments, restarted.segments)
	}
}

func TestAStalledDiskCostsBoundedMemory(t *testing.T) {
	l := open(vfs.NewMem())
	for at := range clock.Timestamp(100) {
		l.Append(record(at+1, 1<<20))
	}
	if _, dropped := l.Usage(); l.memory > maxMemory+2<<20 || dropped == 0 {
		t.Errorf("it holds %d bytes, and has dropped %d", l.memory, dropped)
	}
}

func TestARewoundReaderMissesNothingWhileRecordsAreAppendedAndWritten(t *testing.T) {
	const last = 20_000
	l, seed := open(vfs.NewMem()), rand.Uint64()
	var work sync.WaitGroup
	defer work.Wait()
	r := l.NewReader()
	work.Go(func() {
		random := rand.New(rand.NewPCG(seed, 0))
		for at := clock.Timestamp(1); at <= last; at++ {
			if l.Append(record(at, random.IntN(2000))); random.IntN(100) == 0 {
				work.Go([]func(){l.Write, l.Write, l.Sync}[random.IntN(3)])
			}
		}
	})
	random := rand.New(rand.NewPCG(seed, 1))
	for had := clock.Timestamp(0); had < last; {
		switch got := r.Next(); {
		case got == nil:
			<-r.Appended()
		case got.Previous > had:
			t.Fatalf("with seed %d, record %d followed %d", seed, got.Time, had)
		case got.Time > had && random.IntN(500) == 0:
			// A rewind for a later time must not skip what was yet to be read.
			after := got.Time + clock.Timestamp(random.IntN(200)) - 100
			r.Rewind(after)
			had = max(min(got.Time, after), 0)
		default:
			had = max(had, got.Time)
		}
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(record(7, 5).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Record
		if first.read(new(wire.NewReader(data))) != nil {
			return
		}
		encoded := first.appendTo(nil)
		if err := second.read(new(wire.NewReader(encoded))); err != nil || !reflect.DeepEqual(first, second) || len(encoded) > first.maxSize() {
			t.Errorf("%+v took %d bytes, and came back as %+v, %v", first, len(encoded), second, err)
		}
	})
}

func FuzzSegment(f *testing.F) {
	b := block{through: 7, data: record(7, 5).appendTo(make([]byte, headerBytes))}
	b.seal()
	f.Add(b.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		if disk.MakeDir(fs, dir) != nil || disk.WriteFile(fs, open(fs).path(segment{}), data) != nil {
			t.Fatal("cannot write the segment")
		}
		l := open(fs)
		fill(l, 100, 101, 5)
		wantRuns(t, l, 7, 100, 101)
		runs(t, l, 0)
	})
}

func TestAReaderThatShedsALargeBufferGoesOnWhereItWas(t *testing.T) {
	l := open(vfs.NewMem())
	r := l.NewReader()
	const last = 60
	for at := clock.Timestamp(3); at <= last; at += 3 {
		fill(l, at-2, at-1, 10)
		fill(l, at, at, 1<<20)
	}
	for want := clock.Timestamp(1); want <= last; want++ {
		if got := r.Next(); got == nil || got.Time != want {
			t.Fatalf("record %d did not come next", want)
		}
		if r.Shed(); cap(r.buffer.data) > 2*blockBytes {
			t.Fatalf("after record %d, the reader keeps %d bytes", want, cap(r.buffer.data))
		}
	}
}
