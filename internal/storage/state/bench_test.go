package state

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

var (
	merchants = flag.Int("merchants", 1_000_000, "merchants in the benchmarks' store")
	keepStore = flag.String("store", "", "a `directory` that keeps the benchmarks' store between runs")
)

// One merchant in busyEvery starts with 100 entries, and the others with 2.
const busyEvery = 100

// ledger is a store of merchants, and a source of their traffic.
type ledger struct {
	*node
	state *replica.State
	rand  *rand.Rand
	// text is where entries are cut from. It is hexadecimal, so barely compressible.
	text []byte
}

func openLedger(b *testing.B) *ledger {
	dir := *keepStore
	if dir == "" {
		dir = filepath.Join(b.TempDir(), "state")
	}
	l := &ledger{node: open(b, Options{FS: vfs.Default, Dir: dir}), rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	l.text = hex.AppendEncode(nil, random)
	states, _, err := l.Load()
	must(b, err)
	if len(states) > 0 {
		l.state = &states[0]
		return l
	}
	for m := range *merchants {
		entries, group := 2, merchant(m)
		if m%busyEvery == 0 {
			entries = 100
		}
		for seq := 1; seq <= entries; seq++ {
			l.w.Put(0, fmt.Appendf(nil, "%s/e/%019d", group, seq), l.entry(), 1)
			l.w.Put(0, fmt.Appendf(nil, "%s/id/%016x", group, l.rand.Uint64()), fmt.Append(nil, seq), 1)
		}
		l.w.Put(0, []byte(group+"/seq"), fmt.Append(nil, entries), 1)
		l.w.Put(0, []byte(group+"/balance"), []byte("100000"), 1)
		if m%16 == 0 {
			must(b, l.w.Commit())
		}
	}
	l.state = l.create(1, "", "")
	// Recent writes lie in every level, as they do in a store that is in use.
	l.post(l.posts(*merchants/4, l.flat))
	must(b, l.Flush())
	return l
}

func (l *ledger) entry() []byte { return l.text[l.rand.IntN(len(l.text)-1024):][:128+l.rand.IntN(897)] }

func (l *ledger) flat() int { return l.rand.IntN(*merchants) }

// skewed picks by a Zipf law, with the ranks scattered over the key space.
func (l *ledger) skewed() func() int {
	zipf := rand.NewZipf(l.rand, 1.01, 1, uint64(*merchants-1))
	return func() int { return int(zipf.Uint64() * 2654435761 % uint64(*merchants)) }
}

func (l *ledger) posts(n int, pick func() int) []*api.Request {
	posts := make([]*api.Request, n)
	for i := range posts {
		group, serial := merchant(pick()), l.rand.Int()
		idKey, entryKey := fmt.Sprintf("%s/id/%016x", group, serial), group+"/e/"
		entry, first := put(entryKey, string(l.entry())), put(idKey, " ")
		entry.GetPut().KeySplices = []*api.Splice{{Op: 0, Offset: uint32(len(entryKey)), Width: 19}}
		first.GetPut().ValueSplices = []*api.Splice{{Op: 0}, {Op: 1, Offset: 1}}
		req := request(id(now, serial), add(group+"/seq", 1), add(group+"/balance", 5), entry, first)
		req.Batch.Conditions, req.Batch.ElseOps = []*api.Condition{{Key: []byte(idKey)}}, []*api.Op{get(idKey)}
		posts[i] = req
	}
	return posts
}

// post evaluates and applies as a holder does, and commits a few dozen at a time.
func (l *ledger) post(posts []*api.Request) {
	for i, post := range posts {
		run := l.apply
		if i%32 == 31 || i == len(posts)-1 {
			run = l.write
		}
		if resp := run(l.state, post); !resp.Result.GetSucceeded() {
			l.t.Fatal(resp)
		}
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure also reports the process's CPU time, which counts flushes and compactions.
func measure(b *testing.B, run func()) {
	b.ReportAllocs()
	b.ResetTimer()
	start := cpuTime(b)
	run()
	b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N), "cpu-ns/op")
}

func BenchmarkLedger(b *testing.B) {
	l := openLedger(b)
	// Fill the cache first: touching its memory for the first time is slow.
	for range 100_000 {
		l.value(l.state, merchant(l.flat())+"/balance")
	}
	reads := func(pick func() int, op func(m int) *api.Op) func(*testing.B) {
		return func(b *testing.B) {
			reqs := make([]*api.Request, b.N)
			for i := range reqs {
				reqs[i] = request(nil, op(pick()))
			}
			measure(b, func() {
				for _, req := range reqs {
					if resp, err := l.Read(req, l.state.Desc); err != nil || len(resp.Result.Results[0].Kvs) == 0 {
						b.Fatal(resp, err)
					}
				}
			})
		}
	}
	list := func(entries uint32) func(int) *api.Op {
		return func(m int) *api.Op {
			group := merchant(m - m%busyEvery)
			return scan(&api.Scan{Start: []byte(group + "/e/"), End: []byte(group + "/e0"), Reverse: true, MaxKeys: entries})
		}
	}
	for _, traffic := range []struct {
		name string
		pick func() int
	}{{"zipf", l.skewed()}, {"flat", l.flat}} {
		b.Run("post/"+traffic.name, func(b *testing.B) {
			posts := l.posts(b.N, traffic.pick)
			measure(b, func() { l.post(posts) })
		})
		b.Run("balance/"+traffic.name, reads(traffic.pick, func(m int) *api.Op { return get(merchant(m) + "/balance") }))
		b.Run("list10/"+traffic.name, reads(traffic.pick, list(10)))
		b.Run("list100/"+traffic.name, reads(traffic.pick, list(100)))
	}
}
