package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

func TestARowHasItsStatedSize(t *testing.T) {
	if size := unsafe.Sizeof(row{}); size != rowBytes {
		t.Errorf("a row has %d bytes", size)
	}
}

func TestWhatARowRemembers(t *testing.T) {
	key, other := []byte("uk"), []byte("uo")
	learn := func(c *rowCache, key []byte, record string) {
		_, _, claim := c.get(key, nil)
		claim.fill(key, []byte(record))
	}
	around, elsewhere := extent{key, []byte("ul")}, extent{[]byte("ua"), key}
	change := func(c *rowCache, spans ...extent) {
		c.suspend()
		c.resume(spans...)
	}
	const miss = "a miss"
	for name, test := range map[string]struct {
		do   func(*rowCache)
		want string
	}{
		"what was read":             {func(c *rowCache) { learn(c, key, "1") }, "1"},
		"a missing key":             {func(c *rowCache) { learn(c, key, "") }, ""},
		"the most that fits":        {func(c *rowCache) { learn(c, key, strings.Repeat("x", rowRoom-2)) }, strings.Repeat("x", rowRoom-2)},
		"not a byte more":           {func(c *rowCache) { learn(c, key, strings.Repeat("x", rowRoom-1)) }, miss},
		"a committed write":         {func(c *rowCache) { learn(c, key, "1"); c.release(c.hold(key, []byte("2"))) }, "2"},
		"a committed deletion":      {func(c *rowCache) { learn(c, key, "1"); c.release(c.hold(key, nil)) }, ""},
		"nothing during a commit":   {func(c *rowCache) { learn(c, key, "1"); c.hold(key, []byte("2")) }, miss},
		"nothing once it has grown": {func(c *rowCache) { learn(c, key, "1"); c.release(c.hold(key, make([]byte, rowRoom))) }, miss},
		"nothing read during a commit": {func(c *rowCache) {
			r := c.hold(key, []byte("2"))
			learn(c, key, "1")
			c.release(r)
		}, miss},
		"nothing read before a commit": {func(c *rowCache) {
			_, _, claim := c.get(key, nil)
			c.release(c.hold(key, []byte("2")))
			claim.fill(key, []byte("1"))
		}, miss},
		"nothing while a span changes": {func(c *rowCache) { learn(c, key, "1"); c.suspend() }, miss},
		"nothing read meanwhile":       {func(c *rowCache) { c.suspend(); learn(c, key, "1"); c.resume(around) }, miss},
		"nothing read before that": {func(c *rowCache) {
			_, _, claim := c.get(key, nil)
			c.suspend()
			c.resume(around)
			claim.fill(key, []byte("1"))
		}, miss},
		"nothing once its span has changed": {func(c *rowCache) { learn(c, key, "1"); change(c, around); change(c, elsewhere) }, miss},
		"its key, when other spans change": {func(c *rowCache) {
			change(c, around)
			learn(c, key, "1")
			change(c, slices.Repeat([]extent{elsewhere}, recentSpans)...)
		}, "1"},
		"nothing after more changes than are listed": {func(c *rowCache) {
			learn(c, key, "1")
			change(c, around)
			change(c, slices.Repeat([]extent{elsewhere}, recentSpans)...)
		}, miss},
		"nothing that is filled in after another reader has come by": {func(c *rowCache) {
			_, _, claim := c.get(key, nil)
			change(c, around)
			c.get(key, nil)
			claim.fill(key, []byte("1"))
		}, miss},
		"its key, against one that missed once": {func(c *rowCache) { learn(c, key, "1"); learn(c, other, "2") }, "1"},
		"not against one that missed twice":     {func(c *rowCache) { learn(c, key, "1"); learn(c, other, "2"); learn(c, other, "2") }, miss},
	} {
		c := &rowCache{table: make([]row, 1), commits: new(atomic.Uint64)}
		test.do(c)
		got := miss
		if record, hit, _ := c.get(key, nil); hit {
			got = string(record)
		}
		if got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestWhenALookupMaySkipTheWriteBuffers(t *testing.T) {
	key, around, elsewhere := []byte("uk"), extent{[]byte("uk"), []byte("ul")}, extent{[]byte("ua"), []byte("ub")}
	write := func(c *rowCache, key []byte) {
		r := c.hold(key, []byte("1"))
		c.commits.Add(1)
		c.release(r)
	}
	change := func(c *rowCache, x extent) {
		c.suspend()
		c.commits.Add(1)
		c.resume(x)
	}
	flush := func(c *rowCache) { c.flushed.Store(c.commits.Load()) }
	for name, test := range map[string]struct {
		do   func(*rowCache)
		want bool
	}{
		"never written":                      {func(*rowCache) {}, true},
		"written":                            {func(c *rowCache) { write(c, key) }, false},
		"being written":                      {func(c *rowCache) { c.hold(key, nil) }, false},
		"written and flushed":                {func(c *rowCache) { write(c, key); flush(c) }, true},
		"another key of its row written":     {func(c *rowCache) { write(c, []byte("uo")) }, true},
		"written, and then another":          {func(c *rowCache) { write(c, key); write(c, []byte("uo")) }, false},
		"flushed, and then another written":  {func(c *rowCache) { write(c, key); flush(c); write(c, []byte("uo")) }, true},
		"cleared, and then another span":     {func(c *rowCache) { change(c, around); change(c, elsewhere) }, false},
		"another span cleared":               {func(c *rowCache) { change(c, elsewhere) }, true},
		"cleared and flushed before another": {func(c *rowCache) { change(c, around); flush(c); change(c, elsewhere) }, true},
		"held during a flush, and beside another": {func(c *rowCache) {
			first := c.hold(key, nil)
			flush(c)
			second := c.hold([]byte("uo"), nil)
			c.commits.Add(1)
			c.release(first)
			c.release(second)
		}, false},
	} {
		// The marks wrap around in the course of each case.
		c := &rowCache{table: make([]row, 1), commits: new(atomic.Uint64)}
		c.commits.Store(1<<32 - 1)
		flush(c)
		test.do(c)
		if _, _, claim := c.get(key, nil); claim.inTables != test.want {
			t.Errorf("%s: got %v", name, claim.inTables)
		}
	}
}

// The values are too large for a row, so each lookup goes to Pebble, by one way or another.
func TestWritesSeeEveryChangeAcrossFlushes(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 16 * rowShare * rowBytes, MemTableBytes: 1 << 20})
	st, seed := n.create(1, "", ""), rand.Uint64()
	t.Logf("seed %d", seed)
	random, versions := rand.New(rand.NewPCG(seed, 0)), map[string]int64{}
	var flusher sync.WaitGroup
	defer flusher.Wait()
	for i := range 10_000 {
		key := "{a}" + strconv.Itoa(random.IntN(600))
		switch roll := random.IntN(1000); {
		case roll < 10:
			flusher.Go(func() { must(t, n.Flush()) })
		case roll < 11:
			n.w.Clear(st.Desc.Space, st.Desc.Span)
			must(t, n.w.Commit())
			clear(versions)
		default:
			op, next := put(key, strings.Repeat("x", rowRoom)), versions[key]+1
			if roll < 400 {
				op, next = &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(key)}}}, 0
			}
			var seen int64
			for _, kv := range n.write(st, request(id(now, i), get(key), op)).Result.Results[0].Kvs {
				seen = kv.Version
			}
			if seen != versions[key] {
				t.Fatalf("step %d: %s has version %d, not %d", i, key, seen, versions[key])
			}
			versions[key] = next
		}
	}
}

