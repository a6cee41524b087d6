package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

var modelKeys = [...]Key{{1, 1}, {1, 2}, {300, 1}}

// contents is all that a log promises to keep. It is a value: entries are copied
// when they change.
type contents struct {
	groups     [len(modelKeys)]groupContents
	highWaters [2]ranges.HighWater
	position   ranges.LogPosition
}

type groupContents struct {
	hard    HardState
	base    replica.Position
	entries []Entry // nil if none
}

func (g groupContents) last() uint64 { return g.base.Index + uint64(len(g.entries)) }

// between returns a copy of the entries (after, through].
func (g groupContents) between(after, through uint64) []Entry {
	return append([]Entry(nil), g.entries[after-g.base.Index:through-g.base.Index]...)
}

// machine drives a Log and a model of it through the same steps.
type machine struct {
	mem    *vfs.MemFS
	before func() error // runs before each disk operation, if set
	opts   Options
	log    *Log

	now     contents
	durable contents // as of the last Run that succeeded
	writing contents // as of the last StartWrite
	write   *Write
	ran     bool
	// sweeps have been started and have not run.
	sweeps []*Sweep

	released [len(modelKeys)]uint64
	// synced is how far each group may be released. syncing becomes synced when the
	// running write is finished.
	synced, syncing [len(modelKeys)]uint64

	load   *Load
	loaded []Entry
	serial byte
}

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{mem: vfs.NewCrashableMem(), opts: Options{
			SegmentBytes:   rapid.SampledFrom([]int64{100, 2000, 20000}).Draw(t, "segment bytes"),
			SegmentEntries: rapid.SampledFrom([]int{4, 12, 100}).Draw(t, "segment entries"),
		}}
		m.reopen(t)
		steps := map[string]func(*rapid.T){
			"": m.check, "append": m.append, "append more": m.append, "append again": m.append,
			"step write": m.stepWrite, "sync": m.sync, "sync again": m.sync,
			"release": m.release, "truncate": m.truncate, "truncate again": m.truncate,
			"load": m.stepLoad, "change": m.change, "crash": m.crash,
			"sweep": m.sweep, "sweep again": m.sweep, "age": m.age,
		}
		// One round is too short to truncate what an earlier truncation wrote.
		for range 4 {
			t.Repeat(steps)
		}
	})
}

func (m *machine) pick(t *rapid.T) (int, *Group, *groupContents) {
	i := rapid.IntRange(0, len(modelKeys)-1).Draw(t, "group")
	return i, m.log.Group(modelKeys[i]), &m.now.groups[i]
}

func (m *machine) unsync(i int, from uint64) {
	m.synced[i], m.syncing[i] = min(m.synced[i], from), min(m.syncing[i], from)
}

func (m *machine) append(t *rapid.T) {
	i, g, want := m.pick(t)
	keep := want.last()
	if rapid.IntRange(0, 3).Draw(t, "overwrite") == 3 {
		keep = rapid.Uint64Range(m.released[i], keep).Draw(t, "keep")
	}
	want.hard = HardState{
		Term:   max(1, want.hard.Term+rapid.Uint64Range(0, 1).Draw(t, "terms")),
		Vote:   ranges.ReplicaID(rapid.IntRange(0, 2).Draw(t, "vote")),
		Commit: m.released[i],
	}
	var entries []Entry
	for n, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 0, 20, 300, 5000}), 0, 4).Draw(t, "sizes") {
		m.serial++
		entries = append(entries, Entry{keep + 1 + uint64(n), want.hard.Term, m.serial%5 == 0, bytes.Repeat([]byte{m.serial}, size)})
	}
	g.Append(want.hard, entries)
	if len(entries) > 0 {
		want.entries = append(want.between(want.base.Index, keep), entries...)
		m.unsync(i, keep)
	}
}

