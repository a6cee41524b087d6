package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

const smallFile = 64 << 10

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, fs vfs.FS) *Log {
	l := New(Config{FS: fs, Dir: "/audit", Node: "n1:7001", Logger: slog.New(slog.DiscardHandler), FileBytes: smallFile})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
	return l
}

// read returns the records of one kind, a few at a time, and the sum of their counts.
func read(l *Log, kind Kind) (records []*api.AuditRecord, total uint64) {
	for req, more := (&api.AuditRequest{Kinds: []string{string(kind)}, Limit: 100}), true; more; {
		page := must(l.Read(req))
		for _, r := range page.Records {
			records, total, req.AfterUnixNano = append(records, r), total+r.Count, r.UnixNano
		}
		more = page.More
	}
	return records, total
}

func refusal(who string, i int) Record {
	return Record{Kind: Refusal, Who: who, Key: who, From: fmt.Sprintf("10.0.0.1:%d", i%60000), Action: "request", Error: fmt.Sprint("key ", i)}
}

func TestACommittedRecordOutlastsAPowerCutAndATornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		before := start(t, fs)
		must(0, before.Commit(t.Context(), Record{Kind: Command, Action: "first"}))
		crashed, path := fs.CrashClone(vfs.CrashCloneCfg{}), "/audit/command.jsonl"
		must(0, disk.WriteFile(crashed, path, append(must(disk.ReadFile(crashed, path)), `{"unix_nano":"5","kind":"comm`...)))
		time.Sleep(time.Second)
		after := start(t, crashed)
		must(0, after.Commit(t.Context(), Record{Kind: Command, Action: "second"}))
		if got, _ := read(after, Command); len(got) != 2 || got[0].Action != "first" || got[1].Action != "second" {
			t.Errorf("the log has %v", got)
		}
	})
}

func TestOneCallersFloodIsCountedAndPushesOutNoOtherRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, vfs.NewMem())
		l.Count(refusal("early", 0))
		const flood = 60_000
		for i := range flood {
			l.Count(refusal("flooder", i))
			time.Sleep(time.Millisecond)
		}
		l.Count(refusal("late", 0))
		got, total := read(l, Refusal)
		if total != flood+2 || len(got) > 250 || got[0].Who != "early" || got[len(got)-1].Who != "late" {
			t.Errorf("%d records count %d refusals, from %v to %v", len(got), total, got[0], got[len(got)-1])
		}
	})
}

func TestAFloodFromEverywhereIsBoundedAndPushesOutNoOtherKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		l := start(t, fs)
		must(0, l.Commit(t.Context(), Record{Kind: Command, Action: "Admin/Split"}))
		must(0, l.Commit(t.Context(), deletion("early", 0)))
		for i := range 30_000 {
			l.Count(refusal(fmt.Sprint("caller", i), i))
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * writeEvery)
		for _, name := range must(fs.List("/audit")) {
			if size := must(fs.Stat("/audit/" + name)).Size(); size > smallFile {
				t.Errorf("%s has %d bytes", name, size)
			}
		}
		must(fs.Stat("/audit/refusal.old.jsonl"))
		for _, kind := range []Kind{Command, SpanDelete} {
			if _, total := read(l, kind); total != 1 {
				t.Errorf("the log counts %d of kind %s", total, kind)
			}
		}
	})
}

func TestACallersTextCannotForgeARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, vfs.NewMem())
		forgery := "\"}\n" + `{"unix_nano":"5","kind":"command","who":"alice","count":"1"}` + "\n"
		l.Count(Record{Kind: Refusal, Who: forgery, Error: strings.Repeat("\xffé", 1<<20)})
		time.Sleep(2 * writeEvery)
		commands, _ := read(l, Command)
		if got, _ := read(l, Refusal); len(commands) > 0 || len(got) != 1 || got[0].Who != forgery || len(got[0].Error) > maxText {
			t.Errorf("the log has %v and %v", commands, got)
		}
	})
}

