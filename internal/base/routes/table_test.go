package routes_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// splitHistory returns every descriptor that some splits make. Each has one voter, which names it.
func splitHistory(splits [][]byte) []*ranges.Descriptor {
	history := []*ranges.Descriptor{{Generation: 1}}
	live := history[:1:1]
	for _, at := range splits {
		for i, d := range live {
			if left, right, err := d.Split(at, 0); err == nil {
				history = append(history, left, right)
				live = append(append(live[:i:i], left, right), live[i+1:]...)
				break
			}
		}
	}
	for i, d := range history {
		d.Replicas = []ranges.Replica{{Node: ranges.NodeID(i + 1)}}
	}
	return history
}

// copied returns a table that has been sent all of from's routes, in pages of the given size.
func copied(t *rapid.T, from *routes.Table, pageBytes int) *routes.Table {
	to := routes.NewTable()
	for e := range from.From(nil) {
		if to.Find(e.Start(), false).Known() {
			continue
		}
		page, err := routes.Decode(from.Encode(e.Start(), nil, pageBytes))
		if err != nil {
			t.Fatal(err)
		}
		to.Merge(page)
	}
	return to
}

func TestEachKeyHasItsNewestRouteWhateverTheOrderOfLearning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Long keys fill a block with a few routes.
		prefix := rapid.SampledFrom([]string{"", strings.Repeat("k", 4000)}).Draw(t, "prefix")
		key := rapid.Map(rapid.StringMatching("[a-h]{0,3}"), func(s string) []byte {
			if s == "" {
				return nil
			}
			return []byte(prefix + s)
		})
		history := splitHistory(rapid.SliceOfN(key, 0, 200).Draw(t, "splits"))
		learned := rapid.SliceOfN(rapid.IntRange(0, len(history)-1), 0, 300).Draw(t, "learned")
		table := routes.NewTable()
		for _, i := range learned {
			table.Merge(routes.PageOf(history[i], 0))
		}
		relayed := copied(t, table, rapid.IntRange(0, 200).Draw(t, "page"))
		for _, at := range rapid.SliceOfN(key, 20, 20).Draw(t, "keys") {
			before := rapid.Bool().Draw(t, "before")
			want := &ranges.Descriptor{}
			for _, i := range learned {
				if d := history[i]; d.Generation > want.Generation && (before && d.Span.ContainsBefore(at) || !before && d.Span.Contains(at)) {
					want = d
				}
			}
			for _, got := range []routes.Entry{table.Find(at, before), relayed.Find(at, before)} {
				if got.Generation() != want.Generation || !bytes.Equal(got.Voters(), routes.PageOf(want, 0).Routes[0].Voters) {
					t.Fatalf("key %.10q, before %v: found generation %d on %v, want %+v", at, before, got.Generation(), got.Voters(), want)
				}
			}
		}
	})
}

func TestWhichHintSurvivesAMerge(t *testing.T) {
	on := func(generation uint64, nodes ...ranges.NodeID) *ranges.Descriptor {
		d := &ranges.Descriptor{Generation: generation}
		for _, node := range nodes {
			d.Replicas = append(d.Replicas, ranges.Replica{Node: node})
		}
		return d
	}
	for _, c := range []struct {
		name          string
		confirmed     clock.Mono
		news          routes.Page
		holder        ranges.NodeID
		wantConfirmed clock.Mono
	}{
		{"a confirmed holder outranks a guess", 1 << 40, routes.PageOf(on(3, 1, 2), 2), 1, 1 << 40},
		{"unless it no longer votes", 9, routes.PageOf(on(3, 2, 3), 2), 2, 0},
		{"a guess replaces a guess", 0, routes.PageOf(on(2, 1, 2), 2), 2, 0},
		{"and a holder that denied it", routes.Denied, routes.PageOf(on(2, 1, 2), 2), 2, 0},
		{"but does not undo the denial", routes.Denied, routes.PageOf(on(2, 1, 2), 1), 1, routes.Denied},
		{"an older route's guess is ignored", 0, routes.PageOf(on(1, 1, 2), 2), 1, 0},
		{"no guess changes nothing", 0, routes.PageOf(on(3, 1, 2), 0), 1, 0},
	} {
		table := routes.NewTable()
		table.Merge(routes.PageOf(on(2, 1, 2), 0))
		table.Find(nil, false).Hint().Set(1, c.confirmed)
		table.Merge(c.news)
		if got := table.Find(nil, false).Hint(); got.Holder != c.holder || got.Confirmed() != c.wantConfirmed {
			t.Errorf("%s: holder %d confirmed at %d", c.name, got.Holder, got.Confirmed())
		}
	}
}

// ledgerTable has n ranges of 75 merchants, each on five of 1,000 nodes.
func ledgerTable(n int) *routes.Table {
	start := func(i int) []byte { return fmt.Appendf(nil, "central/{%08d}", 75*i) }
	table := routes.NewTable()
	for first := 0; first < n; first += 2000 {
		page := routes.Page{End: start(first + 2000)}
		for i := first; i < first+2000; i++ {
			route := routes.Route{Start: start(i), Generation: 20, Hint: routes.Hint{Holder: 1000}}
			for range 5 {
				route.Voters = route.Voters.With(1 + rand.N[ranges.NodeID](1000))
			}
			page.Routes = append(page.Routes, route)
		}
		table.Merge(page)
	}
	return table
}

func TestRoutesOfTheLargestClusterFitIn50MB(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	table := ledgerTable(1_300_000)
	used := heap() - before
	runtime.KeepAlive(table)
	t.Logf("%.1f MB", float64(used)/1e6)
	if used > 50e6 {
		t.Errorf("1.3 million routes take %d bytes", used)
	}
}

func TestAPageStopsAtItsEnd(t *testing.T) {
	key := []byte("central/{00000100}")
	for end, want := range map[string]int{string(keys.Next(key)): 1, "central/{00000300}": 3, "": 1999} {
		if page, err := routes.Decode(ledgerTable(2000).Encode(key, []byte(end), 1<<20)); err != nil || len(page.Routes) != want {
			t.Errorf("up to %q: %d routes, want %d: %v", end, len(page.Routes), want, err)
		}
	}
}

// Whatever decodes must leave a table in order.
func FuzzDecode(f *testing.F) {
	whole := ledgerTable(2000).Encode([]byte("central/{00000100}"), nil, 60)
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := routes.Decode(data)
		if err != nil {
			return
		}
		table := routes.NewTable()
		table.Merge(page)
		var starts [][]byte
		for e := range table.From(nil) {
			starts = append(starts, e.Start())
		}
		if !slices.IsSortedFunc(starts, bytes.Compare) || len(starts) < len(page.Routes) {
			t.Errorf("%d routes made the entries %q", len(page.Routes), starts)
		}
	})
}

func BenchmarkFind(b *testing.B) {
	table, lookups := ledgerTable(120_000), make([][]byte, 4096)
	for i := range lookups {
		lookups[i] = fmt.Appendf(nil, "central/{%08d}/balance", rand.N(75*120_000))
	}
	for i := 0; b.Loop(); i++ {
		table.Find(lookups[i%len(lookups)], false)
	}
}

// BenchmarkCopy sends 120,000 routes from one table to another.
func BenchmarkCopy(b *testing.B) {
	from := ledgerTable(120_000)
	for b.Loop() {
		to, key := routes.NewTable(), []byte("central/{00000000}")
		for data := from.Encode(key, nil, 64<<10); data != nil; data = from.Encode(key, nil, 64<<10) {
			page, _ := routes.Decode(data)
			to.Merge(page)
			key = page.End
		}
	}
}
