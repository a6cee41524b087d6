package raftlog

import (
	"math"
	"math/rand/v2"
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

// BenchmarkCatchUp reads back what a peer has missed of a fifth of the groups, from the page cache.
func BenchmarkCatchUp(b *testing.B) {
	for _, tc := range []struct {
		name string
		// Every group has each entries. hot more go to the first one, in runs of 25.
		each, hot, bytes int
	}{{"renewals", 4, 0, 30}, {"20 s of writes", 13, 0, 600}, {"3 min of writes", 120, 0, 600}, {"one hot group", 1, 100_000, 600}} {
		d, data := newDriver(b, b.TempDir()), make([]byte, tc.bytes)
		for range tc.each * benchGroups / 75 {
			d.write(b, 75, data)
		}
		for g := d.groups[0]; g.Last() < uint64(tc.hot); d.write(b, 50, data) {
			for range 25 {
				g.Append(HardState{Term: 1}, []Entry{{Index: g.Last() + 1, Term: 1, Data: data}})
			}
		}
		others := d.groups[1:] // Ranges are not caught up in the order of their writes.
		rand.New(rand.NewPCG(1, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for name, batchBytes := range map[string]int{"in batches": 320 << 10, "all at once": math.MaxInt} {
			b.Run(tc.name+"/"+name, func(b *testing.B) {
				entries := 0
				for b.Loop() {
					var batch []*Load
					bytes := 0
					for i := 0; i < benchGroups; i += 5 {
						for g, next := d.groups[i], uint64(1); next <= g.released(); {
							ld := g.StartLoad(next, math.MaxUint64, 256<<10)
							batch, bytes, entries, next = append(batch, ld), bytes+4<<10+ld.Bytes(), entries+len(ld.entries), ld.Last()+1
							if bytes >= batchBytes {
								must(b, RunLoads(batch))
								batch, bytes = nil, 0
							}
						}
					}
					must(b, RunLoads(batch))
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(entries), "ns/entry")
			})
		}
	}
}