// troubledDisk is full, or stalled until the channel is closed.
type troubledDisk struct {
	vfs.FS
	full    atomic.Bool
	stalled chan struct{}
}

func (d *troubledDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	<-d.stalled
	return d.FS.OpenReadWrite(name, category, opts...)
}

func TestAFullOrStalledDiskFailsACommitAndLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &troubledDisk{FS: vfs.NewMem(), stalled: make(chan struct{})}
		l, began := start(t, d), time.Now()
		for _, full := range []bool{true, false} {
			d.full.Store(full)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := l.Commit(ctx, Record{Kind: Command})
			if cancel(); !errors.Is(err, ErrNotRecorded) {
				t.Errorf("with full=%v the commit gave %v", full, err)
			}
		}
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("the commands waited %v", waited)
		}
		close(d.stalled)
		must(0, l.Commit(t.Context(), Record{Kind: Command}))
		if _, total := read(start(t, d.FS), Command); total != 3 {
			t.Errorf("the disk has %d commands", total)
		}
	})
}

func deletion(who string, i int) Record {
	return Record{Kind: SpanDelete, Who: who, Key: who, Action: "delete", Detail: fmt.Sprint("span ", i)}
}

func TestCommitsThatWaitTogetherShareASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int64
		d := &troubledDisk{FS: disk.Observe(vfs.NewMem(), func() { syncs.Add(1) }), stalled: make(chan struct{})}
		l := start(t, d)
		// The first commit also syncs the new directory.
		go func() { d.stalled <- struct{}{} }()
		must(0, l.Commit(t.Context(), deletion("app", 0)))
		syncs.Store(0)
		var callers sync.WaitGroup
		for i := range 40 { // These fit in one write, which is an eighth of a file.
			callers.Go(func() { must(0, l.Commit(t.Context(), deletion("app", i))) })
		}
		synctest.Wait()
		close(d.stalled)
		if callers.Wait(); syncs.Load() > 2 {
			t.Errorf("40 commits took %d syncs", syncs.Load())
		}
	})
}

func TestARepeatedStepHasARecordOnDiskWhateverItsCallerHasSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := start(t, fs)
		l.kinds[Command].thinning.spent["alice"] = allowances[Command].burst
		for range 100 {
			must(0, l.CommitStep(t.Context(), Record{Kind: Command, Key: "alice", Action: "Backup/Load"}))
		}
		if got, _ := read(start(t, fs.CrashClone(vfs.CrashCloneCfg{})), Command); len(got) != 1 || got[0].Action != "Backup/Load" {
			t.Errorf("the log has %v", got)
		}
	})
}

func TestSustainedDeletesEraseNoEarlierRecordAndAreAllCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		l := start(t, fs)
		const flood = 6000
		for i := range flood {
			must(0, l.Commit(t.Context(), deletion("flooder", i)))
			if i%100 == 0 {
				must(0, l.Commit(t.Context(), deletion("other", i)))
			}
			time.Sleep(200 * time.Millisecond)
		}
		got, _ := read(l, SpanDelete)
		counted, listed := map[string]uint64{}, map[string][]string{}
		for _, r := range got {
			if counted[r.Who] += r.Count; r.Action == "delete" {
				listed[r.Who] = append(listed[r.Who], r.Detail)
			}
		}
		if own := listed["flooder"]; !slices.Contains(own, "span 0") || !slices.Contains(own, fmt.Sprint("span ", flood-1)) {
			t.Error("the flooder's first or last delete is not listed")
		}
		if len(listed["other"]) != flood/100 || counted["flooder"] != flood {
			t.Errorf("the log lists %d of the other caller's deletes, and counts %v", len(listed["other"]), counted)
		}
		for _, name := range must(fs.List("/audit")) {
			if size := must(fs.Stat("/audit/" + name)).Size(); size > smallFile+1024 {
				t.Errorf("%s has %d bytes", name, size)
			}
		}
	})
}

