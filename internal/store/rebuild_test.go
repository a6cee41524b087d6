package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/checkpoint"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

// courier is a node's network. It carries snapshots too, and nothing to a halted node.
type courier struct{ *node }

func (n courier) Send(to ranges.NodeID, frame []byte) {
	if !n.cluster.nodes[to-1].muted {
		n.node.Send(to, frame)
	}
}

func (n courier) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	var stream bytes.Buffer
	if _, err := snap.WriteTo(&stream); err != nil || n.muted {
		done(errors.Join(err, loop.ErrStopped))
		return
	}
	n.cluster.nodes[to-1].ReceiveSnapshot(&stream, done)
}

// site is a cluster whose nodes can crash, and come back on any disk.
type site struct{ *cluster }

func newSite(t *testing.T, roles ...api.Role) (*site, *node) {
	c, holder := newCluster(t, roles...)
	for _, n := range c.nodes {
		n.loop.Network = courier{n}
	}
	return &site{c}, holder
}

// image returns a copy of a node's disk.
func (c *site) image(n *node) vfs.FS {
	c.must(n.loop.Engine.Flush())
	image := vfs.NewMem()
	for _, dir := range []string{"log", "state", lifecycle.ConflictsName} {
		_, err := vfs.Clone(n.loop.FS, image, dir, dir)
		c.must(err)
	}
	return image
}

// halt makes nodes stop writing, sending and receiving.
func (c *site) halt(nodes ...*node) {
	for _, n := range nodes {
		n.muted, n.stalled[loop.LogLane] = true, true
	}
}

// boot starts a node's next process on the given disk.
func (c *site) boot(n *node, fs vfs.FS) {
	cfg := n.loop.Config
	// These change only the old disk. One may be receiving a snapshot, whose sender keeps it open until it has an answer.
	for _, job := range n.jobs[loop.ChoreLane] {
		job()
	}
	c.must(n.Stop())
	engine, err := state.Open(state.Options{FS: fs, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, SpareBytes: spareOn(fs)})
	c.must(err)
	cfg.FS, cfg.Engine, cfg.Process = fs, engine, cfg.Process+1
	clear(n.jobs[:])
	n.Store, err = New(cfg)
	c.must(err)
	n.muted, n.stalled[loop.LogLane] = false, false
	booted := n.Store
	c.t.Cleanup(func() { c.must(errors.Join(booted.Stop(), engine.Close())) })
}

// around returns the other nodes, in order.
func (c *site) around(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })
}

func (c *site) holderAmong(nodes ...*node) *node {
	c.t.Helper()
	c.await("a holder", func() bool { return slices.ContainsFunc(nodes, (*node).serving) })
	return nodes[slices.IndexFunc(nodes, (*node).serving)]
}

// call runs one of a store's methods that wait for its loop.
func (c *site) call(method func(context.Context) error) {
	c.t.Helper()
	done := make(chan error, 1)
	go func() { done <- method(c.t.Context()) }()
	for len(done) == 0 {
		c.advance(step)
		time.Sleep(100 * time.Microsecond) // It is on a goroutine of its own, in real time.
	}
	c.must(<-done)
}

func (n *node) write(key, value string) **api.Response {
	id := &api.RequestID{UnixMilli: n.cluster.now.Wall.UnixMilli(), Nonce: fmt.Appendf(nil, "%16.16s", key+value)}
	return n.submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: []byte(value)}}})
}

func (n *node) valueOf(key string) string {
	n.cluster.t.Helper()
	if kvs := n.cluster.result(n.get(key)).Kvs; len(kvs) > 0 {
		return string(kvs[0].Value)
	}
	return ""
}

// keptValues returns the key's value in each history that the node has kept.
func (n *node) keptValues(key string) []string { return n.valuesIn(n.keptFiles(), key) }

func (n *node) keptFiles() []string {
	paths, err := n.Lifecycle.Conflicts()
	n.cluster.must(err)
	return paths
}

// valuesIn returns the key's value in each of the saved copies that has one.
func (n *node) valuesIn(paths []string, key string) (values []string) {
	for _, path := range paths {
		data, err := disk.ReadFile(n.loop.FS, path)
		n.cluster.must(err)
		_, err = state.ReadSnapshot(bytes.NewReader(data), func(kv *api.KeyValue) error {
			if string(kv.Key) == key {
				values = append(values, string(kv.Value))
			}
			return nil
		})
		n.cluster.must(err)
	}
	return values
}