func (m *machine) change(t *rapid.T) {
	i, g, want := m.pick(t)
	switch rapid.SampledFrom([]string{"high water", "reset", "drop"}).Draw(t, "change") {
	case "high water":
		node := i % len(m.now.highWaters)
		m.now.highWaters[node] = ranges.HighWater{Process: ranges.ProcessID(m.serial), Position: m.now.position}
		m.log.SetHighWater(ranges.NodeID(node), m.now.highWaters[node])
		return
	case "reset":
		base := replica.Position{Index: rapid.Uint64Range(1, want.last()+5).Draw(t, "base"), Term: want.hard.Term + 1}
		g.Reset(base)
		*want = groupContents{hard: want.hard, base: base}
	case "drop":
		m.log.Drop(modelKeys[i])
		*want = groupContents{}
	}
	m.released[i] = want.base.Index
	m.unsync(i, 0)
}

func (m *machine) release(t *rapid.T) {
	i, g, _ := m.pick(t)
	through := m.synced[i] - rapid.Uint64Range(0, m.synced[i]).Draw(t, "held back")
	g.Release(through)
	m.released[i] = max(m.released[i], through)
}

func (m *machine) truncate(t *rapid.T) {
	durable := map[Key]uint64{}
	for i, key := range modelKeys {
		durable[key] = m.released[i] - rapid.Uint64Range(0, m.released[i]).Draw(t, "unflushed")
	}
	m.log.Truncate(rapid.Int64Range(0, 30000).Draw(t, "bytes"), rapid.IntRange(0, 30).Draw(t, "entries"), func(k Key) uint64 { return durable[k] })
	for i, key := range modelKeys {
		want, base := &m.now.groups[i], m.log.Group(key).Base().Index
		if base == want.base.Index {
			continue
		}
		if base < want.base.Index || base > durable[key] {
			t.Fatalf("%v: base went from %d to %d, with %d durable", key, want.base.Index, base, durable[key])
		}
		*want = groupContents{want.hard, replica.Position{Index: base, Term: want.between(base-1, base)[0].Term}, want.between(base, want.last())}
	}
}

// stepWrite does the next of StartWrite, Run and FinishWrite.
func (m *machine) stepWrite(t *rapid.T) {
	switch {
	case m.write == nil:
		m.write, m.ran, m.writing = m.log.StartWrite(), false, m.now
		m.writing.position++
		for i, g := range m.now.groups {
			m.syncing[i] = g.last()
		}
	case !m.ran:
		must(t, m.write.Run())
		m.ran, m.durable = true, m.writing
	default:
		m.log.FinishWrite(m.write)
		if s := m.log.StartSweep(rapid.IntRange(0, 9).Draw(t, "disk full") == 9); s != nil {
			m.sweeps = append(m.sweeps, s)
		}
		m.write, m.synced, m.now.position = nil, m.syncing, m.writing.position
	}
}

func (m *machine) sync(t *rapid.T) {
	for m.stepWrite(t); m.write != nil; {
		m.stepWrite(t)
	}
}

// age takes up to all three steps towards expiry, since few runs would take them one by one between two crashes.
func (m *machine) age(t *rapid.T) {
	for range rapid.IntRange(1, 3).Draw(t, "steps") {
		m.log.Age()
		m.sync(t)
		m.sweep(t)
	}
}

// sweep runs any one of those that wait.
func (m *machine) sweep(t *rapid.T) {
	if len(m.sweeps) > 0 {
		must(t, m.takeSweep(t).Run())
	}
}

func (m *machine) takeSweep(t *rapid.T) *Sweep {
	i := rapid.IntRange(0, len(m.sweeps)-1).Draw(t, "sweep")
	s := m.sweeps[i]
	m.sweeps = slices.Delete(m.sweeps, i, i+1)
	return s
}

// stepLoad starts a Load, or runs the one that was started some steps ago.
func (m *machine) stepLoad(t *rapid.T) {
	if ld := m.load; ld != nil {
		m.load = nil
		got, err := ld.Run()
		// Sweeps run in any order, so the segment that has gone need not be the load's first.
		missed := ld.slots[ld.missing].segment
		if _, gone := m.mem.Stat(ld.directory.segment(missed)); gone != nil && missed < m.log.segments[0].id && errors.Is(err, ErrTruncated) {
			return
		}
		if err != nil || !reflect.DeepEqual(got, m.loaded) {
			t.Fatalf("loaded %v, %v, want %v", got, err, m.loaded)
		}
		return
	}
	i, g, want := m.pick(t)
	if want.base.Index < m.released[i] {
		lo := rapid.Uint64Range(want.base.Index+1, m.released[i]).Draw(t, "lo")
		m.load, m.loaded = g.StartLoad(lo, want.last()+1, 1<<30), want.between(lo-1, m.released[i])
	}
}

