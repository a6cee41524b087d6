package consensus

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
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
			for range 1100 {
				leader.write("a", Urgent)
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
		leader.write(strings.Repeat(string(rune('a'+i)), maxMessageBytes/2), Urgent)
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

func TestALoadCoversTheEntriesThatApplyWhileItRuns(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(3)
	leader.write("a", Urgent)
	leader.reportUnreachable(3)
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
	leader.write("a", Urgent)
	for _, n := range c.nodes {
		n.paced = true
	}
	leader.reportUnreachable(5)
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
		if slices.ContainsFunc(m.entries, func(e pb.Entry) bool { return strings.Contains(string(e.Data), "replaced") }) {
			t.Error("the leader sent an entry that is no longer in its log")
		}
	}
	c.wantApplied(5, "a")
}
