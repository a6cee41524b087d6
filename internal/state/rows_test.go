package state

import (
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
	learn := func(c *rows, key []byte, record string) {
		_, _, claim := c.get(key, nil)
		claim.fill(key, []byte(record))
	}
	const miss = "a miss"
	for name, test := range map[string]struct {
		do   func(*rows)
		want string
	}{
		"what was read":             {func(c *rows) { learn(c, key, "1") }, "1"},
		"a missing key":             {func(c *rows) { learn(c, key, "") }, ""},
		"the most that fits":        {func(c *rows) { learn(c, key, strings.Repeat("x", rowRoom-2)) }, strings.Repeat("x", rowRoom-2)},
		"not a byte more":           {func(c *rows) { learn(c, key, strings.Repeat("x", rowRoom-1)) }, miss},
		"a committed write":         {func(c *rows) { learn(c, key, "1"); c.hold(key, []byte("2")).release() }, "2"},
		"a committed deletion":      {func(c *rows) { learn(c, key, "1"); c.hold(key, nil).release() }, ""},
		"nothing during a commit":   {func(c *rows) { learn(c, key, "1"); c.hold(key, []byte("2")) }, miss},
		"nothing once it has grown": {func(c *rows) { learn(c, key, "1"); c.hold(key, make([]byte, rowRoom)).release() }, miss},
		"nothing read during a commit": {func(c *rows) {
			r := c.hold(key, []byte("2"))
			learn(c, key, "1")
			r.release()
		}, miss},
		"nothing read before a commit": {func(c *rows) {
			_, _, claim := c.get(key, nil)
			c.hold(key, []byte("2")).release()
			claim.fill(key, []byte("1"))
		}, miss},
		"nothing while a span changes": {func(c *rows) { learn(c, key, "1"); c.suspend() }, miss},
		"nothing read meanwhile":       {func(c *rows) { c.suspend(); learn(c, key, "1"); c.resume() }, miss},
		"nothing read before that": {func(c *rows) {
			_, _, claim := c.get(key, nil)
			c.suspend()
			c.resume()
			claim.fill(key, []byte("1"))
		}, miss},
		"its key, against one that missed once": {func(c *rows) { learn(c, key, "1"); learn(c, other, "2") }, "1"},
		"not against one that missed twice":     {func(c *rows) { learn(c, key, "1"); learn(c, other, "2"); learn(c, other, "2") }, miss},
	} {
		c := &rows{table: make([]row, 1)}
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

func TestRowsForgetASpanThatIsReplaced(t *testing.T) {
	for _, filler := range []int{0, 8} { // Small snapshots go in as a batch, and large ones as tables.
		from, to := newNode(t), newNode(t)
		source, stale := from.create(1, "", ""), to.create(1, "", "")
		from.write(source, request(id(now, 0), put("k", "new")))
		for i := range filler {
			from.write(source, request(id(now, i+1), put(strconv.Itoa(i), strings.Repeat("x", 512<<10))))
		}
		to.write(stale, request(id(now, 0), put("k", "old")))
		to.value(stale, "k")
		installed, err := to.install(from.snapshot(source), stale.Desc)
		must(t, err)
		if got := to.value(installed, "k"); got != "new" {
			t.Errorf("after a snapshot with %d large values, the key has %q", filler, got)
		}
		to.w.Destroy(installed.Desc, 7)
		must(t, to.w.Commit())
		if got := to.value(installed, "k"); got != "" {
			t.Errorf("a destroyed replica has %q", got)
		}
	}
}

// Scans do not use the rows. The cache is so small that the counters compete for two.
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
