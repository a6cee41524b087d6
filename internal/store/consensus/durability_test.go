package consensus

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

func TestVoteRequestWaitsForItsTerm(t *testing.T) {
	c := newCluster(t, 3)
	c.nodes[1].stalled = true
	if c.campaign(1) || c.count(PreVote) != 2 || c.count(Vote) != 0 {
		t.Fatalf("a candidate with a stalled disk sent %d pre-votes and %d vote requests", c.count(PreVote), c.count(Vote))
	}
	c.nodes[1].stalled = false
	c.settle()
	if !c.nodes[1].Leading() {
		t.Error("it did not win once the term was synced")
	}
}

// Otherwise replica 2 has "first" where the others have "second", at one index and
// in one term, and nothing ever shows the difference.
func TestNoTermIsWonTwice(t *testing.T) {
	c := newCluster(t, 5)
	c.nodes[1].stalled = true
	if c.campaign(1) {
		c.isolate(3, 4, 5)
		c.nodes[1].write("first", Urgent)
	}
	c.nodes[1].cutPower()
	c.isolate(2)
	leader := c.elect(1)
	leader.write("second", Urgent)
	c.heal()
	leader.ping()
	leader.ping()
	c.wantApplied(2, "second")
}

func TestVoteWaitsForTheVotersDisk(t *testing.T) {
	c := newCluster(t, 3)
	c.isolate(3)
	c.nodes[2].stalled = true
	if c.campaign(1) || c.count(VoteReply) != 0 {
		t.Fatal("a vote left before it was synced")
	}
	c.nodes[2].stalled = false
	c.settle()
	if got := c.nodes[2].cutPower().node.HardState(); got.Term != 2 || got.Vote != 1 || !c.nodes[1].Leading() {
		t.Errorf("after a loss of power the voter has %+v", got)
	}
}

func TestAcknowledgementWaitsForTheWriteThatHasItsEntry(t *testing.T) {
	c, leader := ledByOne(t, 2)
	follower := c.nodes[2]
	follower.stalled = true
	leader.write("a", Urgent)
	underWay := follower.host.StartSync()
	leader.write("b", Urgent)
	// This asks for an acknowledgement, and gives the follower nothing new to write.
	leader.ping()
	c.wantApplied(1)

	c.must(underWay.Run())
	follower.host.FinishSync(underWay)
	c.settle()
	c.wantApplied(1, "a")
	follower.stalled = false
	c.settle()
	c.wantApplied(1, "a", "b")
}

func TestLeaderAppliesNothingThatItsOwnDiskLacks(t *testing.T) {
	c, leader := ledByOne(t, 3)
	leader.stalled = true
	leader.write("a", Announced)
	c.wantApplied(2, "a")
	c.wantApplied(1)
	leader.stalled = false
	c.settle()
	c.wantApplied(1, "a")
}

func TestOnlyALazyEntryWaitsForTheTickToSync(t *testing.T) {
	for priority, want := range map[Priority]bool{Lazy: false, Soon: true, Urgent: true} {
		c, leader := ledByOne(t, 2)
		leader.stalled, c.nodes[2].stalled = true, true
		leader.write("a", priority)
		if leader.host.SyncUrgent() != want || c.nodes[2].host.SyncUrgent() != want {
			t.Errorf("priority %d: an urgent sync should be %t on both sides", priority, want)
		}
	}
}

// A successor waits out a lease from this time, so it must never be too early.
func TestEntryIsStampedWhenItIsLastAppended(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(1)
	leader.host.SetTime(10)
	leader.write("lost", Urgent)
	leader.write("lost", Urgent)
	successor := c.elect(2)
	successor.write("kept", Urgent)

	c.heal()
	leader.host.SetTime(20)
	leader.stalled = true
	successor.ping()
	leader.stalled = false
	c.settle()
	leader.host.SetTime(30)
	successor.ping()
	c.wantApplied(1, "kept")
	if leader.latest.Appended != 20 {
		t.Errorf("it counts as appended at %d", leader.latest.Appended)
	}
}

func TestFollowerThatLostItsLogGetsAnErrorAndNoPanic(t *testing.T) {
	c, leader := ledByOne(t, 2)
	leader.write("a", Urgent)
	emptied := c.start(2, vfs.NewCrashableMem(), c.origin())
	leader.pingAll()
	leader.work()
	if err := emptied.Receive(&c.queue[0]); !errors.Is(err, ErrLostEntries) {
		t.Errorf("got %v", err)
	}
}

func TestOpenFitsTheLogToTheState(t *testing.T) {
	for _, tc := range []struct {
		name       string
		applied    replica.Position
		last, term uint64
	}{
		{"applied past the saved commit", replica.Position{Index: 4, Term: 2}, 4, 2},
		{"applied less than the log has", replica.Position{Index: 3, Term: 2}, 4, 2},
		{"a snapshot past the log's end", replica.Position{Index: 9, Term: 2}, 9, 2},
		{"a snapshot from another branch", replica.Position{Index: 3, Term: 5}, 3, 5},
	} {
		c, leader := ledByOne(t, 3)
		leader.write("a", Urgent)
		leader.write("b", Urgent)
		n := c.start(2, c.nodes[2].fs, replica.State{Desc: c.desc, Applied: tc.applied})
		hard := n.node.HardState()
		if n.storage.log.Last() != tc.last || hard.Term != tc.term || hard.Commit < tc.applied.Index || (hard.Vote == 1) != (tc.term == 2) {
			t.Errorf("%s: the log ends at %d, with %+v", tc.name, n.storage.log.Last(), hard)
		}
	}
}

func TestStateBehindTheLogsStartIsCorrupt(t *testing.T) {
	c := newCluster(t, 1)
	n := c.start(1, vfs.NewCrashableMem(), replica.State{Desc: c.desc, Applied: replica.Position{Index: 2, Term: 1}})
	origin := c.origin()
	if err := new(Group).Open(n.host, &origin, 1, n); !errors.Is(err, raftlog.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
