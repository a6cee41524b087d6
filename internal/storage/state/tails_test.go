package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

var tailSteps = flag.Int("tail-steps", 2000, "the length of the random test of tails")

func numbered(group string, n int) string { return fmt.Sprintf("%s/%06d", group, n) }

func lastKeys(group string, first, count int) *api.Scan {
	return &api.Scan{Start: []byte(numbered(group, first)), End: []byte(group + "/~"), Reverse: true, MaxKeys: uint32(count)}
}

func (n *node) hasTailFor(s *api.Scan) bool {
	var v view
	return v.findTail(&n.tails, api.Space_SPACE_USER, request(nil, scan(s)).Batch)
}

func TestATailSurvivesWritesToTheEndOfItsSpanAndDeletesAtItsStart(t *testing.T) {
	n := newNode(t)
	st, list := n.create(1, "", ""), lastKeys("{a}", 0, 100)
	n.read(st, request(nil, scan(list)))
	n.read(st, request(nil, scan(list)))
	for i := range 300 {
		old := &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(numbered("{a}", i))}}}
		n.write(st, request(id(now, i), add("{a}#count", 1), put(numbered("{a}", i+150), "entry"), old))
		if !n.hasTailFor(lastKeys("{a}", i+1, 100)) {
			t.Fatalf("write %d lost the tail", i)
		}
	}
	if !n.hasTailFor(list) {
		t.Error("the tail has too few keys")
	}
}

func TestNoTailAnswersWhileASpanChanges(t *testing.T) {
	n := newNode(t)
	st, list := n.create(1, "", ""), lastKeys("{a}", 0, 1)
	n.read(st, request(nil, scan(list)))
	n.read(st, request(nil, scan(list)))
	if n.rows.suspend(); n.hasTailFor(list) {
		t.Error("a tail answers, though Pebble may already show a change to its keys")
	}
	if n.rows.resume(prefixExtent(idPrefix)); !n.hasTailFor(list) {
		t.Error("a change to other keys lost the tail")
	}
}

// A read that asks for the revision never uses a tail, so it shows what Pebble has.
func TestTailsAgreeWithPebbleThroughEveryKindOfChange(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 3 * tailShare * tailBytes, MemTableBytes: 1 << 20})
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, groups := rand.New(rand.NewPCG(seed, 0)), []string{"{a}", "{b}", "{c}", "{d}"}
	whole := n.create(1, "", "")
	holders, newest := []*replica.State{whole, whole, whole, whole}, make([]int, len(groups))
	snapshots := map[*replica.State][]byte{}
	g, hits, unsplit := 0, 0, len(groups)-1
	for step := range *tailSteps {
		if random.IntN(20) == 0 {
			g = random.IntN(len(groups))
		}
		group, st := groups[g], holders[g]
		write := func(op *api.Op) {
			if resp := n.apply(st, request(id(now, random.Int()), op)); resp.Error != nil {
				t.Fatal(resp.Error)
			}
		}
		commit := func() {
			must(t, n.w.Commit())
			clear(n.evaluators)
		}
		recent := func() int { return max(newest[g]-random.IntN(1<<random.IntN(9)), 0) }
		value := strconv.Itoa(step)
		if random.IntN(60) == 0 {
			value += strings.Repeat("x", random.IntN(tailBytes*5/4))
		}
		span := keys.Span{Start: []byte(numbered(group, recent())), End: []byte(group + "/~")}
		switch roll := random.IntN(200); {
		case roll < 120:
			newest[g]++
			write(put(numbered(group, newest[g]), value))
		case roll < 130:
			write(put(numbered(group, recent()), value))
		case roll < 140:
			write(&api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: span.Start}}})
		case roll < 142: // This leaves so many keys that the next delete of a span clears it whole.
			span.Start = []byte(numbered(group, newest[g]))
			for range maxPointDeletes + 1 {
				newest[g]++
				write(put(numbered(group, newest[g]), "many"))
			}
			commit()
			fallthrough
		case roll < 144:
			write(&api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: span.Start, End: span.End}}})
		case roll < 146:
			n.w.Replace(st.Desc.Space, span, []*api.KeyValue{{Key: span.Start, Value: []byte(value), Version: 1}})
		case roll < 147:
			n.w.Clear(st.Desc.Space, st.Desc.Span)
		case roll < 149: // Small snapshots go in as a batch, and large ones as tables.
			for i := range 8 * random.IntN(2) {
				write(put(fmt.Sprint(group, "#", i), strings.Repeat("x", 512<<10)))
			}
			commit()
			snapshots[st] = n.snapshot(st)
			n.w.Clear(st.Desc.Space, keys.Prefix([]byte(group+"#")))
		case roll < 151 && snapshots[st] != nil:
			installed, err := n.install(snapshots[st])
			must(t, err)
			*st = *installed
		case roll == 151 && unsplit > 0:
			holders[unsplit] = n.split(whole, groups[unsplit], ranges.ID(1+unsplit))
			delete(snapshots, whole)
			unsplit--
		}
		// The first scan comes while the changes are in the writer's batch, and the others after their commit.
		must(t, n.w.look())
		for range 3 {
			list := lastKeys(group, recent()*random.IntN(2), 1+random.IntN(1<<random.IntN(8)))
			list.KeysOnly, list.MaxBytes = random.IntN(10) == 0, uint32(max(random.IntN(1000)-900, 0))
			if random.IntN(30) == 0 {
				list.End = []byte(numbered(group, recent()))
			}
			if n.hasTailFor(list) {
				hits++
			}
			got, want := n.read(st, request(nil, scan(list))), n.read(st, &api.Request{Batch: request(nil, scan(list)).Batch, WantRevision: true})
			if !proto.Equal(got.Result, want.Result) {
				t.Fatalf("step %d: %v returned\n%.500v\nwhere Pebble has\n%.500v", step, list, got.Result, want.Result)
			}
			commit()
		}
		for i := range n.tails.table {
			if tail := &n.tails.table[i]; tail.bytes > tailBytes || len(tail.records) > tailKeys {
				t.Fatalf("step %d: a tail has %d keys and %d bytes", step, len(tail.records), tail.bytes)
			}
		}
	}
	if hits < *tailSteps {
		t.Errorf("only %d of %d scans used a tail", hits, 3**tailSteps)
	}
}

func TestATailMissesNoCommitUnderConcurrentWrites(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: tailShare * tailBytes, MemTableBytes: 8 << 20})
	st := n.create(1, "", "")
	desc, groups := st.Desc, []string{"{a}", "{b}"}
	var committed atomic.Int64
	var readers sync.WaitGroup
	const writes = 2000
	for reader := range 3 {
		readers.Go(func() {
			for seen := 0; seen < writes && !t.Failed(); {
				least, count := max(seen, int(committed.Load())), 1+rand.IntN(20)
				resp, err := n.Read(request(nil, scan(lastKeys(groups[reader%2], 0, count))), desc)
				if err != nil {
					t.Error(err)
					return
				}
				found := resp.Result.Results[0].Kvs
				if len(found) > 0 {
					seen, _ = strconv.Atoi(string(found[0].Value))
				}
				if seen < least || len(found) != min(count, seen) || seen > 0 && string(found[len(found)-1].Value) != strconv.Itoa(seen-len(found)+1) {
					t.Errorf("after write %d, the last %d keys are %v", least, count, found)
				}
			}
		})
	}
	for i := 1; i <= writes; i++ {
		for _, group := range groups {
			n.write(st, request(id(now, i), put(numbered(group, i), strconv.Itoa(i))))
		}
		committed.Store(int64(i))
	}
	readers.Wait()
}
