package membership_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

type cluster struct {
	*bootstraptest.Cluster
	t *testing.T
}

func newCluster(t *testing.T) cluster { return cluster{bootstraptest.New(t, 9, bootstrap.Layout{}), t} }

func (c cluster) tracker() *membership.Tracker { return membership.NewTracker(c.Plan.View(), c.Do) }

func (c cluster) ok(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func TestRegistering(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	bystander := c.tracker()
	// Each step goes through a node that has missed all the earlier ones.
	for _, step := range []struct {
		name      string
		applicant membership.Applicant
		id        ranges.NodeID
		seat      uint32
		err       error
	}{
		{"a new node", membership.Applicant{Directory: "a", Addr: "a:1", Region: "east"}, 10, 3, nil},
		{"the same again", membership.Applicant{Directory: "a", Addr: "a:1", Region: "east"}, 10, 3, nil},
		{"at a new address", membership.Applicant{Directory: "a", Addr: "a:2", Region: "east"}, 10, 3, nil},
		{"in another region", membership.Applicant{Directory: "a", Addr: "a:2", Region: "west"}, 0, 0, membership.ErrBadApplicant},
		{"an empty disk at node 4's address", membership.Applicant{Directory: "b", Addr: "host4:7000", Region: "east"}, 11, 1, nil},
		{"node 4's old disk returns", membership.Applicant{Directory: "dir4", Addr: "host4:7000", Region: "east"}, 4, 1, nil},
		{"node 9 is rebuilt elsewhere", membership.Applicant{Directory: "c", Addr: "c:1", Region: "west", Replaces: 9}, 12, 2, nil},
		{"a known node takes node 2's port", membership.Applicant{Directory: "dir1", Addr: "host2:7000", Region: "east"}, 1, 0, nil},
		{"no address", membership.Applicant{Directory: "d", Region: "east"}, 0, 0, membership.ErrBadApplicant},
	} {
		node, err := c.tracker().Register(ctx, step.applicant)
		if !errors.Is(err, step.err) || node.ID != step.id || node.Seat != step.seat || err == nil && node.Addr != step.applicant.Addr {
			t.Fatalf("%s: got %+v, %v", step.name, node, err)
		}
	}
	c.ok(bystander.RefreshNodes(ctx))
	var replaced []string
	for _, node := range bystander.View().Nodes {
		if node.Gone() {
			replaced = append(replaced, fmt.Sprintf("%d by %d", node.ID, node.ReplacedBy))
		}
	}
	if len(bystander.View().Nodes) != 12 || !slices.Equal(replaced, []string{"9 by 12", "11 by 4"}) {
		t.Errorf("got %+v", bystander.View().Nodes)
	}
}

func TestACopyRelearnsAddressesOnlyFromCurrentRecords(t *testing.T) {
	c := newCluster(t)
	_, err := c.tracker().Register(t.Context(), membership.Applicant{Directory: "dir1", Addr: "new:1", Region: "east"})
	c.ok(err)
	current := c.tracker()
	c.ok(current.RefreshNodes(t.Context()))
	copied := membership.NewTracker(current.View().WithoutAddresses(), c.Do)
	copied.Merge(c.Plan.View())
	moved, _ := copied.View().Node(1)
	if unmoved, _ := copied.View().Node(2); moved.Addr != "" || unmoved.Addr != "host2:7000" {
		t.Errorf("from an older view it learned %+v and %+v", moved, unmoved)
	}
	if copied.Merge(current.View()); !bytes.Equal(copied.View().Encode(), current.View().Encode()) {
		t.Errorf("from the current view it learned %s", copied.View().Encode())
	}
}

func TestConcurrentCallersNeverShareAnID(t *testing.T) {
	c := newCluster(t)
	var wg sync.WaitGroup
	nodes, rangeIDs := make([]ranges.NodeID, 16), make([][]ranges.ID, 16)
	allocators := []*membership.RangeIDs{membership.NewRangeIDs(c.Do), membership.NewRangeIDs(c.Do)}
	for i := range nodes {
		wg.Go(func() {
			// Each directory applies twice, as after a lost answer.
			name := fmt.Sprint("new", i/2)
			node, err := c.tracker().Register(t.Context(), membership.Applicant{Directory: name, Addr: name, Region: "east"})
			nodes[i] = node.ID
			for range 100 {
				id, idErr := allocators[i%2].Next(t.Context())
				rangeIDs[i], err = append(rangeIDs[i], id), errors.Join(err, idErr)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if got := slices.Sorted(slices.Values(slices.Compact(nodes))); !slices.Equal(got, []ranges.NodeID{10, 11, 12, 13, 14, 15, 16, 17}) {
		t.Errorf("node IDs %v", got)
	}
	if got := slices.Compact(slices.Sorted(slices.Values(slices.Concat(rangeIDs...)))); len(got) != 1600 || got[0] != 5 {
		t.Errorf("%d distinct range IDs from %d, want 1600 from 5", len(got), got[0])
	}
}

func TestViewFollowsChanges(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	operator, follower := c.tracker(), c.tracker()
	refresh := func() error { return errors.Join(follower.RefreshNodes(ctx), follower.RefreshRules(ctx)) }
	first, outdated := follower.Watch()
	c.ok(refresh())
	if follower.View() != first || c.Reads.Load() != 2 {
		t.Fatalf("with no change, a refresh made a new view or took %d reads", c.Reads.Load())
	}

	_, err := operator.Mark(ctx, 3, func(m *membership.Marks) { m.Draining = true })
	c.ok(err)
	for _, prefix := range []string{"a", "b\xff{1}", ""} {
		c.ok(c.tracker().SetPolicy(ctx, placement.Policy{Prefix: []byte(prefix), Regions: []string{"west", "east"}}))
	}
	c.ok(operator.SetPolicy(ctx, placement.Policy{Prefix: []byte("a")}))
	_, noNode := operator.Mark(ctx, 77, func(*membership.Marks) {})
	for want, err := range map[error]error{
		membership.ErrNoSuchNode: noNode,
		membership.ErrNoPolicy:   operator.SetPolicy(ctx, placement.Policy{Prefix: []byte("a")}),
		placement.ErrInvalid:     operator.SetPolicy(ctx, placement.Policy{Regions: []string{"eats"}}),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}

	c.Down.Store(true)
	if err := refresh(); !errors.Is(err, bootstraptest.ErrDown) || follower.View() != first {
		t.Fatalf("in an outage: %v", err)
	}
	c.Down.Store(false)
	c.ok(refresh())
	<-outdated
	saved, err := membership.DecodeView(follower.View().Encode())
	c.ok(err)
	node, _ := saved.Node(3)
	var got string
	for _, p := range saved.Rules.Table.Policies() {
		got += fmt.Sprintf("{%q %q %v}", p.Prefix, p.Regions, p.Only)
	}
	if !node.Draining || got != `{"" ["west" "east"] false}{"b\xff{1}" ["west" "east"] false}` {
		t.Errorf("got %+v and %s", node, got)
	}
	if !bytes.Equal(saved.Encode(), operator.View().Encode()) {
		t.Errorf("the views differ:\n%s\n%s", saved.Encode(), operator.View().Encode())
	}
}

func TestSystemSpaceStaysCoveredThroughASplit(t *testing.T) {
	c := newCluster(t)
	tracker := c.tracker()
	parent := tracker.View().SystemRange(nil, true)
	left, right, err := parent.Split([]byte("ranges/m"), 50)
	c.ok(err)
	tracker.Learn([]*ranges.Descriptor{left}, []*api.NodeAddress{{Id: 1, Addr: "rumour"}, {Id: 20, Addr: "new:1"}})
	if v := tracker.View(); v.SystemRange([]byte("ranges/a"), false) != left || v.SystemRange([]byte("ranges/z"), false) != parent {
		t.Errorf("with one half: %v", v.System)
	}
	tracker.Learn([]*ranges.Descriptor{right}, nil)
	v := tracker.View()
	tracker.Learn([]*ranges.Descriptor{parent, right, ranges.FromProto(left.Proto())}, nil)
	if tracker.View() != v || len(v.System) != 4 {
		t.Errorf("with both halves, and then old news: %v", tracker.View().System)
	}
	known, _ := v.Node(1)
	if unknown, _ := v.Node(20); known.Addr != "host1:7000" || unknown.Addr != "new:1" || unknown.Staying() {
		t.Errorf("after hearsay: %+v and %+v", known, unknown)
	}
}

// skewed is one node's clock: the test's, with a wall clock of its own.
type skewed struct {
	now  *clock.Time
	skew time.Duration
}

func (s skewed) Now() clock.Time { return clock.Time{Wall: s.now.Wall.Add(s.skew), Mono: s.now.Mono} }

func TestOnlySilenceAmongWorkingNodesIsDeath(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	tracker, now := c.tracker(), clock.Time{Mono: 1}
	var hearts []*membership.Heart
	for _, node := range c.Plan.Nodes() {
		hearts = append(hearts, &membership.Heart{
			Node: node.ID, Do: c.Do, Clock: skewed{&now, time.Duration(node.ID) * 24 * time.Hour},
			Vitals: func() membership.Vitals { return membership.Vitals{Replicas: 7} },
		})
	}
	expect := func(story string, d time.Duration, beating []*membership.Heart, want ...ranges.NodeID) {
		t.Helper()
		for range d / membership.HeartbeatEvery {
			now = now.Add(membership.HeartbeatEvery)
			for _, heart := range beating {
				if err := heart.Beat(ctx); (err != nil) != c.Down.Load() {
					t.Fatalf("%s: %v", story, err)
				}
			}
		}
		c.Down.Store(false)
		liveness, err := membership.ReadLiveness(ctx, c.Do, []ranges.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
		c.ok(err)
		var dead []ranges.NodeID
		for _, node := range tracker.View().Nodes {
			if liveness.Silence(node) > membership.DefaultDeadAfter {
				dead = append(dead, node.ID)
			}
		}
		if !slices.Equal(dead, want) || liveness.Heartbeats[1].Replicas != 7 {
			t.Fatalf("%s: dead %v, want %v, in %+v", story, dead, want, liveness)
		}
	}
	expect("wall clocks are days apart", 10*time.Second, hearts)
	c.Down.Store(true)
	expect("the liveness range is down for an hour", time.Hour, hearts)
	expect("one node is the first to beat again", 5*time.Second, hearts[:1])
	expect("the others follow", 5*time.Second, hearts)
	expect("node 9 is silent for five minutes", 5*time.Minute, hearts[:8])
	expect("and a little longer", 5*time.Second, hearts[:8], 9)
	_, err := tracker.Register(ctx, membership.Applicant{Directory: "new", Addr: "new:1", Region: "east"})
	c.ok(err)
	expect("it returns, and a new node has yet to beat", 5*time.Second, hearts)
}

func TestALargeClustersRestsAreNotSilence(t *testing.T) {
	c, ctx, now := newCluster(t), t.Context(), clock.Time{Mono: 1}
	rest, nodes := membership.RestFor(1000), c.Plan.View().Nodes
	if period := rest + membership.HeartbeatEvery; membership.RestFor(90) != 0 || period != 30*time.Second {
		t.Fatalf("90 nodes rest for %v, and 1,000 beat every %v", membership.RestFor(90), period)
	}
	var hearts []*membership.Heart
	for _, node := range nodes[:6] {
		hearts = append(hearts, &membership.Heart{Node: node.ID, Do: c.Do, Clock: skewed{&now, 0}, Rest: rest, Vitals: func() membership.Vitals { return membership.Vitals{} }})
	}
	// They beat in turn, and the first stops after five minutes.
	for beat := range 120 {
		now = now.Add(membership.HeartbeatEvery)
		if beat < 60 || beat%6 != 0 {
			c.ok(hearts[beat%6].Beat(ctx))
		}
	}
	live, err := membership.ReadLiveness(ctx, c.Do, []ranges.NodeID{1, 2, 3, 4, 5, 6})
	c.ok(err)
	if silence := live.Silence(nodes[0]); silence < 270*time.Second || silence > 330*time.Second {
		t.Errorf("a node that stopped five minutes ago has been silent for %v", silence)
	}
	for _, node := range nodes[1:6] {
		if silence, since := live.Silence(node), live.Heartbeats[node.ID].Since; silence > membership.HeartbeatEvery || since > time.Minute {
			t.Errorf("node %d has been silent for %v, and beating since %v", node.ID, silence, since)
		}
	}
}