// Of three voters, one misses a write and another forgets it. Those two go on without it.
func TestAWriteThatAnotherHistoryLacksIsKept(t *testing.T) {
	for _, tc := range []struct {
		name string
		// after runs once the write has been acknowledged.
		after func(c *site, holder *node)
	}{
		{name: "its log shows the write to be committed", after: func(c *site, holder *node) { c.result(holder.write("later", "")) }},
		{name: "it has split the range", after: func(c *site, holder *node) {
			c.call(func(context.Context) error {
				done := make(chan error, 1)
				holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(err error) { done <- err })
				return <-done
			})
			c.advance(time.Second)
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			c, holder := newSite(t, voters(3)...)
			c.result(holder.write("balance", "100"))
			c.advance(time.Second)
			absent, forgetful := c.around(holder)[0], c.around(holder)[1]
			c.halt(absent)
			missed, rolledBack, unflushed := c.image(absent), c.image(forgetful), c.image(holder)
			c.advance(time.Second)
			c.result(holder.write("balance", "1000"))
			tc.after(c, holder)
			// The crash takes the holder's engine back to its last flush.
			c.must(unflushed.RemoveAll("log"))
			_, err := vfs.Clone(holder.loop.FS, unflushed, "log", "log")
			c.must(err)
			c.halt(holder)
			c.boot(absent, missed)
			c.boot(forgetful, rolledBack)
			c.advance(2 * time.Second)
			c.result(c.holderAmong(absent, forgetful).write("balance", "150"))

			// The forgetful node is found out, and takes no further part.
			c.halt(forgetful)
			c.boot(holder, unflushed)
			c.advance(15 * time.Second)
			c.expectNoWinner("balance", []string{"1000", "150"}, holder, absent)
		})
	}
}

// Each history holds one election after the fork, so their entries have the same terms.
func TestTwoHistoriesInOneTermAreToldApart(t *testing.T) {
	for name, leaderLasts := range map[string]bool{"the second's leader still leads": true, "a third term begins": false} {
		t.Run(name, func(t *testing.T) { forkInOneTerm(t, leaderLasts) })
	}
}

func forkInOneTerm(t *testing.T, leaderLasts bool) {
	c, first := newSite(t, voters(3)...)
	c.advance(time.Second)
	absent, forgetful := c.around(first)[0], c.around(first)[1]
	c.halt(absent)
	missed, rolledBack := c.image(absent), c.image(forgetful)
	writeIn := func(value string, nodes ...*node) (term uint64) {
		c.advance(2 * time.Second)
		holder := c.holderAmong(nodes...)
		c.result(holder.write("balance", value))
		c.result(holder.write("commit", value))
		c.advance(time.Second)
		return holder.Replicas.Get(theRange).State.Lease.Term
	}
	c.boot(first, c.image(first))
	firstTerm := writeIn("1000", first, forgetful)
	c.halt(first)
	c.boot(absent, missed)
	c.boot(forgetful, rolledBack)
	// The node that is about to be found out must not be the one that leads.
	forgetful.Peers.SetDraining(true)
	if secondTerm := writeIn("150", absent, forgetful); secondTerm != firstTerm {
		t.Fatalf("the histories are in terms %d and %d", firstTerm, secondTerm)
	}

	want := []string{"1000", "150"}
	if leaderLasts {
		// The two never meet, so the forgetful one goes on giving the leader its majority.
		first.loop.Network, forgetful.loop.Network = onlyTo{courier{first}, absent}, onlyTo{courier{forgetful}, absent}
	} else {
		// This log is the longer, and its last write follows an entry that the other seems to have.
		c.result(absent.write("balance", "200"))
		want[1] = "200"
		c.halt(forgetful)
		c.boot(absent, c.image(absent))
	}
	c.boot(first, c.image(first))
	c.advance(10 * time.Second)
	if both := c.copiesOf("balance", first, absent); !slices.Equal(both, want) || first.Monitor.Status().Forked+absent.Monitor.Status().Forked == 0 {
		t.Errorf("no replica has stopped, or the kept and the live balances are %v", both)
	}
}

// onlyTo is a network that reaches one peer.
type onlyTo struct {
	courier
	peer *node
}

func (n onlyTo) Send(to ranges.NodeID, frame []byte) {
	if to == n.peer.loop.Node {
		n.courier.Send(to, frame)
	}
}

