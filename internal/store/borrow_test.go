package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// oldEntry returns an entry of format 1 under the lease of crashedUpgrade.
func oldEntry(kind replica.Kind, rest []byte) []byte {
	const sequence, noPeriod, noMark = 1, 0, 0
	return append([]byte{byte(kind), sequence, noPeriod, noPeriod, noMark}, rest...)
}

// oldAdds returns a logged request that adds one to each key.
func oldAdds(t *testing.T, serial int, added ...string) []byte {
	req := &api.Request{Id: &api.RequestID{UnixMilli: clock.Wall(1e18).UnixMilli(), Nonce: fmt.Appendf(nil, "%16d", serial)}, Batch: &api.Batch{}}
	for _, key := range added {
		req.Batch.ThenOps = append(req.Batch.ThenOps, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: 1}}})
	}
	data, err := req.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return oldEntry(replica.Request, data)
}

func oldKey(i int) string { return fmt.Sprint("g}", i) }

// addsToEachKey has a request for each of the given keys, which adds to the total too.
func addsToEachKey(t *testing.T, which ...int) (log [][]byte) {
	for _, i := range which {
		log = append(log, oldAdds(t, i, oldKey(i), "g}total"))
	}
	return log
}

// crashedUpgrade starts a node for each list of damaged keys, as release 0.1 left it in a crash:
// with the keys g}0 to g}4 at 1 in its tables, and the given entries only in its log.
func crashedUpgrade(t *testing.T, log [][]byte, damaged ...[]int) *site {
	return crashedUpgradeOf(t, slices.Repeat([][][]byte{log}, len(damaged)), 0, damaged)
}

