package store

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

var lostFromBToY = keys.Span{Start: []byte("b"), End: []byte("y")}

// outcome returns a key's value, "absent", or the code of the refusal.
func (c *cluster) outcome(answer **api.Response) string {
	c.t.Helper()
	c.await("an answer", func() bool { return *answer != nil })
	switch resp := *answer; {
	case resp.Error != nil:
		return resp.Error.Code.String()
	case len(resp.Result.Results[0].Kvs) == 0:
		return "absent"
	default:
		return string(resp.Result.Results[0].Kvs[0].Value)
	}
}

func (n *node) expectReads(want map[string]string) {
	n.cluster.t.Helper()
	for key, value := range want {
		if got := n.cluster.outcome(n.get(key)); got != value {
			n.cluster.t.Errorf("%s reads as %s, want %s", key, got, value)
		}
	}
}

func (n *node) changeLoss(start, end string, lost bool, restored ...string) **api.Response {
	in := &api.Import{Loss: &api.LossChange{Start: []byte(start), End: []byte(end), Lost: lost}}
	for _, key := range restored {
		in.Kvs = append(in.Kvs, &api.KeyValue{Key: []byte(key), Value: []byte("restored"), CreateRevision: 1, ModRevision: 1, Version: 1})
	}
	id := &api.RequestID{UnixMilli: n.cluster.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), 1)}
	return n.submit(id, &api.Op{Op: &api.Op_Import{Import: in}})
}

// rebuildAlone makes the node the only voter of a range that is rebuilt from its first copy.
func (c *site) rebuildAlone(n *node) {
	c.call(c.rebuildingAlone(n))
	c.await("the lease", n.serving)
}

func (c *site) rebuildingAlone(n *node) func(context.Context) error {
	const self = 100
	return func(ctx context.Context) error {
		found, err := n.Rebuilder.Inventory(ctx)
		if err != nil {
			return err
		}
		held := found.Copies[0]
		b := rebuild.Range{Desc: ranges.FromProto(held.Range), Source: held, Term: held.Last.Term + 1<<16, Revision: held.Revision + 1<<32}
		b.Desc.Generation, b.Desc.NextReplica = self, self+1
		b.Desc.StartEpoch(ranges.NextRecoveryEpoch(c.Now().Wall.Time(), held.Range.Generation), nil, held.Last.Term, held.Last.Index)
		b.Desc.Replicas = []ranges.Replica{{ID: self, Node: n.loop.Node, Role: api.Role_ROLE_VOTER}}
		return errors.Join(n.Rebuilder.Prepare(ctx, []rebuild.Range{b}), n.Rebuilder.Rebuild(ctx, n.Rebuilder, b))
	}
}

const keysLost = "CODE_KEYS_LOST"

func TestKeysThatARecoveryDropsAreLost(t *testing.T) {
	c, survivor := newSite(t, voters(3)...)
	for _, key := range []string{"a", "c", "z"} {
		c.result(survivor.write(key, "kept"))
	}
	c.halt(c.around(survivor)...)
	c.advance(15 * time.Second)
	c.must(survivor.loop.Engine.NoteLost(api.Space_SPACE_USER, lostFromBToY))
	c.rebuildAlone(survivor)
	want := map[string]string{"a": "kept", "aa": "absent", "c": keysLost, "x": keysLost, "z": "kept"}
	survivor.expectReads(want)

	c.boot(survivor, c.image(survivor))
	c.await("the lease after a crash", survivor.serving)
	survivor.expectReads(want)
}

func TestRestoredKeysBringTheBoundOfTheirRequestIDs(t *testing.T) {
	const applies, tooOld = "absent", "CODE_ID_TOO_OLD"
	for name, tc := range map[string]struct {
		bound, id     time.Duration
		refill, write string
	}{
		"an ID that was dated ahead": {5 * time.Minute, 4 * time.Minute, applies, tooOld},
		"a new ID":                   {-time.Second, 0, applies, applies},
		"a bound from a wrong clock": {time.Hour, time.Second, applies, applies},
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Importing: true}, func(*node) {}, voters(3)...)
			c.result(holder.changeLoss("b", "y", true))
			id := &api.RequestID{UnixMilli: c.now.Wall.Add(tc.id).UnixMilli(), Nonce: make([]byte, 16)}
			refill := &api.Import{Loss: &api.LossChange{Start: []byte("c"), End: []byte("d"), IdsBeforeUnixNanos: int64(c.now.Wall.Add(tc.bound))}}
			if got := c.outcome(holder.submit(id, &api.Op{Op: &api.Op_Import{Import: refill}})); got != tc.refill {
				t.Errorf("the refill got %s, want %s", got, tc.refill)
			}
			write := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("c"), Delta: 5}}}
			if got := c.outcome(holder.submit(id, write)); got != tc.write {
				t.Errorf("the write got %s, want %s", got, tc.write)
			}
			first := holder
			first.muted, first.deaf = true, true
			c.await("another holder", func() bool {
				holder = c.other(holder)
				return holder != first && holder.serving()
			})
			if got := c.outcome(holder.submit(id, write)); got != tc.write {
				t.Errorf("after a failover the write got %s, want %s", got, tc.write)
			}
		})
	}
}