func TestSparesStandInForTheKeysThatACopyHasLost(t *testing.T) {
	for name, tc := range map[string]struct {
		lost keys.Span
		want string
	}{
		"some keys": {keys.Span{Start: []byte("b"), End: []byte("d")}, "kept,spare,,kept"},
		"every key": {keys.Span{}, "spare,spare,,spare"},
	} {
		t.Run(name, func(t *testing.T) {
			c, survivor := newSite(t, voters(3)...)
			all := []string{"a", "b", "c", "d"}
			for _, key := range all {
				c.result(survivor.write(key, "kept"))
			}
			c.halt(c.around(survivor)...)
			c.advance(15 * time.Second)
			c.call(func(ctx context.Context) error {
				err := survivor.loop.Engine.NoteLost(api.Space_SPACE_USER, tc.lost)
				found, listErr := survivor.Rebuilder.Inventory(ctx)
				if err := errors.Join(err, listErr); err != nil {
					return err
				}
				held := found.Copies[0]
				b := rebuild.Range{Desc: ranges.FromProto(held.Range), Source: held, Term: held.Last.Term + 1<<16, Revision: held.Revision + 1<<32}
				b.Desc.NextReplica = 101
				b.Desc.StartEpoch(someEpoch, nil, held.Last.Term, held.Last.Index)
				b.Desc.Replicas = []ranges.Replica{{ID: 100, Node: survivor.loop.Node, Role: api.Role_ROLE_VOTER}}
				for _, key := range []string{"a", "b", "d"} {
					b.Spares.Keys = append(b.Spares.Keys, &api.KeyValue{Key: []byte(key), Value: []byte("spare"), CreateRevision: 1, ModRevision: 1, Version: 1})
				}
				return errors.Join(survivor.Rebuilder.Prepare(ctx, []rebuild.Range{b}), survivor.Rebuilder.Rebuild(ctx, survivor.Rebuilder, b))
			})
			c.await("the lease", func() bool { return len(survivor.Replicas.Leases()) == 1 })
			var got []string
			for _, key := range all {
				got = append(got, survivor.valueOf(key))
			}
			if got := strings.Join(got, ","); got != tc.want {
				t.Errorf("the keys read %q, want %q", got, tc.want)
			}
		})
	}
}

func TestARangeStartsEmptyWhereTheEngineHasLostKeys(t *testing.T) {
	c, survivor := newSite(t, voters(3)...)
	b := rebuild.Range{Term: 1 << 16, Revision: 1 << 32, Desc: &ranges.Descriptor{
		ID: theRange + 1, Space: api.Space_SPACE_SYSTEM, Generation: someEpoch, NextReplica: 101, Recoveries: []ranges.Recovery{{Epoch: someEpoch}},
		Replicas: []ranges.Replica{{ID: 100, Node: survivor.loop.Node, Role: api.Role_ROLE_VOTER}},
	}}
	c.call(func(ctx context.Context) error {
		return errors.Join(survivor.loop.Engine.NoteLost(b.Desc.Space, keys.Span{Start: []byte("b"), End: []byte("d")}),
			survivor.Rebuilder.Prepare(ctx, []rebuild.Range{b}), survivor.Rebuilder.Rebuild(ctx, survivor.Rebuilder, b))
	})
	if lost, _ := survivor.loop.Engine.LossesIn(b.Desc.Space, b.Desc.Span); survivor.Replicas.Get(b.Desc.ID) == nil || len(lost) > 0 {
		t.Errorf("the replica is %v, and %v is lost", survivor.Replicas.Get(b.Desc.ID), lost)
	}
}

