package raftlog

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const benchGroups = 6667

// traffic is what a node appends between two syncs.
type traffic struct {
	name           string
	entries, bytes int
	every          time.Duration
}

var benchTraffic = []traffic{
	{"idle", 67, 16, 50 * time.Millisecond}, // 1,333 renewals a second
	{"busy", 75, 500, 5 * time.Millisecond}, // 15,000 writes a second
}

// pace calls batch on the traffic's schedule, and reports CPU time and bytes sent to
// the disk for each entry. The pauses matter: a sync after one costs more CPU.
func pace(b *testing.B, tr traffic, batch func()) {
	var before, after syscall.Rusage
	var busy time.Duration
	tick := time.NewTicker(tr.every)
	defer tick.Stop()
	b.ReportAllocs()
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for b.Loop() {
		start := time.Now()
		batch()
		busy += time.Since(start)
		<-tick.C
	}
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	entries := float64(b.N * tr.entries)
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpu)/entries, "cpu-ns/entry")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/entries, "disk-B/entry")
	b.ReportMetric(float64(busy.Microseconds())/float64(b.N), "µs/write")
}

// driver appends to each group in turn.
type driver struct {
	log    *Log
	groups []*Group
	turn   int
}

func newDriver(b *testing.B, path string) *driver {
	l, err := Open(vfs.Default, path, nothing, Options{})
	must(b, err)
	b.Cleanup(func() { must(b, l.Close()) })
	d := &driver{log: l}
	for id := range ranges.ID(benchGroups) {
		d.groups = append(d.groups, l.Group(Key{id + 1, 1}))
	}
	return d
}

func (d *driver) write(b *testing.B, entries int, data []byte) {
	for i := range entries {
		g := d.groups[(d.turn+i)%benchGroups]
		g.Append(HardState{Term: 1, Vote: 1, Commit: g.Last()}, []Entry{{Index: g.Last() + 1, Term: 1, Data: data}})
	}
	flush(b, d.log)
	for range entries {
		g := d.groups[d.turn%benchGroups]
		g.Release(g.Last())
		d.turn++
	}
}

func BenchmarkPaced(b *testing.B) {
	for _, tr := range benchTraffic {
		b.Run(tr.name, func(b *testing.B) {
			d, data := newDriver(b, b.TempDir()), make([]byte, tr.bytes)
			pace(b, tr, func() {
				d.write(b, tr.entries, data)
				d.log.Truncate(32<<20, 1<<18, everything)
			})
		})
	}
}

// BenchmarkAppend is the loop's share of the work: the disk is off the clock.
func BenchmarkAppend(b *testing.B) {
	d, data := newDriver(b, b.TempDir()), make([]byte, 500)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		g := d.groups[i%benchGroups]
		g.Append(HardState{Term: 1}, []Entry{{Index: g.Last() + 1, Term: 1, Data: data}})
		g.uncache(g.Last())
		if i%1000 == 999 {
			d.log.Truncate(32<<20, 1<<18, everything)
			b.StopTimer()
			flush(b, d.log)
			b.StartTimer()
		}
	}
}

// BenchmarkOpen replays 40 renewals of each group, and weighs the index.
func BenchmarkOpen(b *testing.B) {
	path := b.TempDir()
	d := newDriver(b, path)
	for range 40 {
		d.write(b, benchGroups, make([]byte, 16))
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before := heap()
	var l *Log
	for b.Loop() {
		var err error
		l, err = Open(vfs.Default, path, everything, Options{})
		must(b, err)
		must(b, l.Close())
	}
	b.ReportMetric((heap()-before)/(40*benchGroups), "heap-B/entry")
	runtime.KeepAlive(l)
}