// crashedUpgradeOf gives each node its own log, of which it knows the given number of entries to be committed.
func crashedUpgradeOf(t *testing.T, logs [][][]byte, committed uint64, damaged [][]int) *site {
	c, holder := newSite(t, voters(len(damaged))...)
	first := replica.State{
		Desc: holder.Replicas.Get(theRange).State.Desc, Applied: replica.Origin, Format1: true, Revision: 1,
		Lease: lease.Lease{Holder: lease.Holder{Replica: 1, Process: 1}, Term: 1, Sequence: 1},
	}
	for i, n := range c.nodes {
		var entries []raftlog.Entry
		for at, data := range logs[i] {
			entries = append(entries, raftlog.Entry{Index: uint64(at + 2), Term: 1, Data: data})
		}
		fs := vfs.NewMem()
		engine, err := state.Open(state.Options{FS: fs, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		c.must(err)
		w := engine.NewWriter()
		w.SaveDescriptor(first.Desc)
		w.SaveProgress(&first)
		for k := range 5 {
			value := "1"
			if slices.Contains(damaged[i], k) {
				value = "666"
				c.must(engine.NoteLost(api.Space_SPACE_USER, keys.Span{Start: []byte(oldKey(k)), End: keys.Next([]byte(oldKey(k)))}))
			}
			w.Put(api.Space_SPACE_USER, []byte(oldKey(k)), []byte(value), 1)
		}
		c.must(errors.Join(w.Commit(), engine.Flush(), engine.Close()))

		l, err := raftlog.Open(fs, "log", func(raftlog.Key) uint64 { return 0 }, raftlog.Options{})
		c.must(err)
		group := l.Group(raftlog.Key{Range: theRange, Replica: ranges.ReplicaID(i + 1)})
		group.Reset(replica.Origin)
		group.Append(raftlog.HardState{Term: 1, Commit: 1 + committed}, entries)
		write := l.StartWrite()
		c.must(write.Run())
		l.FinishWrite(write)
		c.must(l.Close())

		c.boot(n, fs)
	}
	return c
}

// expectServed waits for each key's range to have a holder, and checks the key's value there.
// Every replica that runs must then be refilled.
func (c *site) expectServed(want map[string]string) {
	c.t.Helper()
	for key, value := range want {
		holds := func(n *node) bool {
			return !n.muted && slices.ContainsFunc(n.Replicas.Leases(), func(h stats.Held) bool { return h.Desc.Span.Contains([]byte(key)) })
		}
		for deadline := c.now.Add(repair.LoanTimeout - time.Second); !slices.ContainsFunc(c.nodes, holds); c.advance(step) {
			if !c.now.Before(deadline) {
				c.t.Fatalf("nobody serves %s", key)
			}
		}
		if got := c.nodes[slices.IndexFunc(c.nodes, holds)].valueOf(key); got != value {
			c.t.Errorf("%s is %q, want %q", key, got, value)
		}
	}
	c.advance(20 * time.Second)
	for _, n := range c.nodes {
		if status := n.Monitor.Status(); !n.muted && (status.Damaged > 0 || len(n.applier.Writer.Stops) > 0) {
			c.t.Errorf("node %d has %d damaged replicas and %d stops", n.loop.Node, status.Damaged, len(n.applier.Writer.Stops))
		}
	}
}

var eachKeyAddedTo = map[string]string{"g}0": "2", "g}1": "2", "g}2": "2", "g}3": "2", "g}4": "2", "g}total": "5"}

// No replica can evaluate the whole log by itself, and every entry changes the total.
func TestAKeySurvivesThoughEachReplicaFailsAnOldEntryThatWritesIt(t *testing.T) {
	split := oldEntry(replica.Split, append(wire.Append(nil, theRange+1), "z"...))
	all := addsToEachKey(t, 0, 1, 2, 3, 4)
	for name, tc := range map[string]struct {
		log     [][]byte
		damaged [][]int
	}{
		"each has lost one key":               {all, [][]int{{0}, {1}, {2}, {3}, {4}}},
		"each has only one key":               {all, [][]int{{1, 2, 3, 4}, {0, 2, 3, 4}, {0, 1, 3, 4}, {0, 1, 2, 4}, {0, 1, 2, 3}}},
		"every request is logged twice":       {slices.Concat(all, all), [][]int{{0}, {1}, {2}, {3}, {4}}},
		"a split follows the entries":         {append(all[:5:5], split), [][]int{{0}, {1}, {2}, {3}, {4}}},
		"only one replica has lost something": {all, [][]int{{2}, {}, {}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := crashedUpgrade(t, tc.log, tc.damaged...)
			c.expectServed(eachKeyAddedTo)
		})
	}
}

// Each key is sound on some replica, and a node crashes while they borrow.
func TestRandomDamageUnderOldEntriesCostsNoKey(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, damaged, sums := rand.New(rand.NewPCG(seed, 0)), make([][]int, 5), []int{1, 1, 1, 1, 1}
			for k := range sums {
				for _, node := range random.Perm(5)[:2+random.IntN(3)] {
					damaged[node] = append(damaged[node], k)
				}
			}
			var log [][]byte
			for serial := range 8 {
				a, b := random.IntN(5), random.IntN(5)
				log = append(log, oldAdds(t, serial, oldKey(a), oldKey(b), "g}total"))
				sums[a]++
				sums[b]++
			}
			want := map[string]string{"g}total": "8"}
			for k, sum := range sums {
				want[oldKey(k)] = strconv.Itoa(sum)
			}
			c := crashedUpgradeOf(t, slices.Repeat([][][]byte{log}, 5), random.Uint64N(9), damaged)
			c.advance(time.Duration(random.IntN(300)) * step)
			crashed := c.nodes[random.IntN(5)]
			c.await("idle workers", func() bool { return len(slices.Concat(crashed.jobs[:]...)) == 0 })
			c.boot(crashed, c.image(crashed))
			c.expectServed(want)
		})
	}
}

// Node 3 finishes the log, and still lacks g}4, which no entry reads. If the others went past the
// entries that they cannot evaluate, they would lose so many keys that they would list the whole group.
func TestStoppedReplicasLendToTheSalvageOfOneThatFinishedALongLog(t *testing.T) {
	log := addsToEachKey(t, 0)
	for i := range 1100 {
		log = append(log, oldAdds(t, 10+i, "g}total", fmt.Sprint("g}new", i)))
	}
	c := crashedUpgrade(t, log, []int{0}, []int{0}, []int{4})
	c.expectServed(map[string]string{"g}0": "2", "g}4": "1", "g}total": "1101"})
}

// The keys are in the right half of a split that no replica can reach by itself.
func TestTheHalfOfASplitWaitsBehindItsParentsStop(t *testing.T) {
	split := oldEntry(replica.Split, append(wire.Append(nil, theRange+1), "g}"...))
	c := crashedUpgrade(t, append(addsToEachKey(t, 0, 1, 2), split), []int{0}, []int{1}, []int{2})
	c.expectServed(map[string]string{"a": "", "g}2": "2", "g}3": "1", "g}total": "3"})
}

