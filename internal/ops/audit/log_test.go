package audit

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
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

func TestAFlushedRecordOutlastsAPowerCutAndATornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		before := start(t, fs)
		before.Add(Record{Kind: Command, Action: "first"})
		before.Flush()
		crashed, path := fs.CrashClone(vfs.CrashCloneCfg{}), "/audit/command.jsonl"
		must(0, disk.WriteFile(crashed, path, append(must(disk.ReadFile(crashed, path)), `{"unix_nano":"5","kind":"comm`...)))
		time.Sleep(time.Second)
		after := start(t, crashed)
		after.Add(Record{Kind: Command, Action: "second"})
		after.Flush()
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
		l.Add(Record{Kind: Command, Action: "Admin/Split"})
		l.Count(Record{Kind: SpanDelete, Action: "delete"})
		for i := range 30_000 {
			l.Count(refusal(fmt.Sprint("caller", i), i))
			time.Sleep(time.Millisecond)
		}
		l.Flush()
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
		l.Flush()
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

func TestAFullOrStalledDiskHoldsUpNoCommandAndLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &troubledDisk{FS: vfs.NewMem(), stalled: make(chan struct{})}
		l, began := start(t, d), time.Now()
		for _, full := range []bool{true, false} {
			d.full.Store(full)
			l.Add(Record{Kind: Command})
			l.Flush()
		}
		if waited := time.Since(began); waited > patience {
			t.Errorf("the commands waited %v", waited)
		}
		close(d.stalled)
		l.Flush()
		if _, total := read(start(t, d.FS), Command); total != 2 {
			t.Errorf("the disk has %d commands", total)
		}
	})
}