func TestTheRowCacheForgetsASpanThatIsReplaced(t *testing.T) {
	for _, filler := range []int{0, 8} { // Small snapshots go in as a batch, and large ones as tables.
		from, to := newNode(t), newNode(t)
		source, stale := from.create(1, "", ""), to.create(1, "", "")
		from.write(source, request(id(now, 0), put("k", "new")))
		for i := range filler {
			from.write(source, request(id(now, i+1), put(strconv.Itoa(i), strings.Repeat("x", 512<<10))))
		}
		to.write(stale, request(id(now, 0), put("k", "old")))
		to.value(stale, "k")
		installed, err := to.install(from.snapshot(source))
		must(t, err)
		if got := to.value(installed, "k"); got != "new" {
			t.Errorf("after a snapshot with %d large values, the key has %q", filler, got)
		}
		to.w.Clear(installed.Desc.Space, installed.Desc.Span)
		must(t, to.w.Commit())
		if got := to.value(installed, "k"); got != "" {
			t.Errorf("a destroyed replica has %q", got)
		}
	}
}

// Scans do not use the row cache, which is so small that the counters compete for two.
func TestRowsAndScansAgreeUnderConcurrentWrites(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 2 * rowShare * rowBytes, MemTableBytes: 8 << 20})
	st := n.create(1, "", "")
	desc, keys := st.Desc, []string{"a}1", "a}2", "a}3"}
	var committed atomic.Int64
	var readers sync.WaitGroup
	const writes = 3000
	for _, key := range keys {
		readers.Go(func() {
			ops := []*api.Op{get(key), get(key), scan(&api.Scan{Start: []byte(key), End: []byte(key + "\x00")})}
			for i, seen := 0, 0; seen < writes && !t.Failed(); i++ {
				least, sum := max(seen, int(committed.Load())), 0
				resp, err := n.Read(request(nil, ops[i%len(ops)]), desc)
				for _, kv := range resp.GetResult().GetResults()[0].Kvs {
					sum, err = strconv.Atoi(string(kv.Value))
				}
				if seen = sum; err != nil || sum < least {
					t.Errorf("%s went back from %d to %d: %v", key, least, sum, err)
				}
			}
		})
	}
	for i := range writes {
		// Every other write must see one that is not committed.
		if n.apply(st, request(id(now, i), add(keys[0], 1), add(keys[1], 1), add(keys[2], 1))).Result.Results[0].Number != int64(i+1) {
			t.Errorf("write %d missed an earlier one", i)
		}
		if i%2 == 1 {
			must(t, n.w.Commit())
			committed.Store(int64(i + 1))
		}
	}
	readers.Wait()
}

func TestARowHoldsABusyMerchantsBalance(t *testing.T) {
	const key, head = "central/{00000067~load/{00000067}/balance", "-153996388027100 12345678 1799438769960 9259258500 1234 1234"
	n := newNode(t)
	st := n.create(1, "", "")
	n.w.Put(0, []byte(key), []byte(head), 1<<30)
	must(t, n.w.Commit())
	n.value(st, key)
	if _, hit, _ := n.rows.get(dataKey(nil, 0, []byte(key)), nil); !hit {
		t.Error("each read of it goes to Pebble")
	}
}
