package consensus

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

func TestProposeKnowsWhereItsEntryWillBe(t *testing.T) {
	c, leader := ledByOne(t, 3)
	leader.write("a", Urgent)
	successor := c.elect(2)
	if at := successor.write("b", Urgent); at != successor.latest.Position {
		t.Errorf("it was proposed at %+v, and applied at %+v", at, successor.latest.Position)
	}
}

func TestCommitIsToldOnlyWhenAnnounced(t *testing.T) {
	c, leader := ledByOne(t, 5)
	leader.write("a", Urgent)
	if c.count(Append) != 4 || len(c.sent) != 8 {
		t.Errorf("one entry took %d messages", len(c.sent))
	}
	c.wantApplied(1, "a")
	c.wantApplied(5)
	leader.write("b", Urgent)
	c.wantApplied(5, "a")
	leader.write("c", Announced)
	c.wantApplied(5, "a", "b", "c")
}

func TestAnnouncedCommitIsToldWhenLaterEntriesCommitWithIt(t *testing.T) {
	c, leader := ledByOne(t, 2)
	c.lose = func(m *Message) bool { return m.Kind == AppendReply }
	leader.write("a", Announced)
	c.heal()
	leader.write("b", Urgent)
	c.wantApplied(2, "a", "b")
}

func TestPingRepairs(t *testing.T) {
	for _, tc := range []struct {
		name string
		harm func(*cluster, *node)
	}{
		{"a lost append", func(c *cluster, leader *node) { c.isolate(3); leader.write("a", Urgent) }},
		{"a lost probe", func(c *cluster, leader *node) { c.isolate(3); c.elect(2); c.elect(1).write("a", Urgent) }},
		{"an append that the owner refused", func(_ *cluster, leader *node) { leader.refusing = true; leader.write("a", Urgent) }},
		// Only an empty append can mend the last two.
		{"a lost answer to a probe", func(c *cluster, leader *node) {
			leader.write("a", Urgent)
			c.lose = func(m *Message) bool { return m.From == 3 }
			c.elect(2)
			c.elect(1)
		}},
		{"a full window", func(c *cluster, leader *node) {
			c.isolate(3)
			for range 50 {
				leader.write(strings.Repeat("a", 100<<10), Urgent)
			}
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			c, leader := ledByOne(t, 3)
			tc.harm(c, leader)
			c.heal()
			leader.refusing = false
			leader.ping()
			if f := leader.Followers(nil)[1]; !f.Replicating || f.Match != leader.Last() {
				t.Errorf("the follower has %+v, and the leader %d entries", f, leader.Last())
			}
		})
	}
}

func TestAppliedEntriesAreReadBackForAFollower(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	for i := range 5 {
		leader.write(strings.Repeat(string(rune('a'+i)), raft.MaxMessageBytes/2), Urgent)
	}
	c.heal()
	leader.ping()
	if !slices.Equal(c.nodes[3].applied, leader.applied) {
		t.Errorf("the follower has applied %d of %d entries, or not the same ones", len(c.nodes[3].applied), len(leader.applied))
	}
}

func TestAnEntryThatIsBeingAppliedIsNotAmongTheUnapplied(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	for range 3 {
		leader.write("a", Urgent)
	}
	follower := c.nodes[3]
	follower.applying = func(e Entry) {
		want := e.Index + 1
		follower.Unapplied(func(next Entry) bool {
			if next.Index != want {
				t.Errorf("while entry %d applies, entry %d comes in place of %d", e.Index, next.Index, want)
			}
			want++
			return true
		})
	}
	c.heal()
	if leader.ping(); len(follower.applied) != 3 {
		t.Errorf("the follower has applied %q", follower.applied)
	}
}

func TestFollowerBehindTheLogGoesOnFromASnapshot(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	leader.write("a", Announced)
	c.heal()
	c.start(2, vfs.NewCrashableMem(), leader.state)
	leader = c.elect(2)
	if f := leader.Followers(nil); f[0].NeedsSnapshot || !f[1].NeedsSnapshot {
		t.Fatalf("the followers are %+v", f)
	}
	snapshot := leader.state
	leader.write("b", Urgent)
	c.start(3, c.nodes[3].fs, snapshot)
	leader.Installed(3, snapshot.Applied.Index)
	c.settle()
	c.wantApplied(3, "b")
}

// A refusal waits for the follower's next sync, which takes most of a system lease on a slow disk.
func TestAPingAfterADroppedAppendNeedsNoRefusal(t *testing.T) {
	c, leader := ledByOne(t, 3)
	leader.refusing = true
	leader.write("a", Urgent)
	leader.refusing = false
	leader.ping()
	c.wantApplied(1, "a")
	if slices.ContainsFunc(c.sent, func(m Message) bool { return m.reject }) {
		t.Error("a follower had to refuse an append")
	}
}

// writeWithout leaves the leader knowing that the follower, which must be isolated, lacks the write.
func (n *node) writeWithout(follower ranges.ReplicaID, data string) {
	n.unreachable = follower
	n.write(data, Urgent)
	n.unreachable = 0
	n.Ping(follower)
}

