package membership_test

import (
	"bytes"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

func TestMarksPassToTheSameDirectoryUnderANewID(t *testing.T) {
	rejoins := membership.Applicant{Directory: "new", Addr: "host4:7000", Region: "east", Replaces: 4}
	emptyDisk := membership.Applicant{Directory: "new", Addr: "host4:7000", Region: "east"}
	for name, tc := range map[string]struct {
		applicant membership.Applicant
		had, want membership.Marks
	}{
		"a decommission":         {rejoins, membership.Marks{Decommissioning: true}, membership.Marks{Decommissioning: true}},
		"a drain":                {rejoins, membership.Marks{Draining: true}, membership.Marks{Draining: true}},
		"not by address alone":   {emptyDisk, membership.Marks{Decommissioning: true}, membership.Marks{}},
		"not a recovery's marks": {rejoins, membership.Marks{Decommissioning: true, Lost: true}, membership.Marks{}},
	} {
		c := newCluster(t)
		_, err := c.tracker().Mark(t.Context(), 4, func(marks *membership.Marks) { *marks = tc.had })
		c.ok(err)
		node, err := c.tracker().Register(t.Context(), tc.applicant)
		c.ok(err)
		if node.Marks != tc.want {
			t.Errorf("%s: the new node has %+v, want %+v", name, node.Marks, tc.want)
		}
	}
}

// The directory crashed before it took its first new ID, and asks again under another name.
func TestMarksOutlastAnIDThatWasNeverTaken(t *testing.T) {
	c := newCluster(t)
	_, err := c.tracker().Mark(t.Context(), 4, func(marks *membership.Marks) { marks.Decommissioning = true })
	c.ok(err)
	for _, name := range []string{"first", "second"} {
		node, err := c.tracker().Register(t.Context(), membership.Applicant{Directory: name, Addr: "host4:7000", Region: "east", Replaces: 4})
		if c.ok(err); !node.Decommissioning {
			t.Errorf("its %s new ID has %+v", name, node.Marks)
		}
	}
}

func TestANewDiskSucceedsANodeWhoseAddressACopyHasDropped(t *testing.T) {
	c := newCluster(t)
	first, _ := c.Plan.View().Node(1)
	dead, _ := c.Plan.View().Node(4)
	copied := membership.NewTracker(c.Plan.View().WithoutAddresses(), c.Do)
	self, err := copied.Register(t.Context(), membership.Applicant{Directory: first.Directory, Addr: first.Addr, Region: first.Region})
	if c.ok(err); self.Addr != first.Addr {
		t.Errorf("the copy is recorded as %+v", self)
	}
	node, err := copied.Register(t.Context(), membership.Applicant{Directory: "new", Addr: dead.Addr, Region: dead.Region})
	c.ok(err)
	if old, _ := copied.View().Node(dead.ID); old.ReplacedBy != node.ID || node.Seat != dead.Seat {
		t.Errorf("the dead node is %+v, and the new one %+v", old, node)
	}
	if other, _ := copied.View().Node(2); other.Addr != "" {
		t.Errorf("the copy has read back %+v", other)
	}
}

func TestOnlyASuccessorThatNeverRanGivesWayToOneAtAnotherAddress(t *testing.T) {
	for _, ran := range []bool{false, true} {
		c := newCluster(t)
		tracker := c.tracker()
		first, err := tracker.Register(t.Context(), membership.Applicant{Directory: "first", Addr: "host4:7000", Region: "east", Replaces: 4})
		c.ok(err)
		_, err = tracker.Mark(t.Context(), first.ID, drain)
		if c.ok(err); ran {
			heart := membership.Heart{Node: first.ID, Do: c.Do, Clock: clock.System{}, Vitals: func() membership.Vitals { return membership.Vitals{} }}
			c.ok(heart.Beat(t.Context()))
		}
		second, err := tracker.Register(t.Context(), membership.Applicant{Directory: "second", Addr: "elsewhere:7000", Region: "east", Replaces: 4})
		c.ok(err)
		if first, _ = tracker.View().Node(first.ID); first.Gone() == ran || second.Draining == ran {
			t.Errorf("if it ran (%v), the first is %+v, and the second %+v", ran, first, second)
		}
	}
}

// The first ID is in a survivor's log and in no cache, so the recovery gives the directory another.
func TestAnIDThatARecoveryFindsOnlyInALogIsSucceeded(t *testing.T) {
	for name, directory := range map[string]string{"by the same process": "first", "after a restart": "second"} {
		c := newCluster(t)
		waiting := membership.Applicant{Directory: "first", Addr: "host4:7000", Region: "east", Replaces: 4}
		logged, err := c.tracker().Register(t.Context(), waiting)
		c.ok(err)
		waiting.Directory = directory
		view, enlisted := c.Plan.View().Enlist(waiting, time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC))
		c.ok(view.Reseed(func(key, value []byte) {
			if bytes.HasPrefix(key, []byte(system.Liveness+"{nodes}")) {
				_, err := system.Do(c.Do).Batch(t.Context(), &api.Batch{ThenOps: []*api.Op{system.Put(key, value)}})
				c.ok(err)
			}
		}, 9, 1<<40))

		tracker := membership.NewTracker(view, c.Do)
		c.ok(tracker.RefreshNodes(t.Context()))
		if logged, _ = tracker.View().Node(logged.ID); logged.ReplacedBy != enlisted {
			t.Errorf("%s: the ID that nobody took is %+v", name, logged)
		}
		moved, err := tracker.Register(t.Context(), membership.Applicant{Directory: directory, Addr: "elsewhere:7000", Region: "east"})
		if c.ok(err); moved.ID != enlisted {
			t.Errorf("%s: node %d has moved, and the address went to %+v", name, enlisted, moved)
		}
	}
}