func TestLostKeysOutlastAFailoverAndASplit(t *testing.T) {
	c, first := newClusterFrom(t, replica.State{Applied: replica.Origin, Importing: true}, func(*node) {}, voters(3)...)
	c.result(first.changeLoss("b", "y", true))
	c.result(first.changeLoss("c", "d", false, "c"))
	if got := c.outcome(first.changeLoss("b", "y", true)); got != "CODE_INVALID" {
		t.Errorf("a late repeat of the marking got %s", got)
	}
	first.muted, first.deaf = true, true
	holder := first
	c.await("another holder", func() bool {
		holder = c.other(holder)
		return holder != first && holder.serving()
	})
	want := map[string]string{"a": "absent", "b": keysLost, "c": "restored", "cc": "absent", "d": keysLost, "m": keysLost, "y": "absent"}
	holder.expectReads(want)

	holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(err error) { c.must(err) })
	c.await("both leases", func() bool { return len(holder.Replicas.Leases()) == 2 })
	holder.expectReads(want)
	if resume := c.result(holder.changeLoss("", "", false)).Resume; string(resume) != "m" {
		t.Errorf("the release stopped at %q", resume)
	}
	holder.expectReads(map[string]string{"b": "absent", "c": "restored", "d": "absent", "m": keysLost})
}

func TestAKeyThatIsBeingRestoredNeverReadsAsAbsent(t *testing.T) {
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Lost: keys.NewSet(lostFromBToY)}, func(*node) {}, voters(3)...)
	holder.stalled[loop.ApplyLane] = true
	restore := holder.changeLoss("b", "y", false, "c")
	c.await("the entry to apply", func() bool { return holder.Replicas.Get(theRange).State.Lost == nil })
	holder.Replicas.Get(theRange).Leadership().PublishGrant() // As any renewal would.
	read := holder.get("c")
	c.advance(5 * step)
	holder.stalled[loop.ApplyLane] = false
	if c.result(restore); c.outcome(read) != "restored" {
		t.Errorf("the key read as %s", c.outcome(read))
	}
}

func TestAWriteThatWasRefusedForLostKeysCanBeRepeatedOnceTheyAreBack(t *testing.T) {
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Lost: keys.NewSet(lostFromBToY)}, func(*node) {}, voters(3)...)
	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}
	add := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("d"), Delta: 1}}}
	if got := c.outcome(holder.submit(id, add)); got != keysLost {
		t.Errorf("the write got %s", got)
	}
	c.result(holder.changeLoss("", "", false))
	c.result(holder.submit(id, add))
	c.result(holder.changeLoss("", "", false, "d")) // A late restore overwrites nothing.
	holder.expectReads(map[string]string{"d": "1"})
}

func TestASurvivorIsDeletedOnlyOnceItIsHiddenAndSaved(t *testing.T) {
	c, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Lost: keys.NewSet(keys.Prefix([]byte("{a}m")))}, func(*node) {}, voters(3)...)
	for _, key := range []string{"{a}1", "{a}z", "{b}1"} {
		c.result(holder.write(key, "kept"))
	}
	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}
	take := func(group string, saved ...*api.KeyValue) []*api.KeyValue {
		span := keys.Prefix([]byte(group))
		in := &api.Import{Loss: &api.LossChange{Start: span.Start, End: span.End, Lost: true, TakeSurvivors: true}, Kvs: saved}
		return c.result(holder.submit(id, &api.Op{Op: &api.Op_Import{Import: in}})).Kvs
	}
	if got := take("{b}"); len(got) > 0 {
		t.Errorf("a sound group gave up %v", got)
	}
	survivors := take("{a}")
	holder.expectReads(map[string]string{"{a}1": keysLost, "{a}2": keysLost, "{b}1": "kept"})
	if len(survivors) != 2 || string(survivors[1].Value) != "kept" {
		t.Fatalf("the survivors are %v", survivors)
	}
	if left := take("{a}", survivors[0]); len(left) != 1 || string(left[0].Key) != "{a}z" {
		t.Errorf("after the first was saved, %v are left", left)
	}
	if got := c.outcome(holder.changeLoss("{a}", "{b", false)); got != "CODE_INVALID" {
		t.Errorf("a release over a survivor got %s", got)
	}
	take("{a}", survivors[1])

	// A copy of a step that arrives midway through a restore hides its keys again, and deletes none.
	c.result(holder.changeLoss("{a}", "{a}2", false, "{a}1"))
	if left := take("{a}", &api.KeyValue{Key: []byte("{a}1"), CreateRevision: 1, ModRevision: 1, Version: 1}); len(left) != 1 {
		t.Errorf("after a late step, %v are left", left)
	}
}