// failAt makes every disk operation fail after the given number of them.
func (m *machine) failAt(operations int) {
	m.before = func() error {
		if operations--; operations < 0 {
			return errorfs.ErrInjected
		}
		return nil
	}
}

func (m *machine) losePower(t *rapid.T) {
	m.mem = m.mem.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 90}).Draw(t, "unsynced kept"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	})
}

// crash stops the process, perhaps in the middle of a sweep and of a write, and perhaps
// again in the middle of the next Open.
func (m *machine) crash(t *rapid.T) {
	if len(m.sweeps) > 0 && rapid.Bool().Draw(t, "while sweeping") {
		m.failAt(int(rapid.Byte().Draw(t, "operations")) % 48)
		if err := m.takeSweep(t).Run(); err != nil && !errors.Is(err, errorfs.ErrInjected) {
			t.Fatal(err)
		}
		m.before = nil
	}
	if m.write == nil && rapid.Bool().Draw(t, "while writing") {
		m.stepWrite(t)
	}
	if m.write != nil && !m.ran {
		m.failAt(int(rapid.Byte().Draw(t, "operations")) % 36)
		if m.write.Run() == nil {
			m.durable = m.writing
		}
	}
	if rapid.Bool().Draw(t, "power lost") {
		m.losePower(t)
	}
	if rapid.Bool().Draw(t, "while opening") {
		m.failAt(int(rapid.Byte().Draw(t, "operations")) % 40)
		if _, err := Open(m.fs(), dir, nothing, m.opts); err != nil && !errors.Is(err, errorfs.ErrInjected) {
			t.Fatal(err)
		}
		m.losePower(t)
	}
	m.reopen(t)
}

func (m *machine) fs() vfs.FS {
	return errorfs.Wrap(m.mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if m.before == nil {
			return nil
		}
		return m.before()
	}))
}

func (m *machine) reopen(t *rapid.T) {
	applied := map[Key]uint64{}
	for _, key := range modelKeys {
		applied[key] = rapid.Uint64Range(0, 30).Draw(t, "applied")
	}
	var err error
	m.before, m.write, m.load, m.sweeps = nil, nil, nil, nil
	m.log, err = Open(m.fs(), dir, func(k Key) uint64 { return applied[k] }, m.opts)
	must(t, err)
	if m.log.Position() == m.writing.position {
		m.durable = m.writing // A write that was cut short may survive, but only whole.
	}
	m.now, m.writing = m.durable, m.durable
	for i, g := range m.now.groups {
		m.released[i] = min(max(applied[modelKeys[i]], g.base.Index), g.last())
		m.synced[i] = g.last()
	}
}

func (m *machine) check(t *rapid.T) {
	got, total := contents{position: m.log.Position()}, 0
	for node := range got.highWaters {
		got.highWaters[node] = m.log.HighWater(ranges.NodeID(node))
	}
	for i, key := range modelKeys {
		g := m.log.Group(key)
		entries, err := readAll(g)
		must(t, err)
		got.groups[i] = groupContents{g.HardState(), g.Base(), entries}
		total += len(entries)
		for _, e := range entries {
			_, cached := g.Cached(e.Index)
			if term, ok := g.Term(e.Index); !ok || term != e.Term || cached != (e.Index > m.released[i]) {
				t.Fatalf("%v: entry %d of term %d: Term is %d, cached is %v, with %d released", key, e.Index, e.Term, term, cached, m.released[i])
			}
		}
	}
	if !reflect.DeepEqual(got, m.now) {
		t.Fatalf("the log holds\n%.200v\nbut the model\n%.200v", got, m.now)
	}
	if _, entries := m.log.Size(); entries != total {
		t.Fatalf("Size counts %d of %d entries", entries, total)
	}
}