// JSON doubles the length of these keys.
func TestABurstOfDeletesWithLongKeysErasesNoOtherCallersRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, vfs.NewMem())
		must(0, l.Commit(t.Context(), deletion("other", 0)))
		const burst = 1000
		for i := range burst {
			r := deletion("flooder", i)
			r.Detail += strings.Repeat(`"`, 380)
			must(0, l.Commit(t.Context(), r))
		}
		got, total := read(l, SpanDelete)
		if len(got) > burst/2 {
			t.Fatalf("the burst has not filled the log, which lists %d records", len(got))
		}
		if first := got[0]; first.Who != "other" || first.Detail != "span 0" || total != burst+1 {
			t.Errorf("the log begins with %v, and counts %d deletes", first, total)
		}
	})
}

func TestAPowerCutAtAnyStepOfArchivingCountsEachRecordOnce(t *testing.T) {
	mem, acknowledged := vfs.NewCrashableMem(), uint64(0)
	open := func(fs vfs.FS) *files { return newFiles(Config{FS: fs, Dir: "/audit", FileBytes: 600}, SpanDelete) }
	f := open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The restarted node writes enough to replace each file again.
		const more = 12
		after, total := open(mem.CrashClone(vfs.CrashCloneCfg{})), uint64(0)
		for i := range int64(more) {
			must(0, after.add([]Record{{UnixNano: 1000 + i, Kind: SpanDelete, Count: 1}}))
		}
		must(0, after.read(func(r Record) { total += r.Count }))
		if total -= more; total != acknowledged && total != acknowledged+1 {
			t.Fatalf("after a power cut at %v, the log counts %d records of %d", op, total, acknowledged)
		}
		return nil
	})))
	for ; acknowledged < 40; acknowledged++ {
		must(0, f.add([]Record{{UnixNano: int64(acknowledged + 1), Kind: SpanDelete, Count: 1}}))
	}
}

func TestAFullArchiveMakesRoomOnlyFromRecordsPastTheirRetention(t *testing.T) {
	now := time.Now()
	for age, want := range map[time.Duration]string{retention - time.Second: "span 0", retention: "span 1"} {
		old, recent := deletion("app", 0), deletion("app", 1)
		old.UnixNano, recent.UnixNano = now.Add(-age).UnixNano(), now.UnixNano()
		if got := compact([]Record{old, recent}, len(old.line()), "n1:7001", now); len(got) != 2 || got[0].Detail != want || !got[1].isSummary() {
			t.Errorf("at an age of %v the archive has %v", age, got)
		}
	}
}

func TestSummariesOfManyCallersAreBoundedAndCountEverything(t *testing.T) {
	var records []Record
	for i := range int64(2 * maxSummaries) {
		records = append(records, Record{UnixNano: i + 1, Key: fmt.Sprint(i), Count: 1})
	}
	got, total := compact(records, 0, "n1:7001", time.Now()), uint64(0)
	for _, r := range got {
		total += r.Count
	}
	if len(got) != maxSummaries || total != 2*maxSummaries {
		t.Errorf("%d summaries count %d records", len(got), total)
	}
}

func TestTheMiddleOfAFloodOfDeletesIsOnlyCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, vfs.NewMem())
		const burst = 1000
		for i := range burst {
			r := deletion("flooder", i)
			if i != burst/2 {
				r.Detail += strings.Repeat(`"`, 380)
			}
			must(0, l.Commit(t.Context(), r))
		}
		got, total := read(l, SpanDelete)
		if total != burst {
			t.Errorf("the log counts %d deletes", total)
		}
		for _, i := range []int{0, burst - 1} {
			if !slices.ContainsFunc(got, func(r *api.AuditRecord) bool { return strings.HasPrefix(r.Detail, deletion("flooder", i).Detail+`"`) }) {
				t.Errorf("delete %d, at an end of the burst, is only counted", i)
			}
		}
		var bug error
		if !slices.ContainsFunc(got, func(r *api.AuditRecord) bool { return r.Detail == deletion("flooder", burst/2).Detail }) {
			bug = errors.New("the delete in the middle of the burst is only counted")
		}
		known.Limit(t, "caller-buries-its-delete", bug)
	})
}