// The survivor's log has two writes and a split, none committed.
func TestARangeIsRebuiltWithWhatItsSurvivorHasOnlyLogged(t *testing.T) {
	c, survivor := newSite(t, voters(3)...)
	c.result(survivor.write("z", "committed"))
	lost := c.around(survivor)
	c.halt(lost...)
	survivor.write("y", "logged")
	survivor.write("a", "logged too")
	c.advance(5 * step)
	survivor.Replicas.Split(theRange, []byte("m"), theRange+1, func(error) {})
	c.advance(5 * step)
	c.advance(15 * time.Second)

	var found rebuild.Inventory
	c.call(func(ctx context.Context) (err error) {
		found, err = survivor.Rebuilder.Inventory(ctx)
		return errors.Join(err, survivor.Rebuilder.Bar(ctx, []ranges.NodeID{lost[0].loop.Node, lost[1].loop.Node}))
	})
	var all []rebuild.Range
	for _, held := range found.Copies {
		desc := ranges.FromProto(held.Range)
		desc.NextReplica = 101
		desc.StartEpoch(someEpoch, nil, held.Last.Term, held.Last.Index)
		desc.Replicas = []ranges.Replica{{ID: 100, Node: survivor.loop.Node, Role: api.Role_ROLE_VOTER}}
		all = append(all, rebuild.Range{Desc: desc, Source: held, Term: held.Last.Term + 1<<16, Revision: held.Revision + 1<<32})
	}
	if len(all) != 2 || survivor.Replicas.Get(theRange+1) != nil {
		t.Fatalf("the inventory has %d copies, and the store %d replicas", len(all), survivor.Replicas.Count())
	}
	// It crashes after each step.
	c.call(func(ctx context.Context) error { return survivor.Rebuilder.Prepare(ctx, all) })
	for _, b := range all {
		c.boot(survivor, c.image(survivor))
		c.advance(2 * time.Second)
		c.call(func(ctx context.Context) error { return survivor.Rebuilder.Rebuild(ctx, survivor.Rebuilder, b) })
	}
	c.await("both leases", func() bool { return len(survivor.Replicas.Leases()) == 2 })
	for key, want := range map[string]string{"z": "committed", "y": "logged", "a": "logged too"} {
		if got := survivor.valueOf(key); got != want {
			t.Errorf("%s reads %q, want %q", key, got, want)
		}
	}

	// Two intact disks are still a majority of the old range.
	for _, n := range lost {
		c.boot(n, c.image(n))
	}
	for range 200 {
		if err := c.turn(); errors.Is(err, loop.ErrOldDisk) {
			return
		}
	}
	t.Error("a lost node has come back as itself")
}

// Of three voters, one is away. So the write is on two disks, and then only on one.
func TestAReplicaWithAHoleInItsLogCountsOnlyAfterASnapshot(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	away, holed := c.around(holder)[0], c.around(holder)[1]
	c.halt(away)
	missed, harmed := c.image(away), c.image(holed)
	c.advance(2 * time.Second)
	c.result(holder.write("key", "a value to damage"))
	for i := range 3 {
		c.result(holder.write("later", fmt.Sprint(i)))
	}
	c.must(harmed.RemoveAll("log"))
	_, err := vfs.Clone(holed.loop.FS, harmed, "log", "log")
	c.must(err)
	c.smudgeLog(harmed, "a value to damage")
	c.halt(holder)
	c.boot(away, missed)
	c.boot(holed, harmed)
	// It stays absent after a restart too, and the other's snapshot is too old for it.
	for range 2 {
		if c.advance(10 * time.Second); away.serving() || holed.Replicas.Get(theRange) != nil {
			t.Fatal("a replica that lacks an acknowledged write takes part")
		}
		c.boot(holed, c.image(holed))
	}

	c.boot(holder, c.image(holder))
	c.await("a snapshot", func() bool { return holed.Replicas.Get(theRange) != nil })
	c.advance(2 * time.Second)
	c.halt(holder)
	c.advance(2 * time.Second)
	if got := c.holderAmong(away, holed).valueOf("key"); got != "a value to damage" {
		t.Errorf("the key reads %q", got)
	}
}

// smudgeLog spoils more of the given text, in place, than the log can correct.
func (c *site) smudgeLog(fs vfs.FS, text string) {
	const segment = "log/0000000001.seg"
	data, err := disk.ReadFile(fs, segment)
	c.must(err)
	file, err := fs.OpenReadWrite(segment, vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = file.WriteAt([]byte("???"), int64(bytes.Index(data, []byte(text))))
	c.must(errors.Join(err, file.Close()))
}

func TestAFollowerThatNeedsADamagedEntryGetsASnapshot(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	behind := c.other(holder)
	c.halt(behind)
	missed := c.image(behind)
	c.advance(2 * time.Second)
	c.result(holder.write("key", "a value to damage"))
	c.advance(time.Second)

	c.smudgeLog(holder.loop.FS, "a value to damage")
	c.boot(behind, missed)
	c.advance(checkpoint.TidyEvery)
	c.await("a snapshot", func() bool { return behind.Monitor.Status().SnapshotsInstalled > 0 })
	if got := holder.valueOf("key"); got != "a value to damage" {
		t.Errorf("the key reads %q", got)
	}
	// The next start proves the damaged write needless.
	c.advance(10 * time.Second)
	c.result(holder.write("other", ""))
	c.advance(step)
	if c.boot(holder, c.image(holder)); holder.loop.Log.Skipped() == 0 {
		t.Error("no write was skipped")
	}
}