// Only node 3 has g}1. Meanwhile the others take checkpoints, and restart.
func TestStoppedReplicasKeepTheirLogsUntilALenderReturns(t *testing.T) {
	c := crashedUpgrade(t, addsToEachKey(t, 0, 1), []int{1}, []int{1}, []int{0})
	lender, others := c.nodes[2], c.nodes[:2]
	c.halt(lender)
	c.advance(repair.LoanTimeout + 15*time.Second)
	for _, n := range others {
		if n.serving() || n.Monitor.Status().Stranded != 1 {
			t.Fatalf("node %d serves: %v, and has %d stranded replicas", n.loop.Node, n.serving(), n.Monitor.Status().Stranded)
		}
		taken := n.loop.Counters.Checkpoints
		n.checkpoints.Wanted = true
		c.await("a checkpoint", func() bool { return n.loop.Counters.Checkpoints > taken })
		if needless := n.Lifecycle.Durable(n.Replicas.Get(theRange).Group.Key()); needless > 2 {
			t.Errorf("node %d may drop its log through entry %d, and has stopped before entry 3", n.loop.Node, needless)
		}
	}
	for _, n := range c.nodes {
		c.boot(n, c.image(n))
	}
	c.expectServed(map[string]string{"g}0": "2", "g}1": "2", "g}total": "2"})
}

// With node 3 down, node 2 cannot be elected until the stopped node has led and sent it the last entry.
func TestAStoppedReplicaLeadsWhileItAloneHasTheLastOldEntry(t *testing.T) {
	log := addsToEachKey(t, 0, 1)
	c := crashedUpgradeOf(t, [][][]byte{log, log[:1], log}, 1, [][]int{{0}, {}, {}})
	c.halt(c.nodes[2])
	c.expectServed(map[string]string{"g}0": "2", "g}1": "2", "g}total": "2"})
}

// Nobody has g}1, so only a recovery gets the range past the entry that adds to it.
func TestARecoveryGoesPastAnOldEntryThatNobodyCanEvaluate(t *testing.T) {
	c := crashedUpgrade(t, append(addsToEachKey(t, 0, 1), oldAdds(t, 2, oldKey(2))), []int{1}, []int{1}, []int{1})
	survivor := c.nodes[0]
	c.advance(10 * time.Second)
	c.halt(c.around(survivor)...)
	c.advance(15 * time.Second)
	// The first plan knows only of the damage itself.
	c.call(func(ctx context.Context) error {
		found, err := survivor.Rebuilder.Inventory(ctx)
		if err != nil {
			return err
		}
		return survivor.Rebuilder.Prepare(ctx, []rebuild.Range{{Desc: ranges.FromProto(found.Copies[0].Range), Source: found.Copies[0]}})
	})
	c.rebuildAlone(survivor)
	survivor.expectReads(map[string]string{"g}0": "2", "g}1": keysLost, "g}2": "2", "g}total": keysLost})
}

// Node 1 is the furthest, and the only other copy of g}1 is behind an entry that could have changed it.
func TestAKeyIsLentPastAnEntryWhoseOtherBranchWouldChangeIt(t *testing.T) {
	conditional := &api.Request{Batch: &api.Batch{
		Conditions: []*api.Condition{{Key: []byte("g}missing"), Target: api.Target_TARGET_VERSION}},
		ElseOps:    []*api.Op{{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(oldKey(1))}}}},
	}}
	data, err := conditional.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	log := slices.Insert(addsToEachKey(t, 0, 1), 1, oldEntry(replica.Request, data))
	c := crashedUpgrade(t, log, []int{1}, []int{0}, []int{0, 1})
	c.expectServed(map[string]string{"g}0": "2", "g}1": "2", "g}total": "2"})
}

// Nobody has g}4. That must not cost the total, which depends only on keys that some replica has.
func TestAKeyThatNoReplicaHasCostsOnlyTheKeysThatDependOnIt(t *testing.T) {
	log := [][]byte{oldAdds(t, 10, oldKey(4), "g}other"), oldAdds(t, 11, "g}other")}
	c := crashedUpgrade(t, append(log, addsToEachKey(t, 0, 1, 2)...), []int{0, 4}, []int{1, 4}, []int{2, 4})
	c.advance(repair.LoanTimeout + 20*time.Second)
	finished := slices.IndexFunc(c.nodes, func(n *node) bool { return len(n.applier.Writer.Stops) == 0 })
	if finished < 0 {
		t.Fatal("no replica has finished the log")
	}
	survivor := c.nodes[finished]
	c.halt(c.around(survivor)...)
	c.advance(15 * time.Second)
	c.rebuildAlone(survivor)
	survivor.expectReads(map[string]string{"g}0": "2", "g}1": "2", "g}2": "2", "g}total": "3", "g}4": keysLost, "g}other": keysLost})
}