func TestALoadCoversTheEntriesThatApplyWhileItRuns(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	leader.writeWithout(3, "a")
	leader.paced, c.nodes[2].stalled = true, true
	last := leader.write("b", Urgent)
	load := leader.StartLoad(3)
	c.nodes[2].stalled = false
	c.settle()
	c.wantApplied(1, "a", "b")

	c.heal()
	c.must(RunLoads([]*Load{load}))
	load.Finish()
	c.settle()
	if f := leader.Followers(nil)[1]; f.Match != last.Index {
		t.Errorf("after one load the follower has %d entries of %d", f.Match, last.Index)
	}
}

func TestALoadSendsNoEntryThatAnotherLeaderHasReplaced(t *testing.T) {
	c, leader := ledByOne(t, 5)
	c.isolate(5)
	leader.writeWithout(5, "a")
	for _, n := range c.nodes {
		n.paced = true
	}
	c.isolate(1, 5)
	leader.write("replaced", Urgent)
	load := leader.StartLoad(5)
	c.must(RunLoads([]*Load{load}))

	c.elect(2).write("b", Urgent)
	c.isolate(5)
	c.nodes[2].paced = false
	c.nodes[2].ping()
	c.heal()
	c.elect(1)
	c.sent = nil
	load.Finish()
	c.settle()
	for _, m := range c.sent {
		if slices.ContainsFunc(m.entries, func(e raftlog.Entry) bool { return strings.Contains(string(e.Data), "replaced") }) {
			t.Error("the leader sent an entry that is no longer in its log")
		}
	}
	c.wantApplied(5, "a")
}

func TestALeaderStopsSendingToAFollowerWhoseWindowIsFull(t *testing.T) {
	const entryBytes, window = 16 << 10, 4 << 20
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	for range 2 * window / entryBytes {
		leader.write(strings.Repeat("x", entryBytes), Urgent)
	}
	sent := 0
	for _, m := range c.sent {
		if m.To == 3 {
			sent += len(m.entries) * entryBytes
		}
	}
	if sent > window+entryBytes {
		t.Errorf("the follower was sent %d bytes with a window of %d", sent, window)
	}
}

func TestALogMayBeTruncatedThroughAllThatHasApplied(t *testing.T) {
	c, leader := ledByOne(t, 3)
	for _, data := range []string{"a", "b", "c"} {
		leader.write(data, Urgent)
	}
	for id, n := range c.nodes {
		if !n.Forget(n.storage.applied) {
			t.Fatalf("replica %d has truncated nothing", id)
		}
	}
	leader.ping()
	c.elect(2).write("d", Urgent)
	c.wantApplied(2, "a", "b", "c", "d")
}

func TestAFollowerRefusesAnAppendAfterAnEntryOfAnotherTerm(t *testing.T) {
	for name, terms := range map[string]struct{ leader, previous uint64 }{
		"its own last entry is from an earlier leader": {3, 3},
		"the leader's previous entry is":               {2, 1},
	} {
		c, _ := ledByOne(t, 3)
		follower := c.nodes[2]
		c.nodes[1].write("a", Urgent)
		c.isolate(2)
		c.must(follower.Receive(&Message{Kind: Ping, From: 1, To: 2, Term: terms.leader}))
		c.settle()
		last := follower.storage.log.Last()
		c.must(follower.Receive(&Message{
			Kind: Append, From: 1, To: 2, Term: terms.leader,
			index: last, logTerm: terms.previous, entries: []raftlog.Entry{{Index: last + 1, Term: terms.leader}},
		}))
		if c.settle(); follower.storage.log.Last() != last {
			t.Errorf("%s: the follower took the append", name)
		}
	}
}

func TestAWindowOpensAsItsFirstEntriesAreAcknowledged(t *testing.T) {
	c, leader := ledByOne(t, 2)
	follower := c.nodes[2]
	follower.stalled = true
	entry := strings.Repeat("x", 1<<20)
	leader.write(entry, Urgent)
	underWay := follower.host.StartSync()
	for range 5 {
		leader.write(entry, Urgent)
	}
	before := follower.Last()
	c.must(underWay.Run())
	follower.host.FinishSync(underWay)
	if c.settle(); before != leader.Last()-2 || follower.Last() != before+1 {
		t.Errorf("of %d entries the follower had %d, and %d after it acknowledged one", leader.Last(), before, follower.Last())
	}
}

func TestOneRefusalFindsWhereLogsAgree(t *testing.T) {
	c := newCluster(t, 5)
	// The two logs are those of replicas that led by turns, each with an entry that nobody else got.
	for id, terms := range map[ranges.ReplicaID][]uint64{1: {3, 5, 7, 9}, 2: {2, 4, 6, 8}} {
		n := c.nodes[id]
		for _, term := range terms {
			n.storage.log.Append(raftlog.HardState{Term: term}, []raftlog.Entry{{Index: n.storage.log.Last() + 1, Term: term}})
		}
		n.work()
		n.cutPower()
	}
	leader := c.elect(1)
	refusals := 0
	for _, m := range c.sent {
		if m.Kind == AppendReply && m.From == 2 && m.reject {
			refusals++
		}
	}
	if f := leader.Followers(nil)[0]; refusals != 1 || f.Match != leader.Last() {
		t.Errorf("after %d refusals the follower has %+v", refusals, f)
	}
}
